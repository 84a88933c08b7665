// Fits one block into its room: builds its ladder, names the rungs to try, and hands what it
// learned on to the next block by way of the ledger. One thread at a time.
#pragma once

#include <cstdint>
#include <optional>

#include "format/trace.pb.h"
#include "model/range.h"
#include "tree/fitting/rung_search.h"

namespace laggard::tree {

// Now and then a block trusts nothing that earlier ones have learned.
bool is_time_to_try_afresh(StepRange steps);
// Whether a block had better be measured before it is coded at full detail.
bool expects_to_miss(const format::Ledger& before, StepRange steps);

class BudgetFit {
 public:
  // `before` is the ledger of the trace so far. Without a size at `full_detail`, it must expect to
  // miss. The larger `trace_bytes` is beside the room, the sooner an attempt is good enough.
  BudgetFit(const Measured& block, const std::optional<RecordSize>& full_detail,
            const format::Ledger& before, uint64_t room_bytes, uint64_t trace_bytes);

  // Moves on to the next rung to try. False if the last one that fitted is good enough, or none
  // can.
  bool advance();
  const Rung& rung() const { return search_.ladder()[rung_]; }
  bool at_full_detail() const { return rung_ == 0; }
  bool at_least_detail() const { return rung_ + 1 == search_.ladder().size(); }
  void note(RecordSize size, bool fits);

  // Measured or estimated.
  uint64_t full_detail_bytes() const;
  // For a record of this rung, whose values took so many bytes.
  void write_scales(uint64_t value_bytes, format::Ledger& ledger) const;

 private:
  double noise_bytes_;
  double scale_;  // That the ladder was built with.
  double full_detail_scale_;
  RungSearch search_;
  size_t rung_ = 0;
};

}  // namespace laggard::tree
