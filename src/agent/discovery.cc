// The part of the agent that finds new rings, and gives each to the stream of its tile.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "agent/agent.h"

namespace laggard::tree {
namespace {

// After a ring has appeared, more are likely, and the run may be a short one.
constexpr net::Time kStart = 3s;

}  // namespace

void Agent::find_rings() {
  for (auto& ring : finder_->find_new()) {
    if (newcomers_.empty()) contacts_.ask_soon();
    if (ring->status().unreadable == Lack::kOtherVersion &&
        !std::exchange(has_advised_relinking_, true))
      spdlog::error(kRelinkAdvice);
    if (!kept_roll_ && !roll_folder_.empty())
      remember_roll(
          kept_roll_.emplace(roll_folder_, cluster_.run, ring->status().opened_unix_ns).read());
    found_at_ = io_.now();
    newcomers_.push_back({std::move(ring)});
  }
  // Kept rows have only their ended rings' word, but a host that is sure gets the first turn.
  if (!plan_.clock().is_started(io_.now()) && io_.now() - found_at_ >= kSuspicion) {
    for (const auto& [tile, stream] : streams_) {
      for (const Source& source : stream.sources)
        hear_clock_of(source.ring->status(), /*if_ended=*/true, io_.now(), plan_.clock());
    }
  }
  sealing_.keep_given_up_rows(newcomers_, streams_);
  adopt_rings();
  // The tree may be slow to form, and the scheduler's counts do not say when a loss was.
  for (Source& source : newcomers_) source.watch.look(source.ring->status(), true, io_.now());
}

bool Agent::is_starting() const { return io_.now() - found_at_ < kStart; }

bool Agent::doubts_clock() const {
  return !fresh_clock_.is_fresh() && !newcomers_.empty() && plan_.clock().is_started(io_.now());
}

// It must end, so it counts only while aggregators answer: they soon start or confirm the clock.
bool Agent::holds_rings_back() const {
  return plan_.has_tree() && unanswered_for() < kSuspicion &&
         std::ranges::any_of(newcomers_, [](const Source& source) {
           const RingStatus status = source.ring->status();
           return status.awaits_run_clock && !status.is_left_to_calendar;
         });
}

void Agent::adopt_rings() {
  if (!plan_.has_tree() || !plan_.clock().is_known()) return;
  for (const Source& source : newcomers_)
    hear_clock_of(source.ring->status(), /*if_ended=*/false, io_.now(), plan_.clock());
  const uint32_t rings_before = rings_;
  for (Source& source : std::exchange(newcomers_, {})) {
    Ring* ring = source.ring.get();
    // A reader of its segment has placed a sealed ring on the run's clock, perhaps elsewhere.
    const RingStatus first = ring->status();
    if (first.is_left_to_calendar || !fresh_clock_.suits(first, plan_.clock(), io_.now())) {
      newcomers_.push_back(std::move(source));
      continue;
    }
    if (first.awaits_run_clock) ring->note_clock_error(fresh_clock_.error_ms(plan_));
    ring->follow(schedule_, clock_for_rings());
    const RingStatus status = ring->status();
    const bool starts_over = status.state == ProcessState::kRunning && !schedule_.by_clock() &&
                             status.steps < plan_.wire().saved_through();
    if (status.ranks != plan_.tiling().ranks || status.rank >= status.ranks || starts_over) {
      spdlog::error("rank {} of {} belongs to another run than '{}', and is not traced",
                    status.rank, status.ranks, cluster_.run);
      continue;
    }
    // A ring keeps a calendar that is only a little ahead, and the other hosts catch up.
    hear_clock_of(status, /*if_ended=*/false, io_.now(), plan_.clock());
    if (schedule_.by_clock()) source.watch.follow(schedule_, clock_ahead(), io_.now());
    release(*ring);
    Stream& stream = streams_[plan_.tiling().tile_of(status.rank)];
    source.rank = status.rank;
    const auto later = std::ranges::upper_bound(stream.sources, source.rank, {}, &Source::rank);
    stream.sources.insert(later, std::move(source));
    if (rings_++ == 0) contacts_.make_acquaintances();
    stream.leaf.reset();
    spare_links_due_at_ = io_.now() + kSettling;
  }
  if (rings_ == rings_before) return;
  choose_spares();
  wire::Plan fact;
  fact.set_clock_starter(kClockIsInUse);
  plan_.learn(fact);
}

}  // namespace laggard::tree
