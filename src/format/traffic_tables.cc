#include "format/traffic_tables.h"

#include <algorithm>
#include <utility>

#include "format/manifest.h"
#include "format/process_facts.h"

namespace laggard::format {
namespace {

// A site with no region is small if it has under this share of the calls, and of the bytes.
constexpr double kSmallShare = 0.01;

}  // namespace

void CallTableMaker::Entry::add(const Entry& more) {
  calls += more.calls;
  bytes += more.bytes;
  lacks |= more.lacks;
}

void CallTableMaker::add(uint32_t rank, const OwnTraffic& own) {
  for (const OwnTraffic::Site& told : own.sites()) {
    Site& site = sites_[{told.name(), told.is_stated()}];
    const auto [known, is_new] =
        places_.emplace(told.partners().SerializeAsString(), partners_.size());
    if (is_new) partners_.push_back(told.partners());
    site.entries.resize(ranks_.size());
    site.entries.push_back({told.calls(), told.bytes(), known->second,
                            (told.lacks_calls() ? 1U : 0U) | (told.lacks_bytes() ? 2U : 0U)});
    site.is_region |= told.is_region();
    site.sum.add(site.entries.back());
    all_.add(site.entries.back());
  }
  ranks_.push_back({rank, 1});
}

void CallTableMaker::offer(bool is_final, TrafficOffers& offers) const {
  if (ranks_.empty()) return;
  TrafficOffers::Calls& offer = *offers.add_calls();
  const auto add_grade = [&](bool has_small, bool is_summed) {
    PackedCalls& grade = *offer.add_grades();
    *grade.mutable_ranks() = to_runs(merged(ranks_));
    grade.set_is_final(is_final);
    grade.set_table(compress(table(has_small, is_summed)));
  };
  add_grade(/*has_small=*/true, /*is_summed=*/false);
  add_grade(/*has_small=*/false, /*is_summed=*/false);
  add_grade(/*has_small=*/false, /*is_summed=*/true);
}

bool CallTableMaker::is_small(const Site& site) const {
  const auto is_part = [](uint64_t some, uint64_t all) {
    return static_cast<double>(some) <= kSmallShare * static_cast<double>(all);
  };
  return !site.is_region && is_part(site.sum.calls, all_.calls) &&
         is_part(site.sum.bytes, all_.bytes);
}

CallTable CallTableMaker::table(bool has_small, bool is_summed) const {
  CallTable table;
  table.set_is_summed(is_summed);
  if (is_summed) table.add_partners()->set_unknown(true);
  std::vector<uint32_t> numbers(partners_.size());  // In the table, from 1.
  const auto number_of = [&](size_t place) -> uint32_t {
    if (is_summed) return 1;
    if (numbers[place] == 0) {
      *table.add_partners() = partners_[place];
      numbers[place] = table.partners_size();
    }
    return numbers[place];
  };
  for (const auto& [key, site] : sites_) {
    if (!has_small && is_small(site)) {
      table.set_lacks_sites(true);
      continue;
    }
    CallTable::Site& column = *table.add_sites();
    column.set_name(key.first);
    column.set_is_stated(key.second);
    Entry before;
    for (size_t place = 0; place < (is_summed ? 1 : ranks_.size()); ++place) {
      const Entry entry = is_summed                     ? site.sum
                          : place < site.entries.size() ? site.entries[place]
                                                        : Entry{};
      column.add_calls(static_cast<int64_t>(entry.calls - before.calls));
      column.add_bytes(static_cast<int64_t>(entry.bytes - before.bytes));
      column.add_codes(entry.calls == 0 ? 0 : 4 * number_of(entry.partners) + entry.lacks);
      before = entry;
    }
  }
  return table;
}

void StatementTableMaker::add(uint32_t rank, const OwnTraffic& own, StepRange steps) {
  for (const OwnTraffic::Statement& change : own.statements()) {
    if (change.serial() == 0 || !steps.contains(change.step())) continue;
    for (int place = 0; change.serial() == 1 && place < own.statements_size(); ++place) {
      const OwnTraffic::Statement& first = own.statements(place);
      if (first.serial() == 0 && first.region() == change.region())
        entries_[change.region()].push_back({rank, first});
    }
    entries_[change.region()].push_back({rank, change});
  }
}

void StatementTableMaker::offer(TrafficOffers& offers) const {
  for (const auto& [region, entries] : entries_) {
    StatementTable table;
    const Entry none;
    for (const Entry* before = &none; const Entry& entry : entries) {
      const OwnTraffic::Statement& statement = entry.statement;
      table.add_ranks(static_cast<int32_t>(entry.rank - before->rank));
      table.add_steps(static_cast<int64_t>(statement.step() - before->statement.step()));
      table.add_serials(int64_t{statement.serial()} - before->statement.serial());
      const Partners& partners = statement.partners();
      table.add_counts(partners.everyone() ? 0 : 1 + partners.offsets_size());
      for (uint32_t last = 0; const uint32_t offset : partners.offsets())
        table.add_offsets(static_cast<int32_t>(offset - std::exchange(last, offset)));
      before = &entry;
    }
    PackedStatements& packed = *offers.add_statements();
    packed.set_region(region);
    packed.set_table(compress(table));
  }
}

}  // namespace laggard::format
