#include "paths/poll_stalls.h"

#include <cmath>
#include <utility>

namespace laggard::paths {
namespace {

// At 26 samples a second, chance then makes less than one run in an hour.
constexpr double kChanceOfRun = 1e-5;

}  // namespace

std::vector<PollStalls::Run> PollStalls::find(std::span<const Seen> samples) {
  for (const Seen& sample : samples) ++counts_[sample.name];
  all_ += static_cast<double>(samples.size());
  std::vector<Run> runs;
  for (size_t first = 0, end = 0; first < samples.size(); first = end) {
    Name* const name = samples[first].name;
    while (end < samples.size() && samples[end].name == name) ++end;
    const auto length = static_cast<double>(end - first);
    const double share = (counts_[name] - length + 1) / (all_ - length + 1);
    const bool goes_on = std::exchange(going_on_, nullptr) == name && first == 0;
    if (name == nullptr ||
        (!goes_on && (length < kFewestSamples || std::pow(share, length) > kChanceOfRun)))
      continue;
    runs.push_back({first, end});
    counts_[name] -= length;
    all_ -= length;
    going_on_ = name;
  }
  return runs;
}

}  // namespace laggard::paths
