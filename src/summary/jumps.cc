#include "summary/jumps.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "model/quantile.h"
#include "model/vectorised.h"

namespace laggard {
namespace {

// Scatter is taken from the calmest 35% of the jumps, so that half a tile may stall at once. For
// normal noise they lie within 0.45 standard deviations.
constexpr double kCalmShare = 0.35;
constexpr double kCalmDeviations = 0.45;
constexpr int kLeastScatter = kLeastJump / 5;
// A jump is an outlier from the first multiple of its step's scatter, or from the second if it also
// doubles or halves a time. Up to the second, it is part of what the ranks share.
constexpr double kOutlierDeviations = 4;
constexpr double kSharedDeviations = 2.5;
// A change of this many times the scatter is not shared if one rank in kRanksPerSpared had no part.
constexpr int kPlainDeviations = 5;
constexpr size_t kRanksPerSpared = 16;
// A bystander takes under an eighth of what a busy rank does, judged from about so many planes.
constexpr double kBusyQuantile = 0.8;
constexpr int kBystanderDepth = 3 * kLevelsPerDoubling;
constexpr size_t kLevelSamples = 4;
// A step's scatter is known well enough alone from this many jumps.
constexpr size_t kAmpleSample = 64;
// This share of the steps are at least as calm as the one that stands for them all.
constexpr double kCalmQuantile = 0.25;
// Loads were reshuffled if a step scatters this much more than a calm one, or if for every
// kRanksPerMove ranks one went up and one down for good.
constexpr double kReshuffleScatter = 1.6;
constexpr size_t kRanksPerMove = 256;
// That explains jumps up to these multiples of its scatter, and of the largest moves both ways.
constexpr int kReachPerScatter = 8;
constexpr int kReachPerMove = 3;
constexpr size_t kRanksPerRoutineJump = 100;
constexpr size_t kRoutineSamples = 12;  // Steps, about.
// How far back a step of the same kind is looked for.
constexpr size_t kLongestRhythm = 64;

// The jumps from `latest` to `levels`. Then `latest` takes the levels that are not zero.
LAGGARD_VECTORISED void take_jumps(const Level* __restrict levels, size_t count,
                                   Level* __restrict latest, Level* __restrict jumps) {
  for (size_t i = 0; i < count; ++i) {
    const Level now = levels[i];
    const Level before = latest[i];
    const Level jump =
        std::clamp<Level>(static_cast<Level>(now - before), -kLargestJump, kLargestJump);
    jumps[i] = std::min(now, before) == 0 ? kNoJump : jump;
    latest[i] = now == 0 ? before : now;
  }
}

// Raises each of `usual` to the lower of the two lines' levels.
LAGGARD_VECTORISED void raise_to_lower(const Level* __restrict one, const Level* __restrict other,
                                       std::span<Level> usual) {
  for (size_t i = 0; i < usual.size(); ++i)
    usual[i] = std::max(usual[i], std::min(one[i], other[i]));
}

// Both ends are included.
LAGGARD_VECTORISED size_t count_between(std::span<const Level> jumps, int least, int most) {
  const auto from = static_cast<uint16_t>(std::max(least, -kLargestJump));
  const auto width = static_cast<uint16_t>(std::min(most, kLargestJump) - from);
  size_t count = 0;
  for (size_t done = 0; done < jumps.size(); done += UINT16_MAX) {
    uint16_t part = 0;  // As narrow as the jumps, which doubles the speed.
    for (const Level jump :
         jumps.subspan(done, std::min<size_t>(jumps.size() - done, UINT16_MAX))) {
      part += static_cast<uint16_t>(jump - from) <= width ? 1 : 0;
    }
    count += part;
  }
  return count;
}

LAGGARD_VECTORISED int64_t sum_between(std::span<const Level> jumps, Level least, Level most) {
  int64_t sum = 0;
  for (size_t done = 0; done < jumps.size(); done += UINT16_MAX) {
    int32_t part = 0;
    for (const Level jump : jumps.subspan(done, std::min<size_t>(jumps.size() - done, UINT16_MAX)))
      part += jump >= least && jump <= most ? jump : 0;
    sum += part;
  }
  return sum;
}

// The lesser of the largest jump up and the largest down.
LAGGARD_VECTORISED int reach_both_ways(std::span<const Level> jumps) {
  Level up = 0, down = 0;
  for (const Level jump : jumps) up = std::max(up, jump), down = std::min(down, jump);
  return std::min<int>(up, -down);
}

// Subtracts `by`.
LAGGARD_VECTORISED void shift(std::span<Level> jumps, Level by) {
  for (Level& jump : jumps) {
    const Level moved =
        std::clamp<Level>(static_cast<Level>(jump - by), -kLargestJump, kLargestJump);
    jump = jump == kNoJump ? kNoJump : moved;
  }
}

// Sets to zero those of `kept` that are under `least`, up or down, and those that the `nearest`
// jumps undo. Then `nearest` takes the jumps that there are.
LAGGARD_VECTORISED void keep_lasting(const Level* __restrict jumps, Level least,
                                     Level* __restrict nearest, std::span<Level> kept) {
  for (size_t i = 0; i < kept.size(); ++i) {
    const Level size = size_of_jump(kept[i]);
    const bool lasts = size_of_jump(static_cast<Level>(kept[i] + nearest[i])) >= size / 2;
    kept[i] = ((size >= least) & (size != kNoJump) & lasts) ? kept[i] : Level{0};
    nearest[i] = jumps[i] == kNoJump ? nearest[i] : jumps[i];
  }
}

// The least number from `first` on for which `enough` holds, to within a sixteenth.
template <typename Enough>
int least_with(int first, Enough enough) {
  if (enough(first)) return first;
  int low = first;
  int high = 2 * first + 8;
  for (; high < kLargestJump && !enough(high); high *= 2) low = high;
  while (high - low > std::clamp(low / 16, 1, 16)) {
    const int middle = (low + high) / 2;
    (enough(middle) ? high : low) = middle;
  }
  return high;
}

// The change nearest to none that lies between the quartiles.
int shared_change(std::span<const Level> jumps, size_t count) {
  const auto few = [&](int least, int most) {
    return count_between(jumps, least, most) > count / 4;
  };
  return least_with(0, [&](int up) { return few(-kLargestJump, up); }) -
         least_with(0, [&](int down) { return few(-down, kLargestJump); });
}

// The mean of the jumps near `around`. Means add up over the steps without drifting, as quartiles
// would.
int centre_of(std::span<const Level> jumps, int around, int scatter) {
  const int reach = std::max(kLeastJump, static_cast<int>(scatter * kSharedDeviations));
  const auto least = static_cast<Level>(std::max(around - reach, -kLargestJump));
  const auto most = static_cast<Level>(std::min(around + reach, kLargestJump));
  const size_t count = count_between(jumps, least, most);
  if (count == 0) return around;
  return static_cast<int>(std::lround(static_cast<double>(sum_between(jumps, least, most)) /
                                      static_cast<double>(count)));
}

int scatter_of(std::span<const Level> jumps, size_t count, int around) {
  const int calm = least_with(static_cast<int>(kLeastScatter * kCalmDeviations), [&](int size) {
    return count_between(jumps, around - size, around + size) >= count * kCalmShare;
  });
  return static_cast<int>(calm / kCalmDeviations);
}

// The factor by which the scatter of a small sample may easily be off.
double luck_of(size_t count) { return 1 + kLeastSample / static_cast<double>(count); }

size_t count_of(std::span<const Level> jumps) {
  return count_between(jumps, -kLargestJump, kLargestJump);
}

// Whether some ranks plainly had no part in a large change. Then the others stalled, however many.
bool some_were_spared(std::span<const Level> jumps, size_t count, int shared, int scatter) {
  if (std::abs(shared) < std::max(kLevelsPerDoubling, kPlainDeviations * scatter)) return false;
  return count_between(jumps, -kLeastJump, kLeastJump) > count / kRanksPerSpared;
}

}  // namespace

void Jumps::measure(std::span<const Level> levels, size_t ranks, bool peers) {
  ranks_ = ranks;
  jumps_.resize(levels.size());
  latest_.assign(ranks, 0);
  steps_.assign(levels.size() / ranks, {});
  for (size_t step = 0; step < steps_.size(); ++step) {
    take_jumps(&levels[step * ranks], ranks, latest_.data(), line(step).data());
  }
  find_bystanders(levels);
  measure_scatter(levels, peers);
  find_partial_reshuffles();
}

// Ranks with next to nothing to do in the region have no part in its rhythm.
void Jumps::find_bystanders(std::span<const Level> levels) {
  // The lower of two levels, so that a stall does not count.
  std::vector<Level> usual(ranks_);
  const size_t planes = steps_.size();
  for (size_t plane = 0; plane < planes / 2;
       plane += std::max<size_t>(planes / 2 / kLevelSamples, 1) | 1)
    raise_to_lower(&levels[plane * ranks_], &levels[(plane + planes / 2) * ranks_], usual);
  const int least = quantile(usual, kBusyQuantile) - kBystanderDepth;
  bystanders_.clear();
  for (uint32_t rank = 0; rank < ranks_; ++rank) {
    if (usual[rank] < least) bystanders_.push_back(rank);
  }
}

// A step's jumps without those of bystanders.
std::span<const Level> Jumps::votes(size_t step) {
  if (bystanders_.empty()) return line(step);
  votes_.assign(line(step).begin(), line(step).end());
  for (const uint32_t rank : bystanders_) votes_[rank] = kNoJump;
  return votes_;
}

// Takes what the ranks share out of the step's jumps, and returns how many had a say.
size_t Jumps::measure_step(size_t step, bool peers) {
  const std::span<const Level> jumps = votes(step);
  const size_t count = count_of(jumps);
  Step& own = steps_[step] = {.before = steps_[step].before, .sampled = count >= kLeastSample};
  const int shared = count < 2 ? 0 : shared_change(jumps, count);
  if (own.sampled) own.scatter = scatter_of(jumps, count, shared);
  if (peers && shared != 0 && !some_were_spared(jumps, count, shared, own.scatter)) {
    own.together = centre_of(jumps, shared, own.scatter);
    shift(line(step), static_cast<Level>(own.together));
  }
  own.common = steps_[own.before].common + own.together;
  return count;
}

size_t Jumps::measure_against_like_step(std::span<const Level> levels, size_t step, bool peers) {
  steps_[step].before = step - 1;
  const size_t count = measure_step(step, peers);
  if (std::abs(steps_[step].together) <= kUnlikeSteps) return count;
  for (size_t like = step - 1; like + kLongestRhythm > step && like-- > 0;) {
    const auto earlier = levels.subspan(like * ranks_, ranks_);
    if (std::abs(steps_[like].common - steps_[step].common) > kUnlikeSteps / 2 ||
        std::ranges::max(earlier) == 0)
      continue;
    latest_.assign(earlier.begin(), earlier.end());
    take_jumps(&levels[step * ranks_], ranks_, latest_.data(), line(step).data());
    steps_[step].before = like;
    return measure_step(step, peers);
  }
  return count;
}

void Jumps::measure_scatter(std::span<const Level> levels, bool peers) {
  std::vector<int> scatters;
  size_t total = 0;
  for (size_t step = 1; step < steps_.size(); ++step) {
    total += measure_against_like_step(levels, step, peers);
    if (steps_[step].sampled) scatters.push_back(steps_[step].scatter);
  }

  // With few ranks, single steps say too little, and all the jumps are pooled.
  int usual = kLeastScatter;
  if (total >= kAmpleSample * scatters.size() && !scatters.empty()) {
    usual = quantile(std::move(scatters), kCalmQuantile);
  } else if (total >= kLeastSample) {
    usual = static_cast<int>(scatter_of(jumps_, count_of(jumps_), 0) * luck_of(total));
  }
  usual_scatter_ = usual;
  for (Step& step : steps_) {
    if (step.scatter > usual * kReshuffleScatter) step.reshuffle = kReachPerScatter * step.scatter;
    // A step's own scatter counts as far as luck cannot explain it.
    step.scatter = std::max(static_cast<int>(step.scatter / luck_of(ranks_)), usual);
    const double doubling =
        std::clamp<double>(kSharedDeviations * step.scatter, kLevelsPerDoubling, kLargestJump);
    step.least_outlier = static_cast<Level>(
        std::clamp<double>(kOutlierDeviations * step.scatter, kLeastJump, doubling));
  }
}

int Jumps::routine_jump() const {
  std::vector<int> sizes;
  const size_t stride = steps_.size() / kRoutineSamples | 1;  // Odd, against rhythms.
  for (size_t step = stride / 2; step < steps_.size(); step += stride) {
    const size_t count = count_of(of_step(step));
    sizes.push_back(least_with(0, [&](int size) {
      const int most = std::max(size, steps_[step].least_outlier - 1);
      return count - count_between(of_step(step), -most, most) <= ranks_ / kRanksPerRoutineJump;
    }));
  }
  return quantile(std::move(sizes), 0.5);
}

// A regrid that leaves most ranks alone does not raise the scatter. It shows as lasting jumps both
// ways at once, whereas a stall is a jump that one of its rank's nearest jumps undoes.
void Jumps::find_partial_reshuffles() {
  lasting_ = jumps_;
  const auto drop_undone = [&](size_t step) {
    const std::span kept(&lasting_[step * ranks_], ranks_);
    keep_lasting(line(step).data(), steps_[step].least_outlier, latest_.data(), kept);
    return kept;
  };
  latest_.assign(ranks_, 0);
  for (size_t step = 0; step < steps_.size(); ++step) drop_undone(step);
  latest_.assign(ranks_, 0);
  const size_t least = std::max<size_t>(ranks_ / kRanksPerMove, ranks_ < kAmpleSample ? 1 : 2);
  for (size_t step = steps_.size(); step-- > 0;) {
    const std::span<const Level> moves = drop_undone(step);
    int& reshuffle = steps_[step].reshuffle;
    if (reshuffle > 0 || (count_between(moves, 1, kLargestJump) >= least &&
                          count_between(moves, -kLargestJump, -1) >= least))
      reshuffle = std::max(reshuffle, kReachPerMove * reach_both_ways(moves));
  }
}

}  // namespace laggard
