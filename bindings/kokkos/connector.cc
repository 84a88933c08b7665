// A Kokkos Tools library that times profiling regions, on the host's clock. It leaves kernels
// alone, since their callbacks say only when they were launched.
#include <cstdint>
#include <cstdlib>
#include <cstring>

#include "laggard/tool.h"
#include "mpi/recorder_copies.h"

namespace {

struct Pushed {
  int region;
  bool ends_step;
};

// Only the recording thread uses these. Regions past the stack's end count as their parent.
constexpr size_t kMaxDepth = 64;
Pushed stack[kMaxDepth];
size_t depth = 0;

const char* step_region = "";
const char* wait_regions = "";

bool is_listed(const char* name, const char* commas) {
  const size_t name_bytes = std::strlen(name);
  while (*commas != '\0') {
    const size_t bytes = std::strcspn(commas, ",");
    if (bytes == name_bytes && std::memcmp(commas, name, bytes) == 0) return true;
    commas += bytes + (commas[bytes] == ',' ? 1 : 0);
  }
  return false;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

// The program may go on recording after Kokkos has ended, so the finish is left to its exit.
void kokkosp_init_library(int /*load_order*/, uint64_t /*version*/, uint32_t /*device_count*/,
                          void* /*devices*/) {
  if (const char* name = std::getenv("LAGGARD_KOKKOS_STEP")) step_region = name;
  if (const char* names = std::getenv("LAGGARD_KOKKOS_WAIT")) wait_regions = names;
  if (*step_region == '\0' && std::getenv("LAGGARD_MPI_STEP") == nullptr &&
      !laggard::mpi::ends_own_steps()) {
    laggard_expect_no_steps();
  }
  laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
  if (laggard_rank() == 0 &&
      laggard::mpi::programs_copy() == laggard::mpi::ProgramsCopy::kOutOfReach)
    laggard::mpi::say_that_copy_is_out_of_reach("Kokkos regions");
}

// Unless a tool declines, Kokkos waits for the device at every push and pop, so kernels could no
// longer overlap the host's work. This is the first member of Kokkos_Tools_ToolSettings.
void kokkosp_request_tool_settings(uint32_t /*settings*/, bool* requires_global_fencing) {
  *requires_global_fencing = false;
}

void kokkosp_push_profile_region(const char* name) {
  if (laggard_rank() < 0 || depth++ >= kMaxDepth) return;
  const int kind = is_listed(name, wait_regions) ? LAGGARD_WAIT : LAGGARD_WORK;
  const int region = laggard_region(name, kind);
  stack[depth - 1] = {region, *name != '\0' && std::strcmp(name, step_region) == 0};
  laggard_begin_lasting(region);
}

void kokkosp_pop_profile_region() {
  if (laggard_rank() < 0 || depth == 0 || --depth >= kMaxDepth) return;
  laggard_end(stack[depth].region);
  if (stack[depth].ends_step) laggard_step_within();
}

}  // extern "C"
#pragma GCC visibility pop
