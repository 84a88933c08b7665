#include <nlohmann/json.hpp>

#include <deque>

#include "analysis/diff/trial.h"
#include "analysis/wording/figures.h"
#include "cli/amounts.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/progress_line.h"
#include "cli/trace_flags.h"
#include "model/text.h"
#include "query/campaign.h"

namespace laggard::cli {
namespace {

constexpr int kBadUsage = 2;
// A status of its own, so that a script can tell it from an error.
constexpr int kTooSlow = 3;
// Adaptive time steps make one job's steps vary by up to this share.
constexpr double kMostMissingSteps = 0.05;

struct Flags {
  TraceFlags trace;
  std::vector<std::string> others;
  std::vector<std::string> after;
  bool json = false;
  size_t top = 12;
  uint32_t fail_over_ppm = 0;
  std::string scaling;
};

std::array<std::vector<std::string>, 2> names_of_sides(const Flags& flags) {
  std::vector before = {flags.trace.name()};
  if (flags.after.empty()) return {before, flags.others};
  append(before, flags.others);
  return {before, flags.after};
}

int status_of(const analysis::Trial& trial, double most_change) {
  if (trial.verdict == "unknown") throw Error("--fail-over cannot tell whether B is slower");
  if (trial.change() > most_change) {
    const bool is_sure = trial.verdict == "slower";
    fmt::print(stderr, "laggard: B took {} longer, which is over {}{}\n",
               analysis::percent_text(trial.change()), analysis::percent_text(most_change),
               is_sure ? "" : " but may be chance; more runs would tell");
    if (is_sure) return kTooSlow;
  }
  // A run that gave up early would otherwise pass. The time after the last step may be one more.
  const auto [before, after] = trial.fewest_steps;
  if (!trial.by_step && after + 1.0 < (1 - std::min(most_change, kMostMissingSteps)) * before)
    throw Error(
        "--fail-over cannot tell whether B is slower, since it has {} against {}; select the same "
        "steps with --steps",
        count_text(after, "step"), count_text(before));
  return 0;
}

int run(const Flags& flags) {
  using Kind = analysis::Scaling::Kind;
  if (flags.after.empty() && flags.others.size() != 1) {
    fmt::print(stderr, "laggard: {}\n",
               flags.others.empty()
                   ? "OTHER is required"
                   : "put --vs between the runs before the change and those after it");
    return kBadUsage;
  }
  std::deque<query::Trace> traces;
  std::array<std::vector<analysis::ComparedRun>, 2> sides;
  for (size_t side = 0; const std::vector<std::string>& names : names_of_sides(flags)) {
    for (const std::string& name : names) {
      const query::Trace& trace = traces.emplace_back(flags.trace.open(name));
      // A run that is named twice would make its side's spread look smaller.
      for (const size_t i : indexes(flags.after.empty() ? 0 : traces.size() - 1))
        query::require_another_run(traces[i], trace, name);
      // A run that crashed early would otherwise pass a nightly test.
      if (flags.fail_over_ppm > 0 && trace.state() != "finished")
        throw Error("--fail-over needs finished runs, and {} is {}", in_quotes(name),
                    trace.state());
      sides.at(side).push_back({trace, flags.trace.selection(trace), name});
    }
    ++side;
  }
  const Kind kind = flags.scaling == "weak" ? Kind::kWeak : Kind::kStrong;
  const double limit = flags.fail_over_ppm / 1e6;
  const analysis::Trial trial = with_progress("Comparing", [&] {
    return judge(sides, flags.scaling.empty() ? std::nullopt : std::optional(kind),
                 limit > 0 ? std::min(limit, analysis::kPlainChange) : analysis::kPlainChange);
  });
  write_stdout(flags.json ? to_json(trial).dump() + "\n"
                          : to_terminal(to_document(trial, flags.top), nullptr));
  bool is_damaged = false;
  for (const size_t i : indexes(traces.size()))
    is_damaged |= analysis::complain_of_damage(traces[i], trial.unreadable[i]);
  if (is_damaged) return 1;
  return flags.fail_over_ppm == 0 ? 0 : status_of(trial, limit);
}

void define(CLI::App& app, Flags& flags) {
  flags.trace.add_to(app);
  app.add_option("OTHER", flags.others,
                 "The trace after the change, or with --vs more runs before it");
  app.add_option("--vs", flags.after, "The runs after the change")->type_name("TRACE");
  flags.trace.add_selection_to(app);
  // Sums are over all ranks, or over a group.
  for (const char* name : {"--ranks", "--grid"}) app.remove_option(app.get_option(name));
  app.add_flag("--json", flags.json, "Print one JSON object, with every region");
  add_number(app, "--top", 1, UINT32_MAX, flags.top, "Rows in the table of regions");
  add_value(app, "--fail-over", "SHARE", flags.fail_over_ppm,
            "Exit with status 3 if B is slower, and by more than this, such as 5%")
      ->transform(share_in_ppm(1e6, "a share from 0.0001% to 100%, such as 0.05 or 5%"));
  add_value(app, "--scaling", "KIND", flags.scaling,
            "Whether more ranks share one problem, or it grows with them [as the work suggests]")
      ->check(CLI::IsMember({"strong", "weak"}));
  app.footer(
      "Compares the runs' total time, and splits the difference among their regions, which are\n"
      "matched by name. The runs may differ in steps and in ranks.\n\n"
      "Examples:\n"
      "  laggard diff before.lag after.lag\n"
      "  laggard diff old1.lag old2.lag old3.lag --vs new1.lag new2.lag --fail-over 5%\n"
      "  laggard diff before.lag after.lag --steps 100-");
}

const Command kDiff(Topic::kRead, "diff", "Compare two runs' time, in all and by region", define,
                    run);

}  // namespace
}  // namespace laggard::cli
