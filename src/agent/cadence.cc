#include "agent/cadence.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace laggard::tree {
namespace {

// A ring must last until the next look, even if steps suddenly get this short.
constexpr net::Time kSuddenStep = 1ms;
// In a rest, all hosts look for a block's last row at the same moments: up to so many times in a
// step, and in a beat.
constexpr uint64_t kLooksInAStep = 4;
constexpr uint64_t kLooksInABeat = 32;

uint64_t steps_left(const Sight& sight, const Plan& plan) {
  return plan.block_start(sight.ready) + plan.block_steps() - sight.ready;
}

}  // namespace

// In ticks, one may idle for good while others go on. Its silence counts only until the root knows.
net::Time time_held_up(std::span<const net::Time> silences, bool by_clock) {
  net::Time longest = silences.empty() ? 0s : std::ranges::min(silences);
  for (const net::Time silence : silences) {
    if (!by_clock || silence < kHang + 2 * kBeat) longest = std::max(longest, silence);
  }
  return longest;
}

Speech Cadence::take(const Sight& sight, Plan& plan, net::Time now) {
  const bool is_beat = now >= beat_at_;
  if (is_beat) {
    steps_a_beat_ = sight.ready - std::min(sight.ready, std::exchange(ready_on_beat_, sight.ready));
    beat_at_ = plan.clock().next_beat(now);
  }
  look_at_ = next_look(sight, plan, now);

  const uint64_t end = std::min(sight.ready, sight.credited);
  const bool is_awaited = end > sight.sent && (plan.block_start(end) > sight.sent ||
                                               sight.ring_rows / 2 < plan.block_steps());
  // The root usually saves the block and begins a new rest before this one has ended.
  if (is_awaited) plan.learn(plan.roused(plan.clock().next_beat(now + kSavePatience)));
  const bool has_news = sight.has_ending || sight.is_newly_pressed;
  if (has_news || sight.is_in_trouble || sight.still_for >= kSilence) plan.learn(plan.roused(now));
  if (now >= report_at(plan) || is_awaited || has_news || sight.has_backlog) {
    spoke_at_ = now;
    return Speech::kExchange;
  }
  return is_beat && sight.has_other_hosts && end > sight.sent ? Speech::kRowsOnly : Speech::kNone;
}

// A block's last row should not wait for the beat, so looks close in on the time that the pace
// suggests for it. Nobody waits for the end of a tick.
net::Time Cadence::next_look(const Sight& sight, const Plan& plan, net::Time now) const {
  if (sight.is_in_trouble) return now;
  if (plan.schedule().by_clock() || sight.ready == kNever) return net::kNoDeadline;
  const net::Time for_room = now + static_cast<int64_t>(sight.ring_rows) * kSuddenStep;
  const auto pace = static_cast<int64_t>(
      std::max(steps_a_beat_, sight.ready - std::min(sight.ready, ready_on_beat_)));
  const auto left = static_cast<int64_t>(steps_left(sight, plan));
  if (pace == 0 || left > pace + 1) return for_room;
  const net::Time for_block = now + kBeat * (left - 1) / (pace + 1);
  if (!plan.rests()) return std::min(for_room, for_block);
  const uint64_t looks = std::min(kLooksInAStep * std::bit_floor<uint64_t>(pace), kLooksInABeat);
  return std::min(for_room, plan.clock().next_beat(for_block, kBeat / looks));
}

}  // namespace laggard::tree
