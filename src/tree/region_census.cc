#include "tree/region_census.h"

#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "format/manifest.h"

namespace laggard::tree {
namespace {

// Later names always fold. That bounds a census, and the names that a whole trace can come to have.
constexpr int kMostListed = 4 * kMaxRegions;

class RegionList {
 public:
  explicit RegionList(wire::Census& census) : census_(census) {
    for (auto& listed : *census.mutable_regions()) by_name_[listed.region().name()] = &listed;
  }

  void add(const wire::Census::Region& more) {
    const auto found = by_name_.find(more.region().name());
    if (found != by_name_.end()) {
      wire::Census::Region& listed = *found->second;
      listed.set_work_ranks(listed.work_ranks() + more.work_ranks());
      listed.set_wait_ranks(listed.wait_ranks() + more.wait_ranks());
      listed.set_most_ns(std::max(listed.most_ns(), more.most_ns()));
    } else if (census_.regions_size() < kMostListed) {
      wire::Census::Region& listed = *census_.add_regions() = more;
      by_name_[listed.region().name()] = &listed;
    } else {
      census_.set_more_regions(true);
    }
  }

 private:
  wire::Census& census_;
  std::unordered_map<std::string_view, wire::Census::Region*> by_name_;
};

// What the ranks that share one table did with one of its regions.
struct Use {
  uint32_t ranks = 0;
  double most_ns = 0;
};

Region settle_kind(const wire::Census::Region& listed) {
  Region region = format::from_message(listed.region());
  region.kind = listed.wait_ranks() > listed.work_ranks() ? RegionKind::kWait : RegionKind::kWork;
  region.kind_disputed = listed.wait_ranks() > 0 && listed.work_ranks() > 0;
  return region;
}

}  // namespace

void list_regions(const TileView& tile, std::span<const RankTotals> totals, wire::Census& census) {
  std::unordered_map<const RegionTable*, std::vector<Use>> uses;
  std::vector<std::pair<const RegionTable*, size_t>> in_order;
  for (size_t rank = 0; rank < totals.size(); ++rank) {
    const RegionTable* table = tile.processes[rank].table.get();
    std::vector<Use>& own = uses[table];
    for (size_t place = 0; place < totals[rank].size(); ++place) {
      if (place == own.size()) {
        own.emplace_back();
        in_order.emplace_back(table, place);
      }
      ++own[place].ranks;
      own[place].most_ns = std::max(own[place].most_ns, totals[rank][place]);
    }
  }

  RegionList list(census);
  for (const auto& [table, place] : in_order) {
    const Region& region = (*table)[place];
    const Use& use = uses[table][place];
    wire::Census::Region listed;
    *listed.mutable_region() = format::to_message(region);
    region.kind == RegionKind::kWait ? listed.set_wait_ranks(use.ranks)
                                     : listed.set_work_ranks(use.ranks);
    listed.set_most_ns(use.most_ns);
    list.add(listed);
  }
}

void join_regions(wire::Census& into, const wire::Census& higher) {
  RegionList list(into);
  for (const wire::Census::Region& region : higher.regions()) list.add(region);
  if (higher.more_regions()) into.set_more_regions(true);
}

std::vector<Region> choose_regions(const wire::Census& census) {
  std::vector<int> chosen(census.regions_size());
  std::iota(chosen.begin(), chosen.end(), 0);
  std::vector<Region> folds;
  if (chosen.size() > kMaxRegions || census.more_regions()) {
    folds = {{std::string(kOtherWork)}, {std::string(kOtherWaits), RegionKind::kWait}};
    std::erase_if(chosen, [&](int place) {
      const std::string& name = census.regions(place).region().name();
      return name == kOtherWork || name == kOtherWaits;
    });
    // A region that holds up one rank matters, however little the others spend in it.
    std::ranges::stable_sort(chosen, std::greater{},
                             [&](int place) { return census.regions(place).most_ns(); });
    chosen.resize(std::min(chosen.size(), kMaxRegions - folds.size()));
    std::ranges::sort(chosen);
  }
  std::vector<Region> regions;
  regions.reserve(chosen.size() + folds.size());
  for (const int place : chosen) regions.push_back(settle_kind(census.regions(place)));
  regions.insert(regions.end(), folds.begin(), folds.end());
  return regions;
}

}  // namespace laggard::tree
