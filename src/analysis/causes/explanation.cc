#include "analysis/causes/explanation.h"

#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/causes/hang.h"
#include "analysis/causes/outside.h"
#include "analysis/causes/selector.h"
#include "analysis/series/parts.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

Finding standstill(const query::Trace& trace, const Series& series) {
  return {.kind = Kind::kStandstill,
          .column = largest_column(trace, series, true),
          .shape = Shape::kSpell,
          .steps = series.steps,
          .touched_steps = series.saved_steps,
          .lost_ns = series.wall_ns};
}

// Ranks that could not run between two regions seem to do untimed work.
bool may_explain(std::span<const Cause> interference, const Finding& untimed) {
  const double lost_ns = sum_of(interference, [&](const Cause& cause) {
    const Finding& of = cause.finding;
    const bool hit =
        std::ranges::any_of(untimed.ranks, [&](uint32_t rank) { return of.names(rank); });
    const bool in_a_region = of.kind == Kind::kStopped && of.column;
    return of.is_interference() && hit && !in_a_region ? of.excess_ns * of.touched_steps : 0;
  });
  return lost_ns > kBorneOut * untimed.excess_ns * untimed.touched_steps;
}

void find_causes(Replay& replay, Explanation& found) {
  const Series& series = replay.series;
  Account with_untimed = found.account;
  std::optional<Finding> untimed = find_untimed_work(replay, with_untimed);
  auto [causes, booked, regrids] = select_causes(replay);
  if (untimed && may_explain(booked, *untimed)) untimed.reset();
  if (untimed) found.account = with_untimed;
  for (const Cause& cause : booked) book(cause, found.account);
  // No weights shorten what runs in turn.
  const auto turns = filtered(causes, [](const Cause& of) { return of.kind() == Kind::kTurns; });
  for (const Cause& cause : turns) replay.take_again(cause);
  found.remedies = price_remedies(replay, regrids, causes);
  for (const Cause& cause : turns) replay.put_back(cause);
  const Account& account = found.account;
  const double waited_ns = found.hiding_columns.empty()
                               ? std::min(account.imbalance_ns + account.turns_ns,
                                          series.recorded_ns - series.work.mean_ns)
                               : account.imbalance_ns + account.turns_ns + account.communication_ns;
  found.leftover = price(replay, causes).at_most(waited_ns);

  // Even work is no surer to save anything than dealing out that of a large set is.
  if (std::ranges::any_of(causes,
                          [&all = causes](const Cause& of) { return has_a_counterpart(of, all); }))
    found.account.harmless_ns = account.imbalance_ns;

  for (Cause& cause : causes) found.findings.push_back(std::move(cause.finding));
  if (untimed) merge_findings({&*untimed, 1}, found.findings);
}

}  // namespace

std::optional<size_t> largest_column(const query::Trace& trace, const Series& series, bool wait) {
  const auto ran = [&](size_t of) {
    return is_wait(trace, of) == wait && series.regions[of].mean_ns > 0;
  };
  const std::vector<size_t> columns = filtered(indexes(series.regions.size()), ran);
  if (columns.empty()) return std::nullopt;
  return std::ranges::max(columns, {}, [&](size_t of) { return series.regions[of].mean_ns; });
}

void merge_findings(std::span<const Finding> more, std::vector<Finding>& findings) {
  auto place = findings.begin();
  for (const Finding& finding : more) {
    const auto larger = [&](const Finding& of) { return of.lost_ns >= finding.lost_ns; };
    const auto after = std::find_if(findings.rbegin(), findings.rend(), larger).base();
    place = findings.insert(std::max(place, after), finding) + 1;
  }
}

Explanation explain(const Input& input) {
  const auto& [trace, series, sample, groups] = input;
  Explanation found = {
      {series.steps, series.wall_ns, largest_column(trace, series, false)},
      take_account(trace, series, flattened(mapped(groups, &Peers::ranks)).size())};
  // Hundreds of ranks that take turns each do next to nothing in a tick.
  const bool one_works_at_a_time = 2 * series.work.mean_ns * sample.ranks() > series.recorded_ns &&
                                   series.work.balance() < kNearlyAlways;
  if (stands_still(series.work, series.recorded_ns, series.in_ticks()) &&
      series.steps.count < trace.steps() && !one_works_at_a_time) {
    found.findings = {find_untimed_pause(trace, series, sample, ranks_of(groups), found.account)
                          .value_or(standstill(trace, series))};
    if (found.findings[0].kind == Kind::kStandstill && series.steps.end() == trace.steps() &&
        trace.state() != "finished")
      book_hang(found.account);
    return found;
  }
  if (sample.planes() == 0 || series.work.max_ns == 0) return found;
  const Waits waits = learn_waits(input);
  for (const size_t column : waits.phases.slack) {
    if (!is_wait(trace, column)) found.hiding_columns.push_back(column);
  }
  Replay replay(input, waits);
  found.part.phases = std::ranges::count(replay.model().meetings, false,
                                         [](const Meeting& of) { return of.work.empty(); });
  if (!replay.has_barriers())
    found.part.horizon_steps = replay.horizon() * series.saved_steps / replay.planes();
  if (replay.reproduces_waits())
    found.part.stages = replay.model().pipeline().value_or(Pipeline()).stages;
  found.account = take_account(replay);
  find_causes(replay, found);
  return found;
}

}  // namespace laggard::analysis
