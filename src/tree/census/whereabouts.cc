#include "tree/census/whereabouts.h"

#include <algorithm>
#include <tuple>

#include "format/process_facts.h"
#include "format/record.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using State = Whereabouts::State;

// A hung run has few places. A healthy one may have hundreds, none of which matters.
constexpr size_t kMostPlaces = 16;
constexpr size_t kMostRanges = 8;
constexpr std::string_view kElsewhere = "other regions";

void add_to(Whereabouts& into, const Whereabouts& more) {
  into.ranks.insert(into.ranks.end(), more.ranks.begin(), more.ranks.end());
  into.count += more.count;
  into.shortest_ms = std::min(into.shortest_ms, more.shortest_ms);
  into.longest_ms = std::max(into.longest_ms, more.longest_ms);
}

auto find_place(std::vector<Whereabouts>& places, State state, bool wait, std::string_view region) {
  return std::ranges::find_if(places, [&](const Whereabouts& place) {
    return place.state == state && place.wait == wait && place.region == region;
  });
}

void add_place(std::vector<Whereabouts>& places, Whereabouts more) {
  const auto same = find_place(places, more.state, more.wait, more.region);
  same == places.end() ? places.push_back(std::move(more)) : add_to(*same, more);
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
      place.wait = false;
    }
    add_place(kept, std::move(place));
  }
  progress.clear_whereabouts();
  for (Whereabouts& place : kept) {
    place.ranks = merged(std::move(place.ranks));
    place.ranks.resize(std::min(place.ranks.size(), kMostRanges));
    *progress.add_whereabouts() = format::to_message(place);
  }
}

// Ranks come in rising order. This runs for every rank with each heartbeat, so it allocates little.
void add_process(std::vector<Whereabouts>& places, const HeardProcess& process, uint32_t rank) {
  const bool finished = process.state == wire::Rows::FINISHED;
  static const Region kNone;
  const bool is_inside = !finished && process.table && process.open_region < process.table->size();
  const Region& open = is_inside ? (*process.table)[process.open_region] : kNone;
  const bool wait = open.kind == RegionKind::kWait;
  const State living = process.stopped ? State::kStopped : State::kRunning;
  const State state = finished                            ? State::kFinished
                      : process.state == wire::Rows::DIED ? State::kDead
                                                          : living;
  const auto stay_ms = finished ? 0 : static_cast<int64_t>(process.open_for_ms);
  const auto same = find_place(places, state, wait, open.name);
  if (same == places.end()) {
    places.push_back({{{rank, 1}}, 1, state, open.name, wait, stay_ms, stay_ms});
    return;
  }
  if (same->ranks.back().end() == rank) {
    ++same->ranks.back().count;
  } else if (same->ranks.size() < kMostRanges) {
    same->ranks.push_back({rank, 1});
  }
  ++same->count;
  same->shortest_ms = std::min(same->shortest_ms, stay_ms);
  same->longest_ms = std::max(same->longest_ms, stay_ms);
}

}  // namespace

void list_whereabouts(const TileBuffer& tile, net::Time now, wire::Progress& progress) {
  std::vector<Whereabouts> places;
  const RankRange ranks = tile.ranks();
  for (uint32_t i = 0; i < ranks.count; ++i) {
    const HeardProcess& process = tile.processes()[i];
    const bool in_touch = process.host && now - process.heard_at <= kSilence;
    if (in_touch || process.state != wire::Rows::RUNNING)
      add_process(places, process, ranks.first + i);
  }
  keep_most_telling(std::move(places), progress);
}

void join_whereabouts(wire::Progress& into, const wire::Progress& higher) {
  std::vector<Whereabouts> places = whereabouts_of(into);
  for (Whereabouts& place : whereabouts_of(higher)) add_place(places, std::move(place));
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
