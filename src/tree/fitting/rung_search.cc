#include "tree/fitting/rung_search.h"

#include <algorithm>
#include <cmath>

#include "model/check.h"

namespace laggard::tree {
namespace {

// After so many attempts, one that takes this share of the room will do, and later any that fits.
// What it leaves unspent goes to the next block.
constexpr size_t kUsualAttempts = 5;
constexpr double kPassableShare = 0.8;
constexpr size_t kMostAttempts = 8;
// Estimates that missed so often are poor. Each further attempt then aims lower by the factor.
constexpr size_t kFairMisses = 3;
constexpr double kLowerAim = 0.7;
// The last rung of a kind is tried even if it is expected to be this much too large.
constexpr double kHopefulFactor = 1.03;
// Or this much, if the next gives up the bound on a single step's work.
constexpr double kHopefulFactorForWork = 1.25;
// Two attempts tell with what power of their estimates the values shrink. It is held within these.
constexpr double kLeastPower = 0.25;
constexpr double kMostPower = 1.5;

}  // namespace

RungSearch::RungSearch(std::vector<Rung> ladder, uint64_t enough_bytes, uint64_t most_bytes)
    : ladder_(std::move(ladder)),
      enough_bytes_(static_cast<double>(enough_bytes)),
      most_bytes_(static_cast<double>(most_bytes)) {}

std::optional<size_t> RungSearch::next() const {
  const bool passable = fitting_ && fitting_->bytes >= kPassableShare * most_bytes_;
  if (fitting_ && attempts_.size() >= (passable ? kUsualAttempts : kMostAttempts))
    return std::nullopt;
  const double lowered =
      fitting_ ? 1 : std::pow(kLowerAim, std::max(attempts_.size(), kFairMisses) - kFairMisses);
  const double aim_bytes = lowered * (enough_bytes_ + most_bytes_) / 2;
  const bool content = fitting_ && fitting_->bytes >= enough_bytes_;
  const size_t end = fitting_ ? fitting_->rung : ladder_.size();
  for (size_t rung = too_large_ ? too_large_->rung + 1 : 0; rung < end; ++rung) {
    if (is_worth_a_try(rung)) return rung;
    if (content) continue;
    // Where rungs lie far apart, the next may well be short of enough.
    const bool next_falls_short = rung + 1 == end || expected_bytes(rung + 1) < enough_bytes_;
    if (expected_bytes(rung) <= (next_falls_short ? lowered * most_bytes_ : aim_bytes)) return rung;
    if (rung + 1 == ladder_.size()) return rung;
  }
  return std::nullopt;
}

void RungSearch::note(size_t rung, RecordSize size, bool fits) {
  LAGGARD_CHECK((!too_large_ || rung > too_large_->rung) && (!fitting_ || rung < fitting_->rung));
  attempts_.push_back(
      {rung, static_cast<double>(size.value_bytes + 1), static_cast<double>(size.bytes)});
  (fits ? fitting_ : too_large_) = attempts_.back();
}

// The steps' lists never go on the word of an estimate of the values.
bool RungSearch::is_worth_a_try(size_t rung) const {
  if (!ladder_[rung].last_of_kind || rung + 1 == ladder_.size()) return false;
  const double bytes =
      ladder_[rung + 1].step_lists ? expected_bytes(rung) : ladder_[rung].other_bytes;
  return bytes <= (ladder_[rung].work_steps && ladder_[rung].step_ppm == 0 ? kHopefulFactorForWork
                                                                           : kHopefulFactor) *
                      most_bytes_;
}

double RungSearch::expected_bytes(size_t rung) const {
  if (attempts_.empty()) return ladder_[rung].bytes();
  const Attempt& last = attempts_.back();
  const double other_factor = (last.bytes - last.value_bytes) / ladder_[last.rung].other_bytes;
  return other_factor * ladder_[rung].other_bytes + expected_value_bytes(rung);
}

// A power law through the attempts on either side, or else through the last two.
double RungSearch::expected_value_bytes(size_t rung) const {
  const Attempt& last = attempts_.back();
  const auto times_last = [&](size_t other) {
    return ladder_[other].value_bytes / ladder_[last.rung].value_bytes;
  };
  const Attempt& other = fitting_ && too_large_
                             ? (last.rung == fitting_->rung ? *too_large_ : *fitting_)
                             : attempts_[std::max<size_t>(attempts_.size(), 2) - 2];
  const double power =
      times_last(other.rung) == 1
          ? 1
          : std::log(other.value_bytes / last.value_bytes) / std::log(times_last(other.rung));
  return last.value_bytes * std::pow(times_last(rung), std::clamp(power, kLeastPower, kMostPower));
}

}  // namespace laggard::tree
