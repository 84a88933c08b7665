#include "tree/root/liveness.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

constexpr net::Time kFirstProbation = 5s;
constexpr int kMostReturns = 7;
constexpr net::Time kForgetReturns = 10min;
// Several that are late at once more likely share a load than a failure.
constexpr net::Time kPatienceWithSeveral = 1s;
// The more links a new root has yet to open, the longer it waits for the next first reply.
constexpr net::Time kOpeningForEach = 100ms;

}  // namespace

Liveness::Liveness(uint32_t aggregators, uint32_t self, const wire::Plan& inherited, net::Time now,
                   bool is_rival)
    : self_(self), changed_at_(now), began_at_(now), met_at_(now) {
  // Whatever took the old root may have taken others, and the failover has already cost time.
  const net::Time patience = inherited.epoch() == 0 ? kFirstContact : kFailure / 2;
  peers_.assign(aggregators, {.heard_at = now + patience - kFailure,
                              .unsuspected_until = now,
                              .benched_until = now,
                              .host_suspected_until = now});
  for (const uint32_t aggregator : inherited.absent()) {
    if (aggregator < aggregators) peers_[aggregator].given_up = true;
  }
  if (inherited.epoch() != 0 && !is_rival) peers_[inherited.root()].given_up = true;
}

void Liveness::note_heartbeat(uint32_t aggregator, net::Time now) {
  Peer& peer = peers_.at(aggregator);
  peer.heard_at = now - silence_of(peer, now);
  peer.owes_reply = true;
}

bool Liveness::has_all_replies() const {
  return std::ranges::all_of(peers_,
                             [](const Peer& peer) { return !peer.owes_reply || peer.given_up; });
}

// However long the root rests, a heartbeat finds one that answered the last no more silent than
// usual.
net::Time Liveness::silence_of(const Peer& peer, net::Time now) {
  return peer.owes_reply ? now - peer.heard_at : std::min(now - peer.heard_at, kHeartbeat);
}

net::Time Liveness::heard_from(uint32_t aggregator, net::Time now) {
  if (aggregator >= peers_.size()) return {};
  Peer& peer = peers_[aggregator];
  // One that keeps coming and going would have its tiles sent back and forth for ever.
  if (!hears(aggregator, now)) {
    if (now - peer.returned_at > kForgetReturns) peer.returns = 0;
    if (peer.returns > 0) {
      peer.benched_until =
          std::max(peer.benched_until, now + kFirstProbation * (1 << (peer.returns - 1)));
    }
    peer.returns = std::min(peer.returns + 1, kMostReturns);
    peer.returned_at = now;
  }
  const bool was_present = peer.has_replied && !peer.given_up;
  const net::Time delay = was_present ? silence_of(peer, now) - kHeartbeat : net::Time{};
  // If it is slow to answer the root, that explains why it is slow to answer others.
  if (delay > kHeartbeat + kLate) {
    peer.unsuspected_until = std::max(peer.unsuspected_until, now + kSuspicion);
  }
  if (!std::exchange(peer.has_replied, true)) met_at_ = now;
  peer.owes_reply = false;
  // A first word does not show a link both ways, so it keeps the patience that is left.
  peer.heard_at = std::max(peer.heard_at, now);
  peer.given_up = false;
  return delay;
}

void Liveness::note_refusal(uint32_t aggregator) {
  peers_.at(aggregator).given_up |= peers_.at(aggregator).has_replied;
}

bool Liveness::suspect(uint32_t aggregator, net::Time now, std::string_view why) {
  if (aggregator >= peers_.size() || now < changed_at_ + settling_) return false;
  Peer& peer = peers_[aggregator];
  if (!hears(aggregator, now) || is_overdue(aggregator, now) || now < peer.unsuspected_until)
    return false;
  const bool is_news = now >= peer.benched_until;
  if (is_news) spdlog::info("aggregator {} {}", aggregator, why);
  peer.benched_until = std::max(peer.benched_until, now + kExclusion);
  return is_news;
}

bool Liveness::suspect_link(uint32_t aggregator, std::span<const net::Address> addresses,
                            net::Time now) {
  if (!suspect(aggregator, now)) return false;
  for (size_t other = 0; other < peers_.size(); ++other) {
    if (share_a_host(addresses[other], addresses[aggregator]))
      peers_[other].host_suspected_until = now + kExclusion;
  }
  return true;
}

void Liveness::set_slow(std::span<const uint32_t> aggregators) {
  for (Peer& peer : peers_) peer.is_slow = false;
  for (const uint32_t aggregator : aggregators) peers_.at(aggregator).is_slow = true;
}

void Liveness::discount_pause(net::Time pause) {
  for (Peer& peer : peers_) peer.heard_at += pause;
}

bool Liveness::hears(uint32_t aggregator, net::Time now) const {
  const Peer& peer = peers_[aggregator];
  const net::Time timeout = peer.is_doubted && !peer.has_replied
                                ? kFailure
                                : timeout_ + (overdue_ > 1 ? kPatienceWithSeveral : 0s);
  const bool may_yet_reply = is_opening_ && !peer.has_replied;
  return aggregator == self_ ||
         (!peer.given_up && (may_yet_reply || silence_of(peer, now) < timeout));
}

bool Liveness::is_overdue(uint32_t aggregator, net::Time now) const {
  const Peer& peer = peers_[aggregator];
  return aggregator != self_ && !peer.given_up && silence_of(peer, now) >= kOverdue;
}

std::vector<uint32_t> Liveness::unfit(net::Time now, Unfit who) const {
  std::vector<uint32_t> absent;
  for (uint32_t aggregator = 0; aggregator < peers_.size(); ++aggregator) {
    const Peer& peer = peers_[aggregator];
    if (!hears(aggregator, now) ||
        (who >= Unfit::kBenched && (peer.is_slow || now < peer.benched_until)) ||
        (who == Unfit::kOnSuspectedHost && now < peer.host_suspected_until)) {
      absent.push_back(aggregator);
    }
  }
  if (who == Unfit::kOnSuspectedHost) return absent;
  if (absent.size() == peers_.size()) {  // Someone must work: the one suspected longest ago.
    const auto turn = [&](uint32_t index) {
      return std::tuple(!hears(index, now), peers_[index].is_slow, peers_[index].benched_until);
    };
    absent.erase(std::ranges::min_element(absent, {}, turn));
  }
  return absent;
}

// Survivors that took on any number of tiles would run out of memory, or grow so slow that they
// seemed to fail in turn. Past the limit, tiles stay where they are and their rows wait in the
// rings.
bool Liveness::can_spare(size_t aggregators, uint32_t tiles) const {
  const size_t usual_tiles = (tiles + peers_.size() - 1) / peers_.size();
  const size_t left = peers_.size() - aggregators;
  // Whoever gives each aggregator more than that has the memory for it, and for a failure.
  return tiles <=
         left * (usual_tiles > kTilesInAGigabyte / 2 ? 2 * usual_tiles : kTilesInAGigabyte);
}

std::vector<uint32_t> Liveness::review(std::vector<uint32_t> absent, uint32_t tiles,
                                       bool good_moment, net::Time now) {
  const auto unmet = std::ranges::count(peers_, false, &Peer::has_replied);
  const net::Time patience = std::min(unmet * kOpeningForEach, kReconnection);
  // If a fair share replied at once and then none did, the rest were lost together.
  const bool are_slow = met_at_ - began_at_ >= kLate || 8 * unmet > 7 * std::ssize(peers_);
  is_opening_ = are_slow && patience > kFailure && now - met_at_ < patience;
  overdue_ = 0;
  for (uint32_t aggregator = 0; aggregator < peers_.size(); ++aggregator) {
    overdue_ += is_overdue(aggregator, now);
  }
  for (uint32_t aggregator = 0; aggregator < peers_.size(); ++aggregator) {
    peers_[aggregator].given_up = !hears(aggregator, now);
  }
  std::vector<uint32_t> wanted = unfit(now, Unfit::kOnSuspectedHost);
  if (wanted.size() == peers_.size() || !can_spare(wanted.size(), tiles))
    wanted = unfit(now, Unfit::kBenched);
  if (!can_spare(wanted.size(), tiles)) wanted = unfit(now, Unfit::kUnheard);
  if (!can_spare(wanted.size(), tiles)) {
    std::erase_if(wanted,
                  [&](uint32_t index) { return !std::ranges::binary_search(absent, index); });
    if (!can_spare(wanted.size(), tiles)) wanted.clear();
  }
  const bool only_returns = std::ranges::includes(absent, wanted);
  const bool too_many = !can_spare(absent.size(), tiles);
  if (only_returns && !too_many && (!good_moment || now - changed_at_ < kFailure)) return absent;
  if (wanted == absent) return absent;
  changed_at_ = now;
  return wanted;
}

bool Liveness::hears_most(net::Time now) const {
  size_t heard = 0;
  for (uint32_t aggregator = 0; aggregator < peers_.size(); ++aggregator) {
    heard += hears(aggregator, now);
  }
  return 2 * heard > peers_.size();
}

}  // namespace laggard::tree
