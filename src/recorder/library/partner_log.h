// The part of a ring file in which a process states whom its waits are for. It lies before the
// region table, and has memory only as far as it has been used. One thread at a time.
//
// Statements are addressed by position, like pieces, and the log goes round. None crosses the end
// of a page, so a reader that has fallen behind can begin anew at any page.
#pragma once

#include <cstdint>

#include "recorder/library/layout.h"

namespace laggard {

struct PartnerLog {
  static constexpr size_t kPageBytes = 4096;
  static constexpr size_t kPages = 15;
  static constexpr uint32_t kMostWaits = 16;
  static constexpr int kMostNeighbours = 256;

  // Followed by `count` ranks of four bytes, and padding to a multiple of eight bytes.
  struct Statement {
    static constexpr uint16_t kEveryone = UINT16_MAX;

    uint32_t checksum;  // Of all that follows, and of its position.
    uint32_t serial;    // How many have been made of its region before.
    uint64_t step;      // The process's own, from which it holds.
    uint32_t region;
    uint32_t count;

    size_t ranks() const { return count == kEveryone ? 0 : count; }
    size_t bytes() const { return sizeof(Statement) + (ranks() + 1) / 2 * 8; }
  };

  // Where it would lie in a ring of so many regions.
  static constexpr size_t offset_for(size_t regions) {
    return (RingOffsets(regions).table + kPageBytes - 1) / kPageBytes * kPageBytes;
  }
  // Null for the ring of an earlier release, or of a host with very little memory.
  static PartnerLog* of(RingHeader* ring, const RingShape& shape) {
    const size_t offset = offset_for(shape.max_regions);
    return shape.table_offset >= offset + sizeof(PartnerLog) ? part_of<PartnerLog>(ring, offset)
                                                             : nullptr;
  }
  char* at(uint64_t position) { return &pages[position % sizeof pages]; }

  // Only for the recorder: each wait's last statement.
  struct Latest {
    uint32_t region;
    uint32_t statements;  // Zero if this entry is free.
    uint64_t position;
  };
  Latest latest[kMostWaits];
  char rest_of_page[kPageBytes - sizeof latest];
  char pages[kPages * kPageBytes];
};

// As laggard_neighbours, for a wait of that ring's.
int state_partners(RingHeader* ring, uint32_t region, const int* ranks, int count);

}  // namespace laggard
