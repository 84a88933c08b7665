// Copies of ring folders on disk. These calls block, and throw if they fail. Any thread.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "launch/ring_heads.h"
#include "model/schedule.h"
#include "recorder/library/layout.h"

namespace laggard::launch {

// Copies a ring folder, with holes in the place of the rows that are already saved, and of all that
// was copied from a program's stack. The processes may still be recording. Only its files, since
// the folders in it are those of other launches. It adds their RingHeads, and syncs all.
void copy_ring_folder(const std::filesystem::path& from, const std::filesystem::path& to);

// Copies such a copy, mended, for an agent on this host to read just `rings` from. No process
// writes to a copy, so each ring's is one that has ended, wherever and in whichever namespace it
// ran.
void copy_ring_folder_as_ended(const std::filesystem::path& from, std::span<const IndexEntry> rings,
                               const std::filesystem::path& to);

// What rings' agents have freed, which only the stores can have.
struct Released {
  void add(const Released& other);
  // Whether that reaches past the beginning of the trace's `step`.
  bool passes(const Schedule& schedule, uint64_t step) const;

  bool anything = false;
  uint64_t steps = 0;  // Of the program's own, whole or in part.
  int64_t ns = 0;      // On the run's clock.
};
// Empty if that ring of a copy is cut short, or damaged beyond what `heads` can mend.
std::optional<Released> released_from(const std::filesystem::path& folder, const IndexEntry& entry,
                                      const RingHeads& heads);

}  // namespace laggard::launch
