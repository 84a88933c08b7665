// Checked copies of the names in a ring: its regions, with their parents, and its process's group.
// One thread at a time.
#pragma once

#include <string>

#include "recorder/library/layout.h"

namespace laggard {

class RingNames {
 public:
  RingNames(RingHeader* ring, const RingShape& shape);

  // Cheap unless something has changed. Regions after a damaged one stay unknown.
  void refresh();

  size_t regions() const { return regions_; }
  bool has_waits() const { return has_waits_; }
  uint64_t entered() const { return entered_; }
  const std::string& packed_regions() const { return packed_regions_; }
  const std::string& executable() const { return executable_; }
  const std::string& group() const { return group_; }

 private:
  RingHeader* ring_;
  RingShape shape_;
  uint32_t seen_table_bytes_ = 0;
  uint32_t seen_changes_ = 0;

  size_t known_table_bytes_ = 0;
  size_t regions_ = 0;
  bool has_waits_ = false;
  uint64_t entered_ = 0;
  std::string packed_regions_;
  std::string executable_;
  std::string group_;
};

}  // namespace laggard
