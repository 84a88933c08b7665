// Decides when an agent looks at the rings of one tile, and when it speaks to their leaf. Each look
// and each message takes a core from the application, and the rings hold the rows anyway. So all
// waits for a beat unless the tree may be waiting for it. One thread.
#pragma once

#include <algorithm>
#include <span>

#include "tree/wire/plan.h"

namespace laggard::tree {

// What one look at the rings shows. Figures of steps are the least of any running process.
struct Sight {
  uint64_t ready = kNever;     // Steps that could be sent.
  uint64_t sent = kNever;      // Steps that the leaf has.
  uint64_t credited = kNever;  // Steps that the leaf would take.
  uint64_t ring_rows = kNever;
  net::Time still_for{};     // See time_held_up().
  bool has_backlog = false;  // Rows were left out of the last message, or would be of the next.
  bool has_ending = false;   // A process has ended, and the leaf does not know.
  bool is_newly_pressed = false;  // The leaf does not know that either.
  bool is_in_trouble = false;     // A process is stopped or waits for the agent.
  bool has_other_hosts = false;   // The run would outlive this one.

  bool completes_block(const Plan& plan) const {
    return ready == kNever || plan.block_start(ready) > sent;
  }
};

// How long a hang may have lasted. `silences` are since each running process's last step or, in
// ticks, its last call.
net::Time time_held_up(std::span<const net::Time> silences, bool by_clock);

enum class Speech {
  kNone,
  // In a rest, so that a lost host takes no more than a beat's rows with it. The leaf answers only
  // if it could not take them, and the scheduler's counts are not read.
  kRowsOnly,
  kExchange,
};

class Cadence {
 public:
  // The next look is due at once, and leads to a message.
  void hurry() { spoke_at_.reset(); }
  // Whether the rings must be looked at, even if the leaf would take no row.
  bool is_due(const Plan& plan, net::Time now) const { return now >= due_at(plan); }
  net::Time idle_until(const Plan& plan) const { return std::min(due_at(plan), look_at_); }
  // Returns what to send now. Ends the run's rest if the root should know of `sight`.
  Speech take(const Sight& sight, Plan& plan, net::Time now);

 private:
  net::Time report_at(const Plan& plan) const {
    return spoke_at_ ? plan.next_report(*spoke_at_) : net::kAtOnce;
  }
  net::Time due_at(const Plan& plan) const { return std::min(beat_at_, report_at(plan)); }
  net::Time next_look(const Sight& sight, const Plan& plan, net::Time now) const;

  std::optional<net::Time> spoke_at_;
  net::Time beat_at_ = net::kAtOnce;
  net::Time look_at_ = net::kAtOnce;  // If the rings may hold something urgent before that.
  uint64_t ready_on_beat_ = 0;
  uint64_t steps_a_beat_ = 0;
};

}  // namespace laggard::tree
