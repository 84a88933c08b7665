// A tile's clocks through the phases of one era: when each rank and each outsider arrives at a
// wait, and when it leaves. Times are counted from the tile's mean work so far. Clock `ranks + i`
// is rank i's outsider. One object belongs to one thread.
#pragma once

#include "codec/decode/frozen/factors.h"
#include "codec/decode/v2/delays.h"
#include "codec/decode/v2/partners.h"

namespace laggard::codec {

struct Clocks {
  struct Rank {
    uint32_t leader = 0;  // The partner that usually arrives last.
    float start_ns = 0;   // Of the phase, in the usual window.
    bool outsider_leads = false;
    bool outsider_started = false;  // Whether it had one in the phase before.
    float surprise_ns = 0;          // Of the last guess of its outsider.
  };

  void begin_era(uint32_t rank_count, std::span<const size_t> era_windows);
  // Each rank works for as long as `work` says in each window, and `variance` is that of its delay.
  void arrive(const Lines& work, float variance);
  // Finds the leaders and the ends of the waits. Returns the sums of the waits over the ranks.
  Strip meet(const Partners& partners, Later later);
  // Begins the next phase at the ends of the waits, with all that the delays have learned. Only in
  // the lanes `live` is there a wait.
  void leave(const Partners& partners, Later later, WindowSet live);

  size_t usual() const { return windows.size(); }  // The lane of the usual window.
  size_t length() const { return strip_length(windows.size()); }
  uint32_t outsider_of(uint32_t rank) const { return ranks.size() + rank; }

  Strip gains{};                // How much work each window has had so far, against the usual one.
  std::vector<size_t> windows;  // By lane.
  std::vector<Rank> ranks;
  Delays delays;
  float mean_ns = 0;  // Of the usual arrivals.
  // A strip for each rank.
  Lines arrivals, ends, outsider_starts, outsider_arrivals;

 private:
  void start_outsiders(const Partners& partners, Later later);

  std::array<float, kMaxStrip> mean_work_ns_{};
  Lines usual_;  // One line: the usual work, and then the usual arrivals.
};

}  // namespace laggard::codec
