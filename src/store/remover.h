// Removes a run from the stores, as a state machine. One thread at a time.
//
// A removal takes the place of the run's state, and nothing ever takes it back. So it needs no
// election: whoever has heard of it passes it on, and a starting store finds it with one of its two
// peers. It only begins if all three stores know how to keep one.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "net/cluster.h"
#include "store/quorum.h"

namespace laggard::store {

// "run NAME was removed on DATE".
std::string removal_text(const std::string& run, const Removal& removal);

class Remover : public net::Node {
 public:
  enum class Standing {
    kAsking,    // Nothing has been changed yet. It waits for an answer of each store.
    kRefused,   // Nothing was changed, and refusal() says why.
    kRemoving,  // The run may or may not stay.
    kOnTwo,     // It is removed for good. The third store has yet to say so.
    kOnAll,
  };

  // Without `force` the run must have ended. `unix_seconds` is the time of day.
  Remover(net::Io& io, Directory directory, std::string run, bool force, int64_t unix_seconds);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_tick() override;

  Standing standing() const;
  const std::string& refusal() const { return refusal_; }
  // The run's log, as it was found. Empty if the run had been removed before.
  const std::optional<Mark>& found() const { return found_; }
  // That of the store which holds the place now. Null if it has not answered.
  const Status* answer_of(uint32_t store) const;
  const Directory& directory() const { return directory_; }

 private:
  void decide();
  std::string why_a_store_cannot() const;

  net::Io& io_;
  const std::string run_;
  const bool force_;
  const int64_t unix_seconds_;
  Directory directory_;
  Quorum quorum_;
  std::array<std::optional<Status>, kStores> answers_;  // Also of stores that are recovering.
  std::array<std::optional<bool>, kStores> has_segments_;
  std::optional<Mark> found_;
  std::string refusal_;
};

struct Removed {
  std::optional<uint64_t> bytes;          // Of one copy of its log, unless it was removed before.
  std::vector<net::Address> late_stores;  // They follow by themselves.
};

// Blocks. Throws Error if it is refused, or if two stores do not confirm it.
Removed remove_run(const net::Cluster& cluster, const std::string& run, bool force);

}  // namespace laggard::store
