// The layers from which pictures are painted. A sketch is what a block says without a tile being
// decoded, and a plane is one decoded tile. Pure functions of a block.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <tuple>
#include <vector>

#include "analysis/series/load.h"
#include "codec/codec.h"
#include "model/rough_ns.h"
#include "view/decoding.h"

namespace laggard::view {

// For means that are themselves good to a percent or so.
using RoughTimes = std::vector<RoughNs>;

// The error of a figure for which the trace promises nothing. That of an exact one is zero.
inline constexpr float kUnbounded = std::numeric_limits<float>::infinity();

// The figures of a window or of a single step. Small, because a run may have millions.
struct Listing {
  StepRange steps;
  analysis::Load load;
  float waits_ns = 0;  // The mean rank's, in all waits together.
  // The most by which a rank's decoded time in one of these steps is off.
  float error_ns = kUnbounded;

  // So that widened windows and single steps share one scale.
  double per_step(double ns) const { return ns / static_cast<double>(steps.count); }
};

// Listings in order of step, each with its slowest ranks.
class Listings {
 public:
  struct Entry {
    uint32_t rank = 0;
    float ns = 0;
  };

  Listings() = default;
  // `stored` says that the sums and lists are the trace's own, and not from decoded values.
  Listings(size_t count, size_t entries_each, bool stored);

  void add(const Listing& listing, const Tally& tally);

  std::span<const Listing> all() const { return listings_; }
  std::span<const Entry> slowest(size_t place) const {
    return std::span(entries_).subspan(place * entries_each_, entries_each_);
  }
  // The most by which the mean, or a listed rank's time, is off in one step of that listing.
  float listed_error_ns(size_t place) const {
    return stored_ && listings_[place].steps.count == 1 ? 0 : listings_[place].error_ns;
  }
  // The places of those that overlap `steps`.
  Range<size_t> overlapping(StepRange steps) const;
  size_t bytes() const;

 private:
  std::vector<Listing> listings_;
  std::vector<Entry> entries_;
  size_t entries_each_ = 0;
  bool stored_ = false;
};

// The loads of total work and then of each column, summed over some listings.
using Totals = std::vector<analysis::Load>;

// One series in one block.
struct Sketch {
  Listings windows;
  Listings steps;             // Empty unless the block is widened and keeps its step lists.
  std::vector<Stall> stalls;  // A region's entries in the index, for their exact values.
  Totals totals;              // Over all of finest(), for the columns that were known so far.
  // A codec::Overview, of the ranks that are present, unless the lists hold every rank.
  std::vector<RankRange> neighbours;
  RoughTimes means;
  // If they do, the sketch of all ranks' total work has each rank's sum in each of those columns.
  Grid rank_sums;

  const Listings& finest() const { return steps.all().empty() ? windows : steps; }
  size_t bytes() const;
};

// What a plane holds of its series.
struct Content {
  Depth depth = Depth::kValues;
  // With a count, the plane has a line for each window. It holds that count in one step, or else
  // the series' time for each unit of it.
  std::optional<size_t> count{};
  bool per_unit = false;

  bool operator<(const Content& other) const {
    return std::tie(depth, count, per_unit) < std::tie(other.depth, other.count, other.per_unit);
  }
};

// One series in one block, for some ranks of one tile. It has either values or levels.
struct Plane {
  RankRange ranks;
  // A line for each of the finest listings. They have its bound.
  std::vector<float> ns{};
  RoughTimes levels{};
  std::vector<float> errors{};  // With a count, one for each value. A value may then be NaN.

  size_t bytes() const {
    return (ns.size() + errors.size()) * sizeof(float) + levels.size() * sizeof(RoughNs);
  }
};

// Over some of the block's finest listings.
Totals sum_totals(const query::Trace& trace, const query::Figures& figures, Scope scope,
                  const Listings& finest, Range<size_t> places);

// One plane: each rank's sum over some of a block's windows. The lists must hold every rank.
Grid sum_listed(const query::Trace& trace, const query::BlockReader& reader,
                std::bitset<kMaxBlockWindows> planes);

Sketch make_sketch(const query::Trace& trace, size_t block, Series series, Scope scope);
// `ranks` lie in one tile of the reader's block.
Plane make_plane(const query::Trace& trace, const query::BlockReader& reader, RankRange ranks,
                 Series series, const Content& content);

}  // namespace laggard::view
