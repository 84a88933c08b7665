#include "query/figures.h"

#include <algorithm>
#include <functional>
#include <mutex>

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
class TileTallier {
 public:
  TileTallier(const BlockReader& reader, const Selection& members, uint32_t tile)
      : reader_(reader),
        tile_(tile),
        all_(reader.block().shape.tiling.ranks_of({0, tile})),
        part_(empty_like(reader.summary())) {
    for (uint32_t rank = all_.first; rank < all_.end(); ++rank) {
      if (members.has_rank(rank)) ranks_.push_back(rank);
    }
  }

  Summary tally() && {
    Grid windows_work(part_.windows.planes(), 1, all_);
    Grid steps_work(part_.steps.planes(), 1, all_);
    const std::vector<uint32_t>& columns = reader_.block().columns;
    const TileSelection all = {{columns.begin(), columns.end()}};
    reader_.decode_lines(
        tile_, all, std::bind_front(&TileTallier::add_line, this, &part_.windows, &windows_work));
    if (part_.steps.planes() > 0) {
      decode_steps(reader_, tile_, all,
                   std::bind_front(&TileTallier::add_line, this, &part_.steps, &steps_work));
    }
    add_work(part_.windows, windows_work);
    add_work(part_.steps, steps_work);
    return std::move(part_);
  }

 private:
  void add_members(Tally& tally, std::span<const int64_t> ns) const {
    for (const uint32_t rank : ranks_) add(tally, {rank, ns[rank - all_.first]});
  }

  void add_line(Tallies* tallies, Grid* work, size_t place, size_t column,
                std::span<const int64_t> ns) const {
    const size_t region = reader_.block().region_of(column).value_or(0);
    add_members(tallies->at(place, region), ns);
    if (reader_.block().shape.regions[region].kind != RegionKind::kWork) return;
    std::ranges::transform(work->line(place, 0), ns, work->line(place, 0).begin(), std::plus());
  }

  void add_work(Tallies& tallies, const Grid& work) const {
    for (size_t place = 0; place < tallies.planes(); ++place) {
      add_members(tallies.total_work(place), work.line(place, 0));
    }
  }

  const BlockReader& reader_;
  const uint32_t tile_;
  const RankRange all_;
  std::vector<uint32_t> ranks_;
  Summary part_;
};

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
    const Summary part = TileTallier(reader, members, tiles[i]).tally();
    const std::scoped_lock lock(mutex);
    for_each_pair(summary, part, [](Tally& own, const Tally& other) {
      own.sum_ns += other.sum_ns;
      for (const RankValue& entry : other.slowest()) own.enlist(entry);
    });
  });
  return summary;
}

}  // namespace

Figures::Figures(const Trace& trace, size_t block, std::optional<size_t> group)
    : trace_(trace), reader_(trace, block), ranks_(trace.ranks()) {
  Selection members{.ranks = {{0, trace.ranks()}}, .columns = {}};
  if (group) {
    members = {.ranks = trace.groups()[*group].ranks, .columns = {}};
    ranks_ = count_of(members.ranks);
    of_group_ = summarize_group(trace, reader_, members);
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
  if (lists_hold_every_rank(trace_)) return 0;
  if (column) return reader_.tolerance_ns(window, *column);
  int64_t sum_ns = 0;
  for (size_t work = 0; work < trace_.regions().size(); ++work) {
    if (trace_.regions()[work].kind == RegionKind::kWork)
      sum_ns += reader_.tolerance_ns(window, work);
  }
  return sum_ns;
}

// A window's slowest rank need not be that of any step, so its figure is only the least that the
// steps' can add up to. At the most, each step had a rank that took as long as the whole window.
Interval Figures::imbalance_ns(size_t place, std::optional<size_t> column) const {
  const Block& block = reader_.block();
  const bool by_step = summary().steps.planes() > 0;
  const double steps = by_step ? 1 : block.shape.windows[place].count;
  double error_ns = 0;
  for (const size_t part :
       column ? std::vector{*column} : trace_.columns_of_kind(RegionKind::kWork)) {
    if (!of_group_ || lists_hold_every_rank(trace_)) break;
    error_ns += by_step
                    ? reader_.step_tolerance_ns(place, part)
                          .value_or(reader_.tally(reader_.summary().steps, place, part).max_ns())
                    : reader_.tolerance_ns(place, part);
  }
  const Tally& own = tally(finest(), place, column);
  const auto sum_ns = static_cast<double>(own.sum_ns);
  const double max_ns = own.max_ns(), mean_ns = sum_ns / ranks_;
  const double most_ns = std::min(steps * (max_ns + error_ns), sum_ns + ranks_ * error_ns);
  return {std::max(max_ns - mean_ns - 2 * error_ns, 0.0), most_ns - mean_ns + error_ns};
}

}  // namespace laggard::query
