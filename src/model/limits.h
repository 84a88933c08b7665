// The stated limits of a run. Needs no library, so the recorder can include it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace laggard {

inline constexpr uint32_t kMaxRanks = 1U << 22;
inline constexpr uint32_t kMaxRegions = 256;
// A program may name kMaxRegions, and the MPI library adds its own. A block keeps the largest.
inline constexpr uint32_t kMaxProcessRegions = 2 * kMaxRegions;
inline constexpr uint32_t kMaxRegionNameBytes = 255;
// Of things such as cells or bytes, in a process or a block. In a step each is at most kMaxStepNs.
inline constexpr uint32_t kMaxCounts = 16;
// 39 hours in one region of one step. A block's worth of such values is still exact in a double.
inline constexpr int64_t kMaxStepNs = (int64_t{1} << 47) - 1;

inline constexpr uint32_t kBlockSteps = 64;
// A wide block has more steps than that, in at most kBlockSteps windows.
inline constexpr uint32_t kMaxWideBlockSteps = 1U << 14;
inline constexpr uint32_t kSlowest = 10;
inline constexpr size_t kMaxBlockBytes = size_t{96} << 20;

}  // namespace laggard
