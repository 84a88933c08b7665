// A client's view of one run on the three stores: the latest status of each, and which two of them
// may be counted together. One thread at a time.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "store/directory.h"

namespace laggard::store {

class Quorum {
 public:
  using Pair = std::array<const Status*, 2>;

  // Throws Error if `run` is not a valid name.
  Quorum(net::Io& io, Directory& directory, std::string run);

  // From now on only answers to later questions count.
  void forget();
  // Fills in the run and the serial number, and returns the latter.
  uint64_t ask(uint32_t store, Ask ask);
  // How long after the last question the next is due, if `usual` is the pause for a store that
  // answers at once. It grows with the store's delay, so that a slow store gets fewer questions.
  net::Time pause_for(uint32_t store, net::Time usual) const;
  bool is_due(uint32_t store, net::Time usual) const;
  // Returns whether it was news. Only a store that has recovered the run brings any.
  bool on_status(const Status& status);

  // Whether it is well formed, and answers some question of this client's.
  bool is_answer(const Status& status) const;
  // Once any store has told of one, or after note_removal(), every question passes it on.
  const std::optional<Removal>& removal() const { return removal_; }
  void note_removal(const Removal& removal) { removal_ = removal; }

  // The status with the longest commit mark, even from a store that has not recovered. Those
  // records are final, but later ones may have been saved.
  const std::optional<Status>& furthest() const { return furthest_; }
  const std::optional<Status>& status(uint32_t store) const { return statuses_.at(store); }
  // Two statuses for which `holds` does, and which agree on each other's incarnation. Without that
  // agreement, one may come from a disk that was lost before the other was written.
  std::optional<Pair> two(const std::function<bool(const Status&)>& holds) const;
  bool any(const std::function<bool(const Status&)>& holds) const;

 private:
  struct Question {
    uint64_t serial;
    net::Time asked_at;
  };

  net::Io& io_;
  Directory& directory_;
  std::string run_;
  uint64_t next_serial_;
  const uint64_t oldest_serial_;
  uint64_t first_serial_;
  std::optional<Removal> removal_;
  std::array<std::optional<Status>, kStores> statuses_;
  std::optional<Status> furthest_;
  std::array<std::deque<Question>, kStores> unanswered_;  // The oldest of them.
  std::array<net::Time, kStores> asked_at_{};
};

// Of two statuses from one place.
bool is_newer(const Status& a, const Status& b);
// The longer of the two commit marks.
const Mark& furthest_commit(const Quorum::Pair& pair);

}  // namespace laggard::store
