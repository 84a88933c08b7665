#include "store/directory.h"

#include <algorithm>
#include <set>
#include <utility>

#include "model/error.h"

namespace laggard::store {

bool is_later(const Member& a, const Member& b) {
  return std::pair(a.generation(), a.incarnation()) > std::pair(b.generation(), b.incarnation());
}

bool is_same(const Member& a, const Member& b) { return !is_later(a, b) && !is_later(b, a); }

bool is_well_formed(uint32_t index, const Members& members) {
  return index < kStores && members.size() == kStores &&
         std::all_of(members.begin(), members.end(), [](const Member& member) {
           return member.address().size() <= kMaxAddressBytes;
         });
}

Directory::Directory(std::vector<net::Address> configured) : configured_(std::move(configured)) {
  if (configured_.size() != kStores ||
      std::set(configured_.begin(), configured_.end()).size() != kStores) {
    throw Error("a cluster needs three stores at three different addresses");
  }
}

void Directory::learn(const Members& members) {
  for (int index = 0; index < members.size(); ++index) learn(index, members[index]);
}

void Directory::learn(uint32_t index, const Member& member) {
  if (is_later(member, members_.at(index))) members_[index] = member;
}

void Directory::reconfigure(uint32_t index, const net::Address& address) {
  if (std::exchange(configured_.at(index), address) != address && this->address(index) != address)
    members_[index].Clear();
}

const net::Address& Directory::address(uint32_t index) const {
  return member(index).generation() > 0 ? member(index).address() : configured_.at(index);
}

std::optional<uint32_t> Directory::store_at(const net::Address& address) const {
  for (uint32_t store = 0; store < kStores; ++store) {
    if (this->address(store) == address) return store;
  }
  return std::nullopt;
}

}  // namespace laggard::store
