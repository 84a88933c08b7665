// Most calls repeat what the program did a step ago: the same work, and then the same call. A
// *habit* has all that the books need for that, so such a call runs little code. That matters
// because the work between calls pushes the code out of the caches. The recording thread only.
#pragma once

#include <span>

#include "meter_table.h"

namespace laggard::mpi {

struct alignas(32) Habit {
  static uint64_t key_of(uint64_t pc, uint16_t site_before) { return pc << 16 | site_before; }

  uint64_t key = 0;
  paths::Purpose call;
  // It holds while the sites, the meters and the bids are as they were then.
  uint32_t version = 0;
  uint16_t site = paths::kNoSite;
  uint8_t work_meter = 0;
  uint8_t call_meter = 0;
  // Those that have yet to earn their meters.
  MeterTable::OpenBid work_bid = MeterTable::kNoBid;
  MeterTable::OpenBid call_bid = MeterTable::kNoBid;
  MeterTable::OpenBid path_bid = MeterTable::kNoBid;
};
static_assert(sizeof(Habit) == 32);

class Habits {
 public:
  // The sites of one loop have numbers in a row, so its habits lie together.
  std::span<const Habit, 4> after(uint16_t site) const { return habits_[site % kSites]; }

  // It takes the place of an earlier one of the same call, or else of one that is out of date.
  void learn(uint16_t site_before, const Habit& habit) {
    auto& own = habits_[site_before % kSites];
    Habit* place = &own[turn_++ % std::size(own)];
    for (size_t way = std::size(own); way-- > 0;) {
      if (own[way].version != habit.version ||
          (own[way].key == habit.key && own[way].site == habit.site))
        place = &own[way];
    }
    *place = habit;
  }

 private:
  static constexpr size_t kSites = 512;

  alignas(2 * kLineBytes) Habit habits_[kSites][4];
  uint8_t turn_ = 0;
};

}  // namespace laggard::mpi
