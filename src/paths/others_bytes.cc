#include "paths/others_bytes.h"

#include <algorithm>
#include <utility>

namespace laggard::paths {
namespace {

// However often the agent looks, the claims then last for a quarter of an hour.
constexpr int64_t kShortestPauseNs = 250'000'000;

}  // namespace

void OthersBytes::claim(int64_t now_ns, bool has_ended) {
  if (!has_ended && now_ns - checked_ns_ < kShortestPauseNs) return;
  checked_ns_ = now_ns;
  const uint64_t takes = bytes_->takes();
  if (std::exchange(takes_, takes).value_or(takes) == takes || has_ended) bytes_->claim(now_ns);
}

// The program may have written over the claims, and then no sum may overflow.
int64_t OthersBytes::between(int64_t begin_ns, int64_t end_ns) const {
  int64_t sum = 0;
  for (uint32_t back = 1; back < UncountedBytes::kClaims; ++back) {
    const auto [at_ns, bytes] = bytes_->claim_back(back);
    if (bytes <= 0 || at_ns <= begin_ns) break;
    if (at_ns <= end_ns) sum = std::min(sum + std::min(bytes, kMaxStepNs), kMaxStepNs);
  }
  return sum;
}

}  // namespace laggard::paths
