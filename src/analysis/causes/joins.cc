// Joins causes that a reader would take for one.
#include <algorithm>
#include <utility>

#include "analysis/causes/causes.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using Shape = When::Shape;

// Two causes have the same ranks, or the same time, if they share this much of them.
constexpr double kSameRanks = 0.75;
constexpr double kSameTime = 0.7;
// What is left of a lost core is under this share of it.
constexpr double kMostLeftOfCore = 0.5;
// In ticks, sizes within this factor of each other are alike.
constexpr double kLikeInTicks = 2;
// In steps they are the same if the logarithm of their ratio is under this.
constexpr double kSameSize = 0.1;
// A part of a cause that has less than this share of the main one does not change its dates.
constexpr double kLeastToDate = 0.3;

bool lies_in(const Cause& part, const Cause& whole) {
  return std::ranges::includes(whole.finding.ranks, part.finding.ranks);
}

// The share of the first one's steps that the second has too.
double common_time(const Cause& a, const Cause& b) {
  const Removal& own = a.removals[0];
  double common = 0;
  for (size_t i = 0; i < own.planes.size(); ++i)
    common += std::ranges::binary_search(b.removals[0].planes, own.planes[i]) ? own.weights[i] : 0;
  return common / std::max(sum(own.weights), 1.0);
}

bool have_same_ranks(const Finding& a, const Finding& b) {
  std::vector<uint32_t> common;
  std::ranges::set_intersection(a.ranks, b.ranks, std::back_inserter(common));
  return common.size() >= kSameRanks * (a.ranks.size() + b.ranks.size() - common.size());
}

// A host, or a place on each, would be lost in a list with other ranks.
bool has_own_reason(const Replay& replay, const Finding& finding) {
  return structure_of(replay.trace, finding.ranks).placed;
}

bool are_one_stall(const Finding& a, const Finding& b) {
  return a.kind == Kind::kStalls && b.kind == Kind::kStalls && a.steps == b.steps;
}

// Whether a smaller term is part of the same cause: what one shape left of the same ranks, or other
// ranks and regions in the very same stall.
bool are_one(const Replay& replay, const Cause& first, const Cause& second) {
  const Finding& a = first.finding;
  const Finding& b = second.finding;
  const bool within = common_time(second, first) >= kSameTime;
  if (b.is_interference() || (a.kind == Kind::kSlowGroup) != (b.kind == Kind::kSlowGroup))
    return false;
  // A rank that has lost its core may well be overloaded too. Only a small rest is the same cause.
  if (a.is_interference())
    return within && lies_in(second, first) &&
           second.excess_ns < kMostLeftOfCore * a.excess_ns * a.touched_steps;
  if (are_one_stall(a, b)) return true;
  // A tick shows one region of a long step, and nothing while another rank holds all up.
  const bool ticks = replay.series.moments.back().by_clock;
  // By the clock, a period is never quite even.
  if (ticks && a.period != 0 && b.kind == Kind::kStalls && a.ranks == b.ranks &&
      a.column == b.column)
    return true;
  if (ticks && a.period == b.period) {
    if (lies_in(second, first) && (within || a.ranks == b.ranks)) return true;
    if (a.steps.within(b.steps).count >= kSameTime * std::max(a.steps.count, b.steps.count) &&
        a.column == b.column && first.excess_ns < kLikeInTicks * second.excess_ns)
      return true;
  }
  if (within && common_time(first, second) >= kSameTime && a.column == b.column &&
      a.shape == b.shape && std::abs(std::log(a.excess_ns / b.excess_ns)) < kSameSize &&
      !has_own_reason(replay, a) && !has_own_reason(replay, b))
    return true;
  if (!have_same_ranks(a, b) || (a.column != b.column && a.column && b.column)) return false;
  // Work at even intervals, or one stall, has a reason of its own.
  if (a.period != b.period || (a.touched_steps == 1) != (b.touched_steps == 1)) return false;
  const bool meet = a.steps.first <= b.steps.end() && b.steps.first <= a.steps.end();
  return within || a.shape == b.shape || (meet && a.column == b.column);
}

// Its figures are then those of all the work of the ranks that it hit most.
void join_stalls(const Replay& replay, Cause& first, Cause second) {
  Finding& finding = first.finding;
  std::ranges::move(second.removals, std::back_inserter(first.removals));
  std::vector<double> by_rank(replay.sample.ranks());
  first.add_by_rank(by_rank);
  name_the_heavier(by_rank, first.peers, finding);
  finding.excess_ns = mean(pick(by_rank, finding.ranks)) / finding.touched_steps;
  if (finding.column == second.finding.column) return;
  finding.usual_ns = finding.work_ns;
  if (finding.column) finding.top_column = std::exchange(finding.column, std::nullopt);
}

void join(const Replay& replay, Cause& first, Cause second) {
  if (are_one_stall(first.finding, second.finding))
    return join_stalls(replay, first, std::move(second));
  std::vector<uint32_t> ranks;
  std::ranges::set_union(first.finding.ranks, second.finding.ranks, std::back_inserter(ranks));
  const auto size = [](const Cause& of) { return of.excess_ns * of.finding.ranks.size(); };
  if (first.finding.kind == second.finding.kind && size(second) > size(first))
    std::swap(first, second);
  first.finding.ranks = std::move(ranks);
  Finding& kept = first.finding;
  const Finding& other = second.finding;
  if (have_same_ranks(kept, other) && size(second) > kLeastToDate * size(first) &&
      !kept.is_interference() && kept.steps.within(other.steps).count < other.steps.count / 2 + 1) {
    const uint64_t from = std::min(kept.steps.first, other.steps.first);
    const StepRange both = {from, std::max(kept.steps.end(), other.steps.end()) - from};
    kept.touched_steps = std::min(kept.touched_steps + other.touched_steps, both.count);
    kept.steps = both;
    if (other.shape == Shape::kDrift) kept.shape = Shape::kDrift;
    if (kept.shape == Shape::kSpell && kept.touched_steps < both.count)
      kept.shape = Shape::kScattered;
  }
  std::ranges::move(second.removals, std::back_inserter(first.removals));
}

}  // namespace

void join_causes(const Replay& replay, std::vector<Cause>& causes) {
  for (size_t second = 0; second < causes.size();) {
    const auto end = causes.begin() + second;
    const auto first = std::find_if(causes.begin(), end,
                                    [&](const Cause& of) { return are_one(replay, of, *end); });
    if (first == end) {
      ++second;
      continue;
    }
    join(replay, *first, std::move(*end));
    causes.erase(end);
  }
  for (Cause& cause : causes) {
    Finding& finding = cause.finding;
    if (finding.is_interference() || finding.kind == Kind::kSlowGroup) continue;
    finding.kind = kind_of(replay, finding);
    if (finding.kind == Kind::kSlowCommunication ||
        structure_of(replay.trace, finding.ranks).placed)
      cause.peers = 0;
  }
}

}  // namespace laggard::analysis
