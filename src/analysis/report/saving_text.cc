// What fixes and remedies would save, in words. All of it is estimated, and says "probably".
#include <fmt/format.h>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>

#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Work can seldom vanish, so the saving for dealing it out is told unless it is all but the same.
constexpr double kDealtOutLess = 0.95;
// Less than this share of the run is no saving, and no difference between two.
constexpr double kLeastTold = 0.005;
// So wide a range comes from a model that does not fit, whose foot is no surer than the rest.
constexpr double kLeastFootTold = 0.18;

constexpr std::string_view kDealing = "Dealing that work out evenly";

std::string share_text(const Report& report, double ns) {
  return analysis::share_text(ns, report.series.wall_ns);
}

std::string saving_text(const Report& report, const Saving& saving) {
  return analysis::saving_text(saving, report.series.wall_ns);
}

// The fix that a finding's own saving is for.
Fix own_fix(const Finding& finding) {
  if (finding.kind == Kind::kTurns) return {"Running it on all at once", finding.saving()};
  if (finding.kind == Kind::kCommunication) return {"Doing without it", finding.saving()};
  if (finding.is_dealt_out()) return {kDealing, finding.saving(), true};
  return {is_of_load(finding) ? "Evening it out" : "Fixing it", finding.saving(),
          is_of_load(finding)};
}

// Slower hardware can be mended, and a stall or a leak need not be.
bool can_work_vanish(const Finding& finding) {
  if (finding.reason) return finding.reason->is_slower;
  return finding.kind != Kind::kOverloaded && finding.kind != Kind::kPeriodicWork &&
         finding.kind != Kind::kSlowGroup && finding.kind != Kind::kRunsOn;
}

}  // namespace

std::string_view advice_text(const Report& report, const Finding& finding) {
  const bool is_slower = finding.reason && finding.reason->is_slower;
  if (is_slower && finding.kind != Kind::kSlowCommunication)
    return "see whether that follows the hardware when the ranks are placed otherwise";
  if (finding.is_uncounted)
    return "see whether those ranks are slower at those times, or have work that is not counted";
  switch (finding.kind) {
    case Kind::kOverloaded:
    case Kind::kRunsOn:
      return "move some of that work to other ranks";
    case Kind::kDrift:
      return "look for what piles up there, or rebalance";
    case Kind::kPeriodicWork:
      return "share that work out, or overlap it with the steps";
    case Kind::kStalls:
      if (finding.reason) return "give all ranks equally much in each step";
      if (finding.beneath)
        return "look for what recurs there at even intervals, such as garbage collection or a "
               "daemon";
      return "look for input and output, garbage collection or a daemon at those times";
    case Kind::kSlowGroup:
      return "give that group more of the processes";
    case Kind::kSlowCommunication:
      if (finding.is_doubtful && !finding.reason && report.trace.counts().empty())
        return "check the network links of those hosts, unless the few others have less to "
               "exchange";
      if (is_slower || report.trace.counts().empty())
        return "check the network links of those hosts";
      return finding.reason ? "cut the partitions so that they send less"
                            : "see whom they exchange messages with";
    case Kind::kCommunication:
      return communication_advice(finding);
    case Kind::kSlowdown:
      if (finding.reason)
        return "see whether the problem is meant to grow, and needs more processes";
      if (!finding.falls.empty())
        return "look for what piles up, and for what clears it at those steps";
      return "look at what all share, such as the file system or the size of the problem";
    case Kind::kGrowsToRegrid:
    case Kind::kFront:
    case Kind::kMovingLoad:
      return "rebalance as the load changes, or give each rank pieces from all over";
    case Kind::kLastingDifferences:
      return "give the partitioner the weights that `laggard export` writes";
    case Kind::kUnevenBatches:
      return "pack the batches to equal cost, as by sorting the sequences by length";
    case Kind::kLingering:
    case Kind::kNoise:
      return report.series.in_ticks() ? "mark the steps to see whether the work is truly uneven"

                                      : "see whether the work varies, or the machine is noisy";
    default:
      return "";
  }
}

std::string share_text(double ns, double wall_ns) {
  return fmt::format("{} ({})", duration_text(ns), percent_text(ns / std::max(wall_ns, 1.0)));
}

Saving as_told(const Saving& saving, double wall_ns) {
  const auto [ns, least_ns, most_ns] = saving;
  if (least_ns >= kNotablyLess * most_ns || most_ns - least_ns < kLeastTold * wall_ns) return {ns};
  return {ns, least_ns < kLeastFootTold * most_ns ? 0 : least_ns, most_ns};
}

std::string saving_text(const Saving& saving, double wall_ns) {
  const auto [ns, least_ns, most_ns] = as_told(saving, wall_ns);
  if (least_ns == most_ns) return share_text(ns, wall_ns);
  if (least_ns == 0) return "up to " + share_text(most_ns, wall_ns);
  return fmt::format("{} to {}", share_text(least_ns, wall_ns), share_text(most_ns, wall_ns));
}

Fix fix_of(const Finding& finding, double wall_ns) {
  const Fix own = own_fix(finding);
  if (own.keeps_the_work || !finding.dealt_out || finding.masked || can_work_vanish(finding))
    return own;
  if (finding.dealt_out->most_ns < kLeastTold * wall_ns)
    return {"Doing without that work", finding.saving()};
  return {kDealing, *finding.dealt_out, true};
}

std::string advice_sentence(const Report& report, const Finding& finding) {
  const std::string_view text = advice_text(report, finding);
  return text.empty() ? "" : fmt::format(" Next, {}.", text);
}

std::string saving_sentence(const Report& report, const Finding& finding, Length length) {
  if (finding.is_interference() && !finding.masked &&
      finding.saving().most_ns < kLeastTold * report.series.wall_ns)
    return "That probably cost the run next to nothing.";
  const Fix fix =
      length == Length::kBrief ? fix_of(finding, report.series.wall_ns) : own_fix(finding);
  std::string text =
      fmt::format("{} would probably save {}", fix.words, saving_text(report, fix.saving));
  const auto is_less = [&](const std::optional<Saving>& of, double share) {
    return of && of->ns < share * finding.lost_ns &&
           finding.lost_ns - of->ns >= kLeastTold * report.series.wall_ns;
  };
  const auto is_nothing = [&](const Saving& of) {
    return of.most_ns < kLeastTold * report.series.wall_ns;
  };
  const bool dealt_less =
      length == Length::kFull && is_less(finding.dealt_out, kDealtOutLess) && !finding.masked;
  if (dealt_less && !is_nothing(*finding.dealt_out))
    text += fmt::format(
        ", or {} if that work must be dealt out",
        finding.dealt_out->least_ns > 0 ? saving_text(report, *finding.dealt_out) : "less");
  text += finding.masked ? ", and clears the way for what follows." : ".";
  if (dealt_less && is_nothing(*finding.dealt_out))
    text += " Dealing that work out among the others would probably save next to nothing.";
  if (finding.own_gain) {
    text += fmt::format(" This group would probably need {} less, but then {} sets the pace.",
                        saving_text(report, *finding.own_gain),
                        printable(report.other_group.value().name));
  }
  // Each figure is for after the findings above. That goes unsaid only if it surely makes no odds.
  const bool may_depend =
      finding.kind >= Kind::kGrowsToRegrid ||
      (finding.alone && finding.alone->least_ns < kNotablyLess * finding.lost_ns);
  if (may_depend && &finding != report.findings.data())
    text += " That is once the findings above are fixed.";
  return text;
}

std::string remedies_text(const Report& report) {
  if (!report.remedies) return "";
  const Remedies& of = *report.remedies;
  const auto is_of_load = [](const Finding& one) { return one.kind >= Kind::kGrowsToRegrid; };
  // Weights fill the lightest ranks first, where a finding deals its work out to all alike.
  const double dealt_ns = sum_of(report.findings, [](const Finding& one) {
    return one.dealt_out.value_or(one.saving()).most_ns;
  });
  const bool saves_more = of.weights.least_ns > dealt_ns + kLargeLoss / 2 * report.series.wall_ns;
  if (!of.advice && !saves_more && std::ranges::none_of(report.findings, is_of_load)) return "";
  const auto every = [&](double steps) { return length_text(report.trace, of.steps, steps); };
  const double least_ns = kLeastSaving * report.series.wall_ns;
  const auto weights_text = [&](const Saving& saving) {
    const bool is_slight = saving.most_ns < kLeastExcess * report.series.wall_ns;
    return is_slight ? "next to nothing" : saving_text(report, saving);
  };
  std::string text =
      "Fixed weights in the partitioner would probably save " + weights_text(of.weights);
  // A trace does not show where load lies inside a rank, and ticks not even its work at rest.
  if (of.spot && of.spot->ns < kNotablyLess * of.weights.ns && !text.ends_with("nothing"))
    text += fmt::format(", or {} if the load is too concentrated to split",
                        report.series.in_ticks() ? "less" : weights_text(*of.spot));
  text += ".";
  // Ticks do not show whether ranks with more work in all are waited for at once, or only later.
  // And weights that save nothing now may save much once a slow link is mended.
  const auto is_worth_dealing = [&](const Finding& one) {
    if (one.kind == Kind::kSlowCommunication) return true;
    return one.claim && one.dealt_out && one.dealt_out->ns > kLeastExcess * report.series.wall_ns &&
           2 * one.touched_steps > of.saved_steps;
  };
  if (text.ends_with("nothing.") &&
      (report.series.in_ticks() || std::ranges::any_of(report.findings, is_worth_dealing)))
    text.clear();
  const Regrids& own = of.rebalances;
  if (own.period != 0) {
    text += fmt::format(" The load is probably rebalanced every {}{}.", every(own.period),
                        own.cost_ns ? ", at " + duration_text(*own.cost_ns) + " a time" : "");
    if (!of.advice) text += " Probably no other interval would save much.";
  }
  if (of.advice) {
    text += fmt::format(" Rebalancing every {} would probably save {}", every(of.advice->steps),
                        saving_text(report, of.advised));
    const double added =
        of.saved_steps * (1.0 / of.advice->steps - (own.period == 0 ? 0 : 1.0 / own.period));
    text +=
        own.cost_ns ? "."
        : of.advised.least_ns == 0
            ? " less its own cost."
            : fmt::format(" less its own cost, and pays if one rebalance takes under {}.",
                          duration_text(std::min(of.advised.ns, 2 * of.advised.least_ns) / added));
  }
  // Ticks do not show what changes from step to step.
  if (of.unsavable_ns >= least_ns && !report.series.in_ticks())
    text += fmt::format(
        " About {} probably changes within a few steps, and only a balancer that knows each step's "
        "work in "
        "advance could save it.",
        share_text(report, of.unsavable_ns));
  return boost::trim_left_copy(text);
}

}  // namespace laggard::analysis
