// Only the log says that a rank has ended once its host is given back. So every agent and
// aggregator remembers the latest roll, for a root whose stores have lost it. One thread.
#pragma once

#include "format/trace.pb.h"

namespace laggard::tree {

class RollMemory {
 public:
  void hear(const format::Ledger& ledger) {
    const format::Roll& roll = ledger.roll();
    if (ledger.next_step() < step() || roll.ByteSizeLong() == 0) return;
    ledger_.set_next_step(ledger.next_step());
    *ledger_.mutable_roll() = roll;
    ledger_.set_launch(ledger.launch());
    ledger_.set_start_clock_ns(ledger.start_clock_ns());
  }

  // Zero while no rank has ended.
  uint64_t step() const { return ledger_.next_step(); }
  // It has only the roll, and what goes with that.
  const format::Ledger& ledger() const { return ledger_; }

 private:
  format::Ledger ledger_;
};

}  // namespace laggard::tree
