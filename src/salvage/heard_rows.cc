#include "salvage/heard_rows.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "salvage/heard_segment.h"
#include "salvage/seal_host.h"
#include "store/segment_names.h"

namespace laggard::salvage {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using store::SegmentMessage;
using tree::HeardProcess;
using tree::TileBuffer;

constexpr net::Time kBetweenSends = 1s;
// An aggregator that is cut off misses every rank, and must not seal all that it holds at once.
constexpr size_t kMostBytesUnderWay = size_t{32} << 20;

// The run can go on without a lost host only if it knows that host's name and last word. Until a
// step is settled, the standby's rows carry those.
bool has_news(const TileBuffer& tile, const HeardProcess& process) {
  return process.end_of_rows() > std::max(tile.released(), process.sealed_until) ||
         (tile.released() > 0 && process.state == tree::wire::Rows::RUNNING &&
          process.agent_spoke_ns > process.sealed_word_ns);
}

// By host, the places of those ranks whose rows or last word may be in no other place that lasts.
std::map<std::string, std::vector<uint32_t>> only_here(const TileBuffer& tile,
                                                       const std::vector<RankRange>& missed,
                                                       net::Time now) {
  std::map<std::string, std::vector<uint32_t>> places;
  for (const RankRange ranks : overlap(missed, {tile.ranks()})) {
    for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank) {
      const uint32_t place = rank - tile.ranks().first;
      const HeardProcess& process = tile.lives().processes()[place];
      if (process.table && !process.is_in_touch(now) && !process.was_heard_from_segment &&
          has_news(tile, process))
        places[*process.host].push_back(place);
    }
  }
  return places;
}

}  // namespace

void HeardRows::tend(tree::OwnedNodes& nodes, const std::vector<RankRange>& missed) {
  const net::Time now = io_.now();
  if (now < due_at_) return;
  due_at_ = now + tree::kLate;
  store::expect_stores_at(cluster_.stores, directory_);
  for (auto sealed = sealed_.begin(); sealed != sealed_.end();) {
    // The stores see to the segments of a run that has ended, or whose rows may be wanted later.
    const bool stays = plan_.ended() || tree::keeps_rows(plan_.wire());
    if (!stays && !is_still_needed(sealed->cut, sealed->steps, sealed->settled_steps, plan_)) {
      drop(*sealed);
      sealed = sealed_.erase(sealed);
      continue;
    }
    if (sealed->bytes && !plan_.ended() && now - sealed->sent_at >= kBetweenSends) {
      send(*sealed);
      write(*sealed);
    }
    ++sealed;
  }
  has_more_to_seal_ = !missed.empty() && !plan_.ended() && plan_.released() != tree::kNever &&
                      std::ranges::any_of(nodes.held_rows(), [&](TileBuffer* tile) {
                        return seal_some(*tile, missed);
                      });
}

bool HeardRows::seal_some(TileBuffer& tile, const std::vector<RankRange>& missed) {
  auto by_host = only_here(tile, missed, io_.now());
  // Behind a slow link, the copies would only make it slower.
  std::erase_if(by_host, [&](const auto& entry) { return is_arriving_(entry.first); });
  size_t bytes_under_way = 0;
  for (const Sealed& sealed : sealed_)
    bytes_under_way += is_under_way(sealed) ? sealed.bytes->size() : 0;
  if (by_host.empty() || is_sealing_ || bytes_under_way >= kMostBytesUnderWay)
    return !by_host.empty();

  segment::Origin origin;
  origin.set_run(cluster_.run);
  origin.set_identity(cluster_.run_identity.empty() ? plan_.wire().identity()
                                                    : cluster_.run_identity);
  origin.set_aggregators(net::digest_of(cluster_.aggregators));  // As an agent that was stopped.
  const Sealed blank{.name = {},
                     .bytes = {},
                     .tile = plan_.tiling().tile_of(tile.ranks().first),
                     .cut = tile.lives().schedule(),
                     .steps = tile.held_steps(),
                     .settled_steps = plan_.released(),
                     .sealed_at = io_.now()};
  const auto made = std::make_shared<std::list<Sealed>>();
  auto work = [=, copy = tile, ranks = plan_.tiling().ranks] {
    for (const auto& [host, places] : by_host) {
      segment::Origin of_host = origin;
      of_host.set_host(host);
      Sealed sealed = blank;
      sealed.bytes = std::make_shared<std::string>(
          seal_heard_rows(copy, places, of_host, ranks, blank.settled_steps));
      const uint32_t first = copy.ranks().first;
      sealed.name =
          store::SegmentName::of(first + places.front(), first + places.back(), *sealed.bytes)
              .text();
      made->push_back(std::move(sealed));
    }
  };
  for (const auto& [host, places] : by_host) {
    spdlog::info("seals the rows that it has of {} ranks of host {}", places.size(), host);
    for (const uint32_t place : places) tile.note_sealed(place);
  }
  is_sealing_ = true;
  net::offload_fallible(io_, std::move(work), [this, made](const std::string& failure) {
    if (!failure.empty()) spdlog::warn("cannot seal a silent host's rows: {}", failure);
    is_sealing_ = false;
    due_at_ = net::kAtOnce;
    for (Sealed& sealed : *made) send(sealed);
    sealed_.splice(sealed_.end(), *made);
  });
  return true;
}

// The tile's owner gets a copy of its own, in case the stores have no room.
void HeardRows::send(Sealed& sealed) {
  std::vector<net::Address> takers;
  for (uint32_t store = 0; store < store::kStores; ++store) {
    if (!sealed.stores.include(store, directory_)) takers.push_back(directory_.address(store));
  }
  if (!sealed.has_reached_owner && plan_.has_tree() && plan_.tiling().has({0, sealed.tile}))
    takers.push_back(cluster_.aggregators[plan_.owner({0, sealed.tile})]);
  store::put_segment(io_, takers, cluster_.run, sealed.name, *sealed.bytes,
                     std::exchange(sealed.sent_at, io_.now()), /*is_only_copy=*/true);
}

void HeardRows::write(Sealed& sealed) {
  if (folder_.empty() || std::exchange(sealed.is_on_disk, true)) return;
  net::offload_fallible(
      io_,
      [folder = folder_, name = sealed.name, bytes = sealed.bytes] {
        fs::create_directory(folder);
        write_segment_file(folder, name, *bytes);
      },
      [](const std::string& failure) {
        if (!failure.empty()) spdlog::warn("cannot keep a silent host's rows: {}", failure);
      });
}

void HeardRows::drop(const Sealed& sealed) {
  for (const net::Address& store : directory_.addresses())
    store::send(io_, store,
                store::segment_message(SegmentMessage::DROP, cluster_.run, sealed.name));
  if (!sealed.is_on_disk) return;
  net::offload_fallible(
      io_, [file = folder_ / sealed.name] { fs::remove(file); }, [](const std::string&) {});
}

void HeardRows::take(const SegmentMessage& answer) {
  const auto sealed = std::ranges::find(sealed_, answer.name(), &Sealed::name);
  if (sealed == sealed_.end()) return;
  if (answer.members().empty()) sealed->has_reached_owner = true;
  if (store::learn_roster(answer, directory_)) sealed->stores.note(answer, /*holds=*/true);
  if (sealed->stores.are_two(directory_)) sealed->bytes.reset();
}

// A holder that reaches the root but no store must not hold the run up for ever.
bool HeardRows::is_under_way(const Sealed& sealed) const {
  return sealed.bytes && !sealed.has_reached_owner &&
         io_.now() - sealed.sealed_at < tree::kExclusion;
}

bool HeardRows::are_under_way() const {
  return is_sealing_ || has_more_to_seal_ ||
         std::ranges::any_of(sealed_, std::bind_front(&HeardRows::is_under_way, this));
}

}  // namespace laggard::salvage
