// What rounding has left over of a region's time. It goes into the region's next piece, so that its
// total over any steps is off by less than one unit. For the thread that records.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "model/time_unit.h"
#include "recorder/library/layout.h"

namespace laggard {

struct Remainders {
  uint16_t taken_ns;  // From the piece before.
  uint16_t left_ns;

  static Remainders of(const Account& open) { return std::bit_cast<Remainders>(open.count_mark); }
  int64_t change_ns() const { return int64_t{taken_ns} - left_ns; }

  // Returns `ns` and change_ns(). A time that has become far shorter takes only a unit of what is
  // left, and so does one after a stray write.
  static int64_t round(Account& open, int64_t ns, uint32_t step_unit_ns) {
    if (ns > kMaxStepNs / 2) step_unit_ns = 1;  // It must stay on its side of the limit.
    const uint32_t unit_ns = unit_of_value(ns, step_unit_ns);
    const uint32_t left_ns = std::min<uint32_t>(of(open).left_ns, step_unit_ns - 1);
    const uint32_t taken_ns = std::min(left_ns, unit_ns);
    const int64_t rounded_ns = (ns + taken_ns) / unit_ns * unit_ns;
    const Remainders now = {static_cast<uint16_t>(left_ns),
                            static_cast<uint16_t>(ns + left_ns - rounded_ns)};
    open.count_mark = std::bit_cast<uint32_t>(now);
    return rounded_ns;
  }
};
static_assert(2 * kUnitsNs[std::size(kUnitsNs) - 1] < Account::kFirstCountMark >> 16);

}  // namespace laggard
