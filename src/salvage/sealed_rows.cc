#include "salvage/sealed_rows.h"

#include <algorithm>

#include "agent/ends.h"
#include "agent/own_pace.h"
#include "agent/process_watch.h"
#include "tree/merge.h"
#include "tree/wire/row_packing.h"

namespace laggard::salvage {

namespace wire = tree::wire;

RingStatus status_under(const tree::Plan& plan, segment::SegmentRing& ring) {
  ring.follow(plan.schedule(), 0);
  ring.release(plan.released());
  RingStatus status = ring.status();
  ring.rest();
  return status;
}

wire::Rows name_ranks(TileRings rings, const tree::Plan& plan, int64_t now_ns) {
  wire::Rows rows;
  rows.set_tile(plan.tiling().tile_of(rings.front()->rank()));
  rows.set_host(rings.front()->host());
  *rows.mutable_schedule() = tree::to_wire(plan.schedule());
  rows.mutable_pace()->set_sent_ns(now_ns);
  rows.mutable_pace()->set_released(plan.released());
  for (segment::SegmentRing* ring : rings) {
    const RingStatus status = status_under(plan, *ring);
    rows.set_ring_rows(tree::smaller_ring(rows.ring_rows(), status.capacity_rows));
    if (!status.patient) rows.set_may_drop(true);
    wire::Pace pace = tree::pace_of(status);
    if (status.state != ProcessState::kRunning)
      tree::describe_end(status, plan.schedule(), plan.released(), now_ns, pace);
    tree::join_pace(*rows.mutable_pace(), pace);

    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(status.rank);
    if (ring->host() != rows.host()) batch.set_host(ring->host());
    tree::describe_life(status, /*in_full=*/true, batch);
    batch.set_recorded(status.steps);
    batch.set_dropped_until(status.dropped_until);
    batch.set_freed_until(tree::freed_until(status, plan.schedule(), plan.released()));
    batch.set_unreadable(static_cast<uint32_t>(status.unreadable));
    batch.set_first_step(plan.released());
    tree::ProcessWatch watch;
    watch.describe(status, plan.released(), /*leaf_is_current=*/false, /*in_full=*/true, {}, batch);
    watch.add_calls(*ring, {}, *batch.mutable_observation());
    if (rows.tables().empty() || *rows.tables().rbegin() != status.regions)
      rows.add_tables(std::string(status.regions));
    batch.set_table(rows.tables_size() - 1);
  }
  return rows;
}

// The credit's second block only keeps a link busy, and here is none.
bool add_rows(TileRings rings, const tree::Plan& plan, const wire::Credit& credit,
              wire::Rows& rows) {
  if (credit.next_steps_size() != rows.batches_size() || plan.released() == tree::kNever)
    return false;
  for (int place = 0; wire::Rows::Batch & batch : *rows.mutable_batches()) {
    const uint64_t first = std::max(credit.next_steps(place++), plan.released());
    const uint64_t end = std::min(batch.recorded(), plan.released() + plan.credit_steps() / 2);
    batch.set_first_step(first);
    batch.set_steps(end - std::min(end, first));
  }
  const auto read = [&](uint32_t batch, StepRange steps, std::string& into) {
    rings[batch]->read(steps.first, steps.end(), into);
  };
  const bool has_rows = tree::pack_rows(read, rows) > 0;
  for (segment::SegmentRing* ring : rings) ring->rest();
  return has_rows;
}

}  // namespace laggard::salvage
