// Joins causes that a reader would take for one.
#include <algorithm>
#include <utility>

#include "analysis/causes/causes.h"
#include "analysis/causes/selector.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "query/selection.h"

namespace laggard::analysis {
namespace {

// A scrap of a field stands no more than this many times as high as the field does.
constexpr double kScrap = 1.5;

// Whether the second has most of the first one's steps.
bool is_during(const Cause& a, const Cause& b) {
  const Removal& own = a.removals[0];
  double common = 0;
  for (size_t i = 0; i < own.planes.size(); ++i)
    common += std::ranges::binary_search(b.removals[0].planes, own.planes[i]) ? own.weights[i] : 0;
  return common >= kNearlyAlways * sum(own.weights);
}

bool have_same_ranks(const Finding& a, const Finding& b) {
  const size_t common = std::ranges::count_if(a.ranks, [&](uint32_t of) { return b.names(of); });
  return common >= kNearlyAlways * (a.ranks.size() + b.ranks.size() - common);
}

// Whether it lies next to the other nearly all along, as the grades of one load do.
bool flanks(const query::Trace& trace, const Finding& side, const Finding& middle) {
  const auto is_next = [&](RankRange of) {
    return middle.names(of.first - 1) || middle.names(of.end());
  };
  const std::vector<RankRange> ranges = query::ranges_of(side.ranks);
  // Sets that are slower in all their work are two machines or stages, if they are alike or the
  // lesser is whole hosts.
  return (side.column || (side.excess_ns < kNearlyAlways * middle.excess_ns &&
                          structure_of(trace, side.ranks).hosts.empty())) &&
         std::ranges::none_of(side.ranks, [&](uint32_t of) { return middle.names(of); }) &&
         std::ranges::count_if(ranges, is_next) >= kNearlyAlways * ranges.size();
}

// Whether a smaller term is part of the same cause: what one shape left of the same ranks, or other
// ranks or regions in the very same stall.
bool are_one(const Cause& first, const Cause& second, const query::Trace& trace,
             const Series& series) {
  const Finding& a = first.finding;
  const Finding& b = second.finding;
  if (b.kind != Kind::kOverloaded && b.kind != Kind::kSlowGroup) return false;
  const bool during = is_during(second, first);
  const bool within = std::ranges::includes(a.ranks, b.ranks);
  // A rank that has lost its core may well be overloaded too. Only a small rest is the same cause.
  // A lost core stretches all regions, so it leaves only a part of that in any one.
  const double share = b.column && b.touched_steps == series.saved_steps && a.ranks != b.ranks
                           ? series.regions[*b.column].max_ns / series.work.max_ns
                           : 1;
  if (a.is_interference())
    return during && within &&
           2 * second.excess_ns <
               share * a.excess_ns *
                   (second.plain ? std::min(a.touched_steps, b.touched_steps) : a.touched_steps);
  if (first.peers != second.peers || a.kind != b.kind) return false;
  // Those who wait for a slow link seem to have one too.
  if (a.column && a.column == b.column && is_wait(trace, *a.column) &&
      (during || is_during(first, second)))
    return true;
  // Other ranks in another region are another cause, even at the very same time.
  if (a.column != b.column && a.column && b.column && !within && !have_same_ranks(a, b))
    return false;
  // Ticks cut one rank's like delays into long ones and short ones, and keep only some in a period.
  const auto recurs = [](const Finding& of) {
    return of.shape == Shape::kScattered || of.shape == Shape::kPeriodic;
  };
  const bool lasts_beneath =
      b.shape == Shape::kDrift || (b.shape == Shape::kAlways && a.shape == Shape::kSpell);
  if (series.in_ticks() && a.ranks == b.ranks && a.column == b.column &&
      (first.plain ? !lasts_beneath : recurs(a) && recurs(b)))
    return true;
  if (first.plain) return during && (a.ranks == b.ranks || a.steps == b.steps);
  // Dealing work out evenly mends every lasting difference at once.
  if ((first.must_be_shared || second.must_be_shared) && a.column == b.column &&
      a.shape == b.shape && during)
    return true;
  // A tick shows one region of a long step, so there a cause is found once in each.
  if (series.in_ticks() && during && within) return true;
  // No two causes keep the very same times. If those are all, they must be alike in all else too.
  if (during && is_during(first, second) && a.shape == b.shape && a.period == b.period) {
    const double apart = std::abs(std::log2(a.excess_ns / b.excess_ns));
    if (a.shape != Shape::kAlways && a.shape != Shape::kDrift && a.steps == b.steps &&
        (a.touched_steps == 1 || (a.column == b.column ? apart < 1 : within)))
      return true;
    if ((a.column == b.column && first.peers->ranks.size() > 2 * kMostCauses &&
         flanks(trace, b, a)) ||
        (a.column && a.column == b.column && a.steps == b.steps && apart < 2 * kSameLevel))
      return true;
  }
  if (!have_same_ranks(a, b) || (a.column != b.column && a.column && b.column)) return false;
  // Windows of many widths cut one rhythm into a part that lasts and a part that comes and goes.
  if (series.is_unlisted() && a.steps.overlaps(b.steps)) return true;
  if (a.period * b.period > 0)
    return std::max(a.period, b.period) % std::min(a.period, b.period) == 0;
  // Work at even intervals, or one stall, has a reason of its own.
  if (a.period != b.period || (a.touched_steps == 1) != (b.touched_steps == 1)) return false;
  const bool meet = a.steps.first <= b.steps.end() && b.steps.first <= a.steps.end();
  return during || a.shape == b.shape || (meet && a.column == b.column);
}

// Whether a set that lasts is as high as the ranks that the field passes over, as in the polar
// day. A load of its own would add to the field's.
bool is_level_with_field(const Replay& replay, const Cause& set) {
  const Finding& of = set.finding;
  if (!of.column || of.ranks.empty()) return false;
  const std::vector<uint32_t> others = others_than(*set.peers, of.ranks);
  const auto ratios =
      mapped(thinned<uint32_t>(replay.planes_with(of.column), kFewPlanes), [&](size_t plane) {
        const std::span<const float> line = replay.seen().line(plane, *of.column);
        return median(gather(line, of.ranks)) / (largest(gather(line, others)) + 1);
      });
  return quantile(ratios, kNearlyWhole) <= 1 && median(ratios) > kNearlyAll;
}

void join(Cause& first, Cause second) {
  const auto size = [](const Cause& of) { return of.excess_ns * of.finding.ranks.size(); };
  const bool shared = first.must_be_shared || second.must_be_shared;
  if (first.finding.kind == second.finding.kind && size(second) > size(first))
    std::swap(first, second);
  first.plain |= second.plain;
  first.must_be_shared = shared && first.sharers > 0;
  Finding& kept = first.finding;
  const Finding& other = second.finding;
  std::ranges::set_union(std::exchange(kept.ranks, {}), other.ranks,
                         std::back_inserter(kept.ranks));
  // A small part does not change its dates.
  if (!kept.is_interference() && size(second) > (1 - kNearlyAlways) * size(first)) {
    if (!is_during(second, first) &&
        (kept.period == 0 || size(second) > kNearlyAlways * size(first))) {
      const uint64_t from = std::min(kept.steps.first, other.steps.first);
      kept.steps = {from, std::max(kept.steps.end(), other.steps.end()) - from};
      kept.touched_steps = std::min(kept.touched_steps + other.touched_steps, kept.steps.count);
      if (other.shape == Shape::kDrift) kept.shape = Shape::kDrift;
      if (std::exchange(kept.period, 0) > 0 ||
          (kept.shape == Shape::kSpell && kept.touched_steps < kept.steps.count))
        kept.shape = Shape::kScattered;
    }
  }
  if (other.column && other.column != kept.column &&
      std::ranges::count(kept.other_columns, *other.column) == 0)
    kept.other_columns.push_back(*other.column);
  std::ranges::move(second.removals, std::back_inserter(first.removals));
}

}  // namespace

void put_back_slices(Replay& replay, std::vector<Cause>& causes) {
  for (const Cause& source : filtered(causes, [](const Cause& of) { return of.passes_on; })) {
    put_back_if(replay, causes, [&](const Cause& of) {
      return of.kind() == Kind::kOverloaded && !of.passes_on && is_during(of, source);
    });
  }
  const auto is_slice = [&](const Cause& cause, bool passes) {
    const Finding& of = cause.finding;
    if (of.kind != Kind::kOverloaded || of.period != 0 || cause.plain) return false;
    return passes ? of.shape == Shape::kSpell && of.ranks.size() > 1 &&
                        query::ranges_of(of.ranks).size() == 1 &&
                        structure_of(replay.trace, of.ranks).hosts.empty()
                  : of.touched_steps >= kNearlyAlways * replay.counted_steps() &&
                        3 * of.ranks.size() > std::max(cause.peers->ranks.size(), kFewestRanks);
  };
  for (const bool passes : {false, true}) {
    const auto columns = mapped(filtered(causes, [&](auto& of) { return is_slice(of, passes); }),
                                [](auto& of) { return of.finding.column; });
    put_back_if(replay, causes, [&](const Cause& of) {
      return is_slice(of, passes) &&
             std::ranges::count(columns, of.finding.column) > (passes ? 2 : 1);
    });
  }
}

void join_scraps(const Replay& replay, Cause& field, std::vector<Cause>& causes) {
  std::erase_if(causes, [&](Cause& cause) {
    const Finding& of = cause.finding;
    // Widened windows smear a field, and some of it then seems to last.
    const bool is_blur = replay.is_summed() &&
                         of.excess_ns * field.finding.touched_steps < kBorneOut * field.excess_ns;
    const bool is_scrap =
        (of.kind == Kind::kSlowdown ? of.touched_steps < of.steps.count
                                    : (of.kind == Kind::kOverloaded || of.kind == Kind::kStalls) &&
                                          cause.peers == field.peers) &&
        of.column == field.finding.column &&
        (of.shape != Shape::kAlways || is_blur || is_level_with_field(replay, cause)) &&
        of.excess_ns * field.finding.touched_steps < kScrap * field.excess_ns;
    if (is_scrap) std::ranges::move(cause.removals, std::back_inserter(field.removals));
    return is_scrap;
  });
}

void join_causes(const Replay& replay, std::vector<Cause>& causes) {
  for (size_t second = 0; second < causes.size();) {
    const auto end = causes.begin() + second;
    const auto first = std::find_if(causes.begin(), end, [&](const Cause& of) {
      return are_one(of, *end, replay.trace, replay.series);
    });
    if (first == end) {
      ++second;
      continue;
    }
    join(*first, std::move(*end));
    causes.erase(end);
  }
}

}  // namespace laggard::analysis
