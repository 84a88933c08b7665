#include "launch/host/stand_in_keeper.h"

#include <utility>

#include "launch/launch_notes.h"
#include "launch/process/console.h"
#include "launch/process/memory_file.h"
#include "launch/protocol/timing.h"
#include "model/error.h"

namespace laggard::launch {

StandInKeeper::StandInKeeper(HostOptions options, std::filesystem::path log)
    : options_(std::move(options)), log_(std::move(log)) {}

void StandInKeeper::tend(HostNode& node) {
  const wire::Job* const job = node.inherited_job();
  if (job == nullptr || !node.may_be_needed()) return;
  if (!lifeline_) lifeline_.emplace(job->lifeline());
  if (!node.follows_stand_in() && !lifeline_->is_cut()) return;
  const auto now = std::chrono::steady_clock::now();
  if ((stand_in_ && !stand_in_->poll()) || now < next_start_) return;
  next_start_ = now + kVacancy;
  try {
    start(*job);
    node.follow_stand_in();
  } catch (const Error& error) {
    say("{}", error.what());
  }
}

// It needs no notes of earlier launches, since it leaves those to their hosts.
void StandInKeeper::start(const wire::Job& job) {
  const MemoryFile notes;
  wire::LaunchNote note;
  *note.mutable_job() = job;
  LaunchNotes(notes.path()).add(note);
  stand_in_.emplace(
      Process::start_detached(join(host_command(options_), {"--coordinate"}), notes.path(), log_));
}

}  // namespace laggard::launch
