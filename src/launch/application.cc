#include "launch/application.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <utility>

#include "launch/coordinator_child.h"
#include "launch/host/ring_folder.h"
#include "launch/launch_notes.h"
#include "launch/outcome.h"
#include "launch/preparation.h"
#include "launch/process/console.h"
#include "launch/process/memory_file.h"
#include "launch/process/signal_relay.h"
#include "launch/protocol/timing.h"
#include "launch/site/mpirun.h"
#include "store/client.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

// Someone who presses Ctrl-C twice at the application still wants the trace.
constexpr auto kDeafToCtrlC = 1s;
// So long the command waits for the tracer, so that it can run unchanged if that fails. Rows wait
// in their rings for one that is later.
constexpr auto kLatestStart = 1s;
// Outside a batch job a bad file is refused, which is worth a longer wait.
constexpr auto kLatestRefusal = 3s;
// A tracer that is still not ready is told of so long after the start, and given up so long after
// the end.
constexpr auto kSlowPreparation = 10s;

void add_users_settings(Variables& variables) {
  for (const auto& [name, value] : environment()) {
    if (name.starts_with("LAGGARD_")) variables.emplace(name, value);
  }
}

// The kernel counts the tracer's processes and threads with the command's.
void make_room_for_tracer() {
  constexpr rlim_t kTracersTasks = 64;
  rlimit limit{};
  getrlimit(RLIMIT_NPROC, &limit);
  limit.rlim_cur += std::min(kTracersTasks, limit.rlim_max - limit.rlim_cur);
  setrlimit(RLIMIT_NPROC, &limit);
}

// Without the coordinator, only the disk can tell.
bool is_written(const wire::Launch& launch) {
  return launch.assignment().has_outcome() ||
         (store::is_trace_of(launch.out(), launch.run(), launch.identity()) &&
          !is_interim_trace(launch, launch.out()));
}

// Until there is a coordinator and its standby, this child does all anew if `laggard run` is
// killed.
void prepare_in_place_of(pid_t parent, const std::function<TracerOptions()>& wishes,
                         Launcher launcher, const Arguments& command, const fs::path& rings,
                         const JobSoFar& job) {
  CoordinatorChild::outlive(parent);
  if (job.application_has_ended()) return;
  const auto with_any_folder = [wishes] {
    TracerOptions options = wishes();
    options.recording.work_folder_is_a_wish = true;
    return options;
  };
  Preparation preparation(with_any_folder, launcher, command, rings);
  while (!preparation.is_over_within(kSlowPreparation)) {
    if (job.application_has_ended()) return;
  }
  const ReadyTracer ready = preparation.take();
  CoordinatorChild::keep_in_parents_place(
      std::bind_front(coordinate, ready.options, ready.prepared),
      {.application = job.application, .lifeline = ready.options.lifeline});
}

class Application {
 public:
  explicit Application(const ApplicationOptions& options) : signals_(options.witness_program) {
    Arguments command = options.command;
    try {
      command = start_traced(options, command);
    } catch (const std::exception& error) {
      if (!in_batch_job()) throw;
      say("{}; running without a trace", error.what());
      end_preparation();
      process_.emplace(Process::start_application(command, {}));
    }
    signals_.attach(*process_, command);
    if (ready_) start_coordinator();
  }

  int run() {
    const Clock::time_point began = Clock::now();
    for (bool told_of_delay = false; !process_->poll();) {
      std::optional<std::chrono::nanoseconds> patience = signals_.patience();
      if (preparation_) patience = std::min(patience.value_or(kHostTick), kHostTick);
      coordinator_ ? coordinator_->listen(patience, signals_.descriptors())
                   : void(sleep_until_news(patience, signals_.descriptors()));
      tend_signals();
      tend_preparation(0s);
      if (preparation_ && Clock::now() > began + kSlowPreparation &&
          !std::exchange(told_of_delay, true)) {
        say("the tracer's files or network have not answered yet; tracing starts when they do");
      }
    }
    signals_.detach();
    const Clock::time_point ended = Clock::now();
    while (preparation_ && !is_interrupted(ended) && Clock::now() < ended + kSlowPreparation)
      tend_preparation(kHostTick);
    if (preparation_) say("the tracer's files or network have not answered, so there is no trace");
    if (coordinator_) wait_for_trace(ended);
    tend_signals();
    signals_.share_interruption(process_->wait());
    return process_->wait().shell_status();
  }

 private:
  // Returns the command as it was started. Until then a signal ends this process, as it would a
  // command that has only just started.
  // `untraced` stays fit to run if this throws.
  Arguments start_traced(const ApplicationOptions& options, Arguments& untraced) {
    notes_.emplace(notes_file_.emplace().path());
    const fs::path rings = RingFolder::fresh_path();
    Launcher launcher{};
    with_usual_signals([&] {
      launcher = launcher_of(untraced, options.has_host_launcher);
      if (!options.has_host_launcher) copy_piped_hosts(launcher, untraced, host_files_);
    });
    Arguments command = untraced;
    Variables variables;
    with_usual_signals([&] { variables = options.instrument(launcher, command); });
    variables["LAGGARD_RINGS"] = rings;
    variables["LAGGARD_LAUNCHES"] = std::string("1");
    add_users_settings(variables);
    const Arguments instrumented = command;
    with_usual_signals([&] {
      pass_to_ranks(launcher, command, variables, launchers_file_.emplace().path_for_others(),
                    options.has_host_launcher);
    });
    // These are made before the thread, so that they inherit none of that one's descriptors or
    // locks.
    HeldApplication held(command, variables);
    identity_ = child_process(held.id());
    standby_.emplace(Process::fork_detached(
        std::bind_front(prepare_in_place_of, getpid(), options.tracer, launcher, instrumented,
                        rings, JobSoFar{.application = identity_}),
        -1, notes_file_->path()));
    preparation_.emplace(options.tracer, launcher, instrumented, rings);
    bool is_over = false;
    with_usual_signals([&] {
      is_over = (in_batch_job() || preparation_->is_checked_within(kLatestRefusal)) &&
                preparation_->is_over_within(kLatestStart);
    });
    if (is_over) take_preparation();
    process_.emplace(held.release());
    return command;
  }

  void take_preparation() {
    ready_.emplace(preparation_->take());
    end_preparation();
  }

  void end_preparation() {
    preparation_.reset();
    standby_.reset();
  }

  void tend_preparation(std::chrono::nanoseconds patience) {
    if (!preparation_ || !preparation_->is_over_within(patience)) return;
    try {
      take_preparation();
    } catch (const std::exception& error) {
      end_preparation();
      return say("{}; running without a trace", error.what());
    }
    start_coordinator();
  }

  void start_coordinator() {
    coordinator_.emplace(std::bind_front(coordinate, ready_->options, ready_->prepared),
                         JobSoFar{.application = identity_,
                                  .lifeline = ready_->options.lifeline,
                                  .terminated = is_terminated_},
                         notes_file_->path());
  }

  // Returns whether the user asked to stop.
  bool tend_signals() {
    const std::vector<int> numbers = signals_.tend();
    if (std::ranges::count(numbers, SIGTERM) > 0) {
      is_terminated_ = true;
      if (coordinator_) coordinator_->terminate();
    }
    return std::ranges::count(numbers, SIGINT) > 0;
  }

  bool is_interrupted(Clock::time_point ended) {
    return tend_signals() && Clock::now() > ended + kDeafToCtrlC;
  }

  void wait_for_trace(Clock::time_point ended) {
    coordinator_->note_application_end();
    while (!coordinator_->done()) {
      if (coordinator_->is_lost() && std::ranges::all_of(launches(), is_written)) break;
      if (is_interrupted(ended) || Clock::now() > ended + kLatestReturn) {
        say("the tracer has not finished; it goes on in the background, with {}",
            ready_->prepared.folder.path.string());
        break;
      }
      coordinator_->listen(kProbe, signals_.descriptors());
    }
    advise();
  }

  // On what the coordinator has not. The job may be killed as soon as this process returns.
  void advise() {
    for (const wire::Launch& launch : launches()) {
      const wire::Assignment& assignment = launch.assignment();
      if (!assignment.outcome().problem().empty() && !coordinator_->done()) {
        say_line(assignment.outcome().problem());
      } else if (!assignment.has_outcome() && !(coordinator_->is_lost() && is_written(launch))) {
        say("the run {} may be left unfinished. {}", launch.run(),
            how_to_complete(launch, launch.out()));
      }
    }
  }

  // Those that the coordinator has assigned, as it last knew them.
  std::vector<wire::Launch> launches() const {
    std::vector<wire::Launch> assigned;
    for (const wire::LaunchNote& note : notes_->latest()) {
      if (note.has_assigned()) assigned.push_back(note.assigned());
    }
    return assigned;
  }

  SignalRelay signals_;
  std::optional<MemoryFile> notes_file_;
  std::optional<LaunchNotes> notes_;
  std::optional<MemoryFile> launchers_file_;
  std::list<MemoryFile> host_files_;
  std::optional<Preparation> preparation_;  // While it goes on, like the next.
  std::optional<Process> standby_;
  std::optional<ReadyTracer> ready_;
  std::optional<Process> process_;
  ProcessId identity_;  // That one's.
  std::optional<CoordinatorChild> coordinator_;
  bool is_terminated_ = false;
};

}  // namespace

int run_application(const ApplicationOptions& options) {
  make_room_for_tracer();
  return Application(options).run();
}

}  // namespace laggard::launch
