#include "paths/gpu_use.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/packed_regions.h"
#include "paths/note.h"
#include "paths/translator.h"

namespace laggard::paths {
namespace {

constexpr std::string_view kSignsOfGpu[] = {" /dev/nvidia", " /dev/kfd", " /dev/dri/",
                                            "libcuda.so"};
// A young process is looked at no more often than this.
constexpr int64_t kShortestPauseNs = 500'000'000;

}  // namespace

bool maps_gpu(std::string_view maps) {
  return std::ranges::any_of(kSignsOfGpu,
                             [&](std::string_view sign) { return maps.find(sign) != maps.npos; });
}

bool GpuUse::is_found(int64_t pid, int64_t age_ns) {
  if (is_found_ || pid == 0 || age_ns < next_age_ns_) return is_found_;
  next_age_ns_ = std::max(2 * age_ns, age_ns + kShortestPauseNs);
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
