#include "launch/preparation.h"

#include <memory>
#include <system_error>
#include <utility>

#include "launch/free_name.h"
#include "launch/process/console.h"
#include "launch/process/signals.h"
#include "launch/site/interface.h"

namespace laggard::launch {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUsualTrace = "trace.lag";

void choose_hosts(Launcher launcher, const Arguments& command, ReadyTracer& ready) {
  TracerOptions& tracer = ready.options;
  if (tracer.host_launcher.empty()) {
    tracer.host_launcher = once_on_each_host(launcher, command);
    if (!tracer.host_launcher.empty()) {
      tracer.launcher_for = std::bind_front(once_on_each_host, launcher, command);
      tracer.launchers_of_parts = once_on_parts_of_hosts(launcher, command);
    }
  }
  const bool alone = tracer.host_launcher.empty();
  ready.port.emplace(alone ? kLoopback : listening_on(tracer.host.interface).ip_address,
                     PortRange::parse(tracer.host.ports));
  tracer.host.coordinator = ready.port->address();
  if (!alone) {
    ready.lifelines_port.emplace(net::split_address(tracer.host.coordinator).host,
                                 PortRange::parse(tracer.host.ports));
    tracer.lifeline = ready.lifelines_port->address();
  }
  tracer.advice_on_unheard_ranks = advice_on_unheard_ranks(launcher, !alone);
}

void choose_out(RecordingOptions& recording) {
  if (!recording.out.empty() || !recording.owns_stores()) return;
  recording.out = first_free(kUsualTrace);
  recording.out_is_a_wish = true;
}

Prepared prepare_recording(RecordingOptions& recording, const std::function<void()>& on_checked) {
  // A job that is requeued or restarted from a checkpoint runs the same command again.
  recording.out_is_a_wish = in_batch_job();
  recording.work_folder_is_a_wish |= in_batch_job();
  if (const fs::path free = first_free(recording.out); in_batch_job() && free != recording.out) {
    say("{} exists; using {} instead", recording.out.string(), free.string());
    recording.out = free;
  }
  std::optional<WorkFolder> folder;
  if (!recording.owns_stores() && recording.owns_aggregators()) {
    folder = make_work_folder(recording);
    on_checked();
    recording.out_is_a_wish = true;  // The command may have started, and then nothing is refused.
  }
  claim_run(recording, /*must_record=*/true);
  choose_out(recording);
  return prepare_run(recording, folder ? *folder : make_work_folder(recording));
}

}  // namespace

Preparation::Preparation(std::function<TracerOptions()> wishes, Launcher launcher,
                         Arguments command, fs::path rings) {
  const auto checked = std::make_shared<std::optional<std::promise<void>>>(std::in_place);
  checked_ = (*checked)->get_future();
  const auto end_checks = [checked] { checked->reset(); };  // A broken promise ends a wait too.
  const auto task = std::make_shared<std::packaged_task<ReadyTracer()>>(
      [wishes = std::move(wishes), launcher, command = std::move(command), rings = std::move(rings),
       end_checks] {
        ReadyTracer ready = {wishes(), {}, {}};
        choose_hosts(launcher, command, ready);
        ready.prepared = prepare_recording(ready.options.recording, end_checks);
        HostOptions& host = ready.options.host;
        host.rings = rings;
        host.secret_file = ready.prepared.cluster.secret_file;
        host.logs = ready.prepared.folder.logs();
        return ready;
      });
  ready_ = task->get_future();
  const auto prepare = [task, end_checks] {
    (*task)();
    end_checks();
  };
  try {
    thread_ = std::thread(prepare);
  } catch (const std::system_error&) {  // The host is out of threads, perhaps only for now.
    with_usual_signals(prepare);
  }
}

Preparation::~Preparation() {
  if (thread_.joinable()) thread_.detach();
}

bool Preparation::is_over_within(std::chrono::nanoseconds patience) const {
  return ready_.wait_for(patience) == std::future_status::ready;
}

ReadyTracer Preparation::take() {
  if (thread_.joinable()) thread_.join();
  return ready_.get();
}

}  // namespace laggard::launch
