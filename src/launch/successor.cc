#include "launch/successor.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <functional>

#include "launch/coordinator_process.h"
#include "launch/end_watch.h"
#include "launch/host/host_platform.h"
#include "launch/process/console.h"
#include "launch/process/lifeline.h"

namespace laggard::launch {

CoordinatorOptions coordinator_options(const wire::Job& job, LaunchNotes& notes,
                                       AlertCommand& on_alert) {
  const bool has_heir = !job.lifeline().empty() && !job.first().is_of_stand_in();
  wire::Job bequest = job;
  bequest.clear_on_alert();
  return {.address = job.address(),
          .first = job.first(),
          .stores = {job.stores().begin(), job.stores().end()},
          .aggregators = {job.aggregators().begin(), job.aggregators().end()},
          .tile_ranks = job.tile_ranks(),
          .aggregator_count = job.aggregator_count(),
          .launched = job.launched(),
          .process = getpid(),
          .is_in_batch_job = in_batch_job(),
          .time_left = std::chrono::seconds(job.seconds_left()),
          .advice_on_unheard_ranks = job.advice_on_unheard_ranks(),
          .environment = {job.environment().begin(), job.environment().end()},
          .bequest = has_heir ? std::optional(bequest) : std::nullopt,
          .remember = std::bind_front(&LaunchNotes::add, &notes),
          .on_alert = std::bind_front(&AlertCommand::add, &on_alert),
          .recalled = notes.latest()};
}

// It ends without destructors, which would wait for any thread that is stuck in a disk.
void succeed_coordinator(const std::filesystem::path& notes_file) {
  LaunchNotes notes(notes_file);
  if (!notes.take_over()) _exit(0);
  const wire::Job job = notes.job();
  const JobSoFar so_far = {.application = {job.pid_namespace(), job.start_ticks(), job.pid()}};
  const bool stands_in = job.first().is_of_stand_in();
  // A stand-in cannot see the application, so it lasts as long as the heir's supervisor.
  if (stands_in) prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Lifeline lifeline(stands_in ? "" : job.lifeline());
  SignalCatcher signals;
  const std::string secret = net::read_secret_file(job.first().secret_file());
  net::EventLoop loop(HostPlatform::loop_options(secret, job.address()));
  HostPlatform platform(loop, "", secret, nullptr, {});
  // A stand-in has its job from the network, and runs no command on such a word.
  AlertCommand on_alert(stands_in ? "" : job.on_alert(), job.file_mask());
  Coordinator coordinator(loop, platform, coordinator_options(job, notes, on_alert));
  say("the coordinator is gone, so this host has started another");
  EndWatch end_watch;
  const auto chores = [&] {
    if (std::ranges::count(signals.take(), SIGTERM) > 0) coordinator.on_stop_request();
    end_watch.tend(coordinator);
    on_alert.tend();
    if (!stands_in && so_far.application_has_ended()) coordinator.on_application_end();
  };
  platform.drive(coordinator, signals, chores, [&] { return coordinator.over(); });
  on_alert.finish();
  loop.run_until(
      coordinator, [] { return false; }, kUnanswered);  // For the hosts to hear of it.
  for (const wire::Launch& launch : coordinator.launches()) {
    const std::string& problem = launch.assignment().outcome().problem();
    if (!problem.empty()) say_line(problem);
  }
  platform.flush(coordinator);
  _exit(0);
}

}  // namespace laggard::launch
