// Reads all of a store's committed records over and over, at a steady pace, and replaces any that
// are damaged with a peer's copy. For the store's own thread.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "store/replicas.h"

namespace laggard::store {

class Scrubber {
 public:
  Scrubber(Context& context, Replicas& replicas);

  void on_tick();
  net::Time idle_until() const;
  bool on_data(const net::Address& from, Data& data);

  uint64_t damaged_records() const { return damaged_.size(); }
  uint64_t repaired_records() const { return repaired_; }

 private:
  enum class Step { kWaiting, kOnDisk, kFetching };

  void advance();
  void next_run();
  void check(Replica& replica);
  void fetch_repair();
  void repair(std::string record, const Mark& after);
  void skip_damage();
  void move_to(const Mark& mark);

  Context& context_;
  Replicas& replicas_;
  Fetcher fetcher_;

  Step step_ = Step::kWaiting;
  net::Time resume_at_{};
  std::string run_;      // Empty between passes.
  uint64_t origin_ = 0;  // Of its log.
  Mark cursor_;
  uint64_t end_ = 0;  // Of this pass over the run, which may be growing faster than it is read.
  std::set<std::pair<std::string, uint64_t>> damaged_;  // Runs and records' offsets.
  uint64_t repaired_ = 0;
};

}  // namespace laggard::store
