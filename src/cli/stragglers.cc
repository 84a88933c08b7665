#include "analysis/stragglers.h"

#include "analysis/figures.h"
#include "analysis/report.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/trace_flags.h"
#include "query/parallel.h"

namespace laggard::cli {
namespace {

constexpr size_t kScreenRows = 20;

struct Flags {
  TraceFlags trace;
  bool json = false;
  bool periodic = false;
  size_t top = 0;
};

void print_json(const query::Trace& trace, std::span<const analysis::Episode> episodes) {
  constexpr size_t kBatch = 2048;
  query::parallel_in_order((episodes.size() + kBatch - 1) / kBatch,
                           [&](size_t batch) {
                             std::string text;
                             for (size_t i = batch * kBatch;
                                  i < std::min((batch + 1) * kBatch, episodes.size()); ++i) {
                               text += to_json_line(trace, episodes[i]);
                             }
                             return text;
                           },
                           [](size_t, const std::string& text) { write_stdout(text); });
}

void print_table(const query::Trace& trace, const analysis::Stragglers& found, const Flags& flags) {
  const auto& episodes = flags.periodic ? found.periodic : found.episodes;
  const size_t rows = std::min(flags.top != 0 ? flags.top : kScreenRows, episodes.size());
  std::string text = to_terminal(episode_table(trace, episodes, rows));
  if (episodes.empty()) {
    text += flags.periodic
                ? "No periodic work.\n"
                : "No stragglers. For processes that are always slow, see `laggard report`.\n";
  } else {
    text += fmt::format("{}{}. What each took is exact; what it usually takes is an estimate.\n",
                        rows < episodes.size() ? fmt::format("The worst {} of ", rows) : "",
                        count_text(episodes.size(), "episode"));
  }
  if (!flags.periodic && !found.periodic.empty()) {
    text += fmt::format("Left out as periodic work: {}. --periodic lists them.\n",
                        count_text(found.periodic.size(), "episode"));
  }
  write_stdout(text);
}

int run(const Flags& flags) {
  const query::Trace trace = flags.trace.open();
  const query::Selection selection = flags.trace.selection(trace);
  const analysis::Survey survey = analysis::take_survey(trace, selection.steps);
  const analysis::Stragglers found = find_stragglers(trace, survey, selection);
  if (flags.json) {
    const std::span episodes = flags.periodic ? found.periodic : found.episodes;
    print_json(trace,
               flags.top != 0 ? episodes.first(std::min(flags.top, episodes.size())) : episodes);
  } else {
    print_table(trace, found, flags);
  }
  for (const std::string& gap : describe_gaps(trace, survey))
    fmt::print(flags.json ? stderr : stdout, "{}\n", gap);
  return analysis::complain_of_unreadable(survey) ? 1 : 0;
}

Action define(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  flags->trace.add_to(app);
  flags->trace.add_selection_to(app);
  app.add_flag("--json", flags->json, "Print one JSON object a line, for every episode");
  app.add_flag("--periodic", flags->periodic, "List what recurs at even intervals instead");
  app.add_option("--top", flags->top, "Only the worst N; without --json, 20 by default")
      ->transform(whole_number(1, UINT32_MAX))
      ->type_name("N");
  app.footer(
      "An episode is a few steps in which a process, or several on one host, took far longer in a\n"
      "work region than it usually does there. Regrids and periodic output do not count.\n\n"
      "Examples:\n"
      "  laggard stragglers run.lag\n"
      "  laggard stragglers run.lag --ranks 0-31 --json");
  return [flags] { return run(*flags); };
}

const Command kStragglers(Group::kRead, "stragglers",
                          "List the times a process took far longer than usual", define);

}  // namespace
}  // namespace laggard::cli
