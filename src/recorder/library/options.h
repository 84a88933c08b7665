// A recorder's options, from its arguments, laggard_set, the environment and the defaults, in that
// order. One thread at a time.
#pragma once

#include <string_view>

#include "laggard/laggard.h"
#include "recorder/library/layout.h"

namespace laggard {

// The regions and counts that were named before set-up.
struct EarlyNames {
  uint32_t entries = 0;
  uint32_t bytes = 0;
};

struct Options {
  const char* folder = nullptr;
  int32_t rank = 0;
  int32_t size = 1;
  uint64_t ring_bytes = 0;  // Zero for as much as suits the host, like `name_bytes`.
  uint32_t step_bytes = 0;  // What that has come to.
  uint32_t name_bytes = 0;
  EarlyNames early{};
  // Whether the ring gets longer as regions are named, and by how much.
  bool grows = false;
  uint64_t most_growth = 0;
  bool has_all_memory = false;       // From the start. Otherwise naming takes it, in the kernel.
  uint32_t entries_with_memory = 0;  // The ring's growth for so many is taken at set-up.
  // Sums save bytes, but hide imbalance that moves from step to step. Raise it where each time step
  // is marked several times. See journal/recorder-rules.md.
  uint32_t sum_steps = 1;
  uint32_t own_sum_steps =
      1;  // The factor of that which its environment, and so `run`, does not know.
  uint32_t max_regions = kMaxRegions + kMaxCounts;  // With the counts.
  uint32_t tools_regions = 0;                       // Set-up adds them to those.
  // Long enough for most programs' set-up. A block of steps may stay open as long.
  uint32_t first_step_seconds = 120;
  Windows windows = Windows::kAuto;
  // No row is dropped, since the caller waits for room. That is for replays, and would disturb a
  // real program. See journal/recorder-rules.md.
  bool patient = false;
  bool is_handle = false;
  // Off only for the simulation, whose checker matches each time to the nanosecond.
  bool rounds_times = true;
  // For a host whose counter is unsteady though its kernel trusts it. A pair of calls then takes
  // 83 ns, not 29. See journal/recorder-clock.md.
  bool avoids_cycle_counter = false;
  char group[RingLabels::kNameBytes] = {};
  char executable[RingLabels::kNameBytes] = {};
  char launch[320] = {};          // Empty unless each launch is to have a folder of its own.
  bool has_twin = false;          // See kTwinsName.
  int64_t worker_started_ns = 0;  // See kWorkerName.
  int64_t proxy_started_ns = 0;   // Under Hydra, likewise.
  int proxy_id = -1;              // These two for kProxyName.
  int64_t proxy_start_ticks = 0;
  uint64_t origin = 0;         // See model/origin.h.
  char master[256] = {};       // See kMasterName.
  const char* step = nullptr;  // See kStepName.
};

// False, with `place` unchanged, if the name is too long.
bool copy_name(std::string_view name, char (&place)[RingLabels::kNameBytes]);

// What a tool has said before set-up.
struct ToolsWord {
  bool expects_no_steps = false;
  bool expects_no_regions = false;
  bool is_in_world = false;
};
extern constinit ToolsWord tools_word;

// By the launcher's variables. One without any, and zero if they do not say.
int launched_size();

// Both return a result from laggard.h.
int choose_setting(const char* name, const char* value);
int complete_options(const laggard_options& given, Options& options);
// By laggard_set and the environment, as they are now.
bool avoids_cycle_counter();
uint32_t first_step_seconds();

}  // namespace laggard
