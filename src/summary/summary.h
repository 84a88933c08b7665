// The exact part of a block: sums, ten-slowest lists and stalls. Leaves summarise their tiles and
// parents merge, so a summary's size does not grow with the ranks under it. Pure functions.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "model/block_shape.h"
#include "model/grid.h"
#include "model/limits.h"

namespace laggard {

struct RankValue {
  uint32_t rank = 0;
  int64_t ns = 0;

  bool operator==(const RankValue&) const = default;
};

// The order of the lists: largest first, ties to the lower rank.
inline bool slower(const RankValue& a, const RankValue& b) {
  return a.ns != b.ns ? a.ns > b.ns : a.rank < b.rank;
}

// The most work that one rank can have in one window: 73 years. Stored lists depend on it.
inline constexpr int64_t kMaxTallyNs = kMaxStepNs * kMaxWideBlockSteps;

// One region in one window or step, over all ranks.
struct Tally {
  __int128 sum_ns = 0;
  uint32_t listed = 0;  // Ten, or the rank count if that is less.
  std::array<RankValue, kSlowest> entries{};

  std::span<const RankValue> slowest() const { return {entries.data(), listed}; }
  int64_t max_ns() const { return entries[0].ns; }
  // Puts the entry in its place, if it is among the slowest.
  void enlist(RankValue entry) {
    if (listed == kSlowest && !slower(entry, entries.back())) return;
    if (listed < kSlowest) ++listed;
    size_t place = listed - 1;
    for (; place > 0 && slower(entry, entries[place - 1]); --place)
      entries[place] = entries[place - 1];
    entries[place] = entry;
  }
  bool operator==(const Tally&) const = default;
};

// A tally for each region and one for total work, for each of a block's windows or saved steps.
class Tallies {
 public:
  Tallies() = default;
  Tallies(size_t planes, size_t regions) : regions_(regions), cells_(planes * (regions + 1)) {}

  size_t planes() const { return cells_.size() / (regions_ + 1); }
  size_t regions() const { return regions_; }
  Tally& at(size_t plane, size_t region) { return cells_[plane * (regions_ + 1) + region]; }
  const Tally& at(size_t plane, size_t region) const {
    return cells_[plane * (regions_ + 1) + region];
  }
  Tally& total_work(size_t plane) { return at(plane, regions_); }
  const Tally& total_work(size_t plane) const { return at(plane, regions_); }
  // The plane's largest value that a process recorded, which its tolerances are a share of.
  int64_t max_ns(const BlockShape& shape, size_t plane) const;

  bool operator==(const Tallies&) const = default;

 private:
  size_t regions_ = 0;
  std::vector<Tally> cells_;
};

// One process took far longer in a work region, in one step, than in the block's other steps.
struct Stall {
  uint64_t step = 0;
  uint32_t rank = 0;
  uint32_t region = 0;       // A place in the block's regions.
  int64_t ns = 0;            // Exact.
  int64_t usual_ns = 0;      // Estimated from that process's neighbouring steps.
  int64_t elsewhere_ns = 0;  // The estimated excess in other regions that stalled with it.
  // It is brief, and its process is as slow at other times. Only the writers know: it is not
  // stored.
  bool recurs = false;

  int64_t excess_ns() const { return ns - usual_ns + elsewhere_ns; }
  auto stored() const { return std::tie(step, rank, region, ns, usual_ns, elsewhere_ns); }
  bool operator==(const Stall& other) const { return stored() == other.stored(); }
  auto operator<=>(const Stall& other) const { return stored() <=> other.stored(); }
};

// The most stalls that a block keeps. The mildest make way.
uint32_t stall_limit(const BlockShape& shape);

// A block's counts take the place of regions here, and their numbers that of nanoseconds. Total
// work is unused. Neither has planes if the block has no counts.
struct CountTallies {
  Tallies windows;
  Tallies steps;  // As in Summary.

  const Tallies& finest() const { return steps.planes() > 0 ? steps : windows; }
  bool operator==(const CountTallies&) const = default;
};

struct Summary {
  Tallies windows;
  Tallies steps;  // Has planes only if the block is widened and keeps its step lists.
  // By step, rank and region. They are found for each step, widened or not.
  std::vector<Stall> stalls;
  bool stalls_dropped = false;  // There were more than it has room for.
  uint32_t most_stalls = 0;     // stall_limit() of the block.
  CountTallies counts{};

  // Those of the steps if the block has them, and else those of its windows.
  const Tallies& finest() const { return steps.planes() > 0 ? steps : windows; }
  bool operator==(const Summary&) const = default;
};

// `windows` has a plane for each window. If they are widened, that leaves out all about their
// steps.
Summary summarize_tile(const BlockShape& shape, const GridSource& windows);
// The same for a grid of counts.
Tallies tally_counts(const GridSource& counts);
// Adds what a widened block keeps of its steps, from the same ranks' summary at full detail.
void add_steps(const BlockShape& shape, const Summary& full_detail, Summary& widened);
// The two must cover different ranks.
void merge_summary(const BlockShape& shape, Summary& into, const Summary& other);
// The same for all but the last of several. It leaves the choice among the stalls to that one.
void add_summary(Summary& into, const Summary& other);

// The quick form that travels between aggregators. Unpacking throws Error on malformed bytes.
std::string pack_summary(const Summary& summary);
Summary unpack_summary(const BlockShape& shape, std::string_view bytes);

// The small form that is stored, for a summary of all ranks. Decoding throws Error likewise.
std::string encode_summary(const BlockShape& shape, const Summary& summary);
Summary decode_summary(const BlockShape& shape, std::string_view bytes);

}  // namespace laggard
