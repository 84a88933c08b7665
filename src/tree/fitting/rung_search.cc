#include "tree/fitting/rung_search.h"

#include <algorithm>
#include <cmath>

namespace laggard::tree {
namespace {

// After so many, any that fits will do. What it leaves unspent goes to the next block.
constexpr int kMostAttempts = 5;
// Estimates that missed so often are poor. Each further attempt then aims lower by the factor.
constexpr int kFairMisses = 3;
constexpr double kLowerAim = 0.7;
// The last rung of a kind is tried even if it is expected to be this much too large.
constexpr double kHopefulFactor = 1.03;

}  // namespace

RungSearch::RungSearch(std::vector<Rung> ladder, uint64_t enough_bytes, uint64_t most_bytes)
    : ladder_(std::move(ladder)),
      enough_bytes_(static_cast<double>(enough_bytes)),
      most_bytes_(static_cast<double>(most_bytes)) {}

std::optional<size_t> RungSearch::next() const {
  if (fitting_ && attempts_ >= kMostAttempts) return std::nullopt;
  const double lowered = fitting_ ? 1 : std::pow(kLowerAim, std::max(attempts_ - kFairMisses, 0));
  const double aim_bytes = lowered * (enough_bytes_ + most_bytes_) / 2;
  const bool content = fitting_ && fitting_->bytes >= enough_bytes_;
  const size_t end = fitting_ ? fitting_->rung : ladder_.size();
  for (size_t rung = too_large_ ? too_large_->rung + 1 : 0; rung < end; ++rung) {
    const double bytes = expected_bytes(rung);
    if (ladder_[rung].last_of_kind && bytes <= kHopefulFactor * most_bytes_) return rung;
    if (content) continue;
    // Where rungs lie far apart, the next may well be short of enough.
    const bool next_falls_short = rung + 1 == end || expected_bytes(rung + 1) < enough_bytes_;
    if (bytes <= (next_falls_short ? lowered * most_bytes_ : aim_bytes)) return rung;
    if (rung + 1 == ladder_.size()) return rung;
  }
  return std::nullopt;
}

void RungSearch::note(size_t rung, uint64_t bytes, bool fits) {
  (fits ? fitting_ : too_large_) = {rung, static_cast<double>(bytes)};
  ++attempts_;
}

// The estimate is off by as much as at the attempts on either side.
double RungSearch::expected_bytes(size_t rung) const {
  const double estimate = ladder_[rung].bytes();
  if (!fitting_ && !too_large_) return estimate;
  const Attempt fine = too_large_ ? *too_large_ : *fitting_, coarse = fitting_.value_or(fine);
  const double high = ladder_[fine.rung].bytes(), low = ladder_[coarse.rung].bytes();
  if (high <= low) return estimate * coarse.bytes / low;
  return std::lerp(coarse.bytes, fine.bytes, (estimate - low) / (high - low));
}

}  // namespace laggard::tree
