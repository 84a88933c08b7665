#include "tree/root/failure_timeout.h"

#include <algorithm>

namespace laggard::tree {
namespace {

// One failure, even of several nodes together, and its healing.
constexpr int kUsualChanges = 4;
constexpr int kMostDoublings = 3;

// The next delay may be this many times the worst so far.
constexpr int kSafetyFactor = 3;
// A lone delay may have been a pause or a cut, and all such together add only this. Load brings one
// after another, and each of those adds as much again.
constexpr net::Time kLargestStretch = 1s;
constexpr net::Time kLongestForLoad = 8s;
// The kernel gives up on a connection that is silent for longer.
constexpr net::Time kForFullLink = 5s;
// Load comes back with each block, so it is remembered over a few.
constexpr net::Time kLoadMemory = 5min;

}  // namespace

void FailureTimeout::note(Plan::Change change, net::Time now) {
  if (!change.failover && !change.settled) return;
  changes_ = change.settled ? 0 : changes(now) + 1;
  changed_at_ = now;
}

void FailureTimeout::note_delay(net::Time delay, net::Time now) {
  const net::Time present = for_load(now);
  if (delay < kLate || delay > present) return;  // The latter was an outage.
  const bool same_cause = delayed_at_ && now - *delayed_at_ < kLate;
  if (!same_cause) {
    const bool follows_another = delayed_at_ && now - delay - *delayed_at_ < kFailure;
    ceiling_ = (follows_another ? present : kFailure) + kLargestStretch;
    delayed_at_ = now;
  }
  adopt(std::min(kHeartbeat + kSafetyFactor * delay, ceiling_), now);
}

void FailureTimeout::note_full_link(net::Time now) { adopt(kForFullLink, now); }

void FailureTimeout::adopt(net::Time for_load, net::Time now) {
  if (for_load <= this->for_load(now)) return;
  stretched_ = std::min(for_load, kLongestForLoad);
  stretched_at_ = now;
}

net::Time FailureTimeout::for_load(net::Time now) const {
  const net::Time left = kLoadMemory - std::clamp(now - stretched_at_, net::Time{}, kLoadMemory);
  return std::max(kFailure, stretched_ * (left / 1ms) / (kLoadMemory / 1ms));
}

net::Time FailureTimeout::at(net::Time now) const {
  const int doublings = std::clamp(changes(now) - kUsualChanges, 0, kMostDoublings);
  return std::max(for_load(now), kFailure * (1 << doublings));
}

bool FailureTimeout::is_calm(net::Time now) const { return changes(now) <= kUsualChanges; }

int FailureTimeout::changes(net::Time now) const {
  const net::Time quiet = changes_ > kUsualChanges ? kExclusion : kStall;
  return now - changed_at_ < quiet ? changes_ : 0;
}

}  // namespace laggard::tree
