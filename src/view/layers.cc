#include "view/layers.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/sequences.h"
#include "query/means.h"
#include "query/step_shares.h"

namespace laggard::view {
namespace {

// A count that is not this many times its own error would make a rank's time for each unit mostly
// noise, and the worst value in a cell would be that noise. Above it, the count's error moves that
// time by under a third, so a rank that is twice as slow still lies above every sound one.
constexpr float kLeastCountInErrors = 3;
// A step ends anywhere in its tick, which moves the time of so many by an eighth at most.
constexpr size_t kLeastTicks = 8;

// The columns that add up to a series.
std::vector<size_t> columns_of(const query::Trace& trace, Series series) {
  return series ? std::vector{*series} : trace.columns_of_kind(RegionKind::kWork);
}

// Of the sum of these columns. Empty if any of them is an estimate.
std::optional<int64_t> step_tolerance_ns(const query::BlockReader& reader, size_t step_plane,
                                         std::span<const size_t> columns) {
  int64_t sum_ns = 0;
  for (const size_t column : columns) {
    // In total work, what was folded is counted in its sum.
    if (columns.size() > 1 && reader.block().may_have_folded(column)) continue;
    const std::optional<int64_t> ns = reader.step_tolerance_ns(step_plane, column);
    if (!ns) return std::nullopt;
    sum_ns += *ns;
  }
  return sum_ns;
}

RoughTimes add_up_levels(const query::BlockReader& reader, uint32_t tile,
                         const query::TileSelection& part) {
  std::vector<double> sums(part.ranks.count);
  const bool has_levels = depth_for(reader.block(), Depth::kLevels) == Depth::kLevels;
  reader.decode_sums(tile, part, has_levels, [&](size_t, auto ns, double times) {
    const double share = times / reader.block().shape.saved_steps();
    for (size_t i = 0; i < sums.size(); ++i) sums[i] += share * static_cast<double>(ns[i]);
  });
  return {sums.begin(), sums.end()};
}

// Each window's mean step.
Plane plane_of_count(const query::BlockReader& reader, uint32_t tile, RankRange ranks,
                     size_t count) {
  const Grid counts = reader.decode_counts(tile);
  Plane plane{ranks};
  for (size_t window = 0; window < counts.windows(); ++window) {
    const auto steps = static_cast<double>(reader.block().shape.windows[window].count);
    const auto per_step = [&](int64_t n) {
      return static_cast<float>(static_cast<double>(n) / steps);
    };
    for (const int64_t n :
         counts.line(window, count).subspan(ranks.first - counts.ranks().first, ranks.count))
      plane.ns.push_back(per_step(n));
    plane.errors.resize(plane.ns.size(), per_step(reader.count_tolerance(window, count)));
    for (const RankValue& listed :
         reader.count_tally(reader.summary().counts.windows, window, count).slowest()) {
      if (ranks.contains(listed.rank))
        plane.errors[window * ranks.count + listed.rank - ranks.first] = 0;
    }
  }
  if (reader.block().may_lack_count(count)) {
    std::ranges::fill(plane.ns, NAN);
    std::ranges::fill(plane.errors, kUnbounded);
  }
  return plane;
}

// A tick has the count of the steps that ended in it, but the time of whatever ran. The two belong
// together only over a stretch from the end of one counted tick to that of a far later one. Gives
// each tick the sums of its stretch, and no count to a tick that is in none.
void add_up_stretches(std::span<double> times_ns, Plane& plane) {
  const size_t ranks = plane.ranks.count;
  for (size_t rank = 0; rank < ranks; ++rank) {
    std::vector<size_t> ends;  // Places in the plane.
    for (size_t i = rank; i < plane.ns.size(); i += ranks) {
      if (!(plane.ns[i] > plane.errors[i])) continue;
      // The last stretch grows until another can begin.
      if (ends.size() > 1 && ends.back() - ends.end()[-2] < kLeastTicks * ranks) ends.pop_back();
      ends.push_back(i);
    }
    if (ends.size() > 1 && ends.back() - ends.end()[-2] < kLeastTicks * ranks)
      ends.erase(ends.size() > 2 ? ends.end() - 2 : ends.begin());
    for (size_t i = rank; i < plane.ns.size(); i += ranks) {
      if (ends.size() < 2 || i <= ends.front() || i > ends.back()) plane.ns[i] = NAN;
    }
    for (size_t stretch = 1; stretch < ends.size(); ++stretch) {
      const auto ticks = boost::irange(ends[stretch - 1] + ranks, ends[stretch] + 1, ranks);
      const auto add_up = [&](auto& values) {
        const double all = std::accumulate(ticks.begin(), ticks.end(), 0.0,
                                           [&](double sum, size_t i) { return sum + values[i]; });
        for (const size_t i : ticks) values[i] = all;
      };
      add_up(times_ns);
      add_up(plane.ns);
      add_up(plane.errors);
    }
  }
}

// Replaces each count in the plane with the time for one unit of it.
void divide_times_by_count(const query::BlockReader& reader, uint32_t tile,
                           const query::TileSelection& part, bool times_are_exact, Plane& plane) {
  std::vector<double> step_ns(plane.ns.size());
  reader.decode_lines(tile, part, [&](size_t window, size_t, std::span<const int64_t> ns) {
    const auto steps = static_cast<double>(reader.block().shape.windows[window].count);
    for (size_t i = 0; i < ns.size(); ++i)
      step_ns[window * ns.size() + i] += static_cast<double>(ns[i]) / steps;
  });
  const bool in_ticks = reader.block().cut() == query::Cut::kClock;
  if (in_ticks) add_up_stretches(step_ns, plane);
  for (size_t i = 0; i < step_ns.size(); ++i) {
    const bool is_known = plane.ns[i] > kLeastCountInErrors * plane.errors[i];
    plane.ns[i] = is_known ? static_cast<float>(step_ns[i] / plane.ns[i]) : NAN;
    plane.errors[i] = times_are_exact && !in_ticks && plane.errors[i] == 0 ? 0 : kUnbounded;
  }
}

// The mean step of a widened window has no bound as the value of any one step.
Plane with_widened_as_estimates(Plane plane, const query::Block& block) {
  for (size_t i = 0; i < plane.errors.size(); ++i) {
    if (block.shape.windows[i / plane.ranks.count].count > 1) plane.errors[i] = kUnbounded;
  }
  return plane;
}

// The stored one of total work follows the kinds that the regions had in its block.
codec::Overview overview_of(const query::Trace& trace, const query::BlockReader& reader,
                            size_t block, Series series) {
  if (series) return reader.overview(*series);
  codec::Overview total = reader.total_work_overview();
  if (!trace.has_outdated_totals(block)) return total;
  std::ranges::fill(total.mean_ns, 0.0F);
  total.error_ns = 0;
  for (const size_t column : reader.block().columns) {
    if (trace.regions()[column].kind != RegionKind::kWork) continue;
    const codec::Overview own = reader.overview(column);
    std::ranges::transform(total.mean_ns, own.mean_ns, total.mean_ns.begin(), std::plus{});
    total.error_ns += own.error_ns;
  }
  return total;
}

// The stored means count an absent rank as zero.
void leave_out_absent(const query::Presence& presence, const Listings& windows,
                      codec::Overview& overview) {
  std::vector<float> scales(overview.groups.size(), 1);
  size_t departed = 0;
  for (size_t place = 0; place < windows.all().size(); ++place) {
    const uint64_t step = windows.all()[place].steps.first;
    const size_t now = std::ranges::upper_bound(presence.departures(), step, {}, &Departure::step) -
                       presence.departures().begin();
    for (size_t group = 0; now > 0 && group < scales.size(); ++group) {
      const RankRange ranks = overview.groups[group];
      if (now != departed) {
        const uint32_t present = std::max(count_of(presence.among({ranks}, step)), 1U);
        scales[group] = static_cast<float>(ranks.count) / static_cast<float>(present);
      }
      overview.mean_ns[place * scales.size() + group] *= scales[group];
    }
    departed = now;
  }
}

}  // namespace

Listings::Listings(size_t count, size_t entries_each, bool stored)
    : entries_each_(entries_each), stored_(stored) {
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
         totals.size() * sizeof(analysis::Load) + means.size() * sizeof(RoughNs) +
         neighbours.size() * sizeof(RankRange) +
         rank_sums.regions() * rank_sums.ranks().count * sizeof(int64_t);
}

Totals sum_totals(const query::Trace& trace, const query::Figures& figures, Scope scope,
                  const Listings& finest, Range<size_t> places) {
  const Tallies& tallies = figures.finest();
  Totals totals(trace.regions().size() + 1);
  for (size_t place = places.first; place < places.end(); ++place) {
    const double ranks =
        query::ranks_in_mean(trace, finest.all()[place].steps, scope, tallies, place);
    totals[0] += analysis::Load::of(tallies.total_work(place), ranks);
    for (size_t region = 0; region < tallies.regions(); ++region) {
      totals[1 + figures.reader().block().columns[region]] +=
          analysis::Load::of(tallies.at(place, region), ranks);
    }
  }
  return totals;
}

Grid sum_listed(const query::Trace& trace, const query::BlockReader& reader,
                std::bitset<kMaxBlockWindows> planes) {
  const Tallies& windows = reader.summary().windows;
  Grid sums(1, trace.regions().size(), {0, trace.ranks()});
  for (size_t plane = 0; plane < windows.planes(); ++plane) {
    for (size_t region = 0; planes[plane] && region < windows.regions(); ++region) {
      const std::span line = sums.line(0, reader.block().columns[region]);
      for (const auto [rank, ns] : windows.at(plane, region).slowest()) line[rank] += ns;
    }
  }
  return sums;
}

Sketch make_sketch(const query::Trace& trace, size_t block, Series series, Scope scope) {
  const query::Figures figures(trace, block, scope);
  const query::BlockReader& reader = figures.reader();
  const Summary& summary = figures.summary();
  const std::vector<size_t> waits = trace.columns_of_kind(RegionKind::kWait);
  const std::vector<size_t> columns = columns_of(trace, series);
  const bool inexact = series ? reader.block().may_have_folded(*series) : figures.decodes_totals();
  const bool sampled = is_sampled(trace, series);
  const auto list = [&](const Tallies& tallies, bool of_windows) {
    Listings listings(tallies.planes(), std::min(kSlowest, figures.ranks()),
                      is_exact(trace, scope) && !inexact && !sampled);
    for (size_t place = 0; place < tallies.planes(); ++place) {
      const Tally& tally = figures.tally(tallies, place, series);
      const StepRange steps = of_windows ? reader.block().shape.windows[place]
                                         : StepRange{reader.block().times[place].step, 1};
      const double ranks = query::ranks_in_mean(trace, steps, scope, tallies, place);
      Listing listing{steps, analysis::Load::of(tally, ranks)};
      for (const size_t wait : waits) {
        listing.waits_ns += static_cast<float>(figures.tally(tallies, place, wait).sum_ns / ranks);
      }
      if (&tallies == &figures.finest() && listing.steps.count == 1 && !sampled) {
        // Nobody outside the trace's list can exceed its last entry, and ranks inside it are exact.
        const int64_t most_ns = scope || inexact ? INT64_MAX : tally.slowest().back().ns;
        const std::optional<int64_t> ns = of_windows ? figures.tolerance_ns(place, series)
                                                     : step_tolerance_ns(reader, place, columns);
        if (ns) listing.error_ns = static_cast<float>(std::min(*ns, most_ns));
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
    if (series == stall.region) sketch.stalls.push_back(stall);
  }
  sketch.totals =
      sum_totals(trace, figures, scope, sketch.finest(), {0, sketch.finest().all().size()});
  if (!query::lists_hold_every_rank(trace)) {
    codec::Overview overview = overview_of(trace, reader, block, series);
    leave_out_absent(trace.presence(), sketch.windows, overview);
    sketch.neighbours = std::move(overview.groups);
    sketch.means = RoughTimes(overview.mean_ns.begin(), overview.mean_ns.end());
  } else if (series == kTotalWork && scope == kAllRanks) {
    sketch.rank_sums = sum_listed(trace, reader, ~std::bitset<kMaxBlockWindows>());
  }
  return sketch;
}

Plane make_plane(const query::Trace& trace, const query::BlockReader& reader, RankRange ranks,
                 Series series, const Content& content) {
  const uint32_t tile = trace.tiling().tile_of(ranks.first);
  const query::TileSelection part{.columns = columns_of(trace, series), .ranks = ranks};
  if (content.count) {
    Plane plane = plane_of_count(reader, tile, ranks, *content.count);
    const bool times_are_exact = query::lists_hold_every_rank(trace) &&
                                 !is_sampled(trace, series) && !reader.block().folds();
    if (content.per_unit) divide_times_by_count(reader, tile, part, times_are_exact, plane);
    return with_widened_as_estimates(std::move(plane), reader.block());
  }
  if (content.depth == Depth::kLevels) {
    return {.ranks = ranks, .levels = add_up_levels(reader, tile, part)};
  }
  const Grid sums = query::add_up_finest(reader, tile, part);
  Plane plane{ranks, std::vector<float>(sums.windows() * ranks.count)};
  for (size_t line = 0; line < sums.windows(); ++line) {
    std::ranges::copy(sums.line(line, 0), &plane.ns[line * ranks.count]);
  }
  return plane;
}

}  // namespace laggard::view
