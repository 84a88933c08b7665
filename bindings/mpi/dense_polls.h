// Decides which polls go straight to MPI: those of a loop that polls densely and works meanwhile.
// A loop that only waits loses nothing to the wrappers, so it stays timed. The recording thread
// only.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "own_stack.h"
#include "paths/loop_trial.h"
#include "paths/polling_loop.h"
#include "poll_gates.h"

namespace laggard::mpi {

using paths::LoopTrial;

class DensePolls {
 public:
  // The sites of a loop that has had its trial keep the verdict for a while.
  struct Lease {
    int64_t until_ticks = 0;
    PollCalls calls = 0;
    uint16_t site = paths::kNoSite;
    LoopTrial::Verdict verdict = LoopTrial::Verdict::kWaits;
  };

  DensePolls(TickRate rate, const OwnStack& stack);

  // Each poll earns some credit, which time and other calls use up.
  void count_polls(int64_t polls, int64_t now) {
    credit_ = std::max<int64_t>(credit_ - (now - std::exchange(counted_at_, now)), 0);
    credit_ = std::min(credit_ + polls * dense_period_, 2 * price());
  }
  void count_other_call() { credit_ -= kPollsOfOtherCall * dense_period_; }
  // Polls have gone on unseen until now.
  void skip_to(int64_t now) { counted_at_ = now; }
  void note_nap() {
    credit_ = 0;
    end_trial();
  }

  bool is_on_trial() const { return tried_pc_ != 0; }
  // At the beginning of each poll of a trial, and last of all at its end.
  void observe(const paths::Call& poll, uint16_t site, int64_t now);
  void note_return() { returned_at_ = fenced_ticks(); }
  void end_trial();

  // After a poll in vain. It returns a lease if the next may go untimed, and begins a trial that
  // is due.
  const Lease* review(uint16_t site, uint8_t call, uint64_t pc, int64_t now) {
    const Lease& lease = lease_of(site);
    if (lease.site == site && now < lease.until_ticks)
      return lease.verdict != LoopTrial::Verdict::kWaits && !is_on_trial() ? &lease : nullptr;
    if (credit_ >= price() && !is_on_trial()) [[unlikely]]
      begin_trial(site, call, pc, now);
    return nullptr;
  }
  // A nap has ended so long a stretch of untimed polls. A loop that naps in each round stays timed.
  void note_nap_after(int64_t ticks, uint16_t site) {
    early_naps_ = ticks < dense_period_ ? early_naps_ + 1 : 0;
    if (early_naps_ > kMostEarlyNaps) lease_of(site).verdict = LoopTrial::Verdict::kWaits;
  }

 private:
  // So many polls in a row, with no time between them, earn a trial.
  static constexpr int64_t kPollsOfTrial = 2048;
  // With fewer for each other call, the untimed stretches would be too short for samples.
  static constexpr int64_t kPollsOfOtherCall = 64;
  static constexpr int kMostEarlyNaps = 64;
  static constexpr size_t kLeases = 32;

  int64_t price() const { return kPollsOfTrial * dense_period_; }
  Lease& lease_of(uint16_t site) { return leases_[site % kLeases]; }
  void begin_trial(uint16_t site, uint8_t call, uint64_t pc, int64_t now);
  void give_leases(LoopTrial::Verdict verdict, int64_t now);

  int64_t credit_ = 0;
  int64_t counted_at_ = 0;
  const int64_t dense_period_;
  uint64_t tried_pc_ = 0;  // The trial goes from one poll at this instruction to the next.

  const TickRate rate_;
  const OwnStack& stack_;
  const int64_t bare_gap_;  // Between two polls with nothing but the loop's own test.
  int64_t tried_since_ = 0;
  uint16_t tried_site_ = paths::kNoSite;
  int64_t patience_ = 0;  // For so many more polls at other instructions.
  int64_t returned_at_ = 0;
  int early_naps_ = 0;  // In a row.
  // Of all polls amid the trial.
  PollCalls tried_calls_ = 0;
  uint16_t tried_sites_[kLeases] = {};
  Lease leases_[kLeases];
  LoopTrial trial_;
};

}  // namespace laggard::mpi
