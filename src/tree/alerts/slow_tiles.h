// Finds whole tiles that have turned slow, as those of a hot rack do. No leaf can see that, since
// it compares its ranks only with each other. One thread.
#pragma once

#include <list>

#include "format/alerts.h"
#include "tree/alerts/slow_ranks.h"
#include "tree/wire/alerts.pb.h"

namespace laggard::tree {

class SlowTiles {
 public:
  // With each word of progress. Returns what it finds as a leaf would: a slowdown, and the leaders
  // of those open `alerts` of whole tiles that are over.
  wire::Symptoms review(const wire::Symptoms& symptoms, const format::Alerts& alerts, bool by_clock,
                        net::Time now);

 private:
  // As in TileWatch.
  struct Phase {
    uint32_t key = 0;
    bool by_clock = false;
    int tiles = 0;
    SlowRanks slow_tiles{1};
  };

  SlowRanks& follow_phase(const wire::Symptoms& symptoms, bool by_clock);

  std::list<Phase> phases_;  // The latest first.
  uint64_t spans_seen_ = 0;
  net::Time sampled_at_{};
  std::vector<uint32_t> recovered_;  // The leaders of alerts that the root has yet to end.
};

}  // namespace laggard::tree
