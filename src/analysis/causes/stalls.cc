// Finds what stands briefly above the low band, as one cause on whichever ranks.
#include <algorithm>
#include <map>
#include <set>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/fit/noise.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Stalls are the tail of the noise, unless most of their time is in ones so many times the least.
constexpr double kClearOfNoise = 1.5;
// Any machine has a short hiccup now and then, so in under this share of the steps they must be
// longer.
constexpr double kFrequentShare = 0.25;
constexpr double kClearIfSeldom = 5;

struct Stall {
  uint32_t rank = 0;
  size_t column = 0;
  float ns = 0;
  float least_ns = 0;           // Less would have been noise.
  float column_ns = -INFINITY;  // Over its peers, in that column alone.
};

std::vector<Stall> stalls_at(const Band& band, size_t place) {
  const Replay& replay = band.replay;
  const size_t plane = band.planes()[place];
  const std::vector<float> low = band.low(place);
  std::vector<float> above(low.size());
  std::ranges::transform(band.excess(place), low, above.begin(), std::minus{});
  // A few ranks show little of the noise in one step, so some others are taken too.
  std::vector<float> noise = thinned<float>(above, kFewRanks);
  for (size_t other = place + 1; noise.size() < kFewPlanes && other < place + band.planes().size();
       ++other) {
    const std::span<const float> line = band.excess(other % band.planes().size());
    const std::span<const float> last = band.excess((other - 1) % band.planes().size());
    std::ranges::transform(line, last, std::back_inserter(noise), std::minus{});
  }
  // Among many ranks, short stalls hold up every step. So they need only be beyond the noise.
  const double least_ns =
      std::max(median(noise) + chance_deviations(kFewRanks) * spread(noise),
               kLeastExcess * std::max(replay.series.step_ns(),
                                       2 * replay.yardstick_ns(plane, std::nullopt, band.peers)));
  std::vector<Stall> stalls;
  for (size_t i = 0; i < above.size(); ++i) {
    if (above[i] > least_ns)
      stalls.push_back({band.peers.ranks[i], 0, above[i], static_cast<float>(least_ns)});
  }
  if (stalls.empty()) return stalls;
  for (const size_t column : replay.phases.pace_columns()) {
    const auto usual_ns = static_cast<float>(median(replay.read(plane, column, band.peers.few)));
    for (Stall& stall : stalls) {
      const float rise = replay.sample.line(plane, column)[stall.rank] - usual_ns;
      if (rise > stall.column_ns) std::tie(stall.column_ns, stall.column) = std::pair(rise, column);
    }
  }
  return stalls;
}

// The usual distance between the stalls of one rank, if most keep to it.
uint64_t period_of(const Replay& replay, const Cause& cause) {
  std::map<uint32_t, uint64_t> last_steps;
  std::vector<double> distances;
  for (const Removal& removal : cause.removals) {
    const uint64_t step = replay.steps()[removal.planes[0]];
    for (const uint32_t rank : removal.ranks) {
      const auto [last, first] = last_steps.emplace(rank, step);
      if (step > last->second + 1) distances.push_back(step - last->second);
      last->second = step;
    }
  }
  const auto keeps_to_it = [usual = median(distances)](double of) {
    return usual > kStallSteps && std::abs(of - usual) <= kYardstickQuantile * usual;
  };
  const bool regular = distances.size() >= std::max(2 * last_steps.size(), kFewestPlanes) &&
                       3 * filtered(distances, keeps_to_it).size() > 2 * distances.size();
  return replay.sample.whole() && regular ? std::llround(median(distances)) : 0;
}

// The few ranks that stall again and again, or the one that has it all.
std::vector<uint32_t> usual_ranks(const Replay& replay, const Cause& cause) {
  const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
  std::vector<uint32_t> ranks = ranks_over(by_rank, kLargeLoss);
  const double stalls =
      sum(mapped(cause.removals, [](const Removal& of) { return of.ranks.size(); }));
  const bool few = 4 * ranks.size() <= cause.peers->ranks.size() && 2 * stalls >= 5 * ranks.size();
  if ((!few && ranks.size() > 1) || sum(pick(by_rank, ranks)) < kNearlyWhole * sum(by_rank))
    return {};
  return ranks;
}

// Whether most of its planes lie in stretches that are too long to be found again as stalls.
bool has_long_spells(const Cause& cause) {
  const std::vector<RankRange> stretches = query::ranges_of(cause.removals[0].planes);
  return typical(mapped(stretches, [](RankRange of) { return 1.0 * of.count; })) > 2 * kStallSteps;
}

std::optional<Cause> find_stalls(const Replay& replay, const Peers& peers) {
  const Band band(replay, peers, std::nullopt);
  if (band.planes().size() <= 2 * kStallSteps) return std::nullopt;
  const auto found =
      query::parallel_map(band.planes().size(), [&](size_t of) { return stalls_at(band, of); });
  const std::vector<Stall> all = flattened(found);
  const auto typical_in = [&](Where where) {
    return typical(mapped(all, [&](const Stall& of) -> double {
      if (where == of.column) return std::clamp(of.column_ns, 0.0F, of.ns);
      return !where || lies_within(replay.trace, of.column, *where) ? of.ns : 0;
    }));
  };
  const double typical_ns = typical_in({});
  if (all.empty()) return std::nullopt;
  const auto holds_one = [&](const std::vector<Stall>& stalls) {
    return std::ranges::any_of(stalls, [&](const Stall& of) { return 2 * of.ns >= typical_ns; });
  };
  const bool frequent = std::ranges::count_if(found, holds_one) >= kFrequentShare * found.size();
  if (typical_ns < (frequent ? kClearOfNoise : kClearIfSeldom) *
                       std::ranges::find(all, typical_ns, &Stall::ns)->least_ns)
    return std::nullopt;
  Cause cause = {.finding = {.kind = Kind::kStalls}, .peers = &peers};
  Finding& finding = cause.finding;
  std::vector<uint32_t> planes;
  std::set<uint32_t> excused;  // Blocks.
  for (size_t place = 0; place < found.size(); ++place) {
    // Far shorter ones than the typical are let go.
    const auto stalls = filtered(found[place], [&](auto& of) { return 3 * of.ns >= typical_ns; });
    const uint32_t plane = band.planes()[place];
    if (stalls.empty() || replay.weights()[plane] == 0) continue;
    // The tracer works at length once in a block.
    const uint32_t block = replay.moment(plane).block;
    if (is_the_tracers(replay.trace.block(block), std::ranges::max(stalls, {}, &Stall::ns).ns) &&
        excused.insert(block).second)
      continue;
    planes.push_back(plane);
    Removal& removal = cause.removals.emplace_back(
        Removal{mapped(stalls, &Stall::rank), {plane}, {}, {replay.weights()[plane]}});
    removal.columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
      return std::ranges::count(stalls, of, &Stall::column) > 0;
    });
    for (const size_t column : removal.columns) {
      const std::span<const float> line = replay.sample.line(plane, column);
      for (const Stall& of : stalls)
        removal.ns.push_back(of.column == column ? std::min(of.ns, line[of.rank]) : 0);
    }
  }
  if (planes.empty()) return std::nullopt;
  const When when = replay.pattern_of(planes);
  replay.date(when, finding);
  finding.period = when.period > 0 ? when.period : period_of(replay, cause);
  name_region(replay.trace, cause.by_column(replay.sample.columns()), finding);
  finding.excess_ns = typical_in(finding.column);
  finding.ranks = usual_ranks(replay, cause);
  // Any ranks seem to keep a rhythm if all stalls are in a few steps at such distances, or if ticks
  // show one rank's delay as it passes from each to the next.
  if (finding.ranks.empty() && when.period == 0 &&
      (replay.series.in_ticks() ||
       kNearlyAlways * planes.size() * finding.period < finding.steps.count))
    finding.period = 0;
  return cause;
}

}  // namespace

void take_stalls(Replay& replay, std::vector<Cause>& causes) {
  for (const Peers& peers : replay.groups) {
    std::optional<Cause> stalls = find_stalls(replay, peers);
    // Sets that stall as others do are merely those whose turn came more often.
    const auto is_brief = [&](const Cause& of) {
      return of.peers == &peers && of.finding.kind == Kind::kOverloaded &&
             ((of.finding.shape == Shape::kScattered && !has_long_spells(of)) ||
              (of.finding.touched_steps <= kStallSteps && of.finding.ranks.size() == 1));
    };
    std::vector<Finding> brief = mapped(filtered(causes, is_brief), &Cause::finding);
    if (stalls) brief.push_back(stalls->finding);
    const size_t absorbed = put_back_if(replay, causes, [&](const Cause& cause) {
      const Finding& own = cause.finding;
      const auto is_alike = [&](const Finding& of) {
        return (!own.column || of.column == own.column) &&
               std::abs(std::log2(of.excess_ns / own.excess_ns)) < 1;
      };
      return is_brief(cause) && std::ranges::count_if(brief, is_alike) > 1;
    });
    if (absorbed > 0) stalls = find_stalls(replay, peers);
    if (!stalls) continue;
    // Stalls are priced as all that stands above the band in their regions, as heavy batches do.
    for (const Cause& of : causes) {
      if (of.kind() == Kind::kUnevenBatches)
        std::erase(stalls->finding.other_columns, of.finding.column);
    }
    replay.take_again(*stalls);
    causes.push_back(std::move(*stalls));
  }
}

}  // namespace laggard::analysis
