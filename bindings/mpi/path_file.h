// Makes a process's path file (see paths/layout.h). Any thread, but not inside a timed call.
#pragma once

#include <climits>
#include <cstddef>
#include <optional>

#include "laggard/tool.h"
#include "paths/layout.h"
#include "recorder/library/clock.h"
#include "recorder/library/layout.h"

namespace laggard::mpi {

// Memory with every page in place, which stays so after a fork. Null if there is none.
void* map_unnamed(size_t bytes);

// The region that gets the recording thread's time now, or kMaxRowValues before set-up.
inline uint16_t innermost_in_ring() {
  const auto* const piece = static_cast<const volatile OpenPiece*>(laggard_live_piece());
  return piece != nullptr ? piece->stack[piece->depth % std::size(piece->stack)].region
                          : kMaxRowValues;
}

class OwnPathFile {
 public:
  // Maps a new file in `folder`, with every page in place. False if there is no memory.
  bool create(const char* folder);

  paths::PathFile& contents() const { return *contents_; }
  TickRate rate() const { return rate_; }
  const Clock& clock() const { return *clock_; }  // NOLINT(bugprone-unchecked-optional-access)
  int64_t ticks() const { return clock().ticks(); }
  // The recorder's region for a meter, as from laggard_try_region.
  int try_region(uint32_t meter, bool is_wait) const;

  // Notes where the program's libraries lie now.
  void save_maps() const;

 private:
  paths::PathFile* contents_ = nullptr;
  std::optional<Clock> clock_;
  TickRate rate_;
  bool is_shared_ = false;
  char name_[sizeof paths::kPathFileTemplate] = {};
  char path_[PATH_MAX] = {};
};

}  // namespace laggard::mpi
