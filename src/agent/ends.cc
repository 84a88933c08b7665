#include "agent/ends.h"

#include <algorithm>

#include "agent/own_pace.h"
#include "format/process_facts.h"
#include "model/invariant.h"

namespace laggard::tree {
namespace {

std::optional<int64_t> finished_ns(const RingStatus& status) {
  if (status.state != ProcessState::kFinished || !status.ending) return std::nullopt;
  return status.ending->ns;
}

}  // namespace

void describe_life(const RingStatus& status, bool in_full, wire::Rows::Batch& batch) {
  batch.set_opened_unix_ns(status.opened_unix_ns);
  if ((in_full || status.ending) && status.opened_ns) batch.set_opened_ns(*status.opened_ns);
  batch.set_clock_error_ms(status.clock_error_ms);
  batch.set_state(static_cast<wire::Rows::State>(status.state));
  if (status.ending) *batch.mutable_ending() = format::to_message(*status.ending);
}

void describe_end(const RingStatus& status, const Schedule& schedule, uint64_t released,
                  int64_t now_ns, wire::Pace& pace) {
  pace.set_ended_ns(finished_ns(status).value_or(now_ns));
  if (status.steps >= released) return;
  forget_tail(pace);
  if (schedule != Schedule{}) forget_count(pace);
}

uint64_t freed_until(const RingStatus& status, const Schedule& schedule, uint64_t released) {
  const int64_t freed_ns = status.pace.unreleased_ns;
  const Mark settled = schedule.mark_of(released);
  if (schedule.by_clock()) {
    return freed_ns > std::max(settled.ns, status.pace.opened_ns)
               ? schedule.steps_at({0, freed_ns - 1}) + 1
               : 0;
  }
  return status.freed_steps > settled.own_steps ? schedule.steps_at({status.freed_steps, 0}) : 0;
}

// That the steps after its last are settled proves nothing: they may have been given up unheard.
bool is_done_with(Ring& ring, const wire::Credit& credit, int batch, const Plan& plan) {
  const uint64_t released = plan.released();
  const bool is_stranger = credit.next_steps(batch) == kNever && released != kNever;
  if (is_stranger || !std::ranges::binary_search(credit.gone(), static_cast<uint32_t>(batch)))
    return is_stranger;
  // From here on nobody seals this ring or keeps its segment, so it must have no unsaved row. But
  // ticks that began after its last step may cut rows from the tail that the log already has.
  const RingStatus status = ring.status();
  const Schedule schedule = plan.schedule();
  const bool has_only_tail = status.ending && schedule != Schedule{} &&
                             status.ending->own_steps <= schedule.begin.own_steps;
  // Ticks after a gap count from the last saved step. A ring without a clock has no rows in them.
  const bool ended_in_gap = status.ending && !status.ending->ns && schedule.by_clock() &&
                            status.ending->own_steps <= schedule.first_step;
  return LAGGARD_EXPECT(status.steps <= released || has_only_tail || ended_in_gap);
}

}  // namespace laggard::tree
