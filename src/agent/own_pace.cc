#include "agent/own_pace.h"

#include <algorithm>

#include "recorder/library/region_table.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A process that has made calls in so many ticks is at work, not stuck in one long region.
constexpr uint64_t kBusyTicks = 32;
// With calls in fewer, but in so many, it is at work in long regions.
constexpr uint64_t kSlowTicks = 4;
// A stretch without a step is no step if it is this many times as long as steps,
constexpr int64_t kStepsInATail = 10;
// and at least this long.
constexpr net::Time kLeastTail = 5s;

// The longest step may come again, but is no reason to wait for ever, or to drop a dead one's time.
net::Time least_tail(const RingStatus& status) {
  const Pace& own = status.pace;
  const bool has_only_first = status.state == ProcessState::kRunning && own.steps == 1;
  const net::Time longest(has_only_first ? own.last_step_end_ns - own.opened_ns
                                         : own.longest_step_ns);
  const net::Time patience =
      status.state == ProcessState::kDied ? 0s : std::max(kPatienceWithNextStep, 2 * longest);
  return std::max({kLeastTail, kStepsInATail * net::Time(own.usual_step_ns),
                   std::min(kStepsInATail * longest, patience)});
}

void describe_tail(const RingStatus& status, wire::Pace& pace) {
  const Pace& own = status.pace;
  const bool runs = status.state == ProcessState::kRunning;
  if (runs && own.steps == 0) return;  // The first step has its own patience.
  const net::Time least = least_tail(status);
  const net::Time since_step(own.known_ns - own.last_step_end_ns);
  const net::Time with_calls(own.last_call_ns - own.last_step_end_ns);
  const bool died = status.state == ProcessState::kDied;
  // A finish makes a last step of it.
  const bool is_slow = status.state != ProcessState::kFinished && with_calls >= least &&
                       (died || own.ticks_since_step >= kSlowTicks);
  const bool hangs = since_step - with_calls >= std::max(kHang, with_calls);
  // Calls that lasted no longer than a step's, and then a hang, are a stall in that step.
  const bool is_busy = own.ticks_since_step >= kBusyTicks &&
                       (!runs || with_calls >= 2 * net::Time(own.usual_step_ns));
  pace.set_long_tail((is_busy && since_step >= least) || (is_slow && (died || hangs)));
  pace.set_slow_tail(is_slow && !pace.long_tail());
  if (pace.long_tail() || pace.slow_tail()) pace.set_steps_before_tail(own.steps);
}

}  // namespace

wire::Pace pace_of(const RingStatus& status) {
  const Pace& own = status.pace;
  wire::Pace pace;
  pace.set_keeps_steps(own.windows == Windows::kSteps && status.unreadable == Lack::kNone);
  if (own.windows == Windows::kSteps) return pace;

  const bool runs = status.state == ProcessState::kRunning;
  wire::Pace::Count& count = *pace.mutable_most();
  count.set_steps(own.steps);
  count.set_at_ns(own.last_step_end_ns);
  count.set_usual_step_ns(own.usual_step_ns);
  count.set_program(hash_of_name(status.executable) ^ hash_of_name(status.group));
  count.set_born_ns(own.opened_ns + own.drift_ns);
  count.set_died(status.state == ProcessState::kDied);
  count.set_entered(own.entered);
  wire::Pace::Count& fewest = runs ? *pace.mutable_fewest_running() : *pace.mutable_fewest_ended();
  fewest = count;

  const net::Time since_step(own.known_ns - own.last_step_end_ns);
  const net::Time longest_step(own.longest_step_ns);
  describe_tail(status, pace);
  if (runs) fewest.set_longest_step_ns(std::max(longest_step, since_step).count());
  const bool makes_calls = 2 * net::Time(own.known_ns - own.last_call_ns) < since_step;
  pace.set_off_steps(
      runs && since_step >= kPatienceWithTail &&
      (own.steps == 0 || (makes_calls && since_step >= kStepsInATail * longest_step)));
  // One that died may have hung first, and then its steps ended when it did.
  if (status.state != ProcessState::kDied || own.steps == 0 || pace.long_tail()) {
    fewest.set_at_ns(own.known_ns);
  }
  // The next report may be a beat away, in which a crowded ring's ticks would double again.
  const net::Time first_step_patience =
      net::Time(own.first_step_patience_ns) - (own.is_crowded ? kBeat : 0s);
  pace.set_stepless(runs &&
                    (own.steps == 0 ? since_step >= first_step_patience
                                    : pace.long_tail() && since_step >= kPatienceWithNextStep));
  pace.set_busy(runs && net::Time(own.known_ns - own.last_call_ns) < kHang);
  pace.set_wants_clock(own.windows == Windows::kClock);
  pace.set_too_fast(own.too_fast);
  pace.set_crowded(runs && own.is_crowded);
  pace.set_latest_tick_level(own.latest_tick_level);
  pace.set_never_waits(!own.has_waits);
  pace.set_has_regions(!status.regions.empty());
  pace.set_tick_level(own.tick_level);
  pace.set_unreleased_ns(own.unreleased_ns);
  pace.set_opened_ns(own.opened_ns);
  if (runs) pace.set_last_step_end_ns(own.last_step_end_ns);
  return pace;
}

void forget_count(wire::Pace& pace) {
  if (pace.has_most()) pace.mutable_most()->set_steps(0);
  pace.clear_fewest_ended();
}

void forget_tail(wire::Pace& pace) {
  pace.clear_long_tail();
  pace.clear_slow_tail();
}

}  // namespace laggard::tree
