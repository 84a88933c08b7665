#include "summary/moving_load.h"

#include <algorithm>
#include <array>
#include <utility>

#include "model/limits.h"
#include "model/quantile.h"
#include "model/sequences.h"
#include "model/vectorised.h"
#include "summary/jumps.h"

namespace laggard {
namespace {

// Load stays for at least so many steps, on one rank or on one after another. Stalls on neighbours
// hardly follow each other for so long by chance.
constexpr size_t kLastingSteps = 4;
// A rank's light level is the second lowest of those so many steps before and after a rise.
constexpr std::array<size_t, 3> kLightDistances = {5, 10, 16};
// Ranks that carry the same load may differ by this much (1.5 times) in their own work.
constexpr int kLikeLevels = 300;
// One rank in so many, or more, are many.
constexpr size_t kRanksPerBearer = 5;
// What all ranks share in a step is told by the lightest tenth of so many.
constexpr size_t kSampledRanks = 32;
constexpr double kLightestShare = 0.1;

// What other load must reach to be like a rise.
Level least_level(const MovingLoad::Rise& rise) {
  return static_cast<Level>(rise.level - kLikeLevels);
}
Level least_height(const MovingLoad::Rise& rise) {
  return static_cast<Level>(rise.height - std::min(kLeastJump, rise.height / 2));
}

// The ranks that still reach a rise if their tops are cut down to `now`, and are no more than
// `most`.
LAGGARD_VECTORISED size_t count_reaching(const MovingLoad::Rise& rise, std::span<const Level> now,
                                         const Level* tops, const Level* heights, Level most) {
  const Level level = least_level(rise);
  const Level height = least_height(rise);
  uint32_t count = 0;
  for (size_t i = 0; i < now.size(); ++i) {
    const Level top = std::min(tops[i], now[i]);
    count += (now[i] <= most) & (top >= level) & (heights[i] - (tops[i] - top) >= height);
  }
  return count;
}

LAGGARD_VECTORISED size_t count_near(std::span<const Level> line, int level) {
  uint32_t count = 0;
  for (const Level own : line)
    count += static_cast<uint16_t>(own - level + kLeastJump) <= 2 * kLeastJump ? 1 : 0;
  return count;
}

}  // namespace

// Follows the neighbouring ranks that stand raised, from one of a rise's ends outwards.
class MovingLoad::Trail {
 public:
  Trail(const MovingLoad& load, const Rise& rise, Range<size_t> places)
      : load_(load), rise_(rise), places_(places) {}

  // For how many steps load as high goes on, if by then it has left the rank and reached new ones.
  size_t steps_followed(int direction) const {
    size_t place = direction > 0 ? places_.end() - 1 : places_.first;
    const Range<size_t> start = spanning(raised_around({rise_.rank, 1}, place), {rise_.rank, 1});
    Range<size_t> ranks = start;
    size_t followed = 0;
    for (size_t steps = 1; steps <= kLightDistances.back() && followed < kLastingSteps; ++steps) {
      place += direction;
      if (place >= load_.planes_.size()) break;
      const Range<size_t> last = std::exchange(ranks, raised_around(ranks, place));
      // Single ranks that are slow for one step each, one after another, do stall.
      if (ranks.count == 1 && last.count == 1 && ranks != last && places_.count == 1) break;
      const auto is_as_high = [&](size_t rank) {
        // A stall on top of the load stands higher over its rank's light level than the load does.
        const int beneath = std::max(rise_.level - rise_.height - light(rise_.rank), 0);
        return load_.line(place)[rank] >= least_level(rise_) &&
               height(rank, place) - beneath >= least_height(rise_);
      };
      if (std::ranges::none_of(indexes(ranks.first, ranks.end()), is_as_high)) break;
      if (!is_raised(rise_.rank, place) && ranks.within(start) != ranks) followed = steps;
    }
    return followed;
  }

 private:
  int light(size_t rank) const {
    Level lowest = INT16_MAX;
    Level second = INT16_MAX;
    for (const size_t distance : kLightDistances) {
      for (const size_t place : {places_.first - std::min(places_.first, distance),
                                 std::min(places_.end() + distance, load_.planes_.size()) - 1}) {
        second = std::min(second, std::max(lowest, load_.line(place)[rank]));
        lowest = std::min(lowest, load_.line(place)[rank]);
      }
    }
    return second;
  }

  int height(size_t rank, size_t place) const { return load_.line(place)[rank] - light(rank); }

  bool is_raised(size_t rank, size_t place) const {
    return load_.line(place)[rank] + kLikeLevels >= rise_.level - rise_.height / 2 &&
           2 * height(rank, place) >= rise_.height;
  }

  // From the first raised rank to the last, among these and the raised ones that adjoin them.
  Range<size_t> raised_around(Range<size_t> ranks, size_t place) const {
    size_t first = ranks.first;
    size_t end = ranks.end();
    while (first > 0 && is_raised(first - 1, place)) --first;
    while (end < load_.ranks_ && is_raised(end, place)) ++end;
    while (first < end && !is_raised(first, place)) ++first;
    while (first < end && !is_raised(end - 1, place)) --end;
    return {first, end - first};
  }

  const MovingLoad& load_;
  const Rise& rise_;
  Range<size_t> places_;
};

MovingLoad::Rise::Rise(size_t rank, Range<size_t> planes, double sum_ns, double usual_sum_ns)
    : rank(rank),
      planes(planes),
      level(level_of(static_cast<int64_t>(sum_ns / planes.count))),
      height(level - level_of(static_cast<int64_t>(usual_sum_ns / planes.count))) {}

MovingLoad::Peaks MovingLoad::peaks_in(Range<size_t> places) const {
  std::vector<Level> own(places.count * ranks_);  // Less what all ranks share.
  std::vector<Level> lows(ranks_, INT16_MAX);
  for (size_t i = 0; i < places.count; ++i) {
    const std::span<const Level> all = line(places.first + i);
    const auto sample = boost::irange<size_t>(0, ranks_, ranks_ / kSampledRanks | 1);
    const Level shared =
        quantile(mapped(sample, [&](size_t rank) { return all[rank]; }), kLightestShare);
    std::ranges::transform(all, &own[i * ranks_],
                           [=](Level of) { return static_cast<Level>(of - shared); });
    lower_to(&own[i * ranks_], lows);
  }
  // The highest that each rank keeps up for so many steps, from one of the `firsts` on.
  const auto tops_of = [&](const auto& firsts, size_t steps) {
    Tops tops = {std::vector<Level>(ranks_), lows};
    Tops kept;
    for (const size_t first : firsts) {
      kept.levels.assign(ranks_, INT16_MAX);
      kept.heights.assign(ranks_, INT16_MAX);
      for (const size_t i : indexes(first, first + steps)) {
        lower_to(line(places.first + i).data(), kept.levels);
        lower_to(&own[i * ranks_], kept.heights);
      }
      raise_to(kept.levels.data(), tops.levels);
      raise_to(kept.heights.data(), tops.heights);
    }
    for (size_t rank = 0; rank < ranks_; ++rank)
      tops.heights[rank] =
          static_cast<Level>(std::min<int>(tops.heights[rank] - lows[rank], INT16_MAX));
    return tops;
  };
  const size_t end = places.count - std::min(places.count, lasting_places_ - 1);
  return {tops_of(indexes(lasting_places_ - 1, end), 1), tops_of(indexes(end), lasting_places_)};
}

const MovingLoad::Peaks& MovingLoad::peaks_at(size_t place) {
  const size_t count = std::min<size_t>(planes_.size(), kBlockSteps);
  const size_t first = std::min(place / count * count, planes_.size() - count);
  Peaks& peaks = peaks_[first];
  if (peaks.any.levels.empty()) peaks = peaks_in({first, count});
  return peaks;
}

// The other ranks that are then in a lasting rise that is as high, at up to `most_level`.
size_t MovingLoad::bearers(const Rise& rise, size_t place, int most_level) {
  const Tops& tops = peaks_at(place).lasting;
  const auto among = [&](size_t first, size_t count) {
    return count_reaching(rise, line(place).subspan(first, count), &tops.levels[first],
                          &tops.heights[first], static_cast<Level>(most_level));
  };
  return among(0, ranks_) - among(rise.rank, 1);
}

// Whether the rank only joins the many that bear such a load then, as on a short polar day.
bool MovingLoad::joins_many(const Rise& rise, size_t place) {
  const size_t many = std::max(ranks_ / kRanksPerBearer, kLeastSample);
  return count_near(line(place), rise.level) >= many &&
         bearers(rise, place, rise.level + kLeastJump) >= many;
}

// Whether most ranks that rise as far at about that time stay there, as they do after sunrise.
bool MovingLoad::such_rises_last(const Rise& rise, size_t place) {
  const Peaks& peaks = peaks_at(place);
  const auto count = [&](const Tops& of) {
    return count_reaching(rise, of.levels, of.levels.data(), of.heights.data(), INT16_MAX);
  };
  return 2 * count(peaks.lasting) > count(peaks.any) + 1;
}

// Whether it has a slope on each side that is seen, as a short day has.
bool MovingLoad::is_hump(const Rise& rise, Range<size_t> places) const {
  const auto is_steep = [&](size_t place, size_t foot) {
    return place < planes_.size() && foot < planes_.size() &&
           3 * (line(place)[rise.rank] - line(foot)[rise.rank]) <= rise.height;
  };
  return !is_steep(places.first - 1, places.first - 2) && !is_steep(places.end(), places.end() + 1);
}

// With the places on each side in which the rank stays that high.
Range<size_t> MovingLoad::widened(Range<size_t> places, size_t rank, int least_level) const {
  const auto goes_on = [&](size_t place) {
    return place < planes_.size() && line(place)[rank] >= least_level;
  };
  while (goes_on(places.first - 1)) places = {places.first - 1, places.count + 1};
  while (goes_on(places.end())) ++places.count;
  return places;
}

// Whether the rise lasts, and other ranks bear as much on each side of it.
bool MovingLoad::is_borne_around(const Rise& rise, Range<size_t> places) {
  const size_t first = places.first;
  const size_t end = places.end();
  return places.count >= lasting_places_ && places.count < planes_.size() &&
         (first == 0 || bearers(rise, first - std::min(first, lasting_places_)) > 0) &&
         (end == planes_.size() ||
          bearers(rise, std::min(end + lasting_places_, planes_.size()) - 1) > 0);
}

bool MovingLoad::explains(const Rise& rise) {
  if (planes_.empty()) {
    planes_ = filtered(indexes(levels_.size() / ranks_), [&](size_t plane) {
      return std::ranges::any_of(levels_.subspan(plane * ranks_, ranks_), std::identity());
    });
    // Two runs of a region that skips three steps in four lie as far apart as five of any other.
    const size_t stride =
        planes_.size() < 2 ? 1 : (planes_.back() - planes_[0]) / (planes_.size() - 1);
    lasting_places_ = (kLastingSteps - 2) / stride + 2;
  }
  const size_t first = std::ranges::lower_bound(planes_, rise.planes.first) - planes_.begin();
  const size_t end = std::ranges::lower_bound(planes_, rise.planes.end()) - planes_.begin();
  // A block's edge, or steps that the region skips, may have cut it out of a longer rise.
  const Range<size_t> places =
      widened({first, end - first}, rise.rank, rise.level - rise.height / 4);
  if (places.count == 0 || places.count == planes_.size()) return false;
  if (is_borne_around(rise, places)) return true;
  Rise lower_half = rise;
  lower_half.height /= 2;
  lower_half.level -= lower_half.height;
  // In a region that skips steps no rank may stay at a hump's top, and a slope may not show.
  if (lasting_places_ < kLastingSteps &&
      is_borne_around(lower_half, widened(places, rise.rank, lower_half.level)))
    return true;
  if (places.count < lasting_places_) {
    // It only seems brief if the first or the last plane cuts it short, or if it is a hump's top.
    if ((places.first == 0 || places.end() == planes_.size()) &&
        such_rises_last(rise, places.first))
      return true;
    if (is_hump(rise, places) && such_rises_last(lower_half, places.first)) return true;
    if (joins_many(rise, places.first)) return true;
  }
  const Trail trail(*this, rise, places);
  return trail.steps_followed(-1) + trail.steps_followed(1) >= kLastingSteps;
}

}  // namespace laggard
