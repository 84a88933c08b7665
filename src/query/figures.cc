#include "query/figures.h"

#include <algorithm>
#include <array>
#include <functional>
#include <mutex>

#include "model/sequences.h"
#include "query/parallel.h"
#include "query/selection.h"
#include "query/step_shares.h"

namespace laggard::query {
namespace {

void add(Tally& tally, RankValue entry) {
  tally.sum_ns += entry.ns;
  tally.enlist(entry);
}

Summary empty_like(const Summary& whole) {
  Summary summary;
  summary.windows = Tallies(whole.windows.planes(), whole.windows.regions());
  summary.steps = Tallies(whole.steps.planes(), whole.steps.regions());
  return summary;
}

// Calls `visit(own, other)` for each pair of tallies.
template <typename Visit>
void for_each_pair(Summary& own, const Summary& other, Visit visit) {
  for (Tallies Summary::*part : {&Summary::windows, &Summary::steps}) {
    for (size_t place = 0; place < (own.*part).planes(); ++place) {
      for (size_t region = 0; region <= (own.*part).regions(); ++region) {
        visit((own.*part).at(place, region), (other.*part).at(place, region));
      }
    }
  }
}

// Tallies the members that lie in one tile.
Summary tally_tile(const Trace& trace, const BlockReader& reader, const Selection& members,
                   uint32_t tile) {
  const Block& block = reader.block();
  const RankRange all = block.shape.tiling.ranks_of({0, tile});
  const std::vector<uint32_t> ranks = rank_list(overlap(members.ranks, {all}));
  const TileSelection whole = {{block.columns.begin(), block.columns.end()}};
  Summary part = empty_like(reader.summary());
  for (Tallies* tallies : {&part.windows, &part.steps}) {
    if (tallies->planes() == 0) continue;
    const auto add_members = [&](Tally& tally, size_t plane, std::span<const int64_t> ns) {
      const uint64_t step =
          tallies == &part.steps ? block.times[plane].step : block.shape.windows[plane].first;
      // An absent rank is exactly zero, whatever it decodes as.
      for (const uint32_t rank : ranks)
        add(tally, {rank, trace.presence().has(rank, step) ? ns[rank - all.first] : 0});
    };
    Grid work(tallies->planes(), 1, all);
    const auto take = [&](size_t plane, size_t column, std::span<const int64_t> ns) {
      const size_t region = block.region_of(column).value_or(0);
      add_members(tallies->at(plane, region), plane, ns);
      if (trace.regions()[column].kind == RegionKind::kWork)
        std::ranges::transform(work.line(plane, 0), ns, work.line(plane, 0).begin(), std::plus());
    };
    tallies == &part.steps ? decode_steps(reader, tile, whole, take)
                           : reader.decode_lines(tile, whole, take);
    for (size_t plane = 0; plane < tallies->planes(); ++plane)
      add_members(tallies->total_work(plane), plane, work.line(plane, 0));
  }
  return part;
}

// The sums of total work are exact. Its lists are too if they hold every rank, and else they are
// those of `decoded`.
void settle_totals(const Trace& trace, const Block& block, const Summary& decoded,
                   Summary& summary) {
  for (Tallies Summary::*part : {&Summary::windows, &Summary::steps}) {
    Tallies& tallies = summary.*part;
    for (size_t plane = 0; plane < tallies.planes(); ++plane) {
      Tally total = lists_hold_every_rank(trace) ? Tally() : (decoded.*part).total_work(plane);
      total.sum_ns = 0;
      std::array<int64_t, kSlowest> own_ns{};
      for (size_t region = 0; region < tallies.regions(); ++region) {
        if (trace.regions()[block.columns[region]].kind != RegionKind::kWork) continue;
        total.sum_ns += tallies.at(plane, region).sum_ns;
        for (const auto [rank, ns] : tallies.at(plane, region).slowest()) {
          if (rank < kSlowest) own_ns[rank] += ns;
        }
      }
      if (lists_hold_every_rank(trace)) {
        for (const RankValue& entry : tallies.total_work(plane).slowest())
          total.enlist({entry.rank, own_ns[entry.rank]});
      }
      tallies.total_work(plane) = total;
    }
  }
}

Summary summarize_group(const Trace& trace, const BlockReader& reader, const Selection& members) {
  Summary summary = empty_like(reader.summary());
  std::ranges::copy_if(reader.summary().stalls, std::back_inserter(summary.stalls),
                       [&](const Stall& stall) { return members.has_rank(stall.rank); });
  if (lists_hold_every_rank(trace)) {
    for_each_pair(summary, reader.summary(), [&](Tally& own, const Tally& whole) {
      for (const RankValue& entry : whole.slowest()) {
        if (members.has_rank(entry.rank)) add(own, entry);
      }
    });
    return summary;
  }
  const std::vector<uint32_t> tiles = members.tiles(trace.tiling());
  std::mutex mutex;
  parallel_for(tiles.size(), [&](size_t i) {
    const Summary part = tally_tile(trace, reader, members, tiles[i]);
    const std::scoped_lock lock(mutex);
    for_each_pair(summary, part, [](Tally& own, const Tally& other) {
      own.sum_ns += other.sum_ns;
      for (const RankValue& entry : other.slowest()) own.enlist(entry);
    });
  });
  return summary;
}

}  // namespace

Summary settled_summary(const Trace& trace, size_t block) {
  return trace.has_outdated_totals(block) ? Figures(trace, block, {}).summary()
                                          : read_summary(trace, block);
}

Figures::Figures(const Trace& trace, size_t block, std::optional<size_t> group)
    : trace_(trace),
      reader_(trace, block),
      ranks_(trace.ranks()),
      decodes_totals_(trace.has_outdated_totals(block) && !lists_hold_every_rank(trace)) {
  Selection members{.ranks = {{0, trace.ranks()}}, .columns = {}};
  if (group) {
    members = {.ranks = trace.groups()[*group].ranks, .columns = {}};
    ranks_ = count_of(members.ranks);
  }
  const bool is_outdated = trace.has_outdated_totals(block);
  if (group || is_outdated) worked_out_ = summarize_group(trace, reader_, members);
  if (is_outdated) {
    const Summary decoded = *worked_out_;
    if (!group) worked_out_ = reader_.summary();
    settle_totals(trace, reader_.block(), decoded, *worked_out_);
  }
  for (const RankRange ranks : members.ranks) {
    for (uint32_t rank = ranks.first; rank < ranks.end() && all_zero_.listed < kSlowest; ++rank) {
      all_zero_.enlist({rank, 0});
    }
  }
}

const Tally& Figures::tally(const Tallies& tallies, size_t place,
                            std::optional<size_t> column) const {
  if (!column) return tallies.total_work(place);
  const std::optional<size_t> region = reader_.block().region_of(*column);
  return region ? tallies.at(place, *region) : all_zero_;
}

int64_t Figures::tolerance_ns(size_t window, std::optional<size_t> column) const {
  const Block& block = reader_.block();
  if (column && block.may_have_folded(*column)) return reader_.tolerance_ns(window, *column);
  if (lists_hold_every_rank(trace_)) return 0;
  if (column) return reader_.tolerance_ns(window, *column);
  return sum_of(trace_.columns_of_kind(RegionKind::kWork), [&](size_t work) {
    return block.region_of(work) ? reader_.tolerance_ns(window, work) : 0;
  });
}

}  // namespace laggard::query
