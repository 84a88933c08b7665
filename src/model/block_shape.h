// What writer and reader both know about a block before any of its values: all of it is in the
// run's header or the block's manifest.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/grid.h"
#include "model/limits.h"
#include "model/range.h"
#include "model/row.h"
#include "model/tiling.h"

namespace laggard {

// How the summary and the tiles of new blocks are coded. Version 1 is that of format 1.
inline constexpr uint32_t kCodecVersion = 2;

// The source of a region whose name several functions share.
inline constexpr std::string_view kSeveralSources = "several functions";
// Between the names of a function and its caller.
inline constexpr char kInCaller[] = " in ";
// A caller's part stays in its function for good once this much of it has been saved there. Less
// counts in its error.
inline constexpr uint32_t kMostJoinedMs = 2000;
// Past kMaxRegions, the smallest regions of each kind are summed under these names.
inline constexpr std::string_view kOtherWork = "other work";
inline constexpr std::string_view kOtherWaits = "other waits";

// What the agent has found out about a region's time, mostly in an unmodified program. These
// numbers are stored, and a packed region has room for 15.
enum class Nature : uint8_t {
  kPlain,
  kOffProcessor,  // Its parent was blocked, in I/O or asleep.
  kIdleThreads,   // What its parent took beyond the mean of the process's threads.
  // In the rest, names are missing.
  kStripped,      // A function with no symbol. Its source is its file's build id.
  kUnreadFile,    // All code of a file that could not be read, or was no longer the one that ran.
  kUnsampled,     // All inside a function, because the kernel refused samples.
  kUnreadMemory,  // Python code or blocked time, because the kernel refused a look into the
                  // process.
  kUnsampledKernel,   // Its functions' time in the kernel, where samples were refused.
  kUnsampledThreads,  // The work of threads that ended before they could be sampled.
  // These go from agents to the root, and are never stored. See tree/census/callers.h.
  kOfCaller,        // "f in g": the part of f that g called.
  kOfWantedCaller,  // The same, where some process spends much in f under each of several callers.
  // Kernels are not traced, so time in these two may be a GPU's work or its wait for other ranks.
  kInGpuLibrary,  // Its parent was in a GPU's driver or runtime.
  kBesideGpu,     // No samples divide it, and its process had loaded a GPU's driver.
  // It may be work or waiting. Its kind is kWait, so that it is in no sum of work.
  kUndecided,
};
// One that this release does not know is plain.
inline Nature nature_numbered(uint32_t number) {
  return number <= static_cast<uint32_t>(Nature::kUndecided) ? static_cast<Nature>(number)
                                                             : Nature::kPlain;
}

struct Region {
  std::string name;
  RegionKind kind = RegionKind::kWork;
  std::string parent{};        // The name of the region that it lies in. Empty at the top.
  std::string source{};        // Such as "solver.c:120". Empty if unknown.
  bool kind_disputed = false;  // Some ranks marked it as a wait and others did not. Most won.
  Nature nature = Nature::kPlain;
  // It was begun outside every region, or inside several. Otherwise no parent means none yet.
  bool at_top = false;
  // Not zero if samples gave it its time. Then it is the most by which any rank's total in it may
  // be off, over any steps so far: three standard errors, and what no sample explained.
  int64_t sampling_error_ns = 0;

  bool is_count() const { return kind == RegionKind::kCount; }
  bool is_undecided() const { return kind == RegionKind::kWait && nature == Nature::kUndecided; }
  bool is_of_caller() const {
    return nature == Nature::kOfCaller || nature == Nature::kOfWantedCaller;
  }
  bool may_hold_gpu_time() const {
    return nature == Nature::kInGpuLibrary || nature == Nature::kBesideGpu;
  }
  // The name of the function that it is a caller's part of, or else its own.
  std::string_view whole() const {
    return std::string_view(name).substr(0, is_of_caller() ? name.find(kInCaller) : name.npos);
  }
  bool is_sampled() const { return sampling_error_ns != 0; }
  bool is_sampled_work() const { return is_sampled() && kind == RegionKind::kWork; }
  // It is stored in milliseconds.
  uint32_t sampling_error_ms() const { return (sampling_error_ns + 999'999) / 1'000'000; }
  static int64_t error_of_ms(uint32_t ms) { return ms * int64_t{1'000'000}; }
  bool operator==(const Region&) const = default;
};

inline Region undecided_region(std::string name) {
  return {.name = std::move(name), .kind = RegionKind::kWait, .nature = Nature::kUndecided};
}

// A list that never changes, so that copies share it. A long trace has thousands of blocks with the
// same hundreds of names.
class SharedRegions {
 public:
  SharedRegions(std::vector<Region> regions = {})
      : list_(std::make_shared<const std::vector<Region>>(std::move(regions))) {}
  SharedRegions(std::initializer_list<Region> regions) : SharedRegions(std::vector(regions)) {}

  size_t size() const { return list_->size(); }
  bool empty() const { return list_->empty(); }
  const Region& operator[](size_t place) const { return (*list_)[place]; }
  auto begin() const { return list_->begin(); }
  auto end() const { return list_->end(); }
  bool operator==(const SharedRegions& other) const { return *list_ == *other.list_; }

 private:
  std::shared_ptr<const std::vector<Region>> list_;
};

// Parts per million, so that tolerances are the same integers everywhere.
struct ErrorBounds {
  uint32_t window_ppm = 20'000;                  // Of the window's maximum.
  std::optional<uint32_t> region_ppm = 100'000;  // Of any region's maximum in that window.
  // Empty, or for each region a tighter bound that the budget let it keep, or else zero.
  std::vector<uint32_t> own_ppm{};

  std::optional<uint32_t> ppm_of(size_t region) const {
    return region < own_ppm.size() && own_ppm[region] != 0 ? own_ppm[region] : region_ppm;
  }
  // The largest error that both bounds allow.
  int64_t tolerance(size_t region, int64_t window_max, int64_t region_max) const;
  // A count has the window's bound, but of its own maximum in that window.
  int64_t count_tolerance(int64_t count_max) const;
  bool operator==(const ErrorBounds&) const = default;
};

// A grid that the codec stores. Every block has its windows. One whose waits gave way to the budget
// also has its work, step by step.
enum class Layer : uint8_t { kWindows, kWorkSteps };

struct BlockShape {
  Tiling tiling;
  SharedRegions regions;
  std::vector<StepRange> windows;  // The saved ones, in order. Gaps may lie between them.
  ErrorBounds bounds;
  bool step_lists = true;    // Whether the steps inside widened windows keep their own tallies.
  bool step_shifts = false;  // Whether its tiles keep the StepShifts of those steps.
  bool work_steps = false;   // Whether they also keep those steps' work, within the bounds.
  uint32_t step_ppm = 0;     // Their bound in place of `window_ppm`, if it is looser.
  bool folded = false;       // Whether the last two regions are sums of those past kMaxRegions.
  uint32_t codec_version = kCodecVersion;
  std::vector<std::string> counts{};  // Their names. A count is no region, and may share its name.

  std::vector<Layer> layers() const;  // In the order of their sections.
  ErrorBounds step_bounds() const;    // Of the work steps.
  size_t saved_steps() const;
  std::vector<StepRange> single_steps() const;  // Each saved step as a range of its own.
  bool widened() const { return saved_steps() > windows.size(); }
  // Whether every value of work is stored for each single step.
  bool has_work_steps() const { return work_steps || !widened(); }
  // Then single steps keep only their labels: no tallies, stalls or times.
  bool wide() const { return !step_lists && !step_shifts && saved_steps() > kBlockSteps; }
};

}  // namespace laggard
