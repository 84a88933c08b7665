// laggard run: traces an application.
#include <sys/stat.h>

#include <climits>
#include <regex>

#include "cli/command.h"
#include "cli/recording_flags.h"
#include "format/description.h"
#include "launch/application.h"
#include "launch/live_runs.h"
#include "launch/process/console.h"
#include "launch/site/assignments.h"
#include "model/error.h"
#include "model/text.h"
#include "paths/function_extent.h"

namespace laggard::cli {
namespace {

constexpr char kMpiLibrary[] = "liblaggard_mpi.so";
constexpr char kRecorderLibrary[] = "liblaggard.so.1";
constexpr char kKokkosTools[] = "KOKKOS_TOOLS_LIBS";
constexpr char kOldKokkosTools[] = "KOKKOS_PROFILE_LIBRARY";

struct Flags {
  const CLI::Option* command = nullptr;
  RecordingFlags recording;
  bool mpi = false;
  bool mpi_bytes = false;
  bool no_mpi = false;
  std::string mpi_step;
  bool kokkos = false;
  bool no_torch = false;
  uint32_t sum_steps = 0;
  std::vector<std::string> tags;
  bool stores_command = false;
  std::string host_launcher;
  launch::TracerOptions tracer;
};

// Beside the program in a build tree, and in the library folder once installed.
std::filesystem::path own_file(const std::filesystem::path& installed) {
  const std::filesystem::path folder = launch::this_program().parent_path();
  std::error_code absent;
  return std::filesystem::exists(folder / installed.filename(), absent)
             ? folder / installed.filename()
             : (folder / LAGGARD_LIBRARIES / installed).lexically_normal();
}

std::string own_library(const char* name) {
  const std::filesystem::path path = own_file(name);
  if (std::filesystem::exists(path)) return path;
  throw Error("{} is not installed in {}", name, path.parent_path().string());
}

bool can_preload() {
  const std::string library = own_library(kMpiLibrary);
  if (library.find_first_of(" :") == std::string::npos) return true;
  launch::say(
      "MPI calls are not timed, since LD_PRELOAD cannot hold a path with a space or a colon: {}",
      printable(library));
  return false;
}

// A traced job may submit the next, and each would add to that list until no program could start.
std::string beginning_with(const std::string& ours, const char* list_name) {
  std::string list = launch::variable(list_name);
  if (list == ours || list.starts_with(ours + ':')) return list;
  return list.empty() ? ours : ours + ':' + list;
}

// Ours come first, so that they see the program's own calls, and pass them on to a site's tools.
// A command that sets the variable itself, as `-genv LD_PRELOAD` does, gets them there too.
void preload(launch::Launcher launcher, launch::Arguments& command, launch::Variables& variables) {
  // Without ours it would get the recorder that the program was linked with, which may be too old.
  const std::string ours = own_library(kMpiLibrary) + ':' + own_library(kRecorderLibrary);
  variables["LD_PRELOAD"] = beginning_with(ours, "LD_PRELOAD");
  launch::keep_preloads(launcher, command, ours);
}

// The address sanitizer otherwise refuses to run after any preloaded library.
void calm_sanitizer(launch::Launcher launcher, launch::Arguments& command,
                    launch::Variables& variables) {
  const std::string ours = "verify_asan_link_order=0", assignment = "ASAN_OPTIONS=";
  variables["ASAN_OPTIONS"] = beginning_with(ours, "ASAN_OPTIONS");
  launch::change_assignments(launcher, command, [&](std::string word) {
    if (word.starts_with(assignment)) word.insert(assignment.size(), ours + ':');
    return word;
  });
}

// Debian 12's Kokkos knows only the second variable. Later ones refuse to run unless both agree, so
// what a launcher's option or `env` assigns to either counts as if it had been set here.
void add_kokkos_tool(launch::Launcher launcher, launch::Arguments& command,
                     launch::Variables& variables) {
  static const std::regex assignment(
      R"(((?:\S*[=,])?(?:KOKKOS_TOOLS_LIBS|KOKKOS_PROFILE_LIBRARY)=)([^\s,]*)(\S*))");
  const std::string ours = own_library("liblaggard_kokkos.so");
  const auto with_ours = [&](const std::string& others) {
    return others.ends_with(ours) ? others : others + (others.empty() ? "" : ";") + ours;
  };
  const auto changed = [&](const std::string& word) {
    std::smatch parts;
    if (word.size() >= PATH_MAX || !std::regex_match(word, parts, assignment)) return word;
    // In Open MPI's list of variables, a semicolon would end this one.
    const auto list = std::ranges::find(command, "mca_base_env_list");
    if (command.end() - list > 1 && list[1] == word) return word;
    return parts.str(1) + with_ours(parts[2]) + parts.str(3);
  };
  const launch::Reassigned words = launch::change_assignments(launcher, command, changed);
  std::string tools =
      with_ours(launch::variable(launch::is_set(kKokkosTools) ? kKokkosTools : kOldKokkosTools));
  for (const std::string& word : words.made) tools = std::regex_replace(word, assignment, "$2");
  variables[kKokkosTools] = variables[kOldKokkosTools] = tools;
  // If such a word does set one of the two, the other must not contradict it.
  if (!words.withheld.empty()) {
    const bool sets_new = words.withheld.back().find(kKokkosTools) != std::string::npos;
    variables.erase(sets_new ? kOldKokkosTools : kKokkosTools);
  }
  if (!tools.starts_with(ours)) {
    launch::say("Kokkos loads only its first tool, so regions are timed only if {} passes them on",
                printable(tools.substr(0, tools.find(';'))));
  }
}

launch::Variables variables_for(const Flags& flags, launch::Launcher launcher,
                                launch::Arguments& command) {
  launch::Variables variables;
  const bool asked_for_mpi = flags.mpi || !flags.mpi_step.empty();
  // A sanitized library works in no ordinary program.
  if ((asked_for_mpi || (!flags.no_mpi && !LAGGARD_SANITIZED)) && can_preload()) {
    preload(launcher, command, variables);
    variables["LAGGARD_MPI"] = asked_for_mpi ? "on" : "auto";
    if (!flags.no_torch) variables["LAGGARD_PYTHON_STARTUP"] = own_file("laggard/python-startup");
    calm_sanitizer(launcher, command, variables);
  }
  if (flags.kokkos) add_kokkos_tool(launcher, command, variables);
  if (flags.mpi_bytes) variables["LAGGARD_MPI_BYTES"] = "yes";
  if (!flags.mpi_step.empty()) variables["LAGGARD_MPI_STEP"] = flags.mpi_step;
  if ((flags.mpi_step + launch::variable("LAGGARD_MPI_STEP")).find(" in ") != std::string::npos)
    variables[paths::kFinderVariable] = launch::this_program();
  if (flags.sum_steps != 0) variables["LAGGARD_SUM_STEPS"] = std::to_string(flags.sum_steps);
  return variables;
}

// CLI11 would split an argument such as [a,b] in two.
launch::Arguments words_after_dashes(const std::string& program) {
  const launch::Arguments words = launch::own_command_line();
  const auto dashes = std::ranges::find(words, "--");
  if (words.end() - dashes < 2 || dashes[1] != program) {
    throw Error("put -- before the application's command, as in `laggard run -- {} ...`",
                printable(program));
  }
  return {dashes + 1, words.end()};
}

format::Description description_for(const Flags& flags, const launch::Arguments& command) {
  format::Description description;
  description.set_job(launch::own_job_number());
  for (const std::string& tag : flags.tags) description.add_tags(tag);
  if (flags.stores_command) description.set_command(launch::shell_line(command));
  return description;
}

launch::TracerOptions tracer_for(const Flags& flags, const std::string& description) {
  launch::TracerOptions tracer = flags.tracer;
  tracer.recording = flags.recording.options();
  tracer.recording.settings.description = description;
  // The user counts the program's steps, and the budget those of the trace.
  const uint64_t summed = std::max<int64_t>(
      flags.sum_steps != 0 ? flags.sum_steps
                           : std::atoll(launch::variable("LAGGARD_SUM_STEPS").c_str()),
      1);
  uint64_t& steps = tracer.recording.settings.expected_steps;
  steps = (steps + summed - 1) / summed;
  tree::check_budget(tracer.recording.settings);
  if (flags.mpi || !flags.mpi_step.empty()) {
    tracer.recording.advice_on_one_step =
        "to see steps, name a collective that the program calls once in each with --mpi-step";
  }
  launch::PortRange::parse(tracer.host.ports);
  if (!flags.host_launcher.empty()) {
    tracer.host_launcher.words = {"sh", "-c", flags.host_launcher + R"( "$@")", "sh"};
  }
  return tracer;
}

int perform(const Flags& flags) {
  const launch::Arguments command = words_after_dashes(flags.command->results().front());
  // Tags that are too long are refused like any bad flag, so that no batch job runs untraced.
  const std::string description =
      format::to_word(description_for(flags, command), flags.recording.budget_bytes());
  return launch::run_application({.command = command,
                                  .instrument = std::bind_front(variables_for, flags),
                                  .tracer = std::bind_front(tracer_for, flags, description),
                                  .witness_program = own_file("laggard/signal-witness"),
                                  .has_host_launcher = !flags.host_launcher.empty()});
}

void define(CLI::App& app, Flags& flags) {
  app.positionals_at_end();  // No flag of the application's is taken for one of ours.
  flags.command = app.add_option("COMMAND", "The application's command, after --")
                      ->type_name("")
                      ->expected(1, -1)
                      ->allow_extra_args()
                      ->required();
  flags.recording.add_to(app);
  app.add_flag("--mpi", flags.mpi,
               "Start recording in MPI_Init, even if the program has Laggard calls");
  add_value(app, "--step-at,--mpi-step", "PLACE", flags.mpi_step,
            "The collective that ends a step, such as MPI_Allreduce or 'MPI_Allreduce in "
            "compute_dt'; implies --mpi [MPI_Pcontrol]");
  app.add_flag("--mpi-bytes", flags.mpi_bytes, "Count the bytes that each rank sends");
  app.add_flag("--no-mpi", flags.no_mpi,
               "Preload nothing, and leave the program's MPI calls and PyTorch untimed")
      ->excludes("--mpi", "--mpi-step", "--mpi-bytes");
  app.add_flag("--no-torch", flags.no_torch, "Leave PyTorch untimed");
  app.add_flag("--kokkos", flags.kokkos, "Record the program's Kokkos regions");
  add_number(app, "--sum-steps", 1, 1'000'000'000, flags.sum_steps,
             "Record this many short steps as one")
      ->type_name("K");
  add_value(app, "--tag", "TEXT", flags.tags,
            "Keep this text in the trace, such as mesh=fine; may be repeated")
      ->allow_extra_args(false);
  app.add_flag("--store-command", flags.stores_command,
               "Keep the command line in the trace, for all who get the trace to see");
  add_value(app, "--on-alert", "COMMAND", flags.tracer.on_alert,
            "Run this in sh for each hang, slowdown and recovery, with a line of JSON as its input")
      ->group("Alerts");
  umask(flags.tracer.file_mask = umask(0));
  const Section section(app, "Cluster");
  add_value(app, "--interface", "NAME", flags.tracer.host.interface,
            "The network between hosts, such as ib0");
  add_value(app, "--ports", "A-B", flags.tracer.host.ports,
            "The ports to listen on, such as 7000-7099 [any]");
  add_value(app, "--host-launcher", "COMMAND", flags.host_launcher,
            "Starts a command once on each host [from Slurm, or from mpirun's options]");
  app.footer(
      "Examples:\n"
      "  laggard run -- mpirun -n 64 ./app input.nml\n"
      "  laggard run --out run.lag --mpi-step MPI_Allreduce -- srun ./app\n"
      "  laggard run --hang-after 5min --on-alert ./cancel-if-hung -- srun ./app\n"
      "  laggard run --cluster stores.json --run tide-7 -- srun ./app");
}

const Command kRun(Topic::kRecord, "run", "Trace an application", define, perform);

}  // namespace
}  // namespace laggard::cli
