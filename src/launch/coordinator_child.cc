#include "launch/coordinator_child.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <csignal>
#include <cstring>
#include <thread>
#include <utility>

#include "launch/process/console.h"
#include "launch/process/signals.h"
#include "launch/protocol/timing.h"
#include "model/beat.h"
#include "model/error.h"

namespace laggard::launch {
namespace {

// So many coordinators in a row may die soon after their start, before the next has to wait.
constexpr int kMostQuickDeaths = 8;
constexpr auto kQuickDeath = 2s;
// It doubles, because each coordinator runs the hosts' launcher again.
constexpr auto kFirstPause = 500ms;
// Someone who kills all of the tracer's processes, one by one, must not find new ones.
constexpr auto kStandbyWaits = 1s;

}  // namespace

CoordinatorChild::CoordinatorChild(Coordinate coordinate, JobSoFar job, std::filesystem::path notes)
    : coordinate_(std::move(coordinate)),
      job_(std::move(job)),
      notes_(std::move(notes)),
      lifeline_(job_.lifeline) {
  start();
  keep_standby();
}

CoordinatorChild::~CoordinatorChild() {
  close(messages_);
  if (process_) process_->let_go();
}

void CoordinatorChild::listen(std::optional<std::chrono::nanoseconds> patience,
                              std::vector<int> others) {
  keep_standby();
  if (start_at_ && Clock::now() >= *start_at_) start();
  if (start_at_ || !standby_) patience = std::min(patience.value_or(kProbe), kProbe);
  others.insert(others.begin(), done_ ? -1 : messages_);
  if (!sleep_until_news(patience, others)) return;
  std::string text(PIPE_BUF, '\0');
  text.resize(std::max<ssize_t>(read(messages_, text.data(), text.size()), 0));
  if (text.empty()) {
    close(std::exchange(messages_, -1));
    plan_restart();
    return say("the tracer's coordinator has died{}", start_at_ ? "; restarting it" : "");
  }
  done_ = std::erase(text, kLastByte) > 0;
  std::fputs(text.c_str(), stderr);
}

void CoordinatorChild::terminate() {
  job_.terminated = true;
  if (process_) process_->signal(SIGTERM);
}

void CoordinatorChild::note_application_end() {
  if (std::exchange(application_ended_, true)) return;
  // The last tries begin now, however many went before.
  quick_deaths_ = 0;
  if (process_) process_->signal(SIGCHLD);  // Any signal ends its rest.
  if (start_at_) start();
}

void CoordinatorChild::start() {
  process_.reset();  // Which waits until the last one has given up its port.
  start_at_.reset();
  started_at_ = Clock::now();
  std::array<int, 2> ends = {-1, -1};
  try {
    if (pipe2(ends.data(), O_CLOEXEC) != 0) throw Error("no pipe: {}", std::strerror(errno));
    process_.emplace(Process::fork_detached([&] { coordinate_(job_); }, ends[1], notes_));
    messages_ = std::exchange(ends[0], -1);
    job_.had_coordinator = true;
  } catch (const Error& error) {
    say("the tracer's coordinator cannot start: {}", error.what());
    plan_restart();
  }
  for (const int end : ends) close(end);
}

void CoordinatorChild::plan_restart() {
  const Clock::time_point now = Clock::now();
  quick_deaths_ = now - started_at_ < kQuickDeath ? quick_deaths_ + 1 : 0;
  if (quick_deaths_ < kMostQuickDeaths) {
    start_at_ = now;
  } else if (!application_ended_) {
    start_at_ = now + kFirstPause * (int64_t{1} << (quick_deaths_ - kMostQuickDeaths));
  }
}

void CoordinatorChild::keep_standby() {
  if (standby_ && !standby_->poll()) return;
  try {
    const auto stand_by = [this, parent = getpid()] {
      const Lifeline lifeline(job_.lifeline);
      outlive(parent);
      keep_in_parents_place(coordinate_, job_);
    };
    standby_.emplace(Process::fork_detached(stand_by, -1, notes_));
  } catch (const Error&) {  // The host is out of processes, perhaps only for now.
    standby_.reset();
  }
}

void CoordinatorChild::outlive(pid_t parent) {
  wait_for_death_of_parent(parent);
  std::this_thread::sleep_for(kStandbyWaits);
}

// Its own coordinator waits for as long as the present one lives.
void CoordinatorChild::keep_in_parents_place(const Coordinate& coordinate, const JobSoFar& job) {
  CoordinatorChild child(coordinate, job, kNotesOfChild);
  while (!child.done() && !child.is_lost()) {
    if (job.application_has_ended()) child.note_application_end();
    child.listen(time_to_beat(kHostBeat));
  }
}

}  // namespace laggard::launch
