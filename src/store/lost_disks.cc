#include "store/lost_disks.h"

namespace laggard::store {
namespace {

uint64_t incarnation_of(const Gossip& gossip) {
  return gossip.members(gossip.index()).incarnation();
}

}  // namespace

LostDisks::LostDisks(const Directory& directory, const Roster& roster)
    : directory_(directory),
      roster_(roster),
      self_(roster.index()),
      was_restored_(roster.restored()) {
  for (uint32_t store = 0; store < kStores; ++store)
    peers_[store].heard = roster.members(store).incarnation();
}

bool LostDisks::is_first_word(const Gossip& gossip) const {
  return gossip.recovering() && incarnation_of(gossip) != peers_[gossip.index()].heard;
}

// In a new cluster all are blank, and none has recovered before it has heard the other two.
void LostDisks::on_gossip(const Gossip& gossip, bool has_less_than_before) {
  const uint32_t sender = gossip.index();
  if (is_first_word(gossip)) {
    peers_[sender].heard = incarnation_of(gossip);
    // A backup may remember runs that have been removed since.
    if (gossip.restored() || (gossip.blank() && !roster_.blank()) ||
        (has_less_than_before && !was_restored_))
      lost_[sender] = incarnation_of(gossip);
  }
  for (const uint64_t incarnation : gossip.lost_disks()) {
    for (uint32_t store = 0; store < kStores; ++store) {
      if (incarnation == directory_.member(store).incarnation()) lost_[store] = incarnation;
    }
  }
}

void LostDisks::on_confirmation(const Gossip& gossip) {
  Peer& peer = peers_[gossip.index()];
  peer.confirmed_while_recovering = gossip.recovering() ? incarnation_of(gossip) : 0;
  peer.was_blank = gossip.blank();
}

void LostDisks::describe(Gossip& gossip) const {
  for (const uint64_t incarnation : lost_) {
    if (incarnation != 0) gossip.add_lost_disks(incarnation);
  }
}

bool LostDisks::include_own() const {
  return was_restored_ || lost_[self_] == directory_.member(self_).incarnation();
}

bool LostDisks::include_own_and_a_peers() const {
  if (!include_own()) return false;
  for (uint32_t store = 0; store < kStores; ++store) {
    const Peer& peer = peers_[store];
    const uint64_t incarnation = peer.confirmed_while_recovering;
    if (incarnation != 0 && (peer.was_blank || lost_[store] == incarnation)) return true;
  }
  return false;
}

}  // namespace laggard::store
