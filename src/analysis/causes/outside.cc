#include "analysis/causes/outside.h"

#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Those that had finished, and not died, by that step.
std::vector<uint32_t> finished_by(const query::Trace& trace, uint64_t step,
                                  std::span<const uint32_t> ranks) {
  std::vector<uint32_t> finished;
  for (const Departure& departure : trace.departures()) {
    if (departure.step <= step && !departure.broke_off())
      std::ranges::set_intersection(rank_list(departure.ranks), ranks,
                                    std::back_inserter(finished));
  }
  return finished;
}

// Whether some rank makes up more than a step on the clock. It had run ahead then, so the time that
// ranks seem to lack is no untimed work.
bool run_ahead(const Replay& replay, std::span<const uint32_t> ranks) {
  if (!replay.sample.whole()) return false;
  const std::vector<size_t> columns = mapped(indexes(replay.sample.columns()), std::identity());
  std::vector<double> made_up_ns(ranks.size());
  double most_ns = 0;
  double longest_ns = 0;
  for (size_t plane = 0; plane < replay.planes(); ++plane) {
    const Moment& moment = replay.moment(plane);
    const std::vector<float> sums = replay.recorded.totals(plane, columns, ranks);
    for (size_t i = 0; i < ranks.size(); ++i) {
      const double over_ns = sums[i] * replay.weights()[plane] - (1 + kLargeLoss) * moment.wall_ns;
      made_up_ns[i] = std::max(made_up_ns[i] + over_ns, 0.0);
      most_ns = std::max(most_ns, made_up_ns[i]);
    }
    longest_ns = std::max(longest_ns, moment.wall_ns);
  }
  return most_ns > longest_ns;
}

// These ranks were `lead_ns` longer outside any region, for which the mean rank waited.
Finding book_untimed_work(const Series& series, std::vector<uint32_t> ranks, double lead_ns,
                          double waited_ns, Account& account) {
  const double booked_ns = std::min(waited_ns, account.communication_ns);
  account.imbalance_ns += booked_ns;
  account.communication_ns -= booked_ns;
  account.doubtful_ns = std::max(account.doubtful_ns - booked_ns, 0.0);
  account.unlisted_ns = std::min(account.unlisted_ns, account.communication_ns);
  return {.kind = Kind::kUntimedWork,
          .ranks = std::move(ranks),
          .steps = series.steps,
          .touched_steps = series.saved_steps,
          .excess_ns = lead_ns / series.saved_steps,
          .work_ns = series.work.mean_ns / series.saved_steps,
          .dealt_out = Saving{waited_ns}};
}

}  // namespace

std::optional<Finding> find_untimed_pause(const query::Trace& trace, const Series& series,
                                          const Sample& sample, std::span<const uint32_t> ranks,
                                          Account& account) {
  if (!series.in_ticks() || series.steps.end() >= trace.steps()) return std::nullopt;
  const Range<size_t> blocks = trace.blocks(series.steps);
  for (size_t block = blocks.first; block < blocks.end(); ++block) {
    for (const Interference& of : trace.block(block).interference) {
      if (of.stopped_ns > 0 && of.steps.overlaps(series.steps)) return std::nullopt;
    }
  }
  const std::vector<double> waits_ns =
      sample.over_run(trace.columns_of_kind(RegionKind::kWait), ranks);
  const auto slow = filtered(all_but({}, ranks.size()),
                             [&](size_t i) { return 2 * waits_ns[i] < series.wall_ns; });
  const std::vector<uint32_t> others = all_but(slow, ranks.size());
  if (slow.empty() || slow.size() > others.size()) return std::nullopt;
  const double lead_ns = mean(pick(waits_ns, others)) - mean(pick(waits_ns, slow));
  Finding finding = book_untimed_work(series, mapped(slow, [&](size_t i) { return ranks[i]; }),
                                      lead_ns, lead_ns * others.size() / ranks.size(), account);
  finding.set_saving({lead_ns});
  return finding;
}

std::optional<Finding> find_untimed_work(const Replay& replay, Account& account) {
  const Series& series = replay.series;
  if (!replay.has_untimed_code()) return std::nullopt;
  const std::vector<uint32_t> ranks = ranks_of(replay.groups);
  const std::vector<size_t> columns = mapped(indexes(replay.sample.columns()), std::identity());
  const std::vector<double> waits_ns = replay.recorded.over_run(replay.phases.slack, ranks);
  std::vector<double> untimed_ns = replay.recorded.over_run(columns, ranks);
  for (double& ns : untimed_ns) ns = series.wall_ns - ns;
  const double split = best_split(untimed_ns);
  const std::vector<uint32_t> slow =
      filtered(all_but({}, ranks.size()), [&](size_t i) { return untimed_ns[i] > split; });
  const std::vector<uint32_t> others = all_but(slow, ranks.size());
  if (slow.empty() || slow.size() > others.size()) return std::nullopt;
  const auto lead_in = [&](std::span<const double> ns) {
    return mean(pick(ns, slow)) - mean(pick(ns, others));
  };
  // Ranks that are done early record less too, but nobody waits for them.
  const double lead_ns = lead_in(untimed_ns);
  const double others_share = 1.0 * others.size() / ranks.size();
  const double share = std::min(-lead_in(waits_ns) / lead_ns, 1.0);
  if (share < kBorneOut || share * others_share * lead_ns < kLeastExcess * series.wall_ns)
    return std::nullopt;
  // They may be slow together, or in turn.
  const double steps_lead_ns = replay.over_run([&](size_t plane) {
    const std::vector<float> sums = replay.recorded.totals(plane, columns, ranks);
    return mean(gather(sums, others)) - std::ranges::min(gather(sums, slow));
  });
  const double own_ns = share * (1 - others_share) * lead_ns;  // As a part of the mean rank's time.
  const double waited_ns =
      std::min(share * std::clamp(steps_lead_ns, lead_ns, lead_ns * slow.size()) - own_ns,
               replay.unplayed_ns());
  if (waited_ns < std::max(kLeastExcess * series.wall_ns, kBorneOut * others_share * lead_ns) ||
      run_ahead(replay, ranks))
    return std::nullopt;

  Finding finding = book_untimed_work(series, mapped(slow, [&](size_t i) { return ranks[i]; }),
                                      lead_ns, waited_ns, account);
  // Uneven work in the regions may take its place.
  const double ns = waited_ns + own_ns;
  finding.set_saving({ns, std::max(ns - replay.uneven_ns(), ns / 2), ns});
  finding.dealt_out = {waited_ns, std::max(waited_ns - finding.less_ns, 0.0), waited_ns};
  return finding;
}

std::optional<Finding> find_running_on(const query::Trace& trace, const Series& series,
                                       const Sample& sample, const std::vector<Peers>& groups) {
  if (trace.departures().empty()) return std::nullopt;
  const std::vector<uint32_t> ranks = ranks_of(groups);
  // From each moment to the end.
  std::vector<double> walls_ns = mapped(series.moments, &Moment::wall_ns);
  std::partial_sum(walls_ns.rbegin(), walls_ns.rend(), walls_ns.rbegin());
  // The end of some ranks after which most time is wasted.
  size_t first = 0;
  double idle_ns = 0;
  double all_idle_ns = 0;
  size_t finished = 0;
  for (const Departure& departure : trace.departures()) {
    const size_t count =
        departure.broke_off() ? 0 : count_of(overlap(departure.ranks, query::ranges_of(ranks)));
    finished += count;
    const size_t moment = series.moment_from(departure.step);
    if (moment == 0 || moment == walls_ns.size() || finished == ranks.size()) continue;
    all_idle_ns += walls_ns[moment] * count / ranks.size();
    if (const double ns = walls_ns[moment] * finished / ranks.size(); ns > idle_ns)
      std::tie(idle_ns, first) = std::pair(ns, moment);
  }
  if (idle_ns < kLeastExcess * series.wall_ns ||
      walls_ns[first] < std::min(kLeastSpellNs, kLargeLoss * series.wall_ns))
    return std::nullopt;

  Finding finding = {
      .kind = Kind::kRunsOn, .ranks = {ranks.begin(), ranks.end()}, .shape = Shape::kSpell};
  for (const Moment& moment : std::span(series.moments).subspan(first)) finding.touch(moment.steps);
  const uint64_t step = series.moments[first].steps.end() - 1;
  for (const Departure& departure : trace.departures()) {
    if (departure.step > step) break;
    const std::vector<uint32_t> gone = rank_list(departure.ranks);
    std::erase_if(finding.ranks, [&](uint32_t of) { return std::ranges::binary_search(gone, of); });
  }
  // A group that goes on as a whole has a longer job, and no slow ranks.
  const auto goes_on = [&](const Peers& of) {
    return std::ranges::includes(finding.ranks, of.ranks) && of.ranks.size() > 1;
  };
  if (finding.ranks.empty() || std::ranges::any_of(groups, goes_on)) return std::nullopt;
  const auto own = thinned<uint32_t>(finding.ranks, kFewRanks);
  const auto others = thinned<uint32_t>(finished_by(trace, step, ranks), kFewRanks);
  std::vector<double> excess_ns(sample.columns());
  for (const size_t of : work_columns(trace))
    excess_ns[of] = mean(sample.over_run({&of, 1}, own)) - mean(sample.over_run({&of, 1}, others));
  if (std::ranges::max(excess_ns) > kYardstickQuantile * walls_ns[first])
    name_region(trace, excess_ns, finding);
  finding.other_columns.clear();
  finding.excess_ns = walls_ns[first] / finding.touched_steps;
  finding.staggered = all_idle_ns > (1 + kLeastExcess) * idle_ns;
  finding.dealt_out = Saving{all_idle_ns};
  // The work of many cannot vanish.
  finding.lost_ns =
      std::max(all_idle_ns, 4 * finding.ranks.size() > ranks.size() ? 0 : walls_ns[first]);
  return finding;
}

}  // namespace laggard::analysis
