#include "agent/standby.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "tree/wire/row_packing.h"

namespace laggard::tree {

// The ticks of a rank that has ended hold all of its time, so it has no tail in them.
wire::Rows standby_rows(Stream& stream, const Schedule& ticks, wire::Rows rows,
                        uint64_t most_ticks) {
  *rows.mutable_schedule() = to_wire(ticks);
  rows.clear_flush_through();
  std::vector<Ring*> rings;
  for (size_t place = 0; wire::Rows::Batch & usual : std::exchange(*rows.mutable_batches(), {})) {
    Source* const source = &stream.sources[place++];
    const bool runs = usual.state() == wire::Rows::RUNNING;
    if (!runs && !usual.ending().has_ns()) continue;
    rings.push_back(source->ring.get());
    wire::Rows::Batch& batch = *rows.add_batches() = std::move(usual);
    const Mark last{batch.ending().own_steps(), batch.ending().ns()};
    const uint64_t end = runs ? source->ring->standby_ticks(ticks)
                              : std::max(ticks.steps_of_ended(last, true, true), ticks.first_step);
    if (!runs) batch.mutable_ending()->clear_tail_ns();
    const uint64_t first = std::clamp(source->next_standby_tick, ticks.first_step, end);
    batch.clear_dropped_until();
    batch.clear_freed_until();
    if (batch.has_observation()) batch.mutable_observation()->clear_intervals();
    batch.set_recorded(end);
    batch.set_first_step(first);
    batch.set_steps(std::min(end - first, most_ticks));
    source->next_standby_tick = first + batch.steps();
  }
  const auto read = [&](uint32_t batch, StepRange steps, std::string& into) {
    rings[batch]->read_standby(ticks, steps, into);
  };
  pack_rows(read, rows);
  return rows;
}

void restart_standby(Stream& stream) {
  for (Source& source : stream.sources) source.next_standby_tick = 0;
  stream.told_all_at = {};
}

}  // namespace laggard::tree
