#include "tree/liveness.h"

#include <algorithm>

namespace laggard::tree {
namespace {

constexpr net::Time kLongAgo = 1h;
constexpr net::Time kFirstProbation = 5s;
constexpr int kMostReturns = 7;
constexpr net::Time kForgetReturns = 10min;

}  // namespace

Liveness::Liveness(uint32_t aggregators, uint32_t self, const wire::Plan& inherited, net::Time now)
    : self_(self),
      heard_at_(aggregators, now),
      benched_until_(aggregators, now),
      returns_(aggregators),
      changed_at_(now) {
  // Whatever took the old root may have taken others, and the failover has already cost time.
  if (inherited.epoch() != 0) std::ranges::fill(heard_at_, now - kFailure / 2);
  for (const uint32_t aggregator : inherited.absent()) {
    if (aggregator < aggregators) heard_at_[aggregator] = now - kLongAgo;
  }
  if (inherited.epoch() != 0) heard_at_[inherited.root()] = now - kLongAgo;
}

void Liveness::heard_from(uint32_t aggregator, net::Time now) {
  if (aggregator >= heard_at_.size()) return;
  // One that keeps coming and going would have its tiles sent back and forth for ever.
  if (!hears(aggregator, now)) {
    Returns& returns = returns_[aggregator];
    if (now - returns.last_at > kForgetReturns) returns.count = 0;
    if (returns.count > 0) bench(aggregator, now + kFirstProbation * (1 << (returns.count - 1)));
    returns = {std::min(returns.count + 1, kMostReturns), now};
  }
  heard_at_[aggregator] = now;
}

void Liveness::suspect(uint32_t aggregator, net::Time now) {
  if (aggregator < heard_at_.size() && hears(aggregator, now)) bench(aggregator, now + kExclusion);
}

void Liveness::bench(uint32_t aggregator, net::Time until) {
  benched_until_[aggregator] = std::max(benched_until_[aggregator], until);
}

void Liveness::discount_pause(net::Time pause) {
  for (net::Time& heard_at : heard_at_) heard_at += pause;
}

bool Liveness::hears(uint32_t aggregator, net::Time now) const {
  return aggregator == self_ || now - heard_at_[aggregator] < timeout_;
}

std::vector<uint32_t> Liveness::unfit(net::Time now, bool with_benched) const {
  std::vector<uint32_t> absent;
  for (uint32_t aggregator = 0; aggregator < heard_at_.size(); ++aggregator) {
    if (!hears(aggregator, now) || (with_benched && now < benched_until_[aggregator])) {
      absent.push_back(aggregator);
    }
  }
  if (absent.size() == heard_at_.size()) {  // Someone must work: the one suspected longest ago.
    const auto turn = [&](uint32_t index) {
      return std::pair(!hears(index, now), benched_until_[index]);
    };
    absent.erase(std::ranges::min_element(absent, {}, turn));
  }
  return absent;
}

// Survivors that took on any number of tiles would run out of memory, or grow so slow that they
// seemed to fail in turn. Past the limit, tiles stay where they are and their rows wait in the
// rings.
bool Liveness::can_spare(size_t aggregators, uint32_t tiles) const {
  const size_t usual_tiles = (tiles + heard_at_.size() - 1) / heard_at_.size();
  const size_t left = heard_at_.size() - aggregators;
  // Whoever gives each aggregator more than that has the memory for it, and for a failure.
  return tiles <=
         left * (usual_tiles > kTilesInAGigabyte / 2 ? 2 * usual_tiles : kTilesInAGigabyte);
}

std::vector<uint32_t> Liveness::review(std::vector<uint32_t> absent, uint32_t tiles,
                                       bool between_blocks, net::Time now) {
  // Only a reply brings one back, not a longer timeout.
  for (uint32_t aggregator = 0; aggregator < heard_at_.size(); ++aggregator) {
    if (!hears(aggregator, now)) heard_at_[aggregator] = now - kLongAgo;
  }
  std::vector<uint32_t> wanted = unfit(now, true);
  if (!can_spare(wanted.size(), tiles)) wanted = unfit(now, false);
  if (!can_spare(wanted.size(), tiles)) {
    std::erase_if(wanted,
                  [&](uint32_t index) { return !std::ranges::binary_search(absent, index); });
    if (!can_spare(wanted.size(), tiles)) wanted.clear();
  }
  const bool only_returns = std::ranges::includes(absent, wanted);
  const bool too_many = !can_spare(absent.size(), tiles);
  if (only_returns && !too_many && (!between_blocks || now - changed_at_ < kFailure)) return absent;
  if (wanted != absent) changed_at_ = now;
  return wanted;
}

bool Liveness::hears_most(net::Time now) const {
  size_t heard = 0;
  for (uint32_t aggregator = 0; aggregator < heard_at_.size(); ++aggregator) {
    heard += hears(aggregator, now);
  }
  return 2 * heard > heard_at_.size();
}

}  // namespace laggard::tree
