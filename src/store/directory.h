// Where the three stores are: as the cluster file says, unless a store has been replaced since.
// One thread at a time.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "store/protocol.h"

namespace laggard::store {

using Members = google::protobuf::RepeatedPtrField<Member>;

inline constexpr size_t kMaxAddressBytes = 512;

bool is_later(const Member& a, const Member& b);
bool is_same(const Member& a, const Member& b);
// Whether a message's `index` and `members` can be used without further checks.
bool is_well_formed(uint32_t index, const Members& members);

class Directory {
 public:
  // Throws Error unless there are three different addresses.
  explicit Directory(std::vector<net::Address> configured);

  // Keeps the latest member for each place.
  void learn(const Members& members);
  void learn(uint32_t index, const Member& member);

  // As if `address` had been configured. What it had learnt of that place may be older, so it asks
  // there until it learns again.
  void reconfigure(uint32_t index, const net::Address& address);

  const Member& member(uint32_t index) const { return members_.at(index); }
  bool has_members(const Members& members) const {
    return std::ranges::equal(members, members_, is_same);
  }
  const net::Address& address(uint32_t index) const;
  std::vector<net::Address> addresses() const { return {address(0), address(1), address(2)}; }
  std::optional<uint32_t> store_at(const net::Address& address) const;
  const std::vector<net::Address>& configured() const { return configured_; }

 private:
  std::vector<net::Address> configured_;
  std::array<Member, kStores> members_;
};

}  // namespace laggard::store
