#include "query/figures.h"

#include <algorithm>
#include <mutex>

#include "query/borrowed_grid.h"
#include "query/parallel.h"
#include "query/selection.h"
#include "query/step_shares.h"

namespace laggard::query {
namespace {

void enlist(Tally& tally, RankValue entry) {
  if (tally.listed == kSlowest && !slower(entry, tally.entries.back())) return;
  tally.listed = std::min(tally.listed + 1, kSlowest);
  auto place = tally.entries.begin() + tally.listed - 1;
  for (; place != tally.entries.begin() && slower(entry, place[-1]); --place) *place = place[-1];
  *place = entry;
}

void add(Tally& tally, RankValue entry) {
  tally.sum_ns += entry.ns;
  enlist(tally, entry);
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

// Tallies the members that lie in one decoded tile.
class TileTallier {
 public:
  TileTallier(const Trace& trace, const BlockReader& reader, const Selection& members,
              const Grid& tile)
      : trace_(trace), reader_(reader), tile_(tile), part_(empty_like(reader.summary())) {
    for (uint32_t rank = tile.ranks().first; rank < tile.ranks().end(); ++rank) {
      if (members.has_rank(rank)) ranks_.push_back(rank);
    }
  }

  Summary tally() {
    for (const Window& window : trace_.windows(reader_.block().steps())) {
      if (!window.saved()) continue;
      tally_lines(part_.windows, window.plane, [&](size_t region) { return line(window, region); });
      if (part_.steps.planes() > 0) tally_steps(window);
    }
    return std::move(part_);
  }

 private:
  std::span<const int64_t> line(const Window& window, size_t region) const {
    return tile_.line(window.plane, reader_.block().columns[region]);
  }

  void tally_steps(const Window& window) {
    std::vector<StepShares> shares;
    for (const uint32_t column : reader_.block().columns)
      shares.emplace_back(reader_, window, column);
    std::vector<int64_t> ns(tile_.ranks().count);
    for (uint64_t i = 0; i < window.steps.count; ++i) {
      tally_lines(part_.steps, window.step_plane + i, [&](size_t region) {
        shares[region].share_out(window.steps.first + i, tile_.ranks(), line(window, region), ns);
        return std::span<const int64_t>(ns);
      });
    }
  }

  template <typename LineOf>
  void tally_lines(Tallies& tallies, size_t place, LineOf line_of) {
    std::vector<int64_t> work_ns(ranks_.size());
    for (size_t region = 0; region < tallies.regions(); ++region) {
      const std::span<const int64_t> ns = line_of(region);
      const bool is_work = reader_.block().shape.regions[region].kind == RegionKind::kWork;
      for (size_t i = 0; i < ranks_.size(); ++i) {
        const int64_t value = ns[ranks_[i] - tile_.ranks().first];
        add(tallies.at(place, region), {ranks_[i], value});
        work_ns[i] += is_work ? value : 0;
      }
    }
    for (size_t i = 0; i < ranks_.size(); ++i)
      add(tallies.total_work(place), {ranks_[i], work_ns[i]});
  }

  const Trace& trace_;
  const BlockReader& reader_;
  const Grid& tile_;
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
    with_tile(trace, reader, tiles[i], [&](const Grid& tile) {
      const Summary part = TileTallier(trace, reader, members, tile).tally();
      const std::scoped_lock lock(mutex);
      for_each_pair(summary, part, [](Tally& own, const Tally& other) {
        own.sum_ns += other.sum_ns;
        for (const RankValue& entry : other.slowest()) enlist(own, entry);
      });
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
      enlist(all_zero_, {rank, 0});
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

}  // namespace laggard::query
