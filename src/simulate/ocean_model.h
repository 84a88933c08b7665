// The parameters of the simulated ocean code, of which most patterns are variations.
#pragma once

#include <cstdint>

namespace laggard::simulate {

// What makes some ranks slower than their share of the mesh explains.
enum class Burden { kNone, kHotspots, kFront, kSlowHost, kDrift };

inline constexpr uint32_t kUsualWorkRegions = 32;

struct OceanModel {
  float spread = 0.12F;       // Standard deviation of log(cells on a rank).
  float smooth_share = 0.7F;  // The share of that variance which follows rank order.
  uint32_t regrid_every = 20;
  float regrid_keeps = 0.8F;     // Correlation of a rank's load across a regrid.
  float region_noise = 0.015F;   // Of each value, relative.
  float rank_noise = 0.005F;     // Of each rank and step, common to its regions.
  float delay_rate = 2e-4F;      // The chance that a value takes an operating-system delay.
  float straggler_rate = 0.25F;  // The chance that a step has a straggler.
  uint32_t straggler_every = 0;  // If set, they come at this interval in the largest region.
  Burden burden = Burden::kNone;
  // Of all times but the system's delays, which come as often in a second. At 1, a step takes 1 s.
  float time_scale = 1;
  uint32_t work_regions = kUsualWorkRegions;  // A multiple of four.
};

}  // namespace laggard::simulate
