#include "query/history.h"

#include <nlohmann/json.hpp>

#include "analysis/wording/document.h"
#include "analysis/wording/figures.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/trace_flags.h"
#include "model/text.h"

namespace laggard::cli {
namespace {

struct Flags {
  TraceFlags trace;
  std::string ranks;
  bool json = false;
};

int run(const Flags& flags) {
  const query::Trace trace = flags.trace.open();
  query::SelectionText text;
  text.ranks = flags.ranks;
  const std::vector<RankRange> ranks = query::select(trace, text).ranks;
  const std::vector<query::Period> periods =
      with_progress("Adding up each rank's work", [&] { return query::periods_of(trace, ranks); });
  analysis::Table table = {{"Steps", "Work a step", "All ranks", "Over the mean"}, ">>>>"};
  for (const auto& [steps, ns, mean_ns] : periods) {
    if (flags.json) {
      const nlohmann::ordered_json line = {{"first_step", steps.first},
                                           {"steps", steps.count},
                                           {"ns", std::llround(ns)},
                                           {"mean_ns", std::llround(mean_ns)}};
      write_stdout(line.dump() + '\n');
    }
    table.rows.push_back({to_text(steps), duration_text(ns), duration_text(mean_ns),
                          mean_ns > 0 ? fmt::format("{:+.1f}%", 100 * (ns / mean_ns - 1)) : ""});
  }
  if (!flags.json)
    write_stdout(periods.empty()
                     ? "Those ranks have no saved step.\n"
                     : to_terminal(table) + "These are estimates, from decoded values.\n");
  return 0;
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  add_value(app, "--ranks", "LIST", flags.ranks, "These ranks, on average: 7 or 0-31,64")
      ->required();
  app.add_flag("--json", flags.json, "Print one JSON object for each span of steps");
  app.footer(
      "Example:\n"
      "  laggard history run.lag --ranks 7");
}

const Command kHistory(Topic::kRead, "history",
                       "Show how much some ranks worked in the course of a run", define, run);

}  // namespace
}  // namespace laggard::cli
