#include "query/means.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "model/sequences.h"
#include "query/rank_sums.h"

namespace laggard::query {
namespace {

// A rank's total is decoded, so a smaller difference can be its error.
constexpr double kDecodingShare = 0.06;

struct Cohort {
  double ranks = 0;
  double sum_ns = 0;
  double squares = 0;

  double mean_ns() const { return sum_ns / ranks; }
};

}  // namespace

double mean_among(const Trace& trace, const std::vector<RankRange>& ranks, StepRange steps,
                  double sum_ns) {
  return sum_ns / std::max(trace.mean_running_among(ranks, steps), 1.0);
}

double ranks_by_steps(const Trace& trace, StepRange steps, std::optional<size_t> group,
                      const Tallies& tallies, size_t plane) {
  double ranks = trace.mean_running(steps, group);
  const double at_first = steps.count == 1 ? ranks : trace.running_ranks(steps.first, group);
  for (size_t region = 0; ranks < at_first && region <= tallies.regions(); ++region) {
    const Tally& tally = tallies.at(plane, region);
    if (tally.max_ns() > 0)
      ranks = std::max(ranks, static_cast<double>(tally.sum_ns) / tally.max_ns());
  }
  return std::min(ranks, at_first);
}

LastRanks last_ranks_in(const Trace& trace, StepRange steps, std::optional<size_t> group) {
  Selection running = Selection::all(trace);
  if (group) running.ranks = trace.groups()[*group].ranks;
  running.steps = steps;
  running.ranks = trace.presence().among(running.ranks, steps.first);
  if (running.ranks.empty()) return {};
  const std::vector<double> sums_ns = sum_by_rank(trace, running);
  std::map<uint64_t, Cohort> by_end;
  for (size_t place = 0; const uint32_t rank : rank_list(running.ranks)) {
    Cohort& cohort = by_end[std::min(trace.presence().end_of(rank), steps.end())];
    const double ns = sums_ns[place++];
    cohort = {cohort.ranks + 1, cohort.sum_ns + ns, cohort.squares + ns * ns};
  }
  double squares = 0, scatter = 0;
  for (const auto& [end, cohort] : by_end) {
    squares += cohort.ranks > 1 ? cohort.squares : 0;
    scatter += cohort.squares - cohort.sum_ns * cohort.mean_ns();
  }
  return {by_end.rbegin()->second.mean_ns(),
          squares == 0 || scatter <= kDecodingShare * kDecodingShare * squares};
}

double ranks_in_mean(const Trace& trace, StepRange steps, std::optional<size_t> group,
                     const Tallies& tallies, size_t plane) {
  const double ranks = ranks_by_steps(trace, steps, group, tallies, plane);
  if (steps.count == 1) return ranks;
  const double at_first = trace.running_ranks(steps.first, group);
  if (trace.mean_running(steps, group) >= at_first || (!group && trace.groups().size() > 1) ||
      trace.columns_of_kind(RegionKind::kWait).empty())
    return ranks;
  const LastRanks last = last_ranks_in(trace, steps, group);
  if (!last.keep_pace) return ranks;
  const double sum_ns = sum_of(indexes(tallies.regions()), [&](size_t of) {
    return static_cast<double>(tallies.at(plane, of).sum_ns);
  });
  const Tally& work = tallies.total_work(plane);
  const double by_time =
      std::min(std::max(sum_ns / (last.mean_ns + 1),
                        static_cast<double>(work.sum_ns) / (work.max_ns() + 1.0)),
               at_first);
  return by_time >= 1 && std::abs(by_time - ranks) > kDecodingShare * ranks ? by_time : ranks;
}

}  // namespace laggard::query
