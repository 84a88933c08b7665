// Finds out whether a process uses a GPU, for time that no samples divide. One thread at a time.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace laggard::paths {

class GpuUse {
 public:
  // Reading a process's map holds up its own changes to it. So that is done only now and then, and
  // only if the map's size has changed. A `pid` of zero is out of reach.
  bool is_found(int64_t pid, int64_t age_ns);

  // Those packed regions, in which the program's own of work are marked as Nature::kBesideGpu if
  // the process uses a GPU. The result lasts until the next call.
  std::string_view marked(std::string_view regions, int64_t pid, int64_t age_ns);

 private:
  bool is_found_ = false;
  int64_t next_age_ns_ = 0;
  int64_t pages_ = 0;
  std::string unmarked_;
  std::string marked_;
};

// Whether a text in the form of /proc/PID/maps has a GPU's device, or NVIDIA's driver. Other
// libraries show nothing, since MPI and hwloc load them on hosts with no GPU too.
bool maps_gpu(std::string_view maps);

}  // namespace laggard::paths
