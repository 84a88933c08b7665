#include "tree/census/departed.h"

#include <algorithm>
#include <array>

#include "format/manifest.h"
#include "format/process_facts.h"
#include "model/error.h"

namespace laggard::tree {
namespace {

constexpr int64_t kMsNs = 1'000'000;
// Every record repeats the list, so one of ranks that end in no order stops growing at this share
// of the budget, while their agents are there to tell a new leaf.
constexpr uint64_t kBudgetsPerList = 4096;
constexpr uint64_t kBytesOfAnyList = 64;

void add_opening(wire::Census& census, int64_t first_ns, int64_t last_ns) {
  const bool is_first = !census.has_first_opened_ns();
  census.set_last_opened_ns(is_first ? last_ns : std::max(census.last_opened_ns(), last_ns));
  census.set_first_opened_ns(is_first ? first_ns : std::min(census.first_opened_ns(), first_ns));
}

uint64_t count_of(const format::Departed& departed) {
  uint64_t count = 0;
  const auto add = [&](const format::RankRuns& runs) {
    for (int i = 1; i < runs.size(); i += 2) count += runs[i];
  };
  for (const format::Departure& some : departed.ranks()) add(some.ranks());
  add(departed.just_finished());
  return count;
}

int64_t ns_of(const format::Ledger& ledger, int64_t ms) {
  constexpr int64_t kMostMs = INT64_MAX / kMsNs / 2;
  return (std::clamp(ledger.start_unix_ms(), -kMostMs, kMostMs) +
          std::clamp(ms, -kMostMs, kMostMs)) *
         kMsNs;
}

}  // namespace

void describe_launch(const wire::Task& task, const TileView& tile, wire::Census& census) {
  format::Departed departed;
  std::array<std::vector<RankRange>, 2> ended;  // Those that finished, and those that died.
  std::vector<RankRange> just_finished;
  for (uint32_t rank = tile.ranks.first; const HeardProcess& process : tile.processes) {
    const RankRange own{rank++, 1};
    if (process.opened_unix_ns != 0)
      add_opening(census, process.opened_unix_ns, process.opened_unix_ns);
    if (!process.has_departed_by(tile.steps.end())) continue;
    const bool died = process.state == wire::Rows::DIED;
    (process.recorded == tile.steps.end() ? just_finished : ended.at(died ? 1 : 0)).push_back(own);
    departed.set_launch(departed.launch() + process.share_of_launch());
  }
  for (const bool died : {false, true}) {
    if (const auto& ranks = ended.at(died ? 1 : 0); !ranks.empty())
      *departed.add_ranks() = format::to_message(Departure{merged(ranks), 0, died});
  }
  *departed.mutable_just_finished() = format::to_runs(merged(std::move(just_finished)));
  if (count_of(departed) == 0) return;
  departed.set_tile(format::tiling_of(task.header()).tile_of(tile.ranks.first));
  *census.add_departed() = std::move(departed);
}

void join_launch(wire::Census& into, const wire::Census& higher) {
  into.mutable_departed()->MergeFrom(higher.departed());
  if (higher.has_first_opened_ns())
    add_opening(into, higher.first_opened_ns(), higher.last_opened_ns());
}

void add_departure(wire::Census& census, const format::Departure& more) {
  const auto when = [](const format::Departure& some) {
    return std::pair(some.step(), some.died());
  };
  auto& listed = *census.mutable_departures();
  const auto same = std::ranges::find(listed, when(more), when);
  if (same != listed.end())
    return format::append_runs(*same->mutable_ranks(), more.ranks(), kMaxRanks);
  *listed.Add() = more;
  std::ranges::sort(listed, {}, when);
}

void add_earlier_departures(const format::Header& header, const format::Ledger& ledger,
                            uint64_t step, wire::Census& census) {
  const bool is_of_earlier_release = ledger.placement_saved() && !ledger.has_last_opened_ms();
  if (is_of_earlier_release || census.departed().empty()) return;
  std::vector<bool> is_listed(header.ranks());
  const auto ranks_of = [&](const format::Departure& some) {
    return format::from_runs(some.ranks(), header.ranks());
  };
  const auto note = [&](const format::Departure& some) {
    for (const RankRange range : ranks_of(some))
      std::fill_n(is_listed.begin() + range.first, range.count, true);
  };
  std::ranges::for_each(census.departures(), note);
  for (const format::Departed& tile : ledger.departed()) std::ranges::for_each(tile.ranks(), note);

  format::Ledger next = ledger;  // Any that it has no room for would be listed again and again.
  note_departed(header, census, next);
  for (const format::Departed& tile : next.departed()) {
    for (const format::Departure& some : tile.ranks()) {
      if (some.died() && !ledger.placement_saved()) continue;  // No ledger has noted those listed.
      std::vector<RankRange> ranks;
      for (const RankRange range : ranks_of(some)) {
        for (uint32_t rank = range.first; rank < range.end(); ++rank) {
          if (!is_listed[rank]) ranks.push_back({rank, 1});
        }
      }
      if (!ranks.empty())
        add_departure(census, format::to_message(Departure{merged(ranks), step, some.died()}));
    }
  }
}

void note_opening(const wire::Census& census, format::Ledger& ledger) {
  if (ledger.has_last_opened_ms() || !census.has_first_opened_ns() || ledger.start_unix_ms() == 0)
    return;
  ledger.set_first_opened_ms(census.first_opened_ns() / kMsNs - ledger.start_unix_ms());
  ledger.set_last_opened_ms(census.last_opened_ns() / kMsNs - ledger.start_unix_ms());
}

std::optional<wire::Opening> opening_of(const format::Ledger& ledger) {
  if (!ledger.has_last_opened_ms()) return std::nullopt;
  wire::Opening opening;
  opening.set_first_ns(ns_of(ledger, ledger.first_opened_ms()) - kMsNs);
  opening.set_last_ns(ns_of(ledger, ledger.last_opened_ms()) + kMsNs);
  return opening;
}

// A leaf that has just started may know of fewer than the ledger does.
void note_departed(const format::Header& header, const wire::Census& census, format::Ledger& ledger,
                   bool at_any_cost) {
  auto all = ledger.departed();
  for (const format::Departed& found : census.departed()) {
    const auto known = std::ranges::find(all, found.tile(), &format::Departed::tile);
    if (known == all.end()) {
      *all.Add() = found;
    } else if (count_of(found) >= count_of(*known)) {
      *known = found;
    }
  }
  uint64_t bytes = 0;
  for (const format::Departed& some : all) bytes += some.ByteSizeLong();
  if (at_any_cost || bytes <= kBytesOfAnyList + header.budget_bytes() / kBudgetsPerList)
    *ledger.mutable_departed() = std::move(all);
}

uint64_t count_departed(const format::Ledger& ledger) {
  uint64_t count = 0;
  for (const format::Departed& tile : ledger.departed()) count += count_of(tile);
  return count;
}

bool fits(const format::Departed& departed, const Tiling& tiling) try {
  for (const format::Departure& some : departed.ranks())
    format::from_runs(some.ranks(), tiling.ranks);
  format::from_runs(departed.just_finished(), tiling.ranks);
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace laggard::tree
