#include "agent/leaving.h"

#include <algorithm>

#include "tree/timing.h"

namespace laggard::tree {

void Leaving::begin() { deadline_ = io_.now() + kStopPatience; }

// It stays for a moment in any case, since its processes may have been told to stop too.
bool Leaving::is_done(bool has_handed_over) const {
  if (!deadline_) return false;
  const net::Time left = *deadline_ - io_.now();
  return left <= net::Time::zero() ||
         (!awaits_running_ranks() && has_handed_over && left <= kStopPatience - kTimeToNoticeDeath);
}

void Leaving::flush_all_steps(std::span<const Source> newcomers, Streams& streams) {
  flush_through_ = running_through_ = 0;
  flush_asked_ns_ = plan_.clock().ns_at(io_.now());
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
