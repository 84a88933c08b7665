#include "query/stored_traffic.h"

#include <algorithm>

#include "format/manifest.h"
#include "format/process_facts.h"
#include "model/error.h"
#include "model/sequences.h"
#include "query/parallel.h"
#include "query/selection.h"

namespace laggard::query {
namespace {

// A tile of ranks with thousands of sites each, uncompressed.
constexpr uint64_t kMostTableBytes = uint64_t{1} << 30;

void require(bool holds) {
  if (!holds) throw Error("the trace's table of calls is invalid");
}

format::Traffic traffic_of(const format::RecordHead& head) {
  format::ManifestsTraffic manifest;
  format::Traffic traffic;
  require(manifest.ParseFromString(head.manifest) && traffic.ParseFromString(manifest.traffic()));
  return traffic;
}

void visit_statements(const format::PackedStatements& packed, uint32_t ranks,
                      const std::function<void(const Statement&)>& visit) {
  format::StatementTable table;
  require(format::decompress(packed.table(), kMostTableBytes, table));
  const int count = table.ranks_size();
  require(table.steps_size() == count && table.serials_size() == count &&
          table.counts_size() == count);
  Statement statement = {packed.region(), 0, 0, 0, {}};
  for (int entry = 0, next = 0; entry < count; ++entry) {
    statement.rank += table.ranks(entry);
    statement.step += table.steps(entry);
    statement.serial += table.serials(entry);
    require(statement.rank < ranks &&
            std::cmp_less_equal(table.counts(entry), table.offsets_size() - next + 1));
    statement.partners.Clear();
    statement.partners.set_everyone(table.counts(entry) == 0);
    for (uint32_t place = 1, offset = 0; place < table.counts(entry); ++place) {
      offset += table.offsets(next++);
      require(statement.rank + offset < ranks);
      statement.partners.add_offsets(static_cast<int32_t>(offset));
    }
    visit(statement);
  }
}

CallTable unpack(const format::PackedCalls& packed, const std::vector<RankRange>& wanted,
                 uint32_t ranks) {
  CallTable table;
  require(format::decompress(packed.table(), kMostTableBytes, table.stored));
  table.ranks = rank_list(format::from_runs(packed.ranks(), ranks));
  const Selection selection = {.ranks = wanted, .columns = {}};
  for (const uint32_t rank : table.ranks) table.is_wanted.push_back(selection.has_rank(rank));
  table.is_final = packed.is_final();
  const auto entries = static_cast<int>(table.entries());
  for (const format::CallTable::Site& site : table.stored.sites()) {
    require(site.calls_size() == entries && site.bytes_size() == entries &&
            site.codes_size() == entries);
    for (const uint32_t code : site.codes())
      require(std::cmp_less_equal(code / 4, table.stored.partners_size()));
  }
  return table;
}

}  // namespace

void for_each_call_table(const Trace& trace, std::vector<RankRange> ranks,
                         const std::function<void(const CallTable&)>& visit) {
  for (auto head = trace.heads().rbegin(); head != trace.heads().rend() && !ranks.empty(); ++head) {
    const format::Traffic traffic = traffic_of(**head);
    std::vector<std::pair<const format::PackedCalls*, std::vector<RankRange>>> needed;
    for (const format::PackedCalls& packed : traffic.calls()) {
      std::vector wanted = overlap(ranks, format::from_runs(packed.ranks(), trace.ranks()));
      if (wanted.empty()) continue;
      ranks = without(ranks, wanted);
      needed.emplace_back(&packed, std::move(wanted));
    }
    parallel_in_order(
        needed.size(),
        [&](size_t of) { return unpack(*needed[of].first, needed[of].second, trace.ranks()); },
        [&](size_t, const CallTable& table) { visit(table); });
  }
}

void for_each_statement(const Trace& trace, const std::function<void(const Statement&)>& visit) {
  for (const auto& head : trace.heads()) {
    const format::Traffic traffic = traffic_of(*head);
    for (const format::PackedStatements& packed : traffic.statements())
      visit_statements(packed, trace.ranks(), visit);
  }
}

void PartnerLists::find_members() {
  members_[{}];
  for_each_call_table(trace_, {{0, trace_.ranks()}}, [&](const CallTable& table) {
    for (const format::CallTable::Site& site : table.stored.sites()) {
      for (int entry = 0; entry < site.codes_size() && !table.stored.is_summed(); ++entry) {
        const format::Partners* partners = table.partners_of(site, entry);
        if (partners == nullptr) continue;
        for (const format::Partners::Team& team : partners->teams())
          members_[{team.first(), team.last(), team.size()}].push_back({table.ranks[entry], 1});
      }
    }
  });
  for (auto& [team, members] : members_) members = merged(std::move(members));
}

std::optional<std::vector<RankRange>> PartnerLists::of(const format::Partners& partners,
                                                       const std::vector<uint32_t>& some) {
  if (partners.unknown()) return std::nullopt;
  std::vector<RankRange> all;
  if (partners.everyone()) all.push_back({0, trace_.ranks()});
  if (!partners.teams().empty() && members_.empty()) find_members();
  for (const format::Partners::Team& team : partners.teams()) {
    const auto members = members_.find({team.first(), team.last(), team.size()});
    if (members == members_.end() || count_of(members->second) != team.size()) return std::nullopt;
    append(all, members->second);
  }
  if (some.size() == 1) all = without(merged(std::move(all)), {{some.front(), 1}});
  for (const RankRange range : ranges_of(some)) {
    for (const int32_t offset : partners.offsets()) {
      require(int64_t{range.first} + offset >= 0 &&
              int64_t{range.end()} + offset <= trace_.ranks());
      all.push_back({range.first + offset, range.count});
    }
  }
  return merged(std::move(all));
}

}  // namespace laggard::query
