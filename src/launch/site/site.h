// What Laggard knows of batch systems and launchers: how to start one process on each host of a
// job, how to pass variables to its ranks, and how long the job may last. Main thread only.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "launch/process/process.h"

namespace laggard::launch {

enum class Launcher {
  kOther,  // A program or a script.
  kSrun,
  kFlux,
  kOpenMpi,
  kPrte,   // Open MPI 5's launcher under its own name, prterun.
  kHydra,  // Of MPICH, MVAPICH and Intel MPI.
  kPals,   // Of HPE's Cray systems.
  kUnsupported,
};

bool is_mpirun(Launcher launcher);

// The words that start what follows them once on each of some hosts. Linux limits a word to 128 KB,
// which a few thousand names fill, so hosts that Laggard lists itself go in a file.
struct HostLauncher {
  // Stands in `words` for a file that has one of `hosts` on each line.
  static constexpr const char* kHostFile = "<hosts>";

  Arguments words = {};
  Arguments hosts = {};
  // For any try but the first, if they differ. They leave out hosts that are silent for so long.
  Arguments (*later_words)(std::chrono::seconds patience) = nullptr;

  bool empty() const { return words.empty(); }
};

// After the first of these, a launcher's own programs are waited for only if other hosts' trace
// depends on their answer. Their first start can be slow on a shared disk.
inline constexpr std::chrono::seconds kLauncherAnswers(1), kLauncherLoads(30);

bool in_slurm_job();
// Of Slurm, flux, PBS, LSF or Grid Engine.
bool in_batch_job();

// Whether the job, or an mpirun's options or variables, name hosts.
bool may_use_other_hosts(const Arguments& command);

// Asks an mpirun for its version, because several kinds go by the same names. The user `has_hosts`
// if they have given a command that reaches some.
Launcher launcher_of(const Arguments& command, bool has_hosts);

// For each host of the job. Empty if the job has no
// other host than this one, or none that can be reached, which it says. Throws Error if the command
// would get hosts that nobody can know yet. If `some` are given, it may leave out the others: Open
// MPI starts nothing if any host is dead.
HostLauncher once_on_each_host(Launcher launcher, const Arguments& command,
                               const Arguments& some = {});

// Under `mpirun --novm` the command runs though a spare host is dead, and that launcher then starts
// nothing. Each of these starts it on a few hosts. Empty for any other command.
std::vector<HostLauncher> once_on_parts_of_hosts(Launcher launcher, const Arguments& command);

// In a process that one of them started, the number of such processes. Zero if unknown.
uint32_t launched_count();

// The words that tell the command after them that number, under a launcher that does not.
inline Arguments with_host_count(size_t hosts) {
  return {"env", "LAGGARD_HOST_COUNT=" + std::to_string(hosts)};
}

// Changes either so that `variables` reach the ranks on other hosts. It may write to `file`, which
// the launcher must then be able to read.
void pass_to_ranks(Launcher launcher, Arguments& command, Variables& variables,
                   const std::filesystem::path& file, bool has_hosts = false);

// What to do about ranks that no agent hears, depending on whether agents were started on other
// hosts.
std::string advice_on_unheard_ranks(Launcher launcher, bool hosts_were_launched);

// Empty outside a job of Slurm or flux, and in one without a limit.
std::optional<std::chrono::seconds> job_time_left();

}  // namespace laggard::launch
