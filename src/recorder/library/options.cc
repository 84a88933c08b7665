#include "recorder/library/options.h"

#include <algorithm>
#include <charconv>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "recorder/library/ancestry.h"
#include "recorder/library/hydra.h"

namespace laggard {
namespace {

// A program that is given no step soon goes over to the clock.
constexpr uint32_t kSecondsWithoutSteps = 3;

struct Launcher {
  const char* rank;
  const char* size;
  const char* sign = size;  // Without this variable, the others may be anyone's.
};

// Innermost first: torchrun may be started by any other, and mpirun inside a job inherits Slurm's
// from the step that started its daemon.
// PALS and prterun do not say how many ranks there are, so `laggard run` does.
constexpr Launcher kLaunchers[] = {{"RANK", "WORLD_SIZE", kElasticVariable},
                                   {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
                                   {"PMI_RANK", "PMI_SIZE"},
                                   {"FLUX_TASK_RANK", "FLUX_JOB_SIZE"},
                                   {"PALS_RANKID", "LAGGARD_RANKS"},
                                   {"PMIX_RANK", "LAGGARD_RANKS"},
                                   {"SLURM_PROCID", "SLURM_STEP_NUM_TASKS"},
                                   {"RANK", "WORLD_SIZE"}};

// What tells one launch of a job from the next, innermost first.
constexpr const char* kLaunchVariables[] = {"I_MPI_HYDRA_UUID", "PMIX_NAMESPACE", "PALS_APID",
                                            "FLUX_JOB_ID", "SLURM_STEP_ID"};

const char* variable(const char* name) {
  const char* text = std::getenv(name);
  return text != nullptr && *text != '\0' ? text : nullptr;
}

template <typename Number>
bool parse(std::string_view text, Number& number) {
  const std::from_chars_result result = std::from_chars(text.begin(), text.end(), number);
  return result.ec == std::errc{} && result.ptr == text.end();
}

struct Setting {
  std::string_view name;
  const char* variable;
  bool (*apply)(std::string_view value, Options& options);
};

// A new setting is a line here and a field of Options.
constexpr Setting kSettings[] = {
    {"group", "LAGGARD_GROUP",
     [](std::string_view value, Options& options) { return copy_name(value, options.group); }},
    {"windows", "LAGGARD_WINDOWS",
     [](std::string_view value, Options& options) {
       options.windows = value == "steps"   ? Windows::kSteps
                         : value == "clock" ? Windows::kClock
                                            : Windows::kAuto;
       return options.windows != Windows::kAuto || value == "auto";
     }},
    {"first_step_seconds", "LAGGARD_FIRST_STEP_SECONDS",
     [](std::string_view value, Options& options) {
       return parse(value, options.first_step_seconds);
     }},
    {"sum_steps", "LAGGARD_SUM_STEPS",
     [](std::string_view value, Options& options) { return parse(value, options.sum_steps); }},
    {"ring_bytes", "LAGGARD_RING_BYTES",
     [](std::string_view value, Options& options) {
       return parse(value, options.ring_bytes) && options.ring_bytes <= kMaxRingBytes;
     }},
    {"clock", "LAGGARD_CLOCK",
     [](std::string_view value, Options& options) {
       options.avoids_cycle_counter = value == "monotonic";
       return true;
     }},
};

// What laggard_set was given, for each setting.
char chosen[std::size(kSettings)][RingLabels::kNameBytes];

bool read_settings(Options& options) {
  for (size_t i = 0; i < std::size(kSettings); ++i) {
    const char* value = chosen[i][0] != '\0' ? chosen[i] : variable(kSettings[i].variable);
    if (value != nullptr && !kSettings[i].apply(value, options)) return false;
  }
  return true;
}

const Launcher* find_launcher(std::span<const Launcher> among = kLaunchers) {
  for (const Launcher& launcher : among) {
    if (variable(launcher.rank) && variable(launcher.size) && variable(launcher.sign))
      return &launcher;
  }
  return nullptr;
}

bool read_rank_and_size(int32_t& rank, int32_t& size) {
  if (const Launcher* launcher = find_launcher())
    return parse(variable(launcher->rank), rank) && parse(variable(launcher->size), size);
  // With a rank but no size, each would take itself for the only process. Open MPI gives rank 0
  // to a process that really is.
  for (const char* name : {"PALS_RANKID", "PMIX_RANK"}) {
    if (variable(name) != nullptr && std::strcmp(variable(name), "0") != 0) return false;
  }
  rank = 0;
  size = 1;
  return true;
}

// Zero under any other launcher.
HydraLaunch hydra_launch() {
  int socket = -1;
  const bool has_socket = variable("PMI_FD") != nullptr && parse(variable("PMI_FD"), socket);
  return has_socket ? hydra_launch_at(socket) : HydraLaunch();
}

// All ranks that PyTorch's variables number meet at one port. Zero for others, such as the tasks of
// an srun, which may form several groups.
uint16_t meeting_port() {
  const Launcher* const launcher = find_launcher();
  const char* const text = variable("MASTER_PORT");
  uint16_t port = 0;
  return launcher && std::strcmp(launcher->rank, "RANK") == 0 && text && parse(text, port) ? port
                                                                                           : 0;
}

// Zero if the variable holds none.
int32_t number_in(const char* name) {
  int32_t number = 0;
  return variable(name) != nullptr && parse(variable(name), number) ? number : 0;
}

// Whether the launcher around torchrun started fewer of its agents than the job has, as with an
// srun for each host. Then each of those commands has another name for the one launch.
bool is_torchrun_of_several_commands() {
  const Launcher* const outer = find_launcher(std::span(kLaunchers).subspan(1));
  const int32_t own_ranks = number_in("LOCAL_WORLD_SIZE");
  const int32_t agents = std::max(number_in("GROUP_WORLD_SIZE"),
                                  own_ranks > 0 && own_ranks < number_in("WORLD_SIZE") ? 2 : 1);
  return find_launcher() == kLaunchers && outer != nullptr && number_in(outer->size) < agents;
}

// What the launcher calls the launch, or nothing. TORCHELASTIC_RESTART_COUNT is no part of it,
// since each host counts only the failures of its own workers.
void launchers_name(bool is_one_launch, std::span<char> name) {
  const auto take = [&](const char* key) {
    return variable(key) != nullptr &&
           std::snprintf(name.data(), name.size(), "%s=%s", key, variable(key)) > 0;
  };
  if (take("LAGGARD_LAUNCH_NAME") || !is_one_launch) return;
  if (const char* id = variable(kElasticVariable); id != nullptr && std::strcmp(id, "none") != 0) {
    std::snprintf(name.data(), name.size(), "torch-%s", id);
    return;
  }
  if (is_torchrun_of_several_commands()) return;
  if (const int port = hydra_launch().port; port != 0) {
    std::snprintf(name.data(), name.size(), "port%d", port);
    return;
  }
  for (const char* key : kLaunchVariables) {
    if (take(key)) return;
  }
}

void name_launch(Options& options) {
  // Several launches may join in one run, if the program numbers their ranks itself. Then the
  // launcher's size is not the run's, and what it says of the launch means nothing.
  const bool is_one_launch = launched_size() == options.size;
  const int port = is_one_launch && !variable("LAGGARD_LAUNCH_NAME") ? meeting_port() : 0;
  char name[sizeof options.launch - sizeof "-2147483648:65535:4294967295-"] = {};
  launchers_name(is_one_launch, name);
  const auto write = [&](uint32_t depth) {
    std::snprintf(options.launch, sizeof options.launch, "%d:%hu:%u-%s", options.size,
                  static_cast<uint16_t>(port), depth, name);
  };
  write(0);
  if (!is_one_launch || options.size == 1) return;
  options.worker_started_ns = worker_started_ns();
  if (port != 0 && !is_torchrun_of_several_commands()) options.step = variable("SLURM_STEP_ID");
  const bool is_hydras = std::string_view(name).starts_with("port") && port == 0;
  const HydraLaunch hydra = is_hydras ? hydra_launch() : HydraLaunch();
  if (is_hydras) options.proxy_started_ns = started_ns(hydra.proxy);
  if (const auto proxy = is_hydras ? read_proc_stat(hydra.proxy) : std::nullopt) {
    options.proxy_id = hydra.proxy_id;
    options.proxy_start_ticks = static_cast<int64_t>(proxy->start_ticks);
  }
  if (const char* master = port != 0 ? variable("MASTER_ADDR") : hydra.host)
    std::snprintf(options.master, sizeof options.master, "%s", master);
  write(inherit_depth(options.launch, options.rank));
}

bool in_range(const Options& options) {
  return options.rank >= 0 && options.rank < options.size &&
         static_cast<uint32_t>(options.size) <= kMaxRanks && options.ring_bytes <= kMaxRingBytes &&
         options.max_regions <= kMaxRegions + kMaxCounts;
}

}  // namespace

constinit ToolsWord tools_word;

int launched_size() {
  int32_t rank = 0;
  int32_t size = 0;
  return read_rank_and_size(rank, size) ? size : 0;
}

bool copy_name(std::string_view name, char (&place)[RingLabels::kNameBytes]) {
  if (name.size() >= sizeof place) return false;
  std::fill(std::ranges::copy(name, place).out, std::end(place), '\0');
  return true;
}

int choose_setting(const char* name, const char* value) {
  if (name == nullptr || value == nullptr) return LAGGARD_INVALID;
  const Setting* setting = std::ranges::find(kSettings, std::string_view(name), &Setting::name);
  Options scrap;
  const bool valid = setting != std::end(kSettings) && setting->apply(value, scrap) &&
                     copy_name(value, chosen[setting - kSettings]);
  return valid ? LAGGARD_OK : LAGGARD_INVALID;
}

bool avoids_cycle_counter() {
  Options options;
  read_settings(options);
  return options.avoids_cycle_counter;
}

uint32_t first_step_seconds() {
  Options options;
  read_settings(options);
  return options.first_step_seconds;
}

int complete_options(const laggard_options& given, Options& options) {
  options.folder = given.folder != nullptr ? given.folder : variable("LAGGARD_RINGS");
  if (options.folder == nullptr) return LAGGARD_OFF;
  if (tools_word.expects_no_steps) options.first_step_seconds = kSecondsWithoutSteps;
  if (!read_settings(options)) return LAGGARD_INVALID;

  options.rank = given.rank;
  options.size = given.size;
  const bool automatic = given.size == 0 || given.size == LAGGARD_AUTO;
  if (automatic && !read_rank_and_size(options.rank, options.size)) return LAGGARD_INVALID;
  if (variable(kLaunchesVariable) != nullptr) name_launch(options);

  if (given.ring_bytes != 0) options.ring_bytes = given.ring_bytes;
  options.sum_steps = std::max(given.sum_steps != 0 ? given.sum_steps : options.sum_steps, 1U);
  uint32_t known_sum = 1;
  if (const char* text = variable("LAGGARD_SUM_STEPS")) parse(text, known_sum);
  options.own_sum_steps = options.sum_steps / std::max(known_sum, 1U);
  if (given.max_regions != 0) options.max_regions = given.max_regions;
  options.name_bytes = given.name_bytes;
  options.patient = given.patient != 0;
  return in_range(options) ? LAGGARD_OK : LAGGARD_INVALID;
}

}  // namespace laggard
