#include "view/layers.h"

#include <algorithm>

#include "query/step_shares.h"

namespace laggard::view {
namespace {

std::vector<size_t> columns_of_kind(const query::Trace& trace, RegionKind kind) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < trace.regions().size(); ++column) {
    if (trace.regions()[column].kind == kind) columns.push_back(column);
  }
  return columns;
}

// The columns that add up to a series.
std::vector<size_t> columns_of(const query::Trace& trace, Series series) {
  return series ? std::vector{*series} : columns_of_kind(trace, RegionKind::kWork);
}

}  // namespace

void Listings::reserve(size_t count, size_t entries_each) {
  entries_each_ = entries_each;
  listings_.reserve(count);
  entries_.reserve(count * entries_each);
}

void Listings::add(const Listing& listing, const Tally& tally) {
  listings_.push_back(listing);
  for (const RankValue& entry : tally.slowest()) {
    entries_.push_back({entry.rank, static_cast<float>(entry.ns)});
  }
}

Range<size_t> Listings::overlapping(StepRange steps) const {
  const auto first = std::ranges::partition_point(
      listings_, [&](const Listing& listing) { return listing.steps.end() <= steps.first; });
  const auto end = std::partition_point(first, listings_.end(), [&](const Listing& listing) {
    return listing.steps.first < steps.end();
  });
  return {static_cast<size_t>(first - listings_.begin()), static_cast<size_t>(end - first)};
}

size_t Listings::bytes() const {
  return listings_.size() * sizeof(Listing) + entries_.size() * sizeof(Entry);
}

size_t Sketch::bytes() const {
  return sizeof(Sketch) + windows.bytes() + steps.bytes() + stalls.size() * sizeof(Stall) +
         totals.size() * sizeof(analysis::Load) + overview.mean_ns.size() * sizeof(float) +
         overview.groups.size() * sizeof(RankRange);
}

Totals sum_totals(const query::Trace& trace, const query::Figures& figures, Range<size_t> places) {
  const Tallies& finest = figures.finest();
  Totals totals(trace.regions().size() + 1);
  for (size_t place = places.first; place < places.end(); ++place) {
    totals[0] += load_of(figures, finest.total_work(place));
    for (size_t region = 0; region < finest.regions(); ++region) {
      totals[1 + figures.reader().block().columns[region]] +=
          load_of(figures, finest.at(place, region));
    }
  }
  return totals;
}

Sketch make_sketch(const query::Trace& trace, size_t block, Series series, Scope scope) {
  const query::Figures figures(trace, block, scope);
  const query::BlockReader& reader = figures.reader();
  const Summary& summary = figures.summary();
  const std::vector<size_t> waits = columns_of_kind(trace, RegionKind::kWait);
  const auto list = [&](const Tallies& tallies, bool of_windows) {
    Listings listings;
    listings.reserve(tallies.planes(), std::min(kSlowest, figures.ranks()));
    for (size_t place = 0; place < tallies.planes(); ++place) {
      const Tally& tally = figures.tally(tallies, place, series);
      Listing listing{of_windows ? reader.block().shape.windows[place]
                                 : StepRange{reader.block().times[place].step, 1},
                      load_of(figures, tally)};
      for (const size_t wait : waits) {
        listing.waits_ns +=
            static_cast<float>(load_of(figures, figures.tally(tallies, place, wait)).mean_ns);
      }
      if (of_windows) {
        // Nobody outside the trace's list can exceed its last entry, and ranks inside it are exact.
        const int64_t most_ns = scope ? INT64_MAX : tally.slowest().back().ns;
        listing.error_ns = static_cast<float>(
            listing.per_step(std::min(figures.tolerance_ns(place, series), most_ns)));
      }
      listings.add(listing, tally);
    }
    return listings;
  };

  Sketch sketch;
  sketch.windows = list(summary.windows, true);
  sketch.steps = list(summary.steps, false);
  for (Stall stall : summary.stalls) {
    stall.region = reader.block().columns[stall.region];
    if (series == kTotalWork || series == stall.region) sketch.stalls.push_back(stall);
  }
  sketch.totals = sum_totals(trace, figures, {0, sketch.finest().all().size()});
  if (!query::lists_hold_every_rank(trace)) {
    sketch.overview = series ? reader.overview(*series) : reader.total_work_overview();
  }
  return sketch;
}

Plane make_plane(const query::Trace& trace, const query::BlockReader& reader, const Grid& decoded,
                 Series series, Depth depth) {
  const RankRange ranks = decoded.ranks();
  const bool share_out = depth == Depth::kValues && reader.summary().steps.planes() > 0;
  const size_t lines = share_out ? reader.summary().steps.planes() : decoded.windows();
  std::vector<int64_t> sums(lines * ranks.count);
  const auto add = [&](size_t line, std::span<const int64_t> ns) {
    int64_t* into = &sums[line * ranks.count];
    std::transform(ns.begin(), ns.end(), into, into, std::plus());
  };
  std::vector<int64_t> step_ns(ranks.count);
  for (const size_t column : columns_of(trace, series)) {
    for (size_t line = 0; !share_out && line < lines; ++line) add(line, decoded.line(line, column));
    if (!share_out) continue;
    for (const query::Window& window : trace.windows(reader.block().steps())) {
      if (!window.saved()) continue;
      const query::StepShares shares(reader, window, column);
      for (uint64_t i = 0; i < window.steps.count; ++i) {
        shares.share_out(window.steps.first + i, ranks, decoded.line(window.plane, column),
                         step_ns);
        add(window.step_plane + i, step_ns);
      }
    }
  }
  return {{sums.begin(), sums.end()}};
}

Plane levels_of(const query::BlockReader& reader, const Plane& values, size_t ranks) {
  const auto steps = static_cast<double>(reader.block().shape.saved_steps());
  std::vector<double> means(ranks);
  for (size_t first = 0; first < values.ns.size(); first += ranks) {
    for (size_t i = 0; i < ranks; ++i) means[i] += values.ns[first + i] / steps;
  }
  return {{means.begin(), means.end()}};
}

}  // namespace laggard::view
