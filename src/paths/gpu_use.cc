#include "paths/gpu_use.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "model/packed_regions.h"
#include "paths/note.h"
#include "paths/translator.h"

namespace laggard::paths {
namespace {

constexpr std::string_view kSignsOfGpu[] = {" /dev/nvidia", " /dev/kfd", " /dev/dri/",
                                            "libcuda.so"};
// A young process is looked at no more often than this.
constexpr int64_t kShortestPauseNs = 500'000'000;
// A GPU goes unmarked only if it is first used in the last ninth of a run, and in its last minute.
constexpr int64_t kLooksInAnAge = 8;
constexpr int64_t kLongestPauseNs = 60'000'000'000;

// A library or a device changes this, and a growing heap does not. See proc_pid_statm(5).
int64_t pages_other_than_data(int64_t pid) {
  std::istringstream text(read_note(fmt::format("/proc/{}/statm", pid)));
  int64_t all = 0, other = 0, data = 0;
  text >> all >> other >> other >> other >> other >> data;
  return all - data;
}

}  // namespace

bool maps_gpu(std::string_view maps) {
  return std::ranges::any_of(kSignsOfGpu,
                             [&](std::string_view sign) { return maps.find(sign) != maps.npos; });
}

bool GpuUse::is_found(int64_t pid, int64_t age_ns) {
  if (is_found_ || pid == 0 || age_ns < next_age_ns_) return is_found_;
  next_age_ns_ = age_ns + std::clamp(age_ns / kLooksInAnAge, kShortestPauseNs, kLongestPauseNs);
  const int64_t pages = pages_other_than_data(pid);
  if (std::exchange(pages_, pages) == pages) return false;
  return is_found_ = maps_gpu(read_note(fmt::format("/proc/{}/maps", pid)));
}

std::string_view GpuUse::marked(std::string_view regions, int64_t pid, int64_t age_ns) {
  if (!is_found(pid, age_ns)) return regions;
  if (regions != unmarked_) {
    unmarked_ = regions;
    std::vector<Region> list = unpack_regions(regions);
    for (Region& region : list) {
      if (region.kind == RegionKind::kWork && !meter_named(region))
        region.nature = Nature::kBesideGpu;
    }
    marked_ = pack_regions(list);
  }
  return marked_;
}

}  // namespace laggard::paths
