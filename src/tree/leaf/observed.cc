#include "tree/leaf/observed.h"

#include <algorithm>

#include "model/limits.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

// Far more than the steps that are usually unsettled at a leaf.
constexpr size_t kMostIntervals = 512;

int64_t to_ns(uint64_t us) {
  return static_cast<int64_t>(std::min<uint64_t>(us, kMaxStepNs / 1000)) * 1000;
}

}  // namespace

void Observed::take(wire::Observation observation, uint64_t released) {
  for (const wire::Observation::Interval& interval : observation.intervals()) {
    const bool is_new =
        intervals_.empty() || interval.first_step() >= intervals_.back().steps.end();
    const bool is_valid =
        interval.first_step() < kNever && interval.steps() > 0 && interval.steps() < kNever;
    if (!is_new || !is_valid || intervals_.size() == kMostIntervals) continue;
    intervals_.push_back({{interval.first_step(), interval.steps()},
                          to_ns(interval.off_core_us()),
                          to_ns(interval.stopped_us())});
  }
  std::erase_if(intervals_,
                [&](const Interval& interval) { return interval.steps.end() <= released; });
  observation.clear_intervals();
  latest_ = std::make_shared<const wire::Observation>(std::move(observation));
}

}  // namespace laggard::tree
