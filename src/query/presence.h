// Which ranks were there in which steps. A rank is present from step 0 until its known end. After
// that it is absent: no figure counts it, and its values are zero. Every reader asks this one mask.
// Const methods may run on several threads at once.
#pragma once

#include <cstdint>
#include <vector>

#include "model/process_facts.h"

namespace laggard::query {

class Presence {
 public:
  // The end of a rank that has none.
  static constexpr uint64_t kNoEnd = UINT64_MAX;

  explicit Presence(uint32_t ranks = 0) : ranks_(ranks) {}

  // A rank leaves once, so one that has left keeps its first departure.
  void add(Departure departure);

  // In order of step.
  const std::vector<Departure>& departures() const { return departures_; }
  bool all_stay() const { return departures_.empty(); }

  // The ranks that have left by the trace's last step.
  const std::vector<RankRange>& gone() const { return gone_; }
  // The first step in which the rank is absent. In ticks, it fills only part of the step before.
  uint64_t end_of(uint32_t rank) const { return ends_.empty() ? kNoEnd : ends_[rank]; }
  // That of the last of these ranks to leave.
  uint64_t end_of(const std::vector<RankRange>& ranks) const;
  bool has(uint32_t rank, uint64_t step) const { return step < end_of(rank); }
  // Those of `ranks` that are present in a step.
  std::vector<RankRange> among(const std::vector<RankRange>& ranks, uint64_t step) const;
  // How many of `ranks` are present, in the average one of those of `steps` in which any is.
  double mean_among(const std::vector<RankRange>& ranks, StepRange steps) const;

 private:
  uint32_t ranks_;
  std::vector<Departure> departures_;
  std::vector<RankRange> gone_;
  std::vector<uint64_t> ends_;  // By rank, once any has left.
};

}  // namespace laggard::query
