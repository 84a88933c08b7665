#include "agent/leaving.h"

#include <algorithm>

#include "tree/timing.h"

namespace laggard::tree {

void Leaving::begin() { deadline_ = io_.now() + kStopPatience; }

bool Leaving::is_done(const Streams& streams) const {
  if (!deadline_) return false;
  // Once its processes have gone, it stays to see the run end: only it can say that they have.
  const bool processes_go_on = std::ranges::all_of(streams, [](const auto& entry) {
    return std::ranges::all_of(entry.second.sources, [](const Source& source) {
      return source.told_state == ProcessState::kRunning;
    });
  });
  const net::Time left = *deadline_ - io_.now();
  return left <= net::Time::zero() || (plan_.released() >= flush_through_ && processes_go_on &&
                                       left <= kStopPatience - kTimeToNoticeDeath);
}

void Leaving::flush_all_steps(std::span<const Source> newcomers, Streams& streams) {
  flush_through_ = 0;
  flush_asked_ns_ = plan_.clock().ns_at(io_.now());
  const auto flush = [this](const Source& source) {
    // That a process has ended is saved with the step after its last.
    const RingStatus status = source.ring->status();
    flush_through_ =
        std::max(flush_through_, status.steps + (status.state == ProcessState::kRunning ? 0 : 1));
  };
  std::ranges::for_each(newcomers, flush);
  for (auto& [tile, stream] : streams) {
    std::ranges::for_each(stream.sources, flush);
    stream.cadence.hurry();
  }
}

// All the steps that it marked are settled, and the others have had some time to end the next.
bool Leaving::takes_tail_away(const RingStatus& status, const Schedule& schedule) const {
  return deadline_ && *deadline_ - io_.now() <= kStopPatience - kPatienceWithTail &&
         status.tail != RingStatus::Tail::kNone &&
         schedule.steps_at({status.pace.steps, 0}) == plan_.released();
}

void Leaving::describe(const RingStatus& status, const Schedule& schedule, wire::Pace& pace) const {
  const bool leaves = deadline_ && status.state != ProcessState::kRunning;
  const bool fits = !schedule.by_clock() || status.pace.tick_level <= schedule.tick_level;
  pace.set_takes_tail_away(takes_tail_away(status, schedule) || (leaves && !fits));
  if (leaves && fits) {
    pace.set_leaving_rows_end(schedule.by_clock() ? status.steps
                                                  : schedule.steps_at({status.pace.steps, 0}));
  }
}

void Leaving::describe(wire::Rows& rows) const {
  rows.set_flush_through(flush_through_);
  rows.set_flush_asked_ns(flush_asked_ns_);
  // An agent that asks for ticks is still there to cut them.
  if (rows.pace().takes_tail_away()) rows.mutable_pace()->clear_leaving_rows_end();
  rows.mutable_pace()->set_cannot_resend(deadline_ && *deadline_ - io_.now() < kTimeToResend &&
                                         rows.pace().leaving_rows_end() > plan_.released());
}

}  // namespace laggard::tree
