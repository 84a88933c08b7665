#include "tree/root/block_times.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace laggard::tree {
namespace {

using namespace std::chrono_literals;

std::string_view task_of(const wire::Result& result) {
  if (result.has_census()) return "census";
  if (result.has_summary()) return "summary";
  if (result.has_noise()) return "noise";
  return result.has_coded() ? "encoding" : "failure";
}

}  // namespace

void TaskTimer::note_child(const wire::Delays& child, net::Time now) {
  const float all_leaves_ms = below_.all_leaves_ms() + child.all_leaves_ms();
  const float explained_ms = std::reduce(child.work_ms().begin(), child.work_ms().end()) +
                             std::reduce(child.transit_ms().begin(), child.transit_ms().end());
  below_ = child;
  below_.add_transit_ms(std::max<float>((now - arrived_at_) / 1.0ms - explained_ms, 0));
  below_.set_all_leaves_ms(all_leaves_ms);
  work_since_ = now;
}

wire::Delays TaskTimer::delays(net::Time now) const {
  wire::Delays delays = below_;
  delays.add_work_ms((now - work_since_) / 1.0ms);
  if (delays.transit_ms().empty()) delays.set_all_leaves_ms(delays.work_ms(0));
  return delays;
}

void BlockTimes::note(std::string_view stage, net::Time now) {
  const net::Time took = now - std::exchange(noted_at_, now);
  text_ += fmt::format("{}{} {}", text_.empty() ? "" : ", ", stage, took / 1ms);
}

void BlockTimes::note_task(const wire::Result& top, uint32_t tiles, net::Time now) {
  const wire::Delays& delays = top.delays();
  note(task_of(top), now);
  text_ += fmt::format(" [work {:.0f}, transit {:.0f}, mean leaf {:.0f}]",
                       fmt::join(delays.work_ms(), "+"), fmt::join(delays.transit_ms(), "+"),
                       delays.all_leaves_ms() / tiles);
}

}  // namespace laggard::tree
