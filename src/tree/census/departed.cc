#include "tree/census/departed.h"

#include <algorithm>
#include <array>
#include <map>
#include <tuple>
#include <utility>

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

uint64_t count_of(const format::RankRuns& runs) {
  uint64_t count = 0;
  for (int i = 1; i < runs.size(); i += 2) count += runs[i];
  return count;
}

uint64_t count_of(const google::protobuf::RepeatedPtrField<format::Departure>& departures) {
  uint64_t count = 0;
  for (const format::Departure& some : departures) count += count_of(some.ranks());
  return count;
}

// Without those that have only just finished.
uint64_t count_gone(const format::Ledger& ledger) {
  uint64_t count = 0;
  for (const format::Departed& tile : ledger.departed()) count += count_of(tile.ranks());
  return count;
}

bool fits(const format::RankRuns& runs, const Tiling& tiling) try {
  format::from_runs(runs, tiling.ranks);
  return true;
} catch (const Error&) {
  return false;
}

class RankSet {
 public:
  explicit RankSet(uint32_t ranks) : has_(ranks) {}

  void add(const format::RankRuns& runs) {
    for (const RankRange range : format::from_runs(runs, has_.size()))
      std::fill_n(has_.begin() + range.first, range.count, true);
  }

  // Those of `runs` that it lacks.
  format::RankRuns others(const format::RankRuns& runs) const {
    std::vector<RankRange> ranks;
    for (const RankRange range : format::from_runs(runs, has_.size())) {
      for (uint32_t rank = range.first; rank < range.end(); ++rank) {
        if (!has_[rank]) ranks.push_back({rank, 1});
      }
    }
    return format::to_runs(merged(std::move(ranks)));
  }

 private:
  std::vector<bool> has_;
};

// By host, since a leaf hears of all of a host's ranks or of none.
void describe_leaving(uint32_t index, const TileView& tile, bool with_settled,
                      wire::Census& census) {
  std::map<std::tuple<std::string_view, bool, bool>, std::vector<RankRange>> alike;
  for (uint32_t rank = tile.ranks.first; const HeardProcess& process : tile.processes) {
    const RankRange own{rank++, 1};
    const bool is_settled = process.has_departed_by(tile.steps.end());
    if (process.ending && !process.departed_launch && (with_settled || !is_settled))
      alike[{*process.host, process.state == wire::Rows::DIED, is_settled}].push_back(own);
  }
  for (const auto& [traits, ranks] : alike) {
    const auto [host, died, is_settled] = traits;
    format::Leaving& leaving = *census.add_leaving();
    leaving.set_tile(index);
    *leaving.mutable_ranks() = format::to_runs(merged(ranks));
    leaving.set_host(std::string(host));
    leaving.set_died(died);
    leaving.set_is_settled(is_settled);
    bool all_have_clocks = true;
    for (const RankRange own : ranks) {
      const HeardProcess& process = tile.processes[own.first - tile.ranks.first];
      const format::Life::End& ending = process.ending.value();
      leaving.set_launch(leaving.launch() + process.share_of_launch());
      if (is_settled) continue;
      leaving.set_own_steps(std::max(leaving.own_steps(), ending.own_steps()));
      leaving.set_ns(std::max(leaving.ns(), ending.ns()));
      leaving.set_has_tail(leaving.has_tail() || process.has_tail);
      all_have_clocks &= ending.has_ns();
    }
    if (!all_have_clocks) leaving.clear_ns();
  }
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
  departed.set_tile(format::tiling_of(task.header()).tile_of(tile.ranks.first));
  describe_leaving(departed.tile(), tile, task.census().with_placement(), census);
  if (count_of(departed) > 0) *census.add_departed() = std::move(departed);
}

void join_launch(wire::Census& into, const wire::Census& higher) {
  into.mutable_departed()->MergeFrom(higher.departed());
  into.mutable_leaving()->MergeFrom(higher.leaving());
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

uint64_t add_earlier_departures(const format::Header& header, const format::Ledger& ledger,
                                uint64_t step, wire::Census& census) {
  const bool is_of_earlier_release = ledger.placement_saved() && !ledger.has_last_opened_ms();
  if (is_of_earlier_release || census.departed().empty())
    return count_gone(ledger) + ledger.listed_only();
  RankSet listed(header.ranks());
  for (const format::Departed& tile : ledger.departed()) {
    for (const format::Departure& some : tile.ranks()) listed.add(some.ranks());
  }
  const auto list = [&](format::Departure some) {
    *some.mutable_ranks() = listed.others(some.ranks());
    listed.add(some.ranks());
    if (!some.ranks().empty()) add_departure(census, some);
  };
  for (const format::Departure& some : std::exchange(*census.mutable_departures(), {})) list(some);

  const uint64_t known = count_gone(ledger) + count_of(census.departures());
  format::Ledger next = ledger;
  note_departed(header, census, next, /*at_any_cost=*/true);
  std::vector<format::Departure> earlier;
  uint64_t unknown = 0;
  for (const format::Departed& tile : next.departed()) {
    for (const format::Departure& some : tile.ranks()) {
      if (some.died() && !ledger.placement_saved()) continue;  // No ledger has noted those listed.
      earlier.emplace_back(some).set_step(step);
      unknown += count_of(listed.others(some.ranks()));
    }
  }
  if (unknown > ledger.listed_only()) std::ranges::for_each(earlier, list);
  return known + std::max<uint64_t>(unknown, ledger.listed_only());
}

void note_listed(uint64_t listed, format::Ledger& ledger) {
  ledger.set_listed_only(listed - std::min(listed, count_gone(ledger)));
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
  note_leaving(header, census, ledger, at_any_cost);
}

// No rank may be in two lists, since each has its part of the digest.
void note_leaving(const format::Header& header, const wire::Census& census, format::Ledger& ledger,
                  bool lack_agent) {
  if (ledger.leaving().empty() && !lack_agent) return;
  RankSet listed(header.ranks());
  for (const format::Departed& tile : ledger.departed()) {
    for (const format::Departure& some : tile.ranks()) listed.add(some.ranks());
    listed.add(tile.just_finished());
  }
  const auto earlier = std::exchange(*ledger.mutable_leaving(), {});
  const auto add = [&](const format::Leaving& some) {
    if (count_of(listed.others(some.ranks())) < count_of(some.ranks())) return;
    listed.add(some.ranks());
    *ledger.add_leaving() = some;
  };
  std::ranges::for_each(census.leaving(), add);
  std::ranges::for_each(earlier, add);
}

uint64_t count_of(const format::Departed& departed) {
  return count_of(departed.ranks()) + count_of(departed.just_finished());
}

uint64_t count_departed(const format::Ledger& ledger) {
  uint64_t count = 0;
  for (const format::Departed& tile : ledger.departed()) count += count_of(tile);
  return count;
}

uint64_t count_ended(const format::Ledger& ledger) {
  uint64_t count = count_departed(ledger);
  for (const format::Leaving& some : ledger.leaving()) count += count_of(some.ranks());
  return count;
}

bool fits(const format::Departed& departed, const Tiling& tiling) {
  const auto is_sound = [&](const format::Departure& some) { return fits(some.ranks(), tiling); };
  return std::ranges::all_of(departed.ranks(), is_sound) && fits(departed.just_finished(), tiling);
}

bool fits(const format::Leaving& leaving, const Tiling& tiling) {
  return fits(leaving.ranks(), tiling);
}

}  // namespace laggard::tree
