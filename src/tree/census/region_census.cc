#include "tree/census/region_census.h"

#include <algorithm>
#include <deque>
#include <numeric>
#include <unordered_map>

#include "format/manifest.h"
#include "model/nesting.h"

namespace laggard::tree {
namespace {

// A census lists no more than so many of the largest regions.
constexpr int kMostListed = 4 * kMaxRegions;

void add_calls(wire::Census::Region& region, uint64_t calls, uint64_t shortest_ns) {
  if (calls == 0) return;
  const bool first = region.fewest_calls() == 0;
  region.set_fewest_calls(first ? calls : std::min(region.fewest_calls(), calls));
  region.set_shortest_call_ns(first ? shortest_ns
                                    : std::min(region.shortest_call_ns(), shortest_ns));
}

// A region that holds up one rank matters, however little the others spend in it.
void sort_by_size(const wire::Census& census, std::vector<int>& places) {
  std::ranges::stable_sort(places, std::greater{},
                           [&](int place) { return census.regions(place).most_ns(); });
}

class RegionList {
 public:
  explicit RegionList(wire::Census& census) : census_(census) {
    for (auto& listed : *census.mutable_regions()) by_name_[listed.region().name()] = &listed;
  }

  // `more` must last until finish().
  void add(const wire::Census::Region& more) {
    const auto found = by_name_.find(more.region().name());
    if (found != by_name_.end()) {
      wire::Census::Region& listed = *found->second;
      listed.mutable_region()->set_nature(
          std::max(listed.region().nature(), more.region().nature()));
      listed.mutable_region()->set_sampling_error_ms(
          std::max(listed.region().sampling_error_ms(), more.region().sampling_error_ms()));
      if (more.region().source() == kSeveralSources)
        listed.mutable_region()->set_source(more.region().source());
      if (more.region().parent() != listed.region().parent() || more.region().at_top())
        disputes_.emplace_back(listed.mutable_region(), &more.region());
      listed.set_work_ranks(listed.work_ranks() + more.work_ranks());
      listed.set_wait_ranks(listed.wait_ranks() + more.wait_ranks());
      listed.set_most_ns(std::max(listed.most_ns(), more.most_ns()));
      add_calls(listed, more.fewest_calls(), more.shortest_call_ns());
    } else {
      wire::Census::Region& listed = *census_.add_regions() = more;
      by_name_[listed.region().name()] = &listed;
    }
  }

  // Only now are all parents known. One host may have a region for a caller that another lacks.
  void finish() && {
    for (const auto& [listed, more] : disputes_) join_nesting(*listed, *more);
    keep_largest();
  }

 private:
  // Those that stay keep their order.
  void keep_largest() {
    if (census_.regions_size() <= kMostListed) return;
    std::vector<int> places(census_.regions_size());
    std::iota(places.begin(), places.end(), 0);
    sort_by_size(census_, places);
    places.resize(kMostListed);
    std::ranges::sort(places);
    auto& regions = *census_.mutable_regions();
    for (int next = 0; const int place : places) regions.SwapElements(next++, place);
    regions.DeleteSubrange(kMostListed, regions.size() - kMostListed);
    census_.set_more_regions(true);
  }

  void join_nesting(format::Region& listed, const format::Region& more) const {
    const auto parent_of = [&](const std::string& name) {
      const auto found = by_name_.find(name);
      return found == by_name_.end() ? std::string() : found->second->region().parent();
    };
    const Nesting both = common_nesting({listed.parent(), listed.at_top()},
                                        {more.parent(), more.at_top()}, parent_of);
    listed.set_parent(both.parent);
    listed.set_at_top(both.at_top);
  }

  wire::Census& census_;
  std::unordered_map<std::string_view, wire::Census::Region*> by_name_;
  std::vector<std::pair<format::Region*, const format::Region*>> disputes_;
};

void add_rank(wire::Census::Region& region, double ns, const wire::Observation& seen, int place) {
  region.region().wait() ? region.set_wait_ranks(region.wait_ranks() + 1)
                         : region.set_work_ranks(region.work_ranks() + 1);
  region.set_most_ns(std::max(region.most_ns(), ns));
  if (place < std::min(seen.calls_size(), seen.shortest_call_ns_size())) {
    add_calls(region, seen.calls(place), seen.shortest_call_ns(place));
  }
}

Region settle_kind(const wire::Census::Region& listed) {
  Region region = format::from_message(listed.region());
  // A wait that the program has marked wins a tie with a sampled function of that name.
  const bool wins_tie = region.is_sampled() && listed.wait_ranks() > 0;
  region.kind = listed.wait_ranks() + (wins_tie ? 1 : 0) > listed.work_ranks() ? RegionKind::kWait
                                                                               : RegionKind::kWork;
  region.kind_disputed = listed.wait_ranks() > 0 && listed.work_ranks() > 0;
  return region;
}

}  // namespace

void list_regions(const TileView& tile, std::span<const RankTotals> totals, wire::Census& census) {
  // Ranks mostly share their tables, so names are matched once for each table.
  std::deque<wire::Census::Region> in_order;
  std::unordered_map<const RegionTable*, std::vector<wire::Census::Region*>> of_table;
  for (size_t rank = 0; rank < totals.size(); ++rank) {
    const HeardProcess& process = tile.processes[rank];
    std::vector<wire::Census::Region*>& regions = of_table[process.table.get()];
    for (size_t place = 0; place < totals[rank].size(); ++place) {
      if ((*process.table)[place].is_count()) continue;
      if (place >= regions.size()) {
        regions.resize(place);
        regions.push_back(&in_order.emplace_back());
        *regions.back()->mutable_region() = format::to_message((*process.table)[place]);
      }
      add_rank(*regions[place], totals[rank][place], process.observed(), static_cast<int>(place));
    }
  }
  RegionList list(census);
  for (const wire::Census::Region& region : in_order) list.add(region);
  std::move(list).finish();
}

void join_regions(wire::Census& into, const wire::Census& higher) {
  RegionList list(into);
  for (const wire::Census::Region& region : higher.regions()) list.add(region);
  std::move(list).finish();
  if (higher.more_regions()) into.set_more_regions(true);
}

void describe_regions(const wire::Census& census, format::Block& block) {
  std::vector<int> chosen(census.regions_size());
  std::iota(chosen.begin(), chosen.end(), 0);
  std::vector<Region> folds;
  if (chosen.size() > kMaxRegions || census.more_regions()) {
    folds = {{std::string(kOtherWork)}, {std::string(kOtherWaits), RegionKind::kWait}};
    std::erase_if(chosen, [&](int place) {
      const std::string& name = census.regions(place).region().name();
      return name == kOtherWork || name == kOtherWaits;
    });
    sort_by_size(census, chosen);
    // MPI's waits take no place from the program's regions, if all of those can have one.
    const auto is_programs = [&](int place) {
      const format::Region& region = census.regions(place).region();
      return !region.wait() || !region.name().starts_with("MPI_");
    };
    if (std::ranges::count_if(chosen, is_programs) + folds.size() <= kMaxRegions)
      std::stable_partition(chosen.begin(), chosen.end(), is_programs);
    chosen.resize(std::min(chosen.size(), kMaxRegions - folds.size()));
    std::ranges::sort(chosen);
    block.set_folded(!chosen.empty());
  }
  std::vector<Region> regions;
  regions.reserve(chosen.size() + folds.size());
  for (const int place : chosen) regions.push_back(settle_kind(census.regions(place)));
  regions.insert(regions.end(), folds.begin(), folds.end());
  format::write_regions(regions, block);

  // Only those of waits tell how much of the time was transfer.
  const auto is_counted = [&](int place) {
    return census.regions(place).fewest_calls() > 0 && census.regions(place).work_ranks() == 0;
  };
  if (std::ranges::none_of(chosen, is_counted)) return;
  for (size_t i = 0; i < regions.size(); ++i) {
    const bool counted = i < chosen.size() && is_counted(chosen[i]);
    block.add_fewest_calls(counted ? census.regions(chosen[i]).fewest_calls() : 0);
    block.add_shortest_call_ns(counted ? census.regions(chosen[i]).shortest_call_ns() : 0);
  }
}

}  // namespace laggard::tree
