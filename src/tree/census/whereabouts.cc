#include "tree/census/whereabouts.h"

#include <algorithm>
#include <tuple>

#include "format/process_facts.h"
#include "format/record.h"
#include "format/roll.h"
#include "tree/census/ends.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using State = Whereabouts::State;

// A hung run has few places. A healthy one may have hundreds, none of which matters.
constexpr size_t kMostPlaces = 16;
constexpr size_t kMostRanges = 8;
constexpr std::string_view kElsewhere = "other regions";

void add_place(std::vector<Whereabouts>& places, const Whereabouts& more) {
  const auto same = std::ranges::find_if(places, [&](const Whereabouts& place) {
    return place.state == more.state && place.wait == more.wait && place.region == more.region;
  });
  if (same == places.end()) return places.push_back(more);
  same->ranks.insert(same->ranks.end(), more.ranks.begin(), more.ranks.end());
  same->count += more.count;
  same->shortest_ms = std::min(same->shortest_ms, more.shortest_ms);
  same->longest_ms = std::max(same->longest_ms, more.longest_ms);
  same->is_sampled |= more.is_sampled;
  const auto [earlier_ms, later_ms] = std::minmax({same->ended_ms, more.ended_ms});
  same->ended_ms = more.state == State::kFinished && earlier_ms > 0 ? later_ms : earlier_ms;
}

// Those that cannot run come first, then those that have stayed the longest.
void keep_most_telling(std::vector<Whereabouts> places, wire::Progress& progress) {
  std::ranges::stable_sort(places, std::greater{}, [](const Whereabouts& place) {
    return std::tuple(place.state != State::kRunning, place.longest_ms);
  });
  std::vector<Whereabouts> kept;
  for (Whereabouts& place : places) {
    if (kept.size() >= kMostPlaces && place.state != State::kFinished) {
      place.region = kElsewhere;
      place.wait = place.is_sampled = false;
    }
    add_place(kept, place);
  }
  progress.clear_whereabouts();
  for (Whereabouts& place : kept) {
    place.ranks = merged(std::move(place.ranks));
    place.ranks.resize(std::min(place.ranks.size(), kMostRanges));
    *progress.add_whereabouts() = format::to_message(place);
  }
}

State state_of(const HeardProcess& process) {
  switch (process.how()) {
    case ProcessState::kFinished:
      return State::kFinished;
    case ProcessState::kDied:
      return State::kDead;
    case ProcessState::kEnded:
      return State::kEnded;
    case ProcessState::kRunning:
      break;
  }
  return process.stopped ? State::kStopped : State::kRunning;
}

void locate(const HeardProcess& process, Whereabouts& place) {
  const bool finished = process.state == wire::Rows::FINISHED;
  static const Region kNone;
  const Region* const inside = finished || process.is_recalled ? nullptr : process.open();
  const Region& open = inside ? *inside : kNone;
  const bool finalizes = finished && process.end && process.end->in_mpi_finalize();
  place.region = finalizes ? kMpiFinalize : open.whole();
  if (process.is_recalled && !finished) place.region = format::kUnknownRegion;
  place.wait = finalizes || open.kind == RegionKind::kWait;
  place.is_sampled = open.is_sampled_work();
  place.state = state_of(process);
  place.shortest_ms = place.longest_ms =
      finished || process.is_recalled ? 0 : static_cast<int64_t>(process.open_for_ms);
  place.ended_ms = process.end && process.opened_ns ? net::Time(end_ns_of(process)) / 1ms : 0;
}

}  // namespace

void list_whereabouts(const TileRanks& tile, net::Time now, wire::Progress& progress) {
  std::vector<Whereabouts> places;
  Whereabouts own;  // This runs for every rank with each heartbeat, so it keeps its memory.
  own.count = 1;
  for (uint32_t rank = tile.ranks().first; const HeardProcess& process : tile.processes()) {
    own.ranks = {{rank++, 1}};
    locate(process, own);
    if (process.is_given_up(now) && !process.has_known_end()) {
      add_place(places, {.ranks = own.ranks,
                         .count = 1,
                         .state = State::kEnded,
                         .region = format::kUnknownRegion});
      continue;
    }
    const bool is_seen = process.is_in_touch(now) && process.open_region != kUnknownPlace;
    if (process.state == wire::Rows::RUNNING ? is_seen : process.has_known_end())
      add_place(places, own);
  }
  keep_most_telling(std::move(places), progress);
}

void join_whereabouts(wire::Progress& into, const wire::Progress& higher) {
  std::vector<Whereabouts> places = whereabouts_of(into);
  for (const Whereabouts& place : whereabouts_of(higher)) add_place(places, place);
  keep_most_telling(std::move(places), into);
}

std::vector<Whereabouts> whereabouts_of(const wire::Progress& progress) {
  std::vector<Whereabouts> places;
  for (const format::Whereabouts& place : progress.whereabouts()) {
    if (format::fits(place, kMaxRanks)) places.push_back(format::from_message(place, kMaxRanks));
  }
  return places;
}

std::vector<Whereabouts> whereabouts_if_hung(const wire::Progress& progress) {
  // Half, since what the root knows of them is a few seconds old.
  const auto is_stuck = [](const format::Whereabouts& place) {
    return place.longest_ms() >= uint64_t{kHang / 2 / 1ms};
  };
  if (std::ranges::none_of(progress.whereabouts(), is_stuck)) return {};
  return whereabouts_of(progress);
}

void note_whereabouts(const wire::Progress& progress, const format::Header& header,
                      format::Manifest& manifest) {
  const uint64_t other_bytes = manifest.ledger().bytes_before() + sizeof(format::RecordHeader);
  format::End& end = *manifest.mutable_end();
  *end.mutable_whereabouts() = progress.whereabouts();
  while (!end.whereabouts().empty() &&
         other_bytes + manifest.ByteSizeLong() > header.budget_bytes()) {
    end.mutable_whereabouts()->RemoveLast();
  }
}

}  // namespace laggard::tree
