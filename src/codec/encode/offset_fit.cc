// The encoder's choice of offsets. For each rank it weighs a few candidates' bits against the
// corrections that each would leave.
#include <cmath>

#include "codec/decode/frozen/lattice.h"
#include "codec/encode/fits.h"
#include "codec/encode/price.h"
#include "model/check.h"

namespace laggard::codec {
namespace {

// Zero, and the steps around the mean error, from two nearer to zero to one further out.
constexpr size_t kCandidates = 5;
constexpr size_t kNearest = 3;
// In units: the most that one error counts toward the noise, and how far below zero a guarded idle
// rank's prediction is aimed.
constexpr float kLargestNoise = 8;
constexpr float kSink = 0.7F;
// The step is the larger of a share of the room that the noise's peaks leave within the bound, and
// a multiple of the mean's uncertainty, which a quantiser's own variance keeps above zero.
constexpr float kPeakDeviations = 2.3F;
constexpr float kStepOfRoom = 1.25F;
constexpr float kStepOfUncertainty = 1.6F;
constexpr float kQuantiserVariance = 0.31F;
constexpr float kStepRounding = 0.6F;
// What each further step of an offset and a correction really cost, against their ideal codes.
constexpr float kFurtherStepCost = 1.3F;
constexpr float kCorrectionOdds = 0.59F;
// Offsets are left out where they would leave the first share of the corrections, in over the
// second share of the values. There they only follow the noise, and cost more than they save.
constexpr float kMostLeft = 0.7F;
constexpr float kNoisyShare = 0.25F;

// One window's errors and allowances, in the region's units.
struct Errors {
  ConstLine values;
  ConstLine predicted;
  Allowance allowance;
  float scale;
  float sink;  // Zero is near enough for an idle rank, and so is any negative prediction.

  float operator[](size_t i) const { return (values[i] - predicted[i]) * scale - room_below(i); }
  float allowed(size_t i) const { return allowance(values[i]) * scale + room_below(i); }
  float room_below(size_t i) const { return values[i] < allowance.floor_ns ? sink : 0; }
};

// A correction of two strides or more takes about three times the bits of the usual one.
float corrections_for(float error, float allowed) {
  const float size = std::abs(error);
  return (size > allowed ? 1.0F : 0.0F) + (size > 3 * allowed ? 2.0F : 0.0F);
}

class OffsetSearch {
 public:
  OffsetSearch(std::vector<Errors> windows, ConstLine previous)
      : windows_(std::move(windows)), previous_(previous), ranks_(previous.size()) {
    lines_.reshape(kLines + 2 * kCandidates, ranks_);
  }

  Offsets run() {
    if (!any_rank_misses_twice()) return offsets_;
    find_trimmed_means();
    const ConstLine mean = lines_[kMean];
    const float carried = dot(mean, previous_) / (dot(previous_, previous_) + 1e-9F);
    offsets_.carry = static_cast<int>(nearest(between(4 * carried, 0, kMaxOffsetCarry)));
    choose_step();
    count_corrections();
    // Each choice sets the prices for the next.
    std::ranges::copy(candidate(kNearest), lines_[kBest].begin());
    std::ranges::copy(corrections(kNearest), lines_[kLeft].begin());
    for (int round = 0; round < 2; ++round) choose_candidates();
    const float left = sum(lines_[kLeft]);
    if (left > kMostLeft * sum(corrections(0)) && left > kNoisyShare * ranks_ * windows_.size())
      return {};
    const ConstLine best = lines_[kBest];
    for_lanes_where(
        ranks_, [=](size_t i) { return best[i] != 0; },
        [&](uint32_t at) {
          offsets_.symbols.push_back({at, static_cast<int64_t>(best[at])});
        });
    return std::move(offsets_);
  }

 private:
  enum { kMean, kBest, kLeft, kCost, kLines };
  Line candidate(size_t index) { return lines_[kLines + index]; }
  Line corrections(size_t index) { return lines_[kLines + kCandidates + index]; }

  bool any_rank_misses_twice() {
    const Line misses = lines_[kCost];
    std::ranges::fill(misses, 0);
    for (const Errors errors : windows_) {
      for_lanes(ranks_, [=](size_t i) {
        misses[i] += std::abs(errors[i]) > errors.allowed(i) ? 1.0F : 0.0F;
      });
    }
    return sum_lanes(ranks_, [=](size_t i) { return greater(misses[i] - 1, 0); }) > 0;
  }

  // Without each rank's largest and smallest error, so that a spike does not count.
  void find_trimmed_means() {
    const Line mean = lines_[kMean];
    const Line low = lines_[kBest];
    const Line high = lines_[kCost];
    std::ranges::fill(mean, 0);
    std::ranges::fill(low, 0x1p100F);
    std::ranges::fill(high, -0x1p100F);
    for (const Errors errors : windows_) {
      for_lanes(ranks_, [=](size_t i) {
        const float error = errors[i];
        mean[i] += error;
        low[i] = lesser(low[i], error);
        high[i] = greater(high[i], error);
      });
    }
    const float trimmed = windows_.size() > 2 ? 1 : 0;
    const float scale = 1 / (windows_.size() - 2 * trimmed);
    fill(mean, [=](size_t i) { return (mean[i] - trimmed * (low[i] + high[i])) * scale; });
  }

  // As coarse as the room that the noise leaves within the bound, or as the mean is uncertain.
  void choose_step() {
    const ConstLine mean = lines_[kMean];
    float noise = 0;
    float allowed = 0;
    for (const Errors errors : {windows_.front(), windows_.back()}) {
      noise += sum_lanes(
          ranks_, [=](size_t i) { return lesser(std::abs(errors[i] - mean[i]), kLargestNoise); });
      allowed += sum_lanes(ranks_, [=](size_t i) { return lesser(errors.allowed(i), 1); });
    }
    noise *= kDeviationOfMeanSize / (2 * ranks_);
    const float count = windows_.size();
    const float room =
        allowed / (2 * ranks_) - noise * kPeakDeviations * std::sqrt(std::log(count) / 3);
    const float step =
        std::max(kStepOfRoom * room,
                 kStepOfUncertainty * std::sqrt((noise * noise + kQuantiserVariance) / count));
    offsets_.step = static_cast<int>(between(8 * step - kStepRounding, 0, kMaxOffsetStep));
  }

  void count_corrections() {
    const ConstLine mean = lines_[kMean];
    const ConstLine previous = previous_;
    const float kept = offsets_.carried();
    const float step = offsets_.step_units();
    for (size_t index = 0; index < kCandidates; ++index) {
      const Line value = candidate(index);
      const Line left = corrections(index);
      const float outward = static_cast<float>(index) - kNearest;
      const float used = index == 0 ? 0 : 1;
      for_lanes(ranks_, [=](size_t i) {
        const float ideal = between((mean[i] - kept * previous[i]) / step, -0x1p21F, 0x1p21F);
        value[i] = used * (nearest(ideal) + (ideal < 0 ? -outward : outward));
        left[i] = 0;
      });
    }
    const Line base = lines_[kCost];
    fill(base, [=](size_t i) { return kept * previous[i]; });
    const std::array values{candidate(1), candidate(2), candidate(3), candidate(4)};
    const std::array left{corrections(0), corrections(1), corrections(2), corrections(3),
                          corrections(4)};
    for (const Errors errors : windows_) {
      for_lanes(ranks_, [=](size_t i) {
        const float error = errors[i] - base[i];
        const float allowed = errors.allowed(i);
        left[0][i] += corrections_for(error, allowed);
        left[1][i] += corrections_for(error - values[0][i] * step, allowed);
        left[2][i] += corrections_for(error - values[1][i] * step, allowed);
        left[3][i] += corrections_for(error - values[2][i] * step, allowed);
        left[4][i] += corrections_for(error - values[3][i] * step, allowed);
      });
    }
  }

  // Prices offsets by a geometric law, and corrections by their rate, as the last choice had them.
  void choose_candidates() {
    const Line best = lines_[kBest];
    const Line left = lines_[kLeft];
    const Line cost = lines_[kCost];
    const float used = sum_lanes(ranks_, [=](size_t i) { return lesser(std::abs(best[i]), 1); });
    const float total = sum_lanes(ranks_, [=](size_t i) { return lesser(std::abs(best[i]), 16); });
    const float first_bits =
        std::log2(2 * (ranks_ - used + 1) / (used + 1) * (total + 2) / (used + 1));
    const float more_bits = kFurtherStepCost * std::log2((total + 2) / (total - used + 1));
    const float rate = (sum(left) + 1) / (ranks_ * windows_.size());
    const float correction_bits = std::log2(1 + kCorrectionOdds / rate);
    std::ranges::fill(cost, INFINITY);
    for (size_t index = 0; index < kCandidates; ++index) {
      const ConstLine value = candidate(index);
      const ConstLine misses = corrections(index);
      for_lanes(ranks_, [=](size_t i) {
        const float own_bits = first_bits + more_bits * lesser(std::abs(value[i]) - 1, 6);
        const float bits = misses[i] * correction_bits + (value[i] == 0 ? 0 : own_bits);
        const bool better = bits < cost[i];
        best[i] = better ? value[i] : best[i];
        left[i] = better ? misses[i] : left[i];
        cost[i] = better ? bits : cost[i];
      });
    }
  }

  std::vector<Errors> windows_;
  ConstLine previous_;
  size_t ranks_;
  Offsets offsets_;
  static inline thread_local Lines lines_;
};

}  // namespace

Offsets fit_offsets(const Pass& pass, const TileSource& source, const Place& place,
                    std::span<const size_t> windows, ConstLine previous) {
  LAGGARD_CHECK(windows.size() >= 2 && previous.size() == pass.ranks());
  const Frame& frame = pass.tile.frame;
  const size_t region = place.region;
  std::vector<Errors> errors;
  errors.reserve(windows.size());
  for (const size_t window : windows) {
    const Lattice lattice(frame.line(window, region), place.grain);
    const float half_ns = 0.5F * lattice.length_ns();
    errors.push_back({source.capped(window, region), pass.planes.predicted[window],
                      place.grain.tick_ns == 0 ? lattice.allowance() : Allowance{half_ns, half_ns},
                      1 / frame.scale_ns(window, region), place.grain.guard > 0 ? kSink : 0.0F});
  }
  return OffsetSearch(std::move(errors), previous).run();
}

}  // namespace laggard::codec
