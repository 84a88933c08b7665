#include "launch/host/host.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <boost/asio/ip/host_name.hpp>
#include <csignal>
#include <thread>
#include <utility>

#include "launch/host/coordinator_reviver.h"
#include "launch/host/host_platform.h"
#include "launch/host/stand_in_keeper.h"
#include "launch/process/console.h"
#include "launch/process/signals.h"
#include "launch/protocol/host_node.h"
#include "launch/site/interface.h"
#include "launch/site/site.h"
#include "launch/site/slurm.h"
#include "launch/successor.h"
#include "model/error.h"
#include "tree/wire/gone.h"

namespace laggard::launch {
namespace {

// A shared disk may fail for a moment, or not yet show a file that another host has made.
constexpr int kTriesAtSecret = 20;
constexpr auto kBetweenTries = 250ms;

std::string read_secret(const std::filesystem::path& path) {
  for (int tries = 1;; ++tries) {
    try {
      return net::read_secret_file(path);
    } catch (const std::exception& error) {
      if (tries == kTriesAtSecret) {
        throw Error("{} {}; put --out or --work-dir on a file system that all hosts share",
                    boost::asio::ip::host_name(), error.what());
      }
    }
    std::this_thread::sleep_for(kBetweenTries);
  }
}

// A launcher that gives up sends SIGTERM to the process that it started, which passes it on as
// this. In a batch job it passes it on as it is: whether the supervisor gets the job's own SIGTERM
// depends on how the batch system tracks processes.
constexpr int kLauncherStops = SIGQUIT;

// Its process ends without destructors, which would wait for any role that is stuck in a disk.
[[noreturn]] void supervise(const HostOptions& options, const std::string& secret, pid_t guard,
                            const std::string& last_failure) {
  SignalCatcher signals;
  if (in_batch_job()) signals.note_suspensions();
  RingFolder rings(options.rings, options.start);
  if (rings.is_gone()) _exit(0);

  const std::string name = boost::asio::ip::host_name();
  const wire::Memory memory = HostPlatform::recall(rings);
  const Listening own = net::split_address(options.coordinator).host == kLoopback
                            ? Listening{kLoopback, ""}
                            : listening_on(options.interface);
  const PortRange ports = PortRange::parse(options.ports);
  const ReservedPort port(own.ip_address, ports);
  net::EventLoop loop(HostPlatform::loop_options(
      secret, memory.supervisor().empty() ? port.address() : memory.supervisor()));
  HostPlatform platform(loop, name, secret, &rings, ports);
  platform.complain(last_failure.empty() ? own.complaint
                                         : "the tracer could not start at first: " + last_failure);
  platform.writer().keep_within(options.logs.parent_path());
  const auto log = platform.writer().log_for(options.logs / fmt::format("host-{}.log", name));
  dup2(open(log.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), STDERR_FILENO);
  CoordinatorReviver reviver(options, log);
  StandInKeeper stand_in(options, log);
  HostNode node(loop, platform,
                {name, loop.listening_address(), options.coordinator, rings.machine(), own_rack(),
                 rings.inode(), loop.now() - tree::own_uptime()},
                launched_count(), memory);

  std::optional<Process> new_guard;
  prctl(PR_SET_PDEATHSIG, SIGCHLD);  // The guard's end then wakes it like a child's.
  const auto chores = [&] {
    // Others, such as a warning of the time limit, are meant for the application.
    for (const int number : signals.take()) {
      if (number == SIGTERM) node.on_stop_request();
      if (number == SIGTSTP) node.on_suspension();
      if (number == kLauncherStops) node.on_launcher_stop();
    }
    reviver.tend(node.coordinators_process(), node.wants_coordinator());
    stand_in.tend(node);
    if (getppid() == guard || (new_guard && !new_guard->poll())) return;
    HostOptions again = options;
    again.secret_file = "/dev/stdin";
    try {
      new_guard.emplace(Process::start_detached(host_command(again), platform.secret_file(), log));
    } catch (const Error& error) {
      platform.complain(error.what());
    }
  };
  platform.drive(node, signals, chores, [&, job_will_end = in_batch_job()] {
    return node.done() && !(job_will_end && node.may_be_needed());
  });
  if (node.may_be_needed()) rings.leave_behind();  // So a later launch can tell that it has left.
  platform.flush(node);
  rings.finish();
  _exit(0);
}

}  // namespace

std::vector<std::string> host_command(const HostOptions& options) {
  // A launcher such as ssh hands these to a shell, and others do not.
  Arguments command = {this_program(),  "host",
                       "--join",        options.coordinator,
                       "--secret-file", without_quotes(options.secret_file),
                       "--rings",       options.rings,
                       "--logs",        without_quotes(options.logs)};
  if (options.coordinators_process != 0)
    command = join(command, {"--join-process", std::to_string(options.coordinators_process)});
  if (!options.interface.empty()) command = join(command, {"--interface", options.interface});
  return options.ports.empty() ? command : join(command, {"--ports", options.ports});
}

void serve_host(const HostOptions& options) {
  if (options.coordinate) succeed_coordinator("/proc/self/fd/0");
  SignalCatcher signals;
  if (in_batch_job()) signals.note_suspensions();
  ignore_other_signals();
  net::split_address(options.coordinator);
  PortRange::parse(options.ports);
  RingFolder::check(options.rings);
  const bool is_new = options.anew && !std::filesystem::exists(options.rings);
  if (options.revive && !is_new && !RingFolder::is_unheld(options.rings)) return;
  const std::string secret = read_secret(options.secret_file);
  const pid_t guard = getpid();
  std::string failure;
  using Clock = std::chrono::steady_clock;
  for (auto well_at = Clock::now(); Clock::now() - well_at < kLeaveAlone;
       std::this_thread::sleep_for(kHostTick)) {
    try {
      const auto started_at = Clock::now();
      const MemoryFile messages;
      Process supervisor = Process::fork_detached(
          [&] { supervise(options, secret, guard, failure); }, messages.number());
      while (!supervisor.poll()) {
        sleep_until_news();
        for (const int number : signals.take()) {
          if (number == SIGTERM) supervisor.signal(in_batch_job() ? SIGTERM : kLauncherStops);
          if (number == SIGTSTP) supervisor.signal(number);
        }
      }
      if (supervisor.wait().clean()) return;
      const std::string last_failure = std::exchange(failure, complaint_in(messages.path()));
      if (!failure.empty() && failure != last_failure)
        say("{}: {}", boost::asio::ip::host_name(), failure);
      if (Clock::now() - started_at >= kVacancy) well_at = Clock::now();
    } catch (const Error&) {  // The host is out of processes, perhaps only for now.
      continue;
    }
  }
}

}  // namespace laggard::launch
