#include "agent/standby.h"

#include <algorithm>

#include "tree/wire/row_packing.h"

namespace laggard::tree {

// An end is told in the terms of a schedule, so it waits until the run has taken up these ticks.
wire::Rows standby_rows(Stream& stream, const Schedule& ticks, wire::Rows rows,
                        uint64_t most_ticks) {
  *rows.mutable_schedule() = to_wire(ticks);
  rows.clear_flush_through();
  for (auto source = stream.sources.begin(); wire::Rows::Batch & batch : *rows.mutable_batches()) {
    const uint64_t end = source->ring->standby_ticks(ticks);
    const uint64_t first = std::clamp(source->next_standby_tick, ticks.first_step, end);
    batch.clear_state();
    batch.clear_ending();
    batch.clear_dropped_until();
    if (batch.has_observation()) batch.mutable_observation()->clear_intervals();
    batch.set_recorded(end);
    batch.set_first_step(first);
    batch.set_steps(std::min(end - first, most_ticks));
    (source++)->next_standby_tick = first + batch.steps();
  }
  const auto read = [&](uint32_t batch, StepRange steps, std::string& into) {
    stream.sources[batch].ring->read_standby(ticks, steps, into);
  };
  pack_rows(read, rows);
  return rows;
}

void restart_standby(Stream& stream) {
  for (Source& source : stream.sources) source.next_standby_tick = 0;
  stream.told_all_at = {};
}

}  // namespace laggard::tree
