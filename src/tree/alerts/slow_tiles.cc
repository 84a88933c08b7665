#include "tree/alerts/slow_tiles.h"

#include <algorithm>
#include <map>
#include <utility>

#include "format/process_facts.h"
#include "model/sequences.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

using Tiles = google::protobuf::RepeatedPtrField<wire::TileWork>;

// The main loop, a checkpoint, and one more.
constexpr size_t kMostPhases = 3;

RankRange ranks_of(const wire::TileWork& tile) { return {tile.first_rank(), tile.ranks()}; }

// It has no levels unless two tiles know their work.
Span span_of(const Tiles& tiles, bool by_clock, net::Time length, net::Time now) {
  const auto known = std::ranges::count_if(tiles, [](const auto& of) { return of.work() > 0; });
  Span span{.begin = now - length, .length = length, .levels = {}};
  if (known < 2) return span;
  const float mean = sum_of(tiles, &wire::TileWork::work) / static_cast<float>(known);
  span.mean_work = by_clock ? 0 : mean;
  span.levels = mapped(tiles, [&](const wire::TileWork& of) { return of.work() / mean; });
  return span;
}

wire::Slowdown slowdown_of(const SlowRanks::Finding& finding, const Tiles& tiles, net::Time now) {
  const auto tile_at = [&](uint32_t place) { return ranks_of(tiles[static_cast<int>(place)]); };
  const std::vector<RankRange> ranks = merged(mapped(finding.places, tile_at));
  wire::Slowdown slowdown;
  *slowdown.mutable_party()->mutable_ranks() = format::to_runs(ranks);
  slowdown.mutable_party()->set_count(count_of(ranks));
  slowdown.set_lasted_ms((now - finding.begin) / 1ms);
  slowdown.set_excess(finding.excess);
  slowdown.set_leader(tile_at(finding.leader).first);
  slowdown.set_recovery_level(finding.recovery_level);
  return slowdown;
}

// The places of the tiles that lie wholly within an open slowdown.
std::vector<uint32_t> tiles_in(const format::Alert& alert, const Tiles& tiles) {
  if (alert.kind() != format::Alert::SLOWDOWN || !format::is_open(alert)) return {};
  const std::vector<RankRange> named = format::ranks_of(alert);
  std::vector<uint32_t> places;
  for (int place = 0; place < tiles.size(); ++place) {
    if (without({ranks_of(tiles[place])}, named).empty()) places.push_back(place);
  }
  return places;
}

}  // namespace

wire::Symptoms SlowTiles::review(const wire::Symptoms& symptoms, const format::Alerts& alerts,
                                 bool by_clock, net::Time now) {
  wire::Symptoms found;
  const Tiles& tiles = symptoms.tiles();
  Span span = span_of(tiles, by_clock, std::min(now - sampled_at_, kLongBeat), now);
  // While the job stands still, the leaves only repeat themselves.
  const uint64_t spans = sum_of(tiles, &wire::TileWork::spans);
  SlowRanks* slow_tiles = nullptr;
  if (!span.levels.empty() && span.length >= kSpan - kLate &&
      std::exchange(spans_seen_, spans) != spans) {
    sampled_at_ = now;
    slow_tiles = &follow_phase(symptoms, by_clock);
    if (const auto finding = slow_tiles->take(std::move(span), {}))
      *found.add_slowdowns() = slowdown_of(*finding, tiles, now);
  }
  for (const format::Alert& alert : alerts) {
    const std::vector<uint32_t> places = tiles_in(alert, tiles);
    if (places.empty()) continue;
    const bool is_news = slow_tiles && slow_tiles->has_recovered(places, alert.recovery_level());
    if (is_news) slow_tiles->forget_slowdown();
    if (is_news || std::ranges::count(recovered_, alert.leader()) > 0)
      found.add_recovered(alert.leader());
  }
  recovered_.assign(found.recovered().begin(), found.recovered().end());
  return found;
}

// The job is in the phase that most tiles are in.
SlowRanks& SlowTiles::follow_phase(const wire::Symptoms& symptoms, bool by_clock) {
  std::map<uint32_t, int> votes;
  for (const wire::TileWork& tile : symptoms.tiles()) votes[tile.phase()] += tile.work() > 0;
  const uint32_t key =
      std::ranges::max_element(votes, {}, [](const auto& of) { return of.second; })->first;
  const auto same = std::ranges::find_if(phases_, [&](const Phase& of) {
    return of.key == key && of.by_clock == by_clock && of.tiles == symptoms.tiles_size();
  });
  if (same != phases_.end()) {
    phases_.splice(phases_.begin(), phases_, same);
  } else {
    if (phases_.size() == kMostPhases) phases_.pop_back();
    phases_.push_front({.key = key, .by_clock = by_clock, .tiles = symptoms.tiles_size()});
  }
  return phases_.front().slow_tiles;
}

}  // namespace laggard::tree
