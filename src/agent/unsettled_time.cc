#include "agent/unsettled_time.h"

#include "format/process_facts.h"
#include "model/packed_regions.h"
#include "model/sequences.h"

namespace laggard::tree {
namespace {

bool is_asked(const Plan& plan, net::Time now) {
  const int64_t asked_ns = plan.wire().note_asked_ns();
  return asked_ns != 0 && net::Time(plan.clock().ns_at(now) - asked_ns) < kNotePatience;
}

wire::Pace::Unsettled unsettled_time(const Stream& stream, const Plan& plan) {
  wire::Pace::Unsettled answer;
  answer.set_asked_ns(plan.wire().note_asked_ns());
  answer.set_first_step(plan.released());
  std::vector<Tail> times;
  for (const Source& source : stream.sources) {
    if (source.ring->released() < plan.released()) continue;  // It would add a gap's time.
    const std::vector<int64_t> ns = source.ring->unreleased_time();
    const RingStatus status = source.ring->status();
    if (status.state != ProcessState::kRunning) continue;
    answer.set_ranks(answer.ranks() + 1);
    append(times, tails_of(source.rank, unpack_regions(status.regions), ns));
  }
  *answer.mutable_times() = format::to_message(Endings{.tails = joined(std::move(times))});
  return answer;
}

}  // namespace

bool owes_unsettled_time(const Stream& stream, const Plan& plan, net::Time now) {
  return stream.unsettled.asked_ns() != plan.wire().note_asked_ns() && is_asked(plan, now);
}

void tell_unsettled_time(Stream& stream, const Plan& plan, net::Time now, wire::Pace& pace) {
  if (owes_unsettled_time(stream, plan, now)) stream.unsettled = unsettled_time(stream, plan);
  if (is_asked(plan, now)) *pace.mutable_unsettled() = stream.unsettled;
}

}  // namespace laggard::tree
