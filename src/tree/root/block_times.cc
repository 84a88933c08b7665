#include "tree/root/block_times.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace laggard::tree {
namespace {

using namespace std::chrono_literals;
using Microseconds = google::protobuf::RepeatedField<uint64_t>;

uint64_t sum_of(const Microseconds& parts) {
  return std::accumulate(parts.begin(), parts.end(), uint64_t{0});
}

std::string in_ms(const Microseconds& parts) {
  std::string text;
  for (const uint64_t us : parts) text += fmt::format("{}{}", text.empty() ? "" : "+", us / 1000);
  return text;
}

std::string_view task_of(const wire::Result& result) {
  if (result.has_census()) return "census";
  if (result.has_summary()) return "summary";
  if (result.has_noise()) return "noise";
  return result.has_coded() ? "encoding" : "failure";
}

}  // namespace

void TaskTimer::note_child(const wire::Delays& child, net::Time now) {
  const uint64_t all_leaves_us = below_.all_leaves_us() + child.all_leaves_us();
  const uint64_t waited_us = (now - arrived_at_) / 1us;
  const uint64_t explained_us = sum_of(child.work_us()) + sum_of(child.transit_us());
  below_ = child;
  below_.add_transit_us(waited_us - std::min(waited_us, explained_us));
  below_.set_all_leaves_us(all_leaves_us);
  work_since_ = now;
}

wire::Delays TaskTimer::delays(net::Time now) const {
  wire::Delays delays = below_;
  delays.add_work_us((now - work_since_) / 1us);
  if (delays.transit_us().empty()) delays.set_all_leaves_us(delays.work_us(0));
  return delays;
}

void BlockTimes::note(std::string_view stage, net::Time now) {
  const net::Time took = now - std::exchange(noted_at_, now);
  text_ += fmt::format("{}{} {}", text_.empty() ? "" : ", ", stage, took / 1ms);
}

void BlockTimes::note_task(const wire::Result& top, uint32_t tiles, net::Time now) {
  const wire::Delays& delays = top.delays();
  note(task_of(top), now);
  text_ += fmt::format(" [work {}, transit {}, mean leaf {}]", in_ms(delays.work_us()),
                       in_ms(delays.transit_us()), delays.all_leaves_us() / tiles / 1000);
}

}  // namespace laggard::tree
