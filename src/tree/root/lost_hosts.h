// Holds the proofs that hosts are gone until a record has them, and decides when the root stops
// waiting for those hosts' rows. silences.h has what a record makes of that. One thread.
#pragma once

#include <map>
#include <string>

#include "tree/root/block_clock.h"
#include "tree/root/silences.h"

namespace laggard::tree {

class LostHosts {
 public:
  // With each record.
  void note_ledger(const format::Ledger& ledger, uint32_t ranks);
  // Each proof is tried once, so whoever has one says it again until it is taken.
  void hear(const Proof& proof, const BlockClock& clock);
  // Answers with the ranks of which the log says so.
  void confirm(const wire::Gone& gone, wire::Status& status) const;

  // Whether some ranks are proven gone, and still waited for. All that they sent is then saved.
  bool awaits_last_rows() const { return awaits_last_rows_; }
  // What a record without steps should do now, if anything. While the plan `has_fallback`, the
  // leaves may have rows of those ranks by another schedule.
  std::optional<SilenceOrder> take_order(const BlockClock& clock, bool has_fallback, net::Time now);

 private:
  std::map<std::string, Proof> proofs_;  // By the host and the ranks that they name.
  uint32_t ranks_ = 0;
  format::Silence ended_;  // All ranks that have departed with an unknown status.
  std::map<std::string, format::Silence> proven_;  // By their ranks. All that this root has seen.
  bool awaits_last_rows_ = false;
  net::Time next_try_at_ = net::kAtOnce;
};

}  // namespace laggard::tree
