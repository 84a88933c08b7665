#include "view/profile.h"

#include <algorithm>
#include <bitset>
#include <mutex>
#include <numeric>

#include "format/record.h"
#include "model/sequences.h"
#include "query/parallel.h"
#include "query/selection.h"
#include "view/decoding.h"

namespace laggard::view {
namespace {

// Up to this cost a profile is from every value, and has certain bounds: about half a second.
constexpr double kBoundedCost = 8e8;

// Whose values a profile needs.
struct Cast {
  query::Selection own;
  query::Selection peers;  // No ranks if they are all the others, whom the exact sums give.
  bool everyone = false;   // Then the exact sums say it all.
  std::vector<RankRange> peer_ranks;
  std::vector<uint32_t> tiles;

  Cast(const query::Trace& trace, const std::vector<RankRange>& ranks)
      : peer_ranks(peers_of(trace, ranks)) {
    own.ranks = ranks;
    peers.ranks = peer_ranks;
    if (own.rank_count() + peers.rank_count() == trace.ranks()) peers.ranks.clear();
    everyone = own.rank_count() == trace.ranks();
    if (everyone) return;
    std::ranges::set_union(own.tiles(trace.tiling()), peers.tiles(trace.tiling()),
                           std::back_inserter(tiles));
  }
};

// `line` has a value for each of `ranks`.
double time_of(const query::Selection& who, RankRange ranks, std::span<const int64_t> line) {
  double sum = 0;
  for (auto range = std::ranges::upper_bound(who.ranks, ranks.first, {}, &RankRange::end);
       range != who.ranks.end() && range->first < ranks.end(); ++range) {
    const RankRange part = range->within(ranks);
    for (const int64_t ns : line.subspan(part.first - ranks.first, part.count)) {
      sum += static_cast<double>(ns);
    }
  }
  return sum;
}

// Turns sums over ranks into the means of those that ran in these steps.
Profile averaged(Profile sums, const query::Trace& trace, const Cast& cast, StepRange steps) {
  const double all = trace.mean_running(steps);
  const double own = trace.mean_running_among(cast.own.ranks, steps);
  const double peers = trace.mean_running_among(cast.peer_ranks, steps);
  for (RegionShare& share : sums.regions) {
    if (cast.peers.ranks.empty())
      share.peers_ns = peers > 0 ? std::max(0.0, share.mean_ns - share.ns) : 0;
    share.peers_ns /= std::max(1.0, peers);
    share.ns /= std::max(1.0, own);
    share.error_ns /= std::max(1.0, own);
    share.mean_ns /= all;
  }
  return sums;
}

// From sum_listed(). Its times are sums over the ranks.
Profile exact_share(const Cast& cast, const Grid& rank_sums, uint64_t saved_steps) {
  Profile part;
  part.saved_steps = saved_steps;
  for (size_t column = 0; column < rank_sums.regions(); ++column) {
    const std::span<const int64_t> line = rank_sums.line(0, column);
    part.regions.push_back({.ns = time_of(cast.own, rank_sums.ranks(), line),
                            .peers_ns = time_of(cast.peers, rank_sums.ranks(), line),
                            .mean_ns = std::accumulate(line.begin(), line.end(), 0.0)});
  }
  return part;
}

// Likewise, from the block itself.
Profile sum_windows(const query::Trace& trace, const query::BlockReader& reader, const Cast& cast,
                    std::span<const query::Window> windows, Depth depth) {
  Profile part;
  part.regions.resize(trace.regions().size());
  std::bitset<kMaxBlockWindows> planes;
  for (const query::Window& window : windows) {
    if (!window.saved()) continue;
    part.saved_steps += window.steps.count;
    planes.set(window.plane);
    for (size_t column = 0; column < part.regions.size(); ++column) {
      const Tally& tally = reader.tally(reader.summary().windows, window.plane, column);
      const auto is_own = [&](const RankValue& of) { return cast.own.has_rank(of.rank); };
      size_t inexact = cast.own.rank_count();
      if (!reader.block().may_have_folded(column))
        inexact -= cast.everyone ? inexact : std::ranges::count_if(tally.slowest(), is_own);
      RegionShare& share = part.regions[column];
      share.error_ns += static_cast<double>(inexact) * reader.tolerance_ns(window.plane, column);
      share.mean_ns += static_cast<double>(tally.sum_ns);
      if (cast.everyone) share.ns = share.mean_ns;
    }
  }
  if (query::lists_hold_every_rank(trace)) {
    Profile listed = exact_share(cast, sum_listed(trace, reader, planes), part.saved_steps);
    for (size_t column = 0; column < part.regions.size(); ++column)
      listed.regions[column].error_ns = part.regions[column].error_ns;
    return listed;
  }
  part.estimated = depth == Depth::kLevels && !cast.everyone;
  const std::vector<uint32_t>& columns = reader.block().columns;
  // An absent rank has no time, whatever it decodes as.
  const auto present = [&](const query::Selection& who) {
    return query::Selection{.ranks = trace.presence().among(who.ranks, windows[0].steps.first),
                            .columns = {}};
  };
  const query::Selection own = present(cast.own);
  const query::Selection peers = present(cast.peers);
  std::mutex mutex;
  query::parallel_for(cast.tiles.size(), [&](size_t i) {
    RankRange ranks = trace.tiling().ranks_of({0, cast.tiles[i]});
    if (cast.peers.ranks.empty()) ranks = cast.own.span_in(ranks);
    const auto add_line = [&](size_t column, std::span<const int64_t> ns, double times) {
      const double own_ns = time_of(own, ranks, ns);
      const double peers_ns = time_of(peers, ranks, ns);
      const std::scoped_lock lock(mutex);
      part.regions[column].ns += times * own_ns;
      part.regions[column].peers_ns += times * peers_ns;
    };
    reader.decode_sums(cast.tiles[i], {{columns.begin(), columns.end()}, planes, ranks},
                       part.estimated, add_line);
  });
  return part;
}

void add(Profile& sums, const Profile& part) {
  sums.saved_steps += part.saved_steps;
  sums.estimated = sums.estimated || part.estimated;
  // A part made from a later state of a live run may know more regions.
  for (size_t column = 0; column < std::min(part.regions.size(), sums.regions.size()); ++column) {
    sums.regions[column].ns += part.regions[column].ns;
    sums.regions[column].peers_ns += part.regions[column].peers_ns;
    sums.regions[column].mean_ns += part.regions[column].mean_ns;
    sums.regions[column].error_ns += part.regions[column].error_ns;
  }
}

// Means are over the ranks that still run, so the windows between departures are summed apart.
Profile share_of_block(const query::Trace& trace, size_t block, const Cast& cast, StepRange steps,
                       Depth depth) {
  const query::BlockReader reader(trace, block);
  Profile sums;
  sums.regions.resize(trace.regions().size());
  for (std::span<const query::Window> windows = trace.windows(steps); !windows.empty();) {
    const uint64_t first = windows[0].steps.first;
    // A window in which ranks leave is a part by itself.
    const auto end =
        std::partition_point(windows.begin() + 1, windows.end(), [&](const query::Window& of) {
          return trace.running_ranks(of.steps.end() - 1) == trace.running_ranks(first);
        });
    add(sums, averaged(sum_windows(trace, reader, cast, {windows.begin(), end}, depth), trace, cast,
                       {first, end[-1].steps.end() - first}));
    windows = {end, windows.end()};
  }
  return sums;
}

}  // namespace

std::vector<RankRange> peers_of(const query::Trace& trace, const std::vector<RankRange>& ranks) {
  std::vector<bool> own(trace.ranks());
  std::vector<bool> in_group(trace.groups().size());
  for (const uint32_t rank : query::rank_list(ranks))
    own[rank] = in_group[trace.group_of(rank)] = true;
  std::vector<uint32_t> peers;
  std::vector<uint32_t> others;
  for (uint32_t rank = 0; rank < trace.ranks(); ++rank) {
    if (!own[rank]) (in_group[trace.group_of(rank)] ? peers : others).push_back(rank);
  }
  return query::ranges_of(peers.empty() ? others : peers);
}

StepRange comparable_steps(const query::Trace& trace, const std::vector<RankRange>& ranks,
                           StepRange steps) {
  const query::Presence& presence = trace.presence();
  if (presence.all_stay()) return steps;
  uint64_t end = std::min(steps.end(), presence.end_of(ranks));
  const std::vector<RankRange> peers = presence.among(peers_of(trace, ranks), steps.first);
  if (!peers.empty()) end = std::min(end, presence.end_of(peers));
  if (end < std::min(steps.end(), trace.steps())) {
    // Nor does that side fill a widened window in which it ends.
    const uint64_t filled = trace.whole_windows({end, 1}).first;
    if (filled > steps.first) end = filled;
  }
  return {steps.first, std::max(end, steps.first) - steps.first};
}

// One question to the cache of blocks' shares.
class Profiles::Job {
 public:
  Job(const query::Trace& trace, const std::vector<RankRange>& ranks, StepRange steps,
      Profiles& profiles)
      : trace_(trace),
        cast_(trace, ranks),
        steps_(trace.whole_windows(steps)),
        blocks_(trace.blocks(steps_)),
        who_(format::checksum(
            {reinterpret_cast<const char*>(ranks.data()), ranks.size() * sizeof(RankRange)})),
        shares_(profiles.shares_),
        library_(profiles.library_) {
    bounded_ =
        blocks_.count == 0 ||
        static_cast<double>(blocks_.count) * cost(blocks_.first, Depth::kValues) <= kBoundedCost;
  }

  size_t prepare(size_t ready) {
    return prepare_some(
        blocks_, ready,
        [&](size_t block) {
          return is_sketched(block) || shares_.find(key_of(block)) ? 0
                                                                   : cost(block, depth_in(block));
        },
        [&](size_t block) { Attempts().run([&] { share_of(block); }); });
  }

  Profile sum() {
    Profile sums;
    sums.steps = steps_;
    sums.regions.resize(trace_.regions().size());
    Attempts attempts;
    std::mutex mutex;
    const auto add_part = [&](const Profile& part) {
      const std::scoped_lock lock(mutex);
      add(sums, part);
    };
    std::vector<size_t> sketched, others;
    for (const size_t block : blocks_in(trace_, steps_)) {
      (is_sketched(block) ? sketched : others).push_back(block);
    }
    library_.for_each_sketch(
        trace_, sketched, kTotalWork, kAllRanks, attempts, [&](size_t block, const Sketch& sketch) {
          const query::Block& own = trace_.block(block);
          add_part(averaged(exact_share(cast_, sketch.rank_sums, own.times.size()), trace_, cast_,
                            own.steps()));
        });
    query::parallel_for(others.size(),
                        [&](size_t i) { attempts.run([&] { add_part(*share_of(others[i])); }); });
    sums.problem = attempts.problem();
    double all_ns = 0;
    for (const RegionShare& share : sums.regions) all_ns += share.ns + share.error_ns;
    for (size_t column = 0; column < sums.regions.size(); ++column) {
      sums.regions[column].error_ns +=
          std::min(static_cast<double>(trace_.regions()[column].sampling_error_ns), all_ns);
    }
    return sums;
  }

 private:
  double cost(size_t block, Depth depth) const {
    return cast_.everyone ? summary_cost(trace_, block)
                          : decoding_cost(trace_, block, cast_.tiles.size(), depth);
  }
  StepRange steps_in(size_t block) const { return trace_.block(block).steps().within(steps_); }
  // Whether sums over all of the block will do.
  bool is_whole(size_t block) const {
    const StepRange steps = trace_.block(block).steps();
    return steps_in(block) == steps &&
           trace_.running_ranks(steps.first) == trace_.running_ranks(steps.end() - 1);
  }
  bool is_sketched(size_t block) const {
    return query::lists_hold_every_rank(trace_) && is_whole(block) && !trace_.block(block).folds();
  }
  Depth depth_in(size_t block) const {
    const bool estimate = is_whole(block) && !bounded_;
    return depth_for(trace_.block(block), estimate ? Depth::kLevels : Depth::kValues);
  }
  Key key_of(size_t block) const {
    return {who_, trace_.groups_digest(), steps_in(block).first, steps_in(block).count,
            depth_in(block)};
  }
  std::shared_ptr<const Profile> share_of(size_t block) {
    if (auto found = shares_.find(key_of(block))) return found;
    return shares_.insert(key_of(block),
                          share_of_block(trace_, block, cast_, steps_in(block), depth_in(block)));
  }

  const query::Trace& trace_;
  const Cast cast_;
  const StepRange steps_;
  const Range<size_t> blocks_;
  const uint64_t who_;
  Shares& shares_;
  Library& library_;
  bool bounded_ = true;
};

size_t Profiles::prepare(const query::Trace& trace, const std::vector<RankRange>& ranks,
                         StepRange steps, size_t ready) {
  return Job(trace, ranks, steps, *this).prepare(ready);
}

Profile Profiles::sum(const query::Trace& trace, const std::vector<RankRange>& ranks,
                      StepRange steps) {
  return Job(trace, ranks, steps, *this).sum();
}

}  // namespace laggard::view
