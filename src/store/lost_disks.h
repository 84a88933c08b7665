// Finds out whether this store and a peer lost their disks together. What only those two held is
// then gone, and nothing in the logs shows it. For the store's own thread.
//
// A store has lost its disk if its folder is a copy, if it is empty in a cluster that is not new,
// or if a peer finds that it has less than before. Peers say so before they confirm it. It is no
// loss unless the store then recovers from a peer that has lost its own, and not yet recovered.
#pragma once

#include <array>

#include "store/directory.h"

namespace laggard::store {

class LostDisks {
 public:
  // Both are the store's own, and outlive this.
  LostDisks(const Directory& directory, const Roster& roster);

  // For gossip from a peer's current incarnation. Only the first shows the disk that it started on.
  bool include_own() const;
  bool is_first_word(const Gossip& gossip) const;
  void on_gossip(const Gossip& gossip, bool has_less_than_before);
  // With the holdings that this store recovers from.
  void on_confirmation(const Gossip& gossip);
  void describe(Gossip& gossip) const;

  bool include_own_and_a_peers() const;
  // An empty folder counts before any peer has said so.
  bool may_include_own() const { return roster_.blank() || include_own(); }

 private:
  struct Peer {
    uint64_t heard = 0;  // Incarnations, like the next.
    uint64_t confirmed_while_recovering = 0;
    bool was_blank = false;
  };

  const Directory& directory_;
  const Roster& roster_;
  const uint32_t self_;
  const bool was_restored_;
  std::array<Peer, kStores> peers_;
  std::array<uint64_t, kStores> lost_{};  // Each store's last incarnation that began with a loss.
};

}  // namespace laggard::store
