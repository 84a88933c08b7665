// What the root knows of the run's rows: how far they are recorded, whole and settled, and when it
// heard so. Its timers all read this. One thread.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "net/node.h"
#include "tree/merge.h"

namespace laggard::tree {

// When the root first heard of each unsettled step.
class Sightings {
 public:
  void note(uint64_t recorded, net::Time now);
  void settle(uint64_t steps);
  // The end of the steps that had been seen by then.
  uint64_t seen_by(net::Time time) const;
  // Since about the last block. Zero until it has been measured.
  net::Time step_time() const { return step_time_; }

 private:
  struct Sighting {
    uint64_t recorded;
    net::Time at;
  };

  std::deque<Sighting> sightings_;
  std::optional<Sighting> paced_from_;  // About when the last block closed.
  net::Time step_time_{};
};

struct Standing {
  wire::Progress progress = no_progress({0, 1});
  uint32_t ranks = 1;
  uint64_t settled = 0;
  uint64_t saved_through = 0;  // The steps from here to `settled` are gaps.
  // The most that whole_end() has been. It falls back while a leaf that has moved gets its rows.
  uint64_t most_whole = 0;
  Sightings sightings;
  bool is_in_debt = false;  // The budget's pace has no room for another record like the last.
  bool is_resting = false;  // Or has just rested, so that `progress` may be a long beat old.
  // When more ranks last fell silent, or an aggregator had copies of their rows under way.
  net::Time copies_sought_at = net::kAtOnce;

  // `complete` alone also rises when a gap is marked.
  uint64_t whole_end() const { return std::min(progress.complete(), progress.recorded()); }
  // Whether rows exist, or may, that would make further steps whole: in rings that are in touch, or
  // as copies in aggregators. No step is given up meanwhile.
  bool awaits_rows(net::Time now) const;
};

}  // namespace laggard::tree
