// The stated limits of a run. Needs no library, so the recorder can include it.
#pragma once

#include <cstddef>
#include <cstdint>

namespace laggard {

inline constexpr uint32_t kMaxRanks = 1U << 22;
inline constexpr uint32_t kMaxRegions = 1024;
// A program may name kMaxRegions, and the MPI library adds its own. A block keeps the largest.
inline constexpr uint32_t kMaxMeters = 256;
inline constexpr uint32_t kMaxProcessRegions = kMaxRegions + kMaxMeters;
inline constexpr uint32_t kMaxRegionNameBytes = 255;
// A program may count so many kinds of things, and the MPI library adds its bytes sent. In a step,
// each is at most kMaxStepNs.
inline constexpr uint32_t kMaxCounts = 16;
inline constexpr uint32_t kMaxProcessCounts = kMaxCounts + 1;
inline constexpr char kBytesSent[] = "bytes sent";
// The components of a coupled model each have their own. A block keeps those of the lowest ranks.
inline constexpr uint32_t kMaxBlockCounts = 4 * kMaxCounts;
inline constexpr uint32_t kMaxRowValues = kMaxProcessRegions + kMaxProcessCounts;
// 39 hours in one region of one step. A block's worth of such values is still exact in a double.
inline constexpr int64_t kMaxStepNs = (int64_t{1} << 47) - 1;

// The steps of a usual block, and the most in a window whose steps keep anything of their own.
inline constexpr uint32_t kBlockSteps = 64;
// A long block has up to so many steps, and no block has more windows.
inline constexpr uint32_t kMaxBlockWindows = 256;
// A wide block keeps nothing of its single steps, and has more than kBlockSteps of them.
inline constexpr uint32_t kMaxWideBlockSteps = 1U << 14;
// What a ring must hold beside the block in progress: two minutes at ten steps a second, and the
// steps that pass while the block before is being saved, when an outage begins.
inline constexpr uint32_t kOutageSteps = 1200 + 2 * kBlockSteps;
inline constexpr uint32_t kSlowest = 10;
inline constexpr size_t kMaxBlockBytes = size_t{96} << 20;

}  // namespace laggard
