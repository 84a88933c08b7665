#include "paths/site_names.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <tuple>

#include "format/traffic.pb.h"
#include "paths/layout.h"

namespace laggard::paths {
namespace {

// The places of one name. The program may have written anything over the book.
struct NamedCalls {
  bool is_region = false;
  uint64_t calls = 0;
  uint64_t bytes = 0;
  uint32_t flags = 0;
  std::set<uint32_t> sources, destinations;
  std::set<std::tuple<uint32_t, uint32_t, uint32_t>> teams;

  void add(const CallSums& sums) {
    calls += sums.calls;
    bytes += sums.bytes;
    flags |= sums.flags;
  }

  void add(Partner partner, const TrafficBook& book, uint32_t ranks) {
    if (partner.kind == Partner::kTeam && partner.number < TrafficBook::kTeams) {
      const TrafficBook::Team& team = book.teams[partner.number];
      teams.emplace(team.first, team.last, team.size);
    } else if (partner.number >= ranks) {
      flags |= CallSums::kLacksPartners;
    } else {
      (partner.kind == Partner::kSource ? sources : destinations).insert(partner.number);
    }
  }

  // Where it receives nothing, it can still wait for those that it sends to.
  format::Partners partners(uint32_t rank) const {
    format::Partners all;
    if ((flags & CallSums::kMeetsEveryone) != 0) {
      all.set_everyone(true);
    } else if ((flags & CallSums::kLacksPartners) != 0) {
      all.set_unknown(true);
    } else {
      for (const uint32_t other : sources.empty() ? destinations : sources) {
        if (other != rank) all.add_offsets(static_cast<int32_t>(other - rank));
      }
      for (const auto& [first, last, size] : teams) {
        format::Partners::Team& team = *all.add_teams();
        team.set_first(first);
        team.set_last(last);
        team.set_size(size);
      }
    }
    return all;
  }
};

}  // namespace

std::string read_traffic(const SiteNames& names, uint32_t rank, uint32_t ranks, bool has_ended) {
  const TrafficBook& book = *names.book;
  // A link comes after its sums.
  const uint32_t links = std::min(book.links_used.load(), TrafficBook::kLinks);
  const uint32_t used = std::min(book.sums_used.load(), TrafficBook::kSums);
  const auto flags_of_call = [uncounted = book.uncounted_calls.load()](size_t call) -> uint32_t {
    const bool has_lost = call < 64 && (uncounted >> call & 1) != 0;
    return has_lost ? CallSums::kLacksCalls | CallSums::kLacksPartners : 0;
  };
  std::map<std::string, NamedCalls> sites;
  std::vector<NamedCalls*> site_of_sums(used);
  for (uint32_t place = 0; place < used; ++place) {
    const CallSums& sums = book.sums[place];
    const SiteNames::Site bare = {kCallNames[std::min(sums.place.call, kFinalizeCall)]};
    const SiteNames::Site& named =
        place < names.site_of_sums.size() ? names.sites[names.site_of_sums[place]] : bare;
    NamedCalls& site = *(site_of_sums[place] = &sites[named.name]);
    site.is_region |= named.is_region;
    site.add(sums);
    site.flags |= flags_of_call(sums.place.call);
  }
  for (const TrafficBook::Link link : std::span(book.links, links)) {
    if (link.sums < used) site_of_sums[link.sums]->add(link.partner, book, ranks);
  }
  for (size_t call = 0; call < std::size(kCallNames); ++call) {
    const auto add = [&](const CallSums& sums, std::string_view where) {
      if (sums.calls == 0) return;
      NamedCalls& site = sites[std::string(kCallNames[call]) += where];
      site.add(sums);
      site.flags |= CallSums::kLacksPartners | flags_of_call(call);
    };
    add(book.placeless[call], "");
    add(book.of_other_threads[call], " on other threads");
  }

  format::OwnTraffic traffic;
  traffic.set_is_final(has_ended);
  for (const auto& [name, site] : sites) {
    if (site.calls == 0) continue;
    format::OwnTraffic::Site& told = *traffic.add_sites();
    told.set_name(name);
    told.set_is_region(site.is_region);
    told.set_calls(site.calls);
    told.set_bytes(site.bytes);
    told.set_lacks_calls((site.flags & CallSums::kLacksCalls) != 0);
    told.set_lacks_bytes((site.flags & CallSums::kLacksBytes) != 0);
    *told.mutable_partners() = site.partners(rank);
  }
  return traffic.SerializeAsString();
}

}  // namespace laggard::paths
