// Keeps the wishes of stopping roles that some steps be saved now, and makes as few short blocks of
// them as it can. One thread.
#pragma once

#include "tree/root/standing.h"

namespace laggard::tree {

class FlushWishes {
 public:
  // Of the steps below, those that are whole by the next beat are saved now. A wish is known by its
  // step, and by when it was made on the run's clock.
  void ask(uint64_t step, int64_t asked_ns, net::Time now);
  // For steps that are whole already.
  void insist_on(uint64_t step) { through_ = std::max(through_, step); }
  // After each progress.
  void observe(const Standing& at, uint64_t block_steps, net::Time now);
  // The budget has no room for a short block. The wishes so far are void.
  void refuse() {
    through_ = 0;
    is_refused_ = true;
  }
  // The steps have been numbered anew. Roles that still wish to will ask again.
  void forget_steps() { through_ = asked_through_ = 0; }

  bool is_pending(const Standing& at) const { return through_ > at.settled; }
  // As opposed to one that the root insists on for its schedule.
  bool is_for_a_stop(const Standing& at) const {
    return is_pending(at) && !is_refused_ && asked_through_ > at.settled;
  }

 private:
  uint64_t through_ = 0;
  uint64_t asked_through_ = 0;
  net::Time asked_at_{};
  int64_t asked_ns_ = 0;
  bool is_refused_ = false;
};

}  // namespace laggard::tree
