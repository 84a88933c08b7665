// How many steps a block has at full detail. A longer block takes fewer bytes a step, but is saved
// later, and its rows take more room in the rings and the aggregators. One thread.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "net/node.h"
#include "tree/run_settings.h"
#include "tree/schedule/regrids.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

// A block is long for its pace alone only if it lasts no longer than this.
inline constexpr net::Time kLongBlockTime = std::chrono::seconds(30);

// What the busiest aggregator has to hold.
struct AggregatorLoad {
  uint32_t tiles = 1;
  uint32_t tile_ranks = 1;
  uint64_t row_bytes = 0;  // As they cross the wire. Zero if unknown.

  // The longest block with which it stays under a gigabyte, but never less than a usual one.
  uint32_t most_steps() const;
};

// Without the size of a row.
AggregatorLoad load_under(const wire::Plan& plan, size_t aggregators);

// Whether the trace gives up detail, or has taken nearly all that the budget's pace allows.
bool is_short_of_budget(const format::Header& header, const format::Ledger& ledger);

class BlockLengths {
 public:
  struct Facts {
    uint64_t settled = 0;
    uint32_t ranks = 1;
    AggregatorLoad load{};
    uint32_t steps_for_rings = 0;  // The most that leave the rings their promised outage.
    net::Time step_time{};         // Zero if it is unknown, or if nobody waits for the steps.
    bool is_short_of_budget = false;
    bool is_by_clock = false;
    // A long block's messages would then crowd a slow link, and its steps wait longer for a host.
    bool has_late_rows = false;
  };

  explicit BlockLengths(const RunSettings& settings);

  // Between blocks. A block's length is chosen once, unless rows are late or the
  // aggregators can no longer hold it.
  void review(Facts facts);
  // Of the block that was just coded.
  void note_regrids(std::span<const uint64_t> steps) { regrids_.note(steps); }

  // Of the block that begins with the last review's settled steps.
  uint32_t steps() const { return steps_; }
  // A block of more steps is a wide one. It is at least kBlockSteps.
  uint32_t most_detailed_steps() const { return std::max(longest_, kBlockSteps); }
  // The steps that leaves should make room for. Zero unless blocks are long.
  uint32_t room_steps() const { return room_; }
  // Whether the block is long only because its steps are short.
  bool is_long_for_its_pace() const { return is_long_for_its_pace_; }

 private:
  uint32_t wanted(const Facts& facts) const;

  const RunSettings settings_;
  Regrids regrids_;
  uint32_t longest_;  // Before it is cut at a regrid.
  uint32_t steps_;
  uint32_t room_ = 0;
  bool is_long_for_its_pace_ = false;
  std::optional<Facts> chosen_by_;
  uint64_t least_row_bytes_ = 0;  // Since then. Those of a short message have more overhead.
};

}  // namespace laggard::tree
