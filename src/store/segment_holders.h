// Which stores count as having a segment, for those who send it there. A store that has been
// replaced may still answer, so each answer has its sender's roster. One thread.
#pragma once

#include <array>
#include <optional>

#include "store/directory.h"
#include "store/segments.pb.h"

namespace laggard::store {

// Follows the addresses that the caller is told, as in a plan.
void expect_stores_at(const std::vector<net::Address>& stores, Directory& directory);
// Returns whether `answer` is from a store, and one that is not known to have a successor.
bool learn_roster(const SegmentMessage& answer, Directory& directory);

class SegmentHolders {
 public:
  // `answer` has passed learn_roster().
  void note(const SegmentMessage& answer, bool holds);
  // A store that has started again, or was replaced, may have another disk.
  bool include(uint32_t store, const Directory& directory) const;
  bool are_two(const Directory& directory) const;

 private:
  std::array<std::optional<Member>, kStores> members_;
};

}  // namespace laggard::store
