#include "query/calls.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <map>

#include "model/sequences.h"
#include "model/text.h"
#include "query/selection.h"
#include "query/stored_traffic.h"

namespace laggard::query {
namespace {

using Sites =
    std::map<std::pair<std::string, bool>, SiteCalls>;  // By name, and whether it is stated.

// Adds the wanted entries of one column.
void add_column(const CallTable& table, const format::CallTable::Site& column, PartnerLists& lists,
                SiteCalls& site) {
  std::map<const format::Partners*, std::vector<uint32_t>> callers;
  uint64_t calls = 0, bytes = 0;
  for (int entry = 0; entry < column.codes_size(); ++entry) {
    calls += static_cast<uint64_t>(column.calls(entry));
    bytes += static_cast<uint64_t>(column.bytes(entry));
    const format::Partners* partners = table.partners_of(column, entry);
    if (!table.is_wanted[entry] || partners == nullptr) continue;
    // The last partners of a wait are all that it had, unless they have changed.
    site.calls += !column.is_stated() || calls > 1 ? calls : 0;
    site.bytes += bytes;
    site.are_calls_exact &= (column.codes(entry) & 1) == 0;
    site.are_bytes_exact &= (column.codes(entry) & 2) == 0;
    site.callers += table.stored.is_summed() ? table.ranks.size() : 1;
    callers[partners].push_back(table.ranks[entry]);
  }
  for (const auto& [partners, some] : callers) {
    const std::optional<std::vector<RankRange>> more = lists.of(*partners, some);
    if (!more) site.waited_for.reset();
    if (site.waited_for) append(*site.waited_for, *more);
  }
}

// Each stated wait's `calls` are the statements of those ranks that have made several.
void add_earlier_partners(const Trace& trace, const std::vector<RankRange>& ranks, Sites& sites) {
  if (std::ranges::none_of(sites,
                           [](const auto& of) { return of.first.second && of.second.calls > 0; }))
    return;
  const Selection selection = {.ranks = ranks, .columns = {}};
  struct Seen {
    uint64_t statements = 0;
    std::vector<bool> is_partner;
  };
  std::map<std::string, Seen, std::less<>> all;
  for_each_statement(trace, [&](const Statement& of) {
    if (!selection.has_rank(of.rank)) return;
    auto found = all.find(of.region);
    if (found == all.end())
      found = all.emplace(of.region, Seen{0, std::vector<bool>(trace.ranks())}).first;
    Seen& seen = found->second;
    ++seen.statements;
    if (of.partners.everyone()) {
      const bool was_partner = seen.is_partner[of.rank];
      seen.is_partner.assign(trace.ranks(), true);
      seen.is_partner[of.rank] = was_partner;
    }
    for (const int32_t offset : of.partners.offsets()) seen.is_partner[of.rank + offset] = true;
  });
  for (auto& [key, site] : sites) {
    if (!key.second || site.calls == 0) continue;
    const Seen& seen = all[key.first];
    if (seen.statements != site.calls) site.waited_for.reset();
    for (uint32_t rank = 0; site.waited_for && rank < trace.ranks(); ++rank) {
      if (seen.is_partner[rank]) site.waited_for->push_back({rank, 1});
    }
  }
}

std::string ranks_are(const std::vector<RankRange>& ranks) {
  return fmt::format("{} {}", count_of(ranks) == 1 ? "rank" : "ranks", to_text(ranks));
}

}  // namespace

RankCalls read_calls(const Trace& trace, const std::vector<RankRange>& ranks) {
  PartnerLists lists(trace);
  RankCalls all;
  std::vector<RankRange> known;
  Sites sites;
  // A site that a table of large ones lacks may have had calls there.
  size_t tables_of_large = 0;
  std::map<std::string, size_t> times_large;
  for_each_call_table(trace, ranks, [&](const CallTable& table) {
    std::vector<RankRange> wanted;
    for (const size_t place : indexes(table.ranks.size())) {
      if (table.is_wanted[place]) wanted.push_back({table.ranks[place], 1});
    }
    if (table.stored.is_summed() && wanted.size() < table.ranks.size()) {
      all.is_summed = true;
      return;
    }
    append(known, wanted);
    if (!table.is_final) append(all.unfinished, wanted);
    tables_of_large += table.stored.lacks_sites() ? 1 : 0;
    for (const format::CallTable::Site& column : table.stored.sites()) {
      add_column(table, column, lists, sites[{column.name(), column.is_stated()}]);
      times_large[column.name()] += table.stored.lacks_sites() ? 1 : 0;
    }
  });
  all.unknown = without(ranks, merged(std::move(known)));
  all.unfinished = merged(std::move(all.unfinished));
  all.lacks_sites = tables_of_large > 0;

  add_earlier_partners(trace, ranks, sites);
  for (auto& [key, site] : sites) {
    if (site.callers == 0) continue;
    const std::string& name = site.name = key.first;
    site.is_stated = key.second;
    if (site.is_stated) {
      site.calls = 0;
      site.are_calls_exact = site.are_bytes_exact = false;
    }
    if (!all.unknown.empty() || !all.unfinished.empty() || times_large[name] < tables_of_large) {
      site.are_calls_exact = site.are_bytes_exact = false;
      site.waited_for.reset();
    }
    if (site.waited_for) site.waited_for = merged(*std::move(site.waited_for));
    all.sites.push_back(std::move(site));
  }
  std::ranges::stable_sort(all.sites, std::greater(),
                           [](const SiteCalls& site) { return std::pair(site.bytes, site.calls); });
  return all;
}

SiteText text_of(const SiteCalls& site, uint32_t ranks) {
  const auto bound = [](bool is_exact) { return is_exact ? "" : "at least "; };
  SiteText text = {bound(site.are_calls_exact) + count_text(site.calls), "unknown",
                   site.bytes > 0 && site.calls > 0 ? size_text(site.bytes / site.calls) : "",
                   "unknown"};
  if (site.are_bytes_exact || site.bytes > 0)
    text.bytes = bound(site.are_bytes_exact) + size_text(site.bytes);
  if (site.is_stated) text.calls = text.bytes = "";
  if (site.waited_for) {
    const uint32_t count = count_of(*site.waited_for);
    text.waited_for = count == 0 ? "nobody" : count == ranks ? "all" : to_text(*site.waited_for, 4);
  }
  return text;
}

nlohmann::ordered_json describe_site(const SiteCalls& site) {
  using Json = nlohmann::ordered_json;
  Json json = {{"region", valid_utf8(site.name)},
               {"calls", site.are_calls_exact ? Json(site.calls) : Json()},
               {"bytes", site.are_bytes_exact ? Json(site.bytes) : Json()},
               {"waited_for", site.waited_for ? Json(rank_list(*site.waited_for)) : Json()}};
  if (!site.are_calls_exact) json["least_calls"] = site.calls;
  if (!site.are_bytes_exact) json["least_bytes"] = site.bytes;
  return json;
}

std::vector<std::string> limits_of(const RankCalls& calls) {
  std::vector<std::string> limits;
  if (calls.is_summed) {
    limits.emplace_back(
        "The trace had room only for sums over many ranks, so select all ranks to see those.");
  } else if (calls.sites.empty() && !calls.unknown.empty()) {
    limits.emplace_back(
        "The trace has no MPI calls. They are saved when the ranks end, if `laggard run` timed "
        "them and the budget has room.");
  } else if (!calls.unknown.empty()) {
    limits.push_back(fmt::format("The calls of {} are unknown.", ranks_are(calls.unknown)));
  }
  if (!calls.unfinished.empty()) {
    limits.push_back(
        fmt::format("The last calls of {} have not been saved.", ranks_are(calls.unfinished)));
  }
  if (calls.lacks_sites) {
    limits.emplace_back(
        "The trace had no room for sites with little time, and under 1% of the calls and bytes.");
  }
  return limits;
}

}  // namespace laggard::query
