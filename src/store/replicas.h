// All runs of one store, filed by what they need. So no request and no tick walks the runs that
// have ended and need nothing, however many those are. For the store's own thread.
#pragma once

#include <array>
#include <bitset>
#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "store/replica.h"

namespace laggard::store {

using RunSet = std::map<std::string_view, Replica*>;  // By name.

// Up to `most` runs, from the one after `last` on, and then from the first. The set may change
// while the caller works through them.
std::vector<Replica*> next_in_turn(const RunSet& runs, std::string_view last = {},
                                   size_t most = SIZE_MAX);

class Replicas {
 public:
  enum Kind : uint8_t {
    kWithLeader,
    kNeedingTick,
    kBehind,
    kCopying,
    kAwaitingTurn,
    kWritingInTurn,
    kUnrecovered,
    kWithoutCopy,  // Unrecovered, and no peer can give it what it lacks.
    kDisputed,
    kLackingRecords,  // Open, and two stores may have lost its last records.
    kOwingMark,       // Its state does not say that yet.
    kKinds,
  };

  // What is committed.
  struct Totals {
    uint64_t runs = 0;  // With a record. The other names are only reserved, or removed.
    uint64_t removed = 0;
    uint64_t records = 0;
    uint64_t bytes = 0;
  };

  Replicas(Context& context, Replica::Owner& owner) : context_(context), owner_(owner) {}

  Replica* find(std::string_view run) const;
  Replica& at(std::string_view run) const { return *all_.at(run); }
  Replica& find_or_add(const std::string& run);
  // Call whenever the replica may have changed.
  void refile(Replica& replica);

  const RunSet& all() const { return all_; }
  const RunSet& those(Kind kind) const { return kinds_[kind]; }
  const Totals& totals() const { return totals_; }

  // The runs that this store has to gossip about with that peer.
  const RunSet& not_level_with(uint32_t peer) const { return not_level_.at(peer); }
  void note_level(uint32_t peer, Replica& replica, bool is_level);
  void note_change(Replica& replica);

 private:
  struct Filed {
    Filed(Context& context, const std::string& run, Replica::Owner& owner)
        : replica(context, run, owner) {}

    Replica replica;
    std::bitset<kKinds> kinds;
    Totals share;
  };

  Context& context_;
  Replica::Owner& owner_;
  std::unordered_map<std::string, Filed> filed_;
  RunSet all_;
  std::array<RunSet, kKinds> kinds_;
  std::array<RunSet, kStores> not_level_;
  Totals totals_;
};

}  // namespace laggard::store
