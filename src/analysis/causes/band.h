// A group's excess over its quicker ranks, split by time scale: what lasts, what moves, and what
// comes and goes at once. It copies what it needs, so the replay may change. Making one uses all
// workers; after that any thread may read it.
#pragma once

#include <vector>

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// Up to so many steps are a stall. Load that stays for longer is in the low band.
inline constexpr size_t kStallSteps = 3;

// Its lines have a value for each of the peers. A *place* counts the planes in which the region
// ran.
class Band {
 public:
  // What lasts is learned from the planes `at_rest`, or if there are none from all.
  Band(const Replay& replay, const Peers& peers, Where where, size_t stall_steps = kStallSteps,
       std::span<const uint32_t> at_rest = {});

  const Replay& replay;
  const Peers& peers;
  const Where where;

  std::span<const uint32_t> planes() const { return planes_; }
  std::span<const float> excess(size_t place) const { return excess_[place]; }
  // The excess without its stalls.
  std::vector<float> low(size_t place) const;
  // That, without what lasts.
  std::vector<float> moving(size_t place) const;
  // All that stands over what lasts, if that is much, up to the height of the load around that
  // time.
  std::vector<float> field(size_t place) const;
  // The low band, with the field in place of its moving part.
  std::vector<float> load(size_t place) const;
  // Whether the ranks that are unusually slow in one window tend to be so in the next.
  bool lingers() const;

 private:
  size_t stall_steps_;
  std::vector<uint32_t> planes_;
  std::vector<std::vector<float>> excess_;
  std::vector<double> tops_;  // By place: the most that is no stall.
  std::vector<float> lasting_;
};

}  // namespace laggard::analysis
