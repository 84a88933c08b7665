#include "tree/census/traffic_census.h"

#include <algorithm>

#include "format/process_facts.h"
#include "format/traffic_tables.h"
#include "model/sequences.h"

namespace laggard::tree {

// The hosts are asked for in the first blocks, and then whenever the run's length has doubled.
void list_traffic(const wire::Task& task, const TileView& tile, wire::Census& census) {
  const bool is_for_all = task.census().with_placement() || task.census().is_last();
  std::vector<bool> departs(tile.ranks.count);
  for (const format::Departure& some : census.ends().departures()) {
    for (const RankRange ranks : format::from_runs(some.ranks(), tile.ranks.end()))
      std::fill_n(departs.begin() + (ranks.first - tile.ranks.first), ranks.count, true);
  }
  format::CallTableMaker last, so_far;
  format::StatementTableMaker changes;
  for (const size_t place : indexes(tile.ranks.count)) {
    const HeardProcess& process = tile.processes[place];
    const std::string& told = process.observed().traffic();
    if (told.empty() || process.listed == HeardProcess::Listed::kGone) continue;
    // Most blocks need only the statements, and the sites take far longer to parse.
    format::OwnTraffic own;
    format::OwnStatements only;
    const bool needs_sites = is_for_all || departs[place];
    if (!(needs_sites ? own.ParseFromString(told) : only.ParseFromString(told))) continue;
    if (!needs_sites) own.mutable_statements()->Swap(only.mutable_statements());
    const uint32_t rank = tile.ranks.first + place;
    changes.add(rank, own, tile.steps);
    // One that has ended is listed once, when it departs.
    if (departs[place] || (is_for_all && !own.is_final()))
      (own.is_final() ? last : so_far).add(rank, own);
  }
  format::TrafficOffers offers;
  last.offer(/*is_final=*/true, offers);
  so_far.offer(/*is_final=*/false, offers);
  changes.offer(offers);
  census.set_traffic(offers.SerializeAsString());
}

}  // namespace laggard::tree
