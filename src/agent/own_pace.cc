#include "agent/own_pace.h"

#include <algorithm>

#include "model/packed_regions.h"
#include "recorder/library/region_table.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// Steps that are too short to trace must last this long to count.
constexpr net::Time kLastingHaste = 4s;

// A pause is the usual way between two calls, and no suspension, if the rest is so many times it.
constexpr int64_t kPausesInABusyTail = 10;

// For how long it has made calls since its last step. A hang, or one long suspension, adds nothing.
net::Time busy_since_step(const Pace& own) {
  const int64_t busy_ns = own.last_call_ns - own.last_step_end_ns - own.longest_still_ns;
  if (busy_ns < kPausesInABusyTail * own.longest_still_ns) return net::Time(busy_ns);
  return net::Time(std::min(own.known_ns, own.last_call_ns + own.longest_still_ns) -
                   own.last_step_end_ns);
}

// A stretch of calls that is this long is no step. The longest step may come again, but is no
// reason to wait for ever.
net::Time longer_than_a_step(const Pace& own) {
  const net::Time longest(own.steps == 1 ? own.last_step_end_ns - own.opened_ns
                                         : own.lengths.longest_ns);
  return std::max(
      {net::Time(kLeastTailNs), kStepsInATail * net::Time(own.lengths.usual_ns),
       std::min(kStepsInATail * longest, std::max(kPatienceWithNextStep, 2 * longest))});
}

// A server goes on making calls, or waits for them. This one has been in one stay in a work region
// for most of its life, as in a first step that is slow.
bool starts_slowly(const RingStatus& status) {
  const net::Time age(status.pace.known_ns - status.pace.opened_ns);
  if (status.state == ProcessState::kFinished || status.pace.steps > 0 || status.open_region < 0 ||
      age >= kPatienceWithNextStep || 2 * net::Time(status.open_for_ns) < age)
    return false;
  const std::vector<Region> regions = unpack_regions(status.regions);
  return status.open_region < std::ssize(regions) &&
         regions[status.open_region].kind == RegionKind::kWork;
}

wire::Pace::Count count_of(const RingStatus& status) {
  const Pace& own = status.pace;
  wire::Pace::Count count;
  count.set_steps(own.steps);
  count.set_at_ns(own.last_step_end_ns);
  count.set_usual_step_ns(own.lengths.usual_ns);
  count.set_quickest_step_ns(own.lengths.quickest_ns);
  count.set_longest_step_ns(own.lengths.longest_ns);
  count.set_program(hash_of_name(status.executable) ^ hash_of_name(status.group));
  count.set_born_ns(own.opened_ns + own.drift_ns);
  count.set_broke_off(broke_off(status.state));
  count.set_entered(own.entered);
  count.set_is_off_steps(own.steps == 0 || busy_since_step(own) >= longer_than_a_step(own));
  count.set_is_overdue(busy_since_step(own).count() >=
                       std::max(kLeastTailNs, 2 * own.lengths.usual_ns));
  return count;
}

}  // namespace

wire::Pace pace_of(const RingStatus& status) {
  const Pace& own = status.pace;
  wire::Pace pace;
  pace.set_keeps_steps(own.windows == Windows::kSteps && status.unreadable == Lack::kNone);
  if (status.own_sum_steps > 1) pace.set_own_sum_steps(status.own_sum_steps);
  if (own.windows == Windows::kSteps) return pace;

  const bool runs = status.state == ProcessState::kRunning;
  const net::Time since_step(own.known_ns - own.last_step_end_ns);
  wire::Pace::Count& fewest = runs ? *pace.mutable_fewest_running() : *pace.mutable_fewest_ended();
  fewest = *pace.mutable_most() = count_of(status);
  if (!fewest.broke_off())
    fewest.set_longest_step_ns(std::max(own.lengths.longest_ns, since_step.count()));
  // One that died may have hung first, and then its steps ended when it did.
  if (!fewest.broke_off() || fewest.is_off_steps()) fewest.set_at_ns(own.known_ns);

  // The next report may be a beat away, in which a crowded ring's ticks would double again.
  const net::Time first_step_patience =
      net::Time(own.first_step_patience_ns) - (own.is_crowded ? kBeat : 0s);
  pace.set_stepless(own.steps == 0
                        ? runs && since_step >= first_step_patience
                        : fewest.is_off_steps() && busy_since_step(own) >= kPatienceWithNextStep);
  if (fewest.is_off_steps()) pace.set_only_slow_starts(starts_slowly(status));
  if (pace.stepless()) pace.set_steps_of_stepless(own.steps);
  if (runs) {
    const bool is_stepping = since_step < kBeat + 2 * net::Time(own.lengths.usual_ns);
    pace.set_steady_for_ns(is_stepping ? own.lengths.steady_for_ns : 0);
    pace.set_lasts_too_fast(is_stepping && net::Time(own.lengths.hasty_for_ns) >= kLastingHaste);
    pace.set_last_step_end_ns(own.last_step_end_ns);
    pace.set_busy(net::Time(own.known_ns - own.last_call_ns) < kHang);
    pace.set_crowded(own.is_crowded);
  }
  pace.set_wants_clock(own.windows == Windows::kClock);
  pace.set_too_fast(own.too_fast);
  pace.set_latest_tick_level(own.latest_tick_level);
  pace.set_never_waits(!own.has_waits);
  pace.set_has_regions(!status.regions.empty());
  pace.set_tick_level(own.tick_level);
  pace.set_unreleased_ns(own.unreleased_ns);
  pace.set_opened_ns(own.opened_ns);
  return pace;
}

void forget_count(wire::Pace& pace) {
  if (pace.has_most()) pace.mutable_most()->set_steps(0);
  pace.clear_fewest_ended();
}

void forget_tail(wire::Pace& pace) { pace.clear_stepless(); }

}  // namespace laggard::tree
