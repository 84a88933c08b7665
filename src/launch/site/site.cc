#include "launch/site/site.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <limits>

#include "launch/process/console.h"
#include "launch/process/question.h"
#include "launch/site/mpirun.h"
#include "launch/site/open_mpi.h"
#include "launch/site/slurm.h"
#include "model/error.h"
#include "model/sequences.h"

namespace laggard::launch {
namespace {

// How many processes a launcher started. The first is ours, for the launchers that do not say.
constexpr std::array kCountVariables = {"LAGGARD_HOST_COUNT", "OMPI_COMM_WORLD_SIZE", "PMI_SIZE",
                                        "FLUX_JOB_SIZE", "SLURM_STEP_NUM_TASKS"};
// Of PBS, LSF and Grid Engine.
constexpr std::array kOtherJobVariables = {"PBS_NODEFILE", "LSB_MCPU_HOSTS", "PE_HOSTFILE"};
constexpr std::array kUnsupportedLaunchers = {"aprun", "ibrun", "jsrun", "lrun", "poe", "prun"};

// In a script of `flux batch` or `flux alloc`, and not in a task of `flux run`.
bool in_flux_instance() { return is_set("FLUX_URI") && !is_set("FLUX_JOB_ID"); }

bool in_other_job() { return std::ranges::any_of(kOtherJobVariables, is_set); }

// It goes around flux's scheduler, so it takes no core from the application.
Arguments flux_exec() {
  const int hosts = std::atoi(output_of({"flux", "getattr", "size"}).c_str());
  return join({"flux", "exec", "--noinput"}, with_host_count(hosts));
}

// For a script in a job of PBS, LSF or Grid Engine, which presumably calls the mpiexec on the PATH.
// Open MPI's would not pass our variables on.
HostLauncher scripts_mpiexec() {
  const Arguments mpiexec = {"mpiexec"};
  const Launcher kind = kind_of_mpirun(mpiexec, /*has_hosts=*/true);
  const bool passes_variables = kind == Launcher::kHydra || kind == Launcher::kPals;
  return passes_variables ? second_mpirun(kind, mpiexec, true) : HostLauncher();
}

}  // namespace

bool is_mpirun(Launcher launcher) {
  return launcher == Launcher::kOpenMpi || launcher == Launcher::kPrte ||
         launcher == Launcher::kHydra || launcher == Launcher::kPals;
}

bool in_slurm_job() { return is_set("SLURM_JOB_ID"); }

bool in_batch_job() { return in_slurm_job() || in_flux_instance() || in_other_job(); }

bool may_use_other_hosts(const Arguments& command) {
  return in_batch_job() || !second_mpirun(Launcher::kOpenMpi, command, false).empty() ||
         !second_mpirun(Launcher::kHydra, command, false).empty();
}

Launcher launcher_of(const Arguments& command, bool has_hosts) {
  const std::string name = std::filesystem::path(command.front()).filename();
  if (name == "srun") return Launcher::kSrun;
  if (name == "flux") return Launcher::kFlux;
  if (name == "prterun") return Launcher::kPrte;
  if (name.starts_with("mpirun") || name.starts_with("mpiexec") || name == "orterun" ||
      name == "oshrun") {
    return kind_of_mpirun(command, has_hosts);
  }
  return std::ranges::count(kUnsupportedLaunchers, name) > 0 ? Launcher::kUnsupported
                                                             : Launcher::kOther;
}

HostLauncher once_on_each_host(Launcher launcher, const Arguments& command, const Arguments& some) {
  const auto counts_this_process = [](const char* name) {
    return std::atoi(variable(name).c_str()) > 1 && !came_with_slurm_job(name);
  };
  const auto count = std::ranges::find_if(kCountVariables, is_set);
  if (count != kCountVariables.end() && counts_this_process(*count) && !is_set("SLURM_PTY_PORT")) {
    throw Error("the launcher goes inside: laggard run --out T.lag -- mpirun ... (or srun ...)");
  }
  // Flux may run inside a Slurm job. Where it runs alone, srun is often a script that calls it.
  if (in_flux_instance() && !(launcher == Launcher::kSrun && in_slurm_job())) return {flux_exec()};
  if (in_slurm_job()) return {slurm_side_step(), {}, later_slurm_side_step};
  if (launcher == Launcher::kSrun) {
    throw Error("this srun would get nodes of its own; start laggard inside sbatch or salloc");
  }
  if (launcher == Launcher::kFlux) {
    throw Error("this flux would get nodes of its own; start laggard inside flux batch or alloc");
  }
  if (is_mpirun(launcher)) return second_mpirun(launcher, command, in_other_job(), some);
  if (launcher == Launcher::kOther && !in_other_job()) return {};
  HostLauncher second = launcher == Launcher::kOther ? scripts_mpiexec() : HostLauncher();
  if (second.empty()) {
    say("ranks on other hosts than this one cannot be heard; {}",
        advice_on_unheard_ranks(launcher, false));
  }
  return second;
}

std::vector<HostLauncher> once_on_parts_of_hosts(Launcher launcher, const Arguments& command) {
  constexpr size_t kMostLaunchers = 32;
  if (launcher != Launcher::kOpenMpi || in_slurm_job() || in_flux_instance()) return {};
  const std::vector<LauncherOption> options = open_mpi_options(command);
  if (std::ranges::count(options, "novm", &LauncherOption::name) == 0) return {};
  const Arguments hosts = named_hosts(options);
  const size_t each = (hosts.size() + kMostLaunchers - 1) / kMostLaunchers;
  std::vector<Arguments> parts;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (index % each == 0) parts.emplace_back();
    parts.back().push_back(hosts[index]);
  }
  return mapped(parts, [&](const Arguments& part) {
    HostLauncher own = once_on_each_host(launcher, command, part);
    append(own.words, with_host_count(hosts.size()));
    return own;
  });
}

uint32_t launched_count() {
  const auto name = std::ranges::find_if(kCountVariables, is_set);
  return name == kCountVariables.end() ? 0 : std::atoi(variable(*name).c_str());
}

void pass_to_ranks(Launcher launcher, Arguments& command, Variables& variables,
                   const std::filesystem::path& file, bool has_hosts) {
  if (is_mpirun(launcher)) {
    pass_through_mpirun(launcher, command, variables, file, has_hosts);
  } else if (in_slurm_job()) {
    pass_through_srun(launcher == Launcher::kSrun, command, variables);
  }
}

std::string advice_on_unheard_ranks(Launcher launcher, bool hosts_were_launched) {
  if (hosts_were_launched) {
    return "each rank must run on one of the job's hosts, get the variables whose names start with "
           "LAGGARD_ as well as LD_PRELOAD, and record";
  }
  constexpr const char* kHostLauncher =
      "give --host-launcher a command that starts what follows it once on each host, such as "
      "'pdsh -w n[1-8]'";
  if (launcher == Launcher::kUnsupported) return kHostLauncher;
  return fmt::format("if they run on other hosts, {}, or {}",
                     is_mpirun(launcher) ? "name those on the launcher's command line"
                                         : "put mpirun itself after --, with its hosts",
                     kHostLauncher);
}

std::optional<std::chrono::seconds> job_time_left() {
  if (in_flux_instance()) {
    const int64_t left = std::atoll(output_of({"flux", "job", "timeleft"}).c_str());
    constexpr int64_t kUnlimited = std::numeric_limits<uint32_t>::max();
    if (left > 0 && left < kUnlimited) return std::chrono::seconds(left);
  }
  return in_slurm_job() ? slurm_time_left() : std::nullopt;
}

}  // namespace laggard::launch
