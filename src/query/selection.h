// A part of a trace: some steps, ranks and regions. Plain data and pure functions.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/error.h"
#include "model/range.h"
#include "query/rank_grid.h"
#include "query/trace.h"

namespace laggard::query {

inline constexpr StepRange kEveryStep = {0, std::numeric_limits<uint64_t>::max()};

// The trace has no region or group of that name, or none yet.
class UnknownName : public Error {
 public:
  using Error::Error;
};

struct Selection {
  StepRange steps = kEveryStep;  // Takes each window that it overlaps, whole.
  std::vector<RankRange> ranks;  // Rising, and apart from each other.
  std::vector<size_t> columns;   // Places in Trace::regions(), in the order wanted.
  // A place in Trace::groups(). Then `ranks` lie in that group, and figures are of it alone.
  std::optional<size_t> group{};
  RankGrid grid{};  // For naming ranks.

  static Selection all(const Trace& trace);

  // The ranks that means, maxima and lists are over: the group's, or else all.
  std::vector<RankRange> peers(const Trace& trace) const;
  // Its steps, up to the end of the group's last rank. Throws Error if that came before them.
  StepRange steps_of_peers(const Trace& trace) const;
  size_t rank_count() const { return count_of(ranks); }
  std::vector<uint32_t> rank_list() const;
  bool has_rank(uint32_t rank) const;
  bool has_column(size_t column) const;
  // From the first selected rank among `some` to the last. There must be one.
  RankRange span_in(RankRange some) const;
  // The tiles that hold a selected rank, rising.
  std::vector<uint32_t> tiles(const Tiling& tiling) const;
};

std::vector<uint32_t> rank_list(const std::vector<RankRange>& ranges);
// `ranks` must rise.
std::vector<RankRange> ranges_of(std::span<const uint32_t> ranks);

// These read what users type, and throw an Error that says what to type instead. Ranges include
// both ends, and "100-" runs to the last.
StepRange parse_steps(std::string_view text);                               // "7", "100-199"
std::vector<RankRange> parse_ranks(std::string_view text, uint32_t ranks);  // "0-31,64"
// Each text is a region's name, or several names or column numbers with commas between.
std::vector<size_t> parse_regions(const std::vector<std::string>& texts, const Trace& trace);

// A group's name or number.
size_t parse_group(std::string_view text, const Trace& trace);

struct SelectionText {
  std::string steps;  // Or times since the run's start: "90s-2min", "1:30-2:00".
  std::string ranks;  // Or places in the grid: "3-5x10-12".
  std::vector<std::string> regions;
  std::string group{};
  std::string grid{};
  // Whether a time that a live run has not reached yet stands for the steps to come.
  bool awaits_times = false;
};

// Whatever is left empty selects everything.
Selection select(const Trace& trace, const SelectionText& text);

}  // namespace laggard::query
