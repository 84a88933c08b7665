#include "recorder/library/options.h"

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <cstring>

#include "recorder/library/layout.h"

namespace laggard {
namespace {

// 4,096 rows of 40 regions, and over twelve minutes of one-second steps with the most regions.
constexpr uint64_t kDefaultRingBytes = uint64_t{768} << 10;

struct Launcher {
  const char* rank;
  const char* size;
};

// Slurm's come last: mpirun inside a job inherits those of the step that started its daemon.
// PALS and prterun do not say how many ranks there are, so `laggard run` does.
constexpr Launcher kLaunchers[] = {{"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
                                   {"PMI_RANK", "PMI_SIZE"},
                                   {"FLUX_TASK_RANK", "FLUX_JOB_SIZE"},
                                   {"PALS_RANKID", "LAGGARD_RANKS"},
                                   {"PMIX_RANK", "LAGGARD_RANKS"},
                                   {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS"}};

const char* variable(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr && *text != '\0' ? text : nullptr;
}

// Leaves `number` alone if the variable is not set. False if it is set to anything but a number.
template <typename Number>
bool read_number(const char* name, Number& number) {
  const char* text = variable(name);
  if (text == nullptr) return true;
  const char* end = text + std::strlen(text);
  const std::from_chars_result result = std::from_chars(text, end, number);
  return result.ec == std::errc{} && result.ptr == end;
}

bool read_rank_and_size(laggard_options& options) {
  for (const Launcher& launcher : kLaunchers) {
    if (variable(launcher.rank) == nullptr || variable(launcher.size) == nullptr) continue;
    return read_number(launcher.rank, options.rank) && read_number(launcher.size, options.size);
  }
  options.rank = 0;
  options.size = 1;
  return true;
}

bool read_environment(laggard_options& options) {
  const bool automatic = options.size == 0 || options.size == LAGGARD_AUTO;
  return (!automatic || read_rank_and_size(options)) &&
         (options.ring_bytes != 0 || read_number("LAGGARD_RING_BYTES", options.ring_bytes)) &&
         (options.sum_steps != 0 || read_number("LAGGARD_SUM_STEPS", options.sum_steps));
}

bool in_range(const laggard_options& options) {
  return options.rank >= 0 && options.rank < options.size &&
         static_cast<uint32_t>(options.size) <= kMaxRanks && options.ring_bytes <= kMaxRingBytes &&
         options.max_regions <= kMaxRegions;
}

}  // namespace

int complete_options(laggard_options& options) {
  if (options.folder == nullptr) options.folder = variable("LAGGARD_RINGS");
  if (options.folder == nullptr) return LAGGARD_OFF;
  if (!read_environment(options) || !in_range(options)) return LAGGARD_INVALID;

  if (options.sum_steps == 0) options.sum_steps = 1;
  if (options.max_regions == 0) options.max_regions = kMaxRegions;
  const uint32_t most_name_bytes = options.max_regions * kMaxRegionNameBytes;
  if (options.name_bytes == 0) options.name_bytes = most_name_bytes;
  options.name_bytes = std::min(options.name_bytes, most_name_bytes);
  if (options.ring_bytes == 0) options.ring_bytes = kDefaultRingBytes;
  options.ring_bytes =
      std::max<uint64_t>((options.ring_bytes + 7) / 8 * 8, row_bytes(options.max_regions, true));
  return LAGGARD_OK;
}

}  // namespace laggard
