#include "codec/encode/era_wait_fit.h"

#include <cmath>

#include "codec/encode/fits.h"
#include "codec/encode/price.h"
#include "model/check.h"

namespace laggard::codec {
namespace {

constexpr size_t kErrorSamples = 4;  // Windows.
// The decoder's filter does best with errors stated this much larger than they are.
constexpr float kTrustInSteadyErrors = 0.96F;
constexpr float kTrustInNoise = 1.2F;
// The offsets' step in a typical era, in units: the room that the noise leaves within the bound,
// or a share of the noise if that is more. A shorter era has a longer step, by this power.
constexpr float kRoomWithoutNoise = 0.62F;
constexpr float kRoomTakenByNoise = 0.44F;
constexpr float kStepOfNoise = 0.67F;
constexpr float kPowerOfLength = 0.52F;
constexpr float kUsualDeviations = 2;  // Beyond these and a unit, an error is cut off.
// What a squared unit of error in an offset costs later, in each window and once.
constexpr float kWindowPrice = 0.25F;
constexpr float kEraPrice = 2;
constexpr float kReliefOfNoise = 0.74F;  // For each squared unit of it.
// About the bits of a correction without noise, and of an offset's first and further steps.
constexpr float kCorrectionBits = 10;
constexpr float kCheaperWithNoise = 1.1F;
constexpr float kFirstStepBits = 4;
constexpr float kFurtherStepBits = 2;
constexpr float kFirstOutsiderBits = 2.7F;
constexpr float kFurtherOutsiderBits = 0.18F;
constexpr float kSurelyNoOffset = 0.12F;  // In steps.

thread_local Lines kept_values;

int sixteenths(float units) {
  return static_cast<int>(between(16 * units + 0.5F, 0, kMaxSixteenths));
}

// Adds up value(lane) over whole chunks that cover `count` lanes, in one order on all processors.
template <typename Value>
float sum_strip(size_t count, Value value) {
  alignas(64) float sums[kChunk] = {};
  for (size_t first = 0; first < count; first += kChunk) {
#pragma omp simd
    for (size_t i = 0; i < kChunk; ++i) sums[i] += value(first + i);
  }
#pragma GCC unroll 4
  for (size_t half = kChunk / 2; half > 0; half /= 2) {
    for (size_t i = 0; i < half; ++i) sums[i] += sums[i + half];
  }
  return sums[0];
}

}  // namespace

WorkErrors measure_work_errors(const Pass& pass, const TileSource& source, const Phase& phase,
                               const Lines& work) {
  const auto windows = std::ranges::max(pass.factors.eras(), {}, &WindowSet::count).list();
  const auto samples = spread(windows.size(), kErrorSamples);
  const auto count = static_cast<float>(samples.size());
  Lines& errors = kept_values;
  errors.assign(samples.size() + 1, pass.ranks(), 0);
  const Line mean = errors[samples.size()];
  for (size_t i = 0; i < samples.size(); ++i) {
    for (const size_t region : phase.members)
      source.add_uncapped(pass.tile, windows[samples[i]], region, errors[i]);
    add_scaled(errors[i], -1, work[windows[samples[i]]]);
    add_scaled(mean, 1 / count, errors[i]);
  }
  const float scale =
      kDeviationOfMeanSize / (pass.ranks() * pass.tile.frame.region(phase.wait).unit_ns);
  float noise = 0;
  for (size_t i = 0; i < samples.size(); ++i) {
    noise += sum_lanes(
        mean.size(), [=, error = errors[i]](size_t at) { return std::abs(error[at] - mean[at]); });
  }
  noise *= scale / std::sqrt(count * std::max(count - 1, 1.0F));
  const float of_mean =
      scale * sum_lanes(mean.size(), [=](size_t at) { return std::abs(mean[at]); });
  const float steady = of_mean * of_mean - noise * noise * (1 / count - 1.0F / windows.size());
  return {sixteenths(kTrustInSteadyErrors * std::sqrt(greater(steady, 0))),
          sixteenths(kTrustInNoise * noise)};
}

EraWaitFit::EraWaitFit(const Tile& tile, const TileSource& source, const EraWait& wait)
    : wait_(wait), values_(kept_values), windows_(wait.clocks.usual()) {
  LAGGARD_CHECK(!wait.live.empty() && wait.lattices.size() == windows_);
  const size_t region = wait.phase.wait;
  const std::vector<size_t> live = wait.live.list();
  samples_ = {live.front(), live[live.size() / 2], live.back()};
  const ConstLine middle = source.capped(wait.clocks.windows[samples_[1]], region);
  std::vector<ConstLine> values(windows_, middle);
  near_ns_.fill(INFINITY);
  for (size_t lane = 0; lane < windows_; ++lane) {
    lines_.emplace_back(tile, source, wait.clocks.windows[lane], region, wait.lattices[lane]);
  }
  for (const size_t lane : live) {
    const size_t window = wait.clocks.windows[lane];
    values[lane] = source.capped(window, region);
    shares_[lane] = 1.0F / live.size();
    ceilings_ns_[lane] = static_cast<float>(tile.frame.line(window, region).ceiling_ns);
    near_ns_[lane] = lines_[lane].near_ns();
  }
  lines_to_strips(values, values_);
  const float unit_ns = tile.frame.region(region).unit_ns;
  choose_step(unit_ns, source.noise(region));
  if (on_graph(wait.phase)) plan_.latency = sixteenths(latency_of(middle) / unit_ns);
}

void EraWaitFit::choose_step(float unit_ns, float noise) {
  const float windows = wait_.live.count();
  const float step = greater(kRoomWithoutNoise - kRoomTakenByNoise * noise, kStepOfNoise * noise) *
                     std::pow(kTypicalEra / windows, kPowerOfLength);
  plan_.step = std::max(sixteenths(step) - 1, 0);
  step_ns_ = unit_ns / 16 * static_cast<float>(plan_.step + 1);
  largest_error_ns_ = (1 + kUsualDeviations * noise) * unit_ns;
  const Price price{kWindowPrice, kEraPrice};
  step_bits_ = step * step * price.of(windows, 1) / (1 + kReliefOfNoise * noise * noise);
  correction_bits_ = kCorrectionBits / (1 + kCheaperWithNoise * noise);
}

// With spikes cut off, around the median of three windows.
inline float EraWaitFit::mean_error(const float* values, const Strip& predicted) const {
  const auto error = [&](size_t lane) { return values[lane] - predicted[lane]; };
  const float first = error(samples_[0]);
  const float last = error(samples_[2]);
  const float median = between(error(samples_[1]), lesser(first, last), greater(first, last));
  return median + sum_strip(windows_, [&, most = largest_error_ns_,
                                       gains = wait_.clocks.gains.data()](size_t lane) {
           return shares_[lane] * between(error(lane) - median * gains[lane], -most, most);
         });
}

inline bool EraWaitFit::doubtful(size_t lane, float value_ns, float predicted_ns) const {
  return std::abs(value_ns - between(predicted_ns, 0, ceilings_ns_[lane])) >= near_ns_[lane];
}

// Of the two offsets around the mean error, the one that is cheaper with its corrections.
int64_t EraWaitFit::best_offset(uint32_t rank, const Strip& predicted, bool open) const {
  return vectorized([&]() -> int64_t {
    const float* const values = values_[rank].data();
    const float ideal =
        between(mean_error(values, predicted) / step_ns_, -kMaxWaitOffset, kMaxWaitOffset - 1);
    if (std::abs(ideal) < kSurelyNoOffset) return 0;
    const float low = std::floor(ideal);
    const float more_corrections = sum_strip(
        windows_, [&, step_ns = step_ns_, gains = wait_.clocks.gains.data()](size_t lane) {
          const auto misses = [&](float steps) {
            const float moved = predicted[lane] + steps * step_ns * gains[lane];
            return doubtful(lane, values[lane], moved) ? 1.0F : 0.0F;
          };
          return misses(low + 1) - misses(low);
        });
    const float rise_bits = open ? (low == 0 ? kFirstOutsiderBits : kFurtherOutsiderBits)
                                 : (low == 0 ? kFirstStepBits : kFurtherStepBits);
    const float more_bits = low >= 0 ? rise_bits : low == -1 ? -kFirstStepBits : -kFurtherStepBits;
    const float more =
        more_bits + more_corrections * correction_bits_ + (1 - 2 * (ideal - low)) * step_bits_;
    return static_cast<int64_t>(low) + (more < 0);
  });
}

WindowSet EraWaitFit::doubtful_lanes(uint32_t rank, const Strip& predicted) const {
  return vectorized([&, values = values_[rank].data()] {
    alignas(64) std::array<uint8_t, kMaxStrip> flags;
    for_strip(windows_,
              [&](size_t lane) { flags[lane] = doubtful(lane, values[lane], predicted[lane]); });
    return WindowSet::flagged(flags.data(), windows_);
  });
}

int64_t EraWaitFit::offset(uint32_t rank, const Strip& predicted, bool open) {
  doubtful_ = doubtful_lanes(rank, predicted);
  return offset_ = doubtful_.empty() && !open ? 0 : best_offset(rank, predicted, open);
}

void EraWaitFit::find_corrections(uint32_t rank, const Strip& predicted,
                                  Corrections& corrections) const {
  const ConstLine values = values_[rank];
  const WindowSet lanes = offset_ == 0 ? doubtful_ : doubtful_lanes(rank, predicted);
  corrections.lanes = {};
  lanes.for_each([&](size_t lane) {
    corrections.strides[lane] = lines_[lane].strides(rank, values[lane], predicted[lane]);
    corrections.lanes.add(lane, corrections.strides[lane] != 0);
  });
}

}  // namespace laggard::codec
