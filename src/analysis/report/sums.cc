#include "analysis/report/sums.h"

#include <algorithm>

namespace laggard::analysis {
namespace {

// Time that findings share out in their order. One's range may reach into what an earlier one
// need not have taken.
class Allowance {
 public:
  explicit Allowance(double ns) : left_ns_(ns), most_left_ns_(ns) {}

  double left_ns() const { return left_ns_; }
  // Earlier fixes may have added `more_ns` to it.
  Saving fitted(const Saving& saving, double more_ns = 0) const {
    const Saving own = saving.at_most(left_ns_);
    return {own.ns, own.least_ns, std::min(saving.most_ns, most_left_ns_ + more_ns)};
  }
  void spend(const Saving& saving) {
    left_ns_ -= saving.ns;
    most_left_ns_ -= saving.least_ns;
  }

 private:
  double left_ns_;
  double most_left_ns_;
};

// Earlier fixes may have removed `removed_ns` of the mean rank's work. Those ranks wait instead,
// and have room for the work of this one.
void settle_finding(Allowance& run, Allowance& imbalance, double removed_ns, Finding& finding) {
  Saving saving = run.fitted(finding.saving());
  // If lighter ranks have room for it, or little of the run is left, removing the work saves no
  // more than moving it.
  std::optional<Saving>& dealt = finding.dealt_out;
  const bool keeps_the_work = finding.keeps_the_work() || (dealt && dealt->ns >= saving.ns);
  if (keeps_the_work)
    saving = imbalance.fitted(dealt ? saving.holding(run.fitted(*dealt)) : saving);
  finding.set_saving(saving);
  run.spend(saving);
  if (dealt) dealt = keeps_the_work ? saving : imbalance.fitted(*dealt, removed_ns);
  imbalance.spend(keeps_the_work ? saving : dealt.value_or(Saving{}));
}

// What a finding's saving says of those above and below it.
void settle_order(std::span<Finding> findings, size_t place) {
  Finding& finding = findings[place];
  finding.masked &= std::ranges::any_of(findings.subspan(place + 1),
                                        [](const Finding& of) { return of.saving().most_ns > 0; });
  // Work that runs in turn takes as long whoever does it.
  const auto runs_it_in_turn = [&](const Finding& of) {
    return of.kind == Finding::Kind::kTurns && of.column && of.column == finding.column;
  };
  if (finding.alone && finding.is_dealt_out() &&
      std::ranges::any_of(findings.first(place), runs_it_in_turn))
    finding.alone = Saving{};
}

void settle_remedies(double most_ns, double wall_ns, Remedies& remedies) {
  remedies.uneven_ns = std::min(remedies.uneven_ns, most_ns);
  remedies.weights = remedies.weights.at_most(most_ns);
  if (remedies.spot) remedies.spot = remedies.spot->at_most(most_ns);
  remedies.unsavable_ns = std::min(remedies.unsavable_ns, most_ns - remedies.weights.ns);
  // A program that rebalances more seldom also saves what that costs.
  const auto top_ns = [&, &own = remedies.rebalances](const Interval& of) {
    const double fewer = own.period == 0 ? 0 : 1.0 / own.period - 1.0 / of.steps;
    return std::min(
        wall_ns, most_ns + std::max(fewer, 0.0) * remedies.saved_steps * own.cost_ns.value_or(0));
  };
  for (Interval& of : remedies.intervals) of.saved_ns = std::min(of.saved_ns, top_ns(of));
  if (!remedies.advice) return;
  remedies.advised = remedies.advised.at_most(top_ns(*remedies.advice));
  remedies.advice->saved_ns = remedies.advised.ns;
}

// One group's fixes shorten the run only until another group sets its pace.
void settle_with_other_group(Saving room, Report& report) {
  const auto within = [](const Saving& of, const Saving& top) {
    return Saving{std::min(of.ns, top.ns), std::min(of.least_ns, top.least_ns),
                  std::min(of.most_ns, top.most_ns)};
  };
  if (std::optional<Remedies>& remedies = report.remedies) {
    remedies->weights = within(remedies->weights, room);
    remedies->advised = within(remedies->advised, room);
    if (remedies->spot) remedies->spot = within(*remedies->spot, room);
    remedies->unsavable_ns = std::min(remedies->unsavable_ns, room.ns - remedies->weights.ns);
    for (Interval& of : remedies->intervals) of.saved_ns = std::min(of.saved_ns, room.ns);
    if (remedies->advice) remedies->advice->saved_ns = remedies->advised.ns;
  }
  for (Finding& finding : report.findings) {
    // Nobody works through a hang, and it is no part of the steps' time.
    if (finding.kind == Finding::Kind::kStandstill) continue;
    const Saving own = finding.saving();
    const Saving saving = within(own, room);
    if (saving.ns < kNotablyLess * own.ns) finding.own_gain = own;
    finding.set_saving(saving);
    for (std::optional<Saving>* of : {&finding.dealt_out, &finding.alone}) {
      if (*of) *of = within(**of, room);
    }
    room = {room.ns - saving.ns, std::max(room.least_ns - saving.most_ns, 0.0),
            room.most_ns - saving.least_ns};
  }
}

}  // namespace

uint32_t stages_of(const Report& report) {
  return report.parts.empty() ? 1 : std::ranges::max(report.parts, {}, &Part::wall_ns).stages;
}

ImbalanceCost imbalance_cost(const Report& report) {
  const Account& account = report.account;
  const Series& series = report.series;
  const double notable_ns = kLeastSaving * series.wall_ns;
  const double seen_ns = account.imbalance_ns + account.turns_ns + account.hidden_ns +
                         account.finished_ns + account.undecided_ns;
  const bool is_range =
      series.is_unlisted() || account.harmless_ns > notable_ns ||
      account.uneven_ns > seen_ns + notable_ns ||
      (series.saved_steps > 0 && series.in_ticks() && account.doubtful_ns > notable_ns);
  if (is_range) {
    const double least_ns = account.imbalance_ns - account.harmless_ns;
    const bool says_nothing =
        least_ns < std::max(kLeastFoot * (account.imbalance_ns + account.doubtful_ns),
                            account.imbalance_ns / 3);
    // Single steps show by how much each one's slowest rank was over the mean.
    const double unseen_ns =
        series.is_unlisted() || series.in_ticks()
            ? std::max(account.doubtful_ns, account.unlisted_ns)
            : std::clamp(series.work.imbalance_ns() - seen_ns, 0.0, account.doubtful_ns);
    return {says_nothing ? 0 : least_ns, std::max(seen_ns + unseen_ns, account.uneven_ns)};
  }
  ImbalanceCost cost = {account.imbalance_ns, account.imbalance_ns};
  for (const auto& [ns, name] :
       {std::pair(account.turns_ns,
                  stages_of(report) > 1 ? "the filling and draining" : "the turns"),
        {account.hidden_ns, "the waiting inside work"},
        {account.undecided_ns, "the undecided time"},
        {account.finished_ns, "the time after processes had finished"}}) {
    if (2 * ns <= notable_ns) continue;
    cost.most_ns += ns;
    cost.besides.emplace_back(name);
  }
  return cost;
}

void scale_to_clock(double factor, Explanation& found) {
  found.part.wall_ns *= factor;
  found.account *= factor;
  found.leftover = found.leftover.at_most(factor * found.leftover.ns);
  for (Finding& finding : found.findings) finding.scale_savings(factor);
  if (!found.remedies) return;
  Remedies& remedies = *found.remedies;
  remedies.scale_savings(factor);
  if (remedies.rebalances.cost_ns) *remedies.rebalances.cost_ns *= factor;
}

void settle_sums(Report& report) {
  const double most_ns = std::min(imbalance_cost(report).most_ns, report.series.wall_ns);
  Allowance run(report.series.wall_ns);
  Allowance imbalance(most_ns);
  for (double removed_ns = 0; Finding & finding : report.findings) {
    settle_finding(run, imbalance, removed_ns, finding);
    if (finding.dealt_out && !finding.keeps_the_work())
      removed_ns +=
          finding.excess_ns * finding.touched_steps * finding.ranks.size() / report.rank_count;
  }
  std::erase_if(report.findings, [](const Finding& of) {
    return of.saving().most_ns == 0 && of.keeps_the_work() && !of.masked;
  });
  for (const size_t place : indexes(report.findings.size())) settle_order(report.findings, place);
  const double waited_ns =
      report.series.wall_ns - report.account.work_ns - report.account.finished_ns;
  report.leftover =
      report.leftover.at_most(std::min({run.left_ns(), imbalance.left_ns(), waited_ns}));
  if (report.remedies) settle_remedies(most_ns, report.series.wall_ns, *report.remedies);
  if (report.other_group) settle_with_other_group(report.other_group->room, report);
}

}  // namespace laggard::analysis
