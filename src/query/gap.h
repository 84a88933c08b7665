// Why some steps of a trace have no values. Plain data and pure functions.
#pragma once

#include <string_view>
#include <vector>

#include "format/trace.pb.h"
#include "model/range.h"

namespace laggard::query {

struct Gap {
  format::Gap::Cause cause = format::Gap::UNKNOWN;
  bool damaged = false;            // The record of these steps is unreadable in this copy.
  std::vector<RankRange> missing;  // The lowest few ranges of ranks whose rows were lacking.
  bool more_missing = false;

  std::string_view reason() const;       // One word, such as "ring_full".
  std::string_view explanation() const;  // A phrase for people.
};

// Throws Error if it does not fit a run of `ranks`.
Gap read_gap(const format::Gap& message, uint32_t ranks);
// Makes `gap` stand for the one before it too.
void add_missing(Gap& gap, const Gap& earlier, uint32_t ranks);

}  // namespace laggard::query
