#include "analysis/report/report.h"

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "format/new_file.h"
#include "model/text.h"

namespace laggard::cli {
namespace {

constexpr size_t kScreenRows = 3;
constexpr size_t kPageRows = 10;

struct Flags {
  TraceFlags trace;
  bool json = false;
  const CLI::Option* html = nullptr;
  std::string page;
  std::string out;
  size_t top = 0;
  size_t search_steps = 0;
};

std::string render(const Flags& flags, const std::filesystem::path& trace,
                   const analysis::Report& report) {
  // As the flags say, or else as the file's name ends.
  const bool html = flags.html->count() > 0 || flags.out.ends_with(".html");
  if (flags.json || (!html && flags.out.ends_with(".json"))) return to_json(report).dump() + "\n";
  const size_t rows = flags.top != 0 ? flags.top : html ? kPageRows : kScreenRows;
  // A page is for sending on, so it does not tell where the file lay.
  const analysis::Document document =
      to_document(report, (html ? trace.filename() : trace).string(), rows);
  if (html) return to_html(document, report);
  return to_terminal(flags.top != 0 ? document : fit_to_screen(document, report.timeline),
                     &report.timeline);
}

int run(const Flags& flags) {
  return_freed_memory();
  // In `report --html T.lag`, what follows the flag is the trace.
  const bool page_is_trace = !flags.trace.named() && flags.page.ends_with(".lag");
  const std::string name = page_is_trace ? flags.page : flags.trace.name();
  const std::string& out = page_is_trace || flags.page.empty() ? flags.out : flags.page;
  const query::Trace trace = flags.trace.open(name);
  const analysis::Report report(trace, flags.trace.selection(trace),
                                flags.search_steps == 0
                                    ? analysis::Effort()
                                    : analysis::Effort::for_steps(trace, flags.search_steps));
  const std::string text = render(flags, name, report);
  if (out.empty() || out == "-") {
    write_stdout(text);
  } else {
    format::NewFile file(out);
    file.append(text);
    file.finish();
    fmt::print(stderr, "Wrote {}.\n", printable(out));
  }
  return analysis::complain_of_damage(trace, report.series.unreadable) ? 1 : 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  flags.trace.add_selection_to(app);
  app.add_flag("--json", flags.json, "Print one JSON object");
  flags.html =
      app.add_option("--html", flags.page, "Write one self-contained web page, to FILE if given")
          ->expected(0, 1)
          ->type_name("[FILE]")
          ->excludes("--json");
  add_value(app, "-o,--out", "FILE", flags.out,
            "A new file, which may end in .html or .json; by default the standard output");
  add_number(app, "--top", 1, 1'000'000, flags.top, "Show every table, with this many rows");
  add_number(app, "--search-steps", analysis::kFewestPlanes, analysis::kFewValues,
             flags.search_steps,
             "Seek causes in at most this many steps; by default in as many as fit into 320 MB");
  app.footer(
      "--steps and --group narrow everything. --ranks and --regions narrow the tables only.\n\n"
      "Examples:\n"
      "  laggard report run.lag\n"
      "  laggard report run.lag --steps 20000- --top 10\n"
      "  laggard report run.lag --html report.html");
}

const Command kReport(Topic::kRead, "report", "Say who fell behind, where, when and why", define,
                      run);

}  // namespace
}  // namespace laggard::cli
