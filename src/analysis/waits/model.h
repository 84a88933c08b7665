// One account of who waits for whom: a step as some work, a wait for some partners, more work, and
// so on. Playing work through it gives the time that the work would take. Any thread may read it.
#pragma once

#include <span>
#include <vector>

#include "analysis/waits/partners.h"

namespace laggard::analysis {

// Some columns of work, and those of the wait that ends it.
struct Meeting {
  std::vector<size_t> work = {};
  std::vector<size_t> waits = {};
  std::vector<size_t> phases = {};  // The same work, as places in Phases::columns.

  bool operator==(const Meeting&) const = default;
};

struct WaitModel {
  static constexpr uint8_t kEveryone = 0;
  static constexpr uint8_t kNobody = 1;

  std::vector<Meeting> meetings;
  std::vector<Partners> partners = {{.everyone = true}, {}};
  std::vector<uint8_t> met = {};  // By plane and meeting: which of them. Empty if they are unknown.
  // With unknown partners, the share of its lead that each rank gives up at a meeting. One is a
  // barrier, and with zero the ranks meet only at the end.
  float pull = 1;

  bool all_meet(size_t plane, size_t meeting) const {
    return met.empty() ? pull == 1 : met[plane * meetings.size() + meeting] == kEveryone;
  }
  // Whether all ranks meet in each plane, so that no plane's time depends on another's.
  bool has_barriers() const;
  // In how many of so many planes these ranks all meet.
  double count_meetings(size_t planes, std::span<const uint32_t> ranks) const;

  // `work` is by phase and rank. The last rank's clock is zero before and afterwards. Returns by
  // how much it has moved on.
  float play(size_t plane, std::span<const float> work, std::span<float> clocks) const;
  // The same for a plane by itself, from one barrier to the next. Without any, every meeting is
  // one.
  float play_alone(size_t plane, std::span<const float> work, size_t ranks) const;

  // The same meetings with unknown partners.
  WaitModel pulled(float share) const { return {.meetings = meetings, .pull = share}; }
};

}  // namespace laggard::analysis
