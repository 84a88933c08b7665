#include "launch/application.h"

#include <algorithm>
#include <csignal>
#include <functional>
#include <future>
#include <thread>
#include <utility>

#include "launch/coordinator_child.h"
#include "launch/free_name.h"
#include "launch/host/ring_folder.h"
#include "launch/launch_notes.h"
#include "launch/outcome.h"
#include "launch/process/console.h"
#include "launch/process/memory_file.h"
#include "launch/process/signal_relay.h"
#include "launch/protocol/timing.h"
#include "launch/site/interface.h"
#include "launch/site/site.h"
#include "model/error.h"
#include "store/client.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr const char* kUsualTrace = "trace.lag";
// Someone who presses Ctrl-C twice at the application still wants the trace.
constexpr auto kDeafToCtrlC = 1s;
// A batch job waits so long for the tracer.
constexpr auto kLatestStart = 10s;

void add_users_settings(Variables& variables) {
  for (const auto& [name, value] : environment()) {
    if (name.starts_with("LAGGARD_")) variables.emplace(name, value);
  }
}

// Changes the command and its variables so that its processes record.
Prepared prepare(ApplicationOptions& options, std::optional<ReservedPort>& port) {
  TracerOptions& tracer = options.tracer;
  RecordingOptions& recording = tracer.recording;
  // A job that is requeued or restarted from a checkpoint runs the same command again.
  recording.out_is_a_wish = recording.work_folder_is_a_wish = in_batch_job();
  if (const fs::path free = first_free(recording.out); in_batch_job() && free != recording.out) {
    say("{} exists; using {} instead", recording.out.string(), free.string());
    recording.out = free;
  }
  const Launcher launcher = launcher_of(options.command);
  if (tracer.host_launcher.empty()) {
    tracer.host_launcher = once_on_each_host(launcher, options.command);
    if (!tracer.host_launcher.empty())
      tracer.launcher_for = std::bind_front(once_on_each_host, launcher, options.command);
  }
  const bool alone = tracer.host_launcher.empty();
  port.emplace(alone ? kLoopback : listening_on(tracer.host.interface).ip_address,
               PortRange::parse(tracer.host.ports));
  tracer.host.coordinator = port->address();
  tracer.advice_on_unheard_ranks = advice_on_unheard_ranks(launcher, !alone);
  tracer.host.rings = RingFolder::fresh_path();
  claim_run(recording, /*must_record=*/true);
  if (recording.out.empty() && recording.owns_stores()) {
    recording.out = first_free(kUsualTrace);
    recording.out_is_a_wish = true;
  }
  Prepared prepared = prepare_run(recording);
  tracer.host.secret_file = prepared.cluster.secret_file;
  tracer.host.logs = prepared.folder.logs();
  options.variables["LAGGARD_RINGS"] = tracer.host.rings;
  options.variables["LAGGARD_LAUNCHES"] = std::string("1");
  add_users_settings(options.variables);
  pass_to_ranks(launcher, options.command, options.variables, prepared.folder.path);
  return prepared;
}

struct Ready {
  ApplicationOptions options;
  std::optional<ReservedPort> port;  // The coordinator's, which outlasts it.
  std::optional<Prepared> prepared;
};

// A disk or a name server may hang, so this takes a thread that can be left behind. Meanwhile a
// signal ends this process, as it would a command that has only just started.
Ready get_ready(const std::function<ApplicationOptions()>& traced) {
  std::packaged_task<Ready()> task([traced] {
    Ready ready = {traced(), {}, {}};
    ready.prepared = prepare(ready.options, ready.port);
    return ready;
  });
  std::future<Ready> ready = task.get_future();
  std::thread thread(std::move(task));
  with_usual_signals([&] { in_batch_job() ? void(ready.wait_for(kLatestStart)) : ready.wait(); });
  if (ready.wait_for(0s) != std::future_status::ready) {
    thread.detach();
    throw Error("the tracer's files or network have not answered in {} s", kLatestStart / 1s);
  }
  thread.join();
  return ready.get();
}

// Without the coordinator, only the disk can tell.
bool is_written(const wire::Launch& launch) {
  return launch.assignment().has_outcome() ||
         store::is_trace_of(launch.out(), launch.run(), launch.identity());
}

class Application {
 public:
  Application(const Arguments& command, const std::function<ApplicationOptions()>& traced,
              const fs::path& witness_program)
      : signals_(witness_program) {
    auto& [options, port, prepared] = ready_;
    try {
      notes_.emplace(notes_file_.emplace().path());
      ready_ = get_ready(traced);
    } catch (const std::exception& error) {
      if (!in_batch_job()) throw;
      say("{}; running without a trace", error.what());
      options.command = command;
    }
    process_.emplace(Process::start_application(options.command, options.variables));
    signals_.attach(*process_, options.command);
    if (!prepared) return;
    folder_ = prepared->folder.path;
    coordinator_.emplace(std::bind_front(coordinate, options.tracer, *prepared),
                         JobSoFar{.application = child_process(process_->id())},
                         notes_file_->path());
  }

  int run() {
    while (!process_->poll()) {
      coordinator_ ? coordinator_->listen(signals_.patience(), signals_.descriptors())
                   : void(sleep_until_news(signals_.patience(), signals_.descriptors()));
      tend_signals();
    }
    signals_.detach();
    if (coordinator_) wait_for_trace();
    tend_signals();
    signals_.share_interruption(process_->wait());
    return process_->wait().shell_status();
  }

 private:
  // Returns whether the user asked to stop.
  bool tend_signals() {
    const std::vector<int> numbers = signals_.tend();
    if (coordinator_ && std::ranges::count(numbers, SIGTERM) > 0) coordinator_->terminate();
    return std::ranges::count(numbers, SIGINT) > 0;
  }

  void wait_for_trace() {
    const Clock::time_point ended = Clock::now();
    coordinator_->note_application_end();
    while (!coordinator_->done()) {
      if (coordinator_->is_lost() && std::ranges::all_of(launches(), is_written)) break;
      const bool interrupted = tend_signals() && Clock::now() > ended + kDeafToCtrlC;
      if (interrupted || Clock::now() > ended + kLatestReturn) {
        say("the tracer has not finished; it goes on in the background, with {}", folder_.string());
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
  Ready ready_;
  std::optional<Process> process_;
  std::optional<CoordinatorChild> coordinator_;
  fs::path folder_;
};

}  // namespace

int run_application(const Arguments& command, const std::function<ApplicationOptions()>& traced,
                    const fs::path& witness_program) {
  return Application(command, traced, witness_program).run();
}

}  // namespace laggard::launch
