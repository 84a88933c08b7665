#include "agent/leaving.h"

#include <algorithm>

#include "tree/timing.h"

namespace laggard::tree {

void Leaving::begin() { deadline_ = io_.now() + kStopPatience; }

bool Leaving::has_waited() const {
  return deadline_ && plan_.released() >= running_through_ &&
         io_.now() >= *deadline_ - kStopPatience + kTimeToNoticeDeath;
}

bool Leaving::is_done(bool has_handed_over) const {
  return deadline_ && (io_.now() >= *deadline_ || (has_waited() && has_handed_over));
}

void Leaving::flush_all_steps(std::span<const Source> newcomers, Streams& streams) {
  flush_asked_ns_ = plan_.clock().ns_at(io_.now());
  ask_for_all_steps(newcomers, streams);
}

void Leaving::expect_suspension() { suspension_until_ = io_.now() + kSuspensionFollows; }

// A rank that has a session of its own goes on after the warning, until it is stopped with us.
void Leaving::flush_if_suspension_is_near(std::span<const Source> newcomers, Streams& streams) {
  if (has_begun()) return;
  if (!expects_suspension()) {
    flush_through_ = 0;
    return;
  }
  ask_for_all_steps(newcomers, streams);
}

void Leaving::ask_for_all_steps(std::span<const Source> newcomers, Streams& streams) {
  flush_through_ = running_through_ = 0;
  const auto flush = [this](const Source& source) {
    // That a process has ended is saved with the step after its last.
    const RingStatus status = source.ring->status();
    const bool runs = status.state == ProcessState::kRunning;
    flush_through_ = std::max(flush_through_, status.steps + (runs ? 0 : 1));
    if (runs) running_through_ = std::max(running_through_, status.steps);
  };
  std::ranges::for_each(newcomers, flush);
  for (auto& [tile, stream] : streams) {
    std::ranges::for_each(stream.sources, flush);
    stream.cadence.hurry();
  }
}

void Leaving::describe(wire::Rows& rows) const {
  rows.set_flush_through(flush_through_);
  rows.set_flush_asked_ns(flush_asked_ns_);
}

}  // namespace laggard::tree
