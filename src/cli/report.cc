#include "analysis/report/report.h"

#include <nlohmann/json.hpp>

#include "analysis/campaign/campaign.h"
#include "analysis/sums/run_sums.h"
#include "cli/command.h"
#include "cli/freed_memory.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/trace_flags.h"
#include "format/new_file.h"
#include "launch/process/shell_words.h"
#include "model/text.h"

namespace laggard::cli {
namespace {

constexpr size_t kScreenRows = 3;
constexpr size_t kPageRows = 10;
constexpr size_t kEveryStep = 1'000'000'000'000;
// A report takes seconds if each step has more values than this.
constexpr size_t kValuesOfSlowStep = 4'000'000;
constexpr int kKeptBytes = 1 << 30;

struct Flags {
  TraceFlags trace;
  bool json = false;
  const CLI::Option* html = nullptr;
  std::string page;
  std::string out;
  size_t top = 0;
  size_t search_steps = 0;
  size_t read_steps = 0;
  bool slow_hosts = false;

  // As the flags say, or else as the file's name ends.
  bool wants_html() const { return !json && (html->count() > 0 || out.ends_with(".html")); }
  bool wants_json() const { return json || (!wants_html() && out.ends_with(".json")); }
  size_t rows() const { return top != 0 ? top : wants_html() ? kPageRows : kScreenRows; }
};

struct Answer {
  std::string text;
  std::vector<std::pair<const query::Trace*, std::vector<analysis::Unreadable>>> unreadable;
};

std::string render(const Flags& flags, const std::string& name, const analysis::Report& report) {
  if (flags.wants_json()) return to_json(report).dump() + "\n";
  if (flags.wants_html())
    return to_html(to_document(report, name, flags.rows(), launch::shell_line({name})), report);
  const std::string words = flags.trace.words_for(name);
  return to_terminal(flags.top != 0 ? to_document(report, name, flags.top, words)
                                    : to_brief_document(report, name, words),
                     &report.timeline);
}

std::string render(const Flags& flags, const analysis::Campaign& campaign) {
  if (flags.slow_hosts) return fmt::format("{}\n", fmt::join(campaign.excluded(), ","));
  if (flags.wants_json()) return to_json(campaign).dump() + "\n";
  const analysis::Document document = to_document(campaign, flags.rows());
  return flags.wants_html() ? to_html(document, campaign) : to_terminal(document, nullptr);
}

analysis::Effort effort_for(const Flags& flags, const query::Trace& trace) {
  const analysis::Effort effort = flags.search_steps == 0
                                      ? analysis::Effort()
                                      : analysis::Effort::for_steps(trace, flags.search_steps);
  // The stored sums have only the first rows of each table.
  const size_t steps = flags.top > analysis::kStoredRows ? kEveryStep : flags.read_steps;
  return steps == 0 ? effort : effort.reading(trace, steps);
}

Answer answer(const Flags& flags, std::span<const query::Subject> jobs) {
  ProgressLine progress("Seeking causes");
  if (jobs.size() == 1 && !flags.slow_hosts) {
    const query::Trace& trace = jobs[0].trace;
    // By the trace's size and not by the clock, so that the output is the same each time.
    const bool takes_seconds = size_t{trace.ranks()} * trace.regions().size() > kValuesOfSlowStep ||
                               analysis::is_long(trace, jobs[0].selection.steps, {});
    const auto tell = [&](const analysis::Series& totals) {
      if (takes_seconds && !flags.wants_json()) progress.print(exact_answer(trace, totals));
    };
    const analysis::Report report(trace, jobs[0].selection, effort_for(flags, trace), tell);
    return {render(flags, jobs[0].name, report), {{&report.trace, report.series.unreadable}}};
  }
  const analysis::Campaign campaign(jobs,
                                    [&](const query::Trace& of) { return effort_for(flags, of); });
  return {render(flags, campaign), mapped(campaign.jobs, [](const analysis::Job& of) {
            return std::pair(&of.subject->trace, of.unreadable);
          })};
}

int run(const Flags& flags) {
  // Lines of the sample are copied and freed again and again.
  keep_freed_memory(kKeptBytes);
  // In `report --html T.lag`, what follows the flag is the trace.
  const bool page_is_trace = !flags.trace.named() && flags.page.ends_with(".lag");
  const std::string name = page_is_trace ? flags.page : flags.trace.name();
  const std::string& out = page_is_trace || flags.page.empty() ? flags.out : flags.page;
  std::vector<query::Trace> traces;
  std::vector<query::Subject> jobs = flags.trace.open_jobs(name, traces);
  // A page is for sending on, so it does not tell where the files lay.
  if (flags.wants_html()) {
    for (query::Subject& job : jobs) job.name = std::filesystem::path(job.name).filename();
  }
  const auto [text, unreadable] = answer(flags, jobs);
  if (out.empty() || out == "-") {
    write_stdout(text);
  } else {
    format::NewFile file(out);
    file.append(text);
    file.finish();
    fmt::print(stderr, "Wrote {}.\n", printable(out));
  }
  bool is_damaged = false;
  for (const auto& [trace, parts] : unreadable)
    is_damaged |= analysis::complain_of_damage(*trace, parts);
  return is_damaged ? 1 : 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  flags.trace.add_later_to(app);
  flags.trace.add_selection_to(app);
  app.add_flag("--json", flags.json, "Print one JSON object");
  flags.html =
      app.add_option("--html", flags.page, "Write one self-contained web page, to FILE if given")
          ->expected(0, 1)
          ->type_name("[FILE]")
          ->excludes("--json");
  add_value(app, "-o,--out", "FILE", flags.out,
            "A new file, which may end in .html or .json; by default the standard output");
  add_number(app, "--top", 1, 1'000'000, flags.top,
             "The longer report, with this many rows in each table");
  add_number(app, "--search-steps", analysis::kFewestPlanes, analysis::kFewValues,
             flags.search_steps,
             "Seek causes in at most this many steps; by default in as many as fit into 320 MB");
  // More steps date a cause more closely, and show long periods. By default a long run is read in
  // part, since all of a day takes ten times as long. See journal/stored-sums.md.
  add_number(
      app, "--read-steps", 1, kEveryStep, flags.read_steps,
      "In a longer run, seek causes in about this many steps, and take the rest from its sums");
  app.add_flag("--slow-hosts", flags.slow_hosts,
               "Print only the hosts to avoid, as a list for sbatch's --exclude")
      ->excludes("--json", "--html");
  app.footer(
      "--steps and --group narrow everything. --ranks and --regions narrow the tables only.\n\n"
      "Examples:\n"
      "  laggard report run.lag\n"
      "  laggard report run.lag --steps 20000- --top 10\n"
      "  laggard report job1.lag job2.lag job3.lag\n"
      "  laggard report run.lag --html report.html");
}

const Command kReport(Topic::kRead, "report", "Say who fell behind, where, when and why", define,
                      run);

}  // namespace
}  // namespace laggard::cli
