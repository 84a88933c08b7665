#include "codec/decode/v2/stepwise/cells.h"

namespace laggard::codec {
namespace {

// The powers of a line's mean, and of the distance from there to tenth place, in its scale.
constexpr float kPowerOfWorkMean = 0.7F;
constexpr float kPowerOfWaitMean = 0.25F;
constexpr float kPowerOfSpread = 0.3F;
constexpr float kTypicalScale = 1.4F;  // In the region's units.
constexpr float kMostOctaves = 6;      // From that.
// A scale is at least these shares of that distance, and of the ceiling, so that no pattern is
// huge.
constexpr float kLeastOfSpread = 0.14F;
constexpr float kLeastOfCeiling = 1.0F / 60;

}  // namespace

Scales::Scales(const BlockShape& shape, const Frame& frame)
    : ns_(frame.regions() * kMaxBlockWindows) {
  for (size_t region = 0; region < frame.regions(); ++region) {
    const RegionFacts& facts = frame.region(region);
    const bool work = shape.regions[region].kind == RegionKind::kWork;
    std::array<float, kMaxBlockWindows> octaves;
    float total = 0;
    for (const size_t window : facts.live_windows) {
      const LineFacts& line = frame.line(window, region);
      octaves[window] = (work ? kPowerOfWorkMean : kPowerOfWaitMean) * rough_log(line.mean_ns + 1) +
                        kPowerOfSpread * rough_log(line.ceiling_ns - line.mean_ns + 1);
      total += octaves[window];
    }
    for (const size_t window : facts.live_windows) {
      const float above = octaves[window] - total / facts.live_windows.size();
      const LineFacts& line = frame.line(window, region);
      ns_[region * kMaxBlockWindows + window] = greater(
          kTypicalScale * facts.unit_ns * rough_power(between(above, -kMostOctaves, kMostOctaves)),
          greater(kLeastOfSpread * (line.ceiling_ns - line.mean_ns),
                  kLeastOfCeiling * line.ceiling_ns));
    }
  }
}

}  // namespace laggard::codec
