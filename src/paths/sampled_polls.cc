// The part of a SampleCollector that dates what happened amid untimed polls.

#include <algorithm>
#include <numeric>
#include <utility>

#include "paths/sample_collector.h"

namespace laggard::paths {
namespace {

// A visit that is mostly a stall is dated better by its own ends.
constexpr double kLeastStallsOfVisit = 3;
constexpr size_t kSamplesKept = 32;

}  // namespace

std::vector<std::pair<Span, Name*>> SampleCollector::take_stalls(int64_t since_ns) {
  std::vector<Sample*> own;
  std::vector<Seen> seen;
  for (Sample& sample : samples_) {
    if (sample.amid_polls == nullptr) continue;
    own.push_back(&sample);
    seen.push_back({sample.at_ns, std::exchange(sample.amid_polls, nullptr)});
  }
  std::vector<std::pair<Span, Name*>> stalls;
  size_t next = 0;
  const auto keep_up_to = [&](size_t end) {
    for (; next < end; ++next) between_stalls_.push_back(own[next]->name);
    while (between_stalls_.size() > kSamplesKept) between_stalls_.pop_front();
  };
  for (const auto [first, end] : stalls_.find(seen)) {
    keep_up_to(first);
    const int64_t first_ns = seen[first].at_ns;
    const int64_t last_ns = seen[end - 1].at_ns;
    const Span visit = log_.visit_at(first_ns).value_or(log_.present());
    const int64_t begin_ns = first > 0 ? std::midpoint(seen[first - 1].at_ns, first_ns) : since_ns;
    const int64_t end_ns = end < seen.size() ? std::midpoint(last_ns, seen[end].at_ns) : INT64_MAX;
    const Span stall{visit.meter, std::max({begin_ns, first_ns - period_ns(), visit.begin_ns}),
                     std::min({end_ns, last_ns + period_ns(), visit.end_ns})};
    const bool is_dated = !between_stalls_.empty() && last_ns <= visit.end_ns && stall.ns() > 0 &&
                          visit.ns() > kLeastStallsOfVisit * stall.ns();
    if (is_dated) stalls.emplace_back(stall, seen[first].name);
    for (; next < end; ++next)
      own[next]->name = is_dated ? between_stalls_[next % between_stalls_.size()] : seen[next].name;
  }
  keep_up_to(own.size());
  return stalls;
}

}  // namespace laggard::paths
