#include "store/segment_holders.h"

namespace laggard::store {

void expect_stores_at(const std::vector<net::Address>& stores, Directory& directory) {
  for (uint32_t store = 0; store < kStores; ++store) directory.reconfigure(store, stores.at(store));
}

bool learn_roster(const SegmentMessage& answer, Directory& directory) {
  if (!is_well_formed(answer.index(), answer.members())) return false;
  directory.learn(answer.members());
  return is_same(answer.members(static_cast<int>(answer.index())),
                 directory.member(answer.index()));
}

void SegmentHolders::note(const SegmentMessage& answer, bool holds) {
  members_.at(answer.index()) =
      holds ? std::optional(answer.members(static_cast<int>(answer.index()))) : std::nullopt;
}

bool SegmentHolders::include(uint32_t store, const Directory& directory) const {
  return members_.at(store) && is_same(*members_[store], directory.member(store));
}

bool SegmentHolders::are_two(const Directory& directory) const {
  int holders = 0;
  for (uint32_t store = 0; store < kStores; ++store) holders += include(store, directory);
  return holders >= 2;
}

}  // namespace laggard::store
