// What fixes and remedies would save, in words.
#include <fmt/format.h>

#include <algorithm>

#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// A second figure for a saving is told if the lesser is under this share of the greater.
constexpr double kNotablyLess = 0.85;

std::string saving_text(const Report& report, double ns) {
  return fmt::format("{} ({})", duration_text(ns), percent_text(ns / report.series.wall_ns));
}

}  // namespace

std::string saving_sentence(const Report& report, const Finding& finding) {
  const double least_ns = finding.lost_ns - finding.less_ns;
  const double most_ns = finding.lost_ns + finding.more_ns;
  const bool dealt = finding.shared_ns == finding.lost_ns;
  std::string text = fmt::format(
      "{} would save {}",
      finding.kind == Kind::kTurns           ? "Running it on all at once"
      : dealt                                ? "Dealing that work out evenly"
      : finding.kind >= Kind::kGrowsToRegrid ? "Evening it out"
                                             : "Fixing it",
      least_ns >= kNotablyLess * most_ns ? saving_text(report, finding.lost_ns)
      : least_ns < kLeastSaving * most_ns
          ? "up to " + saving_text(report, most_ns)
          : fmt::format("{} to {}", saving_text(report, least_ns), saving_text(report, most_ns)));
  const double shared_ns = finding.shared_ns.value_or(0);
  if (shared_ns > 0 && shared_ns < kNotablyLess * finding.lost_ns && !finding.masked)
    text += fmt::format(", or {} if that work must be dealt out", duration_text(shared_ns));
  return text + (finding.masked ? ", and clears the way for what follows." : ".");
}

std::string remedies_text(const Report& report) {
  const auto is_of_load = [](const Finding& of) { return of.kind >= Kind::kGrowsToRegrid; };
  if (!report.remedies ||
      (!report.remedies->advice && std::ranges::none_of(report.findings, is_of_load)))
    return "";
  const Remedies& of = *report.remedies;
  const auto every = [&](double steps) {
    return length_text(report.trace, of.steps.end() - 1, steps);
  };
  const double least_ns = kLeastSaving / 2 * report.series.wall_ns;
  std::string text = "Fixed weights in the partitioner would save " +
                     (of.weights_ns < least_ns
                          ? "next to nothing"
                          : (of.advice ? "at most " : "") + saving_text(report, of.weights_ns)) +
                     ".";
  const Regrids& own = of.rebalances;
  if (own.period != 0) {
    text += fmt::format(" The load is rebalanced every {}{}.", every(own.period),
                        own.cost_ns ? ", at " + duration_text(*own.cost_ns) + " a time" : "");
    if (!of.advice) text += " No other interval would save much.";
  }
  if (of.advice) {
    text += fmt::format(" Rebalancing every {} would save {}", every(of.advice->steps),
                        saving_text(report, of.advice->saved_ns));
    const double added =
        of.steps.count * (1.0 / of.advice->steps - (own.period == 0 ? 0 : 1.0 / own.period));
    text += own.cost_ns
                ? "."
                : fmt::format(" less its own cost, and pays if one rebalance takes under {}.",
                              duration_text(of.advice->saved_ns / added));
  }
  if (of.unsavable_ns >= least_ns)
    text += fmt::format(" No rebalancing can save the {} that changes within a few steps.",
                        saving_text(report, of.unsavable_ns));
  return text;
}

}  // namespace laggard::analysis
