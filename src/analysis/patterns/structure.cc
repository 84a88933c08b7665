#include "analysis/patterns/structure.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "analysis/patterns/pattern.h"
#include "analysis/wording/figures.h"
#include "model/sequences.h"
#include "query/selection.h"

namespace laggard::analysis {
namespace {

constexpr size_t kHostsNamed = 3;

std::string hosts_text(const query::Trace& trace, std::span<const uint32_t> hosts) {
  const auto names = mapped(hosts.first(std::min(hosts.size(), kHostsNamed)),
                            [&](uint32_t host) { return printable(trace.hosts().names[host]); });
  const std::string more =
      hosts.size() > names.size() ? fmt::format(" and {} more", hosts.size() - names.size()) : "";
  return fmt::format("{}{}", fmt::join(names, ", "), more);
}

// The classes of these ranks, if those have no other members.
std::vector<uint32_t> whole_classes(std::span<const uint32_t> classes,
                                    std::span<const uint32_t> ranks) {
  if (classes.empty()) return {};
  std::set<uint32_t> own;
  for (const uint32_t rank : ranks) own.insert(classes[rank]);
  const size_t members = std::ranges::count_if(classes, [&](auto of) { return own.contains(of); });
  if (members != ranks.size() || members == classes.size()) return {};
  return {own.begin(), own.end()};
}

}  // namespace

std::string numbers_text(std::span<const uint32_t> ranks) {
  std::vector<RankRange> runs = query::ranges_of(ranks);
  bool even = runs.size() >= kLeastStructure;
  for (size_t i = 1; even && i < runs.size(); ++i) {
    even = runs[i].first - runs[i - 1].first == runs[1].first - runs[0].first &&
           (runs[i].count == runs[0].count || (i + 1 == runs.size() && runs[0].count > 1));
  }
  if (!even) return fmt::format("rank{} {}", ranks.size() == 1 ? "" : "s", ranks_text(ranks));
  if (runs[0].count == 1)
    return fmt::format("one rank in {} ({}, {}, ... {})", runs[1].first - runs[0].first,
                       runs[0].first, runs[1].first, runs.back().first);
  return fmt::format("ranks {}, {}, ... {}", to_text(runs[0]), to_text(runs[1]),
                     to_text(runs.back()));
}

std::array<std::vector<uint32_t>, 2> placement_of(const query::Trace& trace,
                                                  std::span<const uint32_t> ranks) {
  const query::Hosts& hosts = trace.hosts();
  if (hosts.names.size() < 2) return {};
  std::vector<uint32_t> seen(hosts.names.size());
  const auto places = mapped(hosts.of_rank, [&](uint32_t host) { return seen[host]++; });
  return {mapped(ranks, [&](uint32_t rank) { return hosts.of_rank[rank]; }),
          mapped(ranks, [&](uint32_t rank) { return places[rank]; })};
}

Structure structure_of(const query::Trace& trace, std::span<const uint32_t> ranks) {
  const std::string numbers = numbers_text(ranks);
  const auto placement = placement_of(trace, all_but({}, trace.ranks()));
  const std::vector<uint32_t>& host_of = placement[0];
  const std::vector<uint32_t> hosts = whole_classes(host_of, ranks);
  if (!hosts.empty() && ranks.size() > hosts.size())
    return {fmt::format("{} ({})", hosts_text(trace, hosts), numbers), hosts, true};
  const std::vector<uint32_t> places = whole_classes(placement[1], ranks);
  if (!places.empty() && ranks.size() >= kLeastStructure) {
    const std::string which =
        places == std::vector<uint32_t>{0}
            ? "the first rank of"
            : fmt::format("place{} {} on", places.size() == 1 ? "" : "s", ranks_text(places));
    return {fmt::format("{} each host (ranks {})", which, ranks_text(ranks, 2)), {}, true};
  }
  const auto on_first_host = [&](uint32_t rank) { return host_of[rank] == host_of[ranks[0]]; };
  if (!host_of.empty() && !ranks.empty() && std::ranges::all_of(ranks, on_first_host))
    return {fmt::format("{} on {}", numbers, printable(trace.hosts().name_of(ranks[0])))};
  return {numbers};
}

std::vector<uint32_t> on_whole_hosts(const query::Trace& trace, std::span<const uint32_t> ranks) {
  const std::vector<uint32_t>& hosts = trace.hosts().of_rank;
  if (hosts.empty()) return {};
  std::vector<size_t> all(trace.hosts().names.size());
  std::vector<size_t> given = all;
  for (const uint32_t host : hosts) ++all[host];
  for (const uint32_t rank : ranks) ++given[hosts[rank]];
  return filtered(ranks, [&](uint32_t of) {
    return given[hosts[of]] >= std::max(all[hosts[of]], kLeastStructure);
  });
}

bool may_share_a_link(const query::Trace& trace, std::span<const uint32_t> ranks) {
  const std::vector<uint32_t>& hosts = trace.hosts().of_rank;
  if (hosts.empty()) return true;
  std::vector<size_t> others(trace.hosts().names.size());
  for (const uint32_t host : hosts) ++others[host];
  return std::ranges::any_of(ranks, [&](uint32_t rank) { return --others[hosts[rank]] == 0; });
}

}  // namespace laggard::analysis
