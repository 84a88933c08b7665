#include "salvage/keeping_aggregator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "agent/ends.h"
#include "agent/sealing.h"
#include "model/error.h"
#include "salvage/heard_segment.h"
#include "salvage/own_copies.h"
#include "salvage/sealed_rows.h"

namespace laggard::salvage {
namespace {

using namespace std::chrono_literals;
using store::SegmentMessage;

// Between two questions to the stores, while ranks are silent or segments are kept here. Whatever
// was lost on its way is sent again after the next.
constexpr net::Time kAskingPause = 1s;
// The root's records share these connections, so only so many segments are on their way at once.
constexpr size_t kMostUnderWay = 4;
constexpr uint64_t kMostBytesUnderWay = uint64_t{8} << 20;
// A lost host leaves two minutes of every other rank's rows sealed, which is 10 GB for the 8,192
// ranks of one aggregator. So segments beyond this many bytes wait in a temporary file.
constexpr uint64_t kMostBytesInMemory = uint64_t{32} << 20;
// A store that has refused a segment is offered no other for so long.
constexpr net::Time kPauseAfterRefusal = 10s;
// A job's own ranks have so long to be heard, before rows that may be another's take their places.
// Those must still get their footing before the root gives up on them.
constexpr net::Time kTimeForOwnRanks = tree::kStall / 2;

bool ran(const segment::stored::Process& process) {
  return process.life().state() == static_cast<uint32_t>(ProcessState::kRunning);
}

// Those of the tile of the segment's first rank, and the first of each other tile that is here.
std::vector<const tree::HeardProcess*> heard_beside(const segment::stored::Head& head,
                                                    const tree::OwnedNodes& nodes,
                                                    const Tiling& tiling) {
  std::vector<const tree::HeardProcess*> heard;
  if (head.processes().empty() || head.ranks() != tiling.ranks) return heard;
  const RankRange own = tiling.ranks_of({0, tiling.tile_of(head.processes(0).life().rank())});
  for (uint32_t rank = 0; rank < tiling.ranks; rank += own.contains(rank) ? 1 : tiling.tile_ranks) {
    const tree::HeardProcess* process = nodes.process_of(rank);
    if (process && process->opened_unix_ns > 0) heard.push_back(process);
  }
  return heard;
}

// Whether a ring that is heard was opened within `apart` of its first, and before that one's end.
// No retry's is.
bool began_with_any(const segment::stored::Head& head,
                    std::span<const tree::HeardProcess* const> heard, net::Time apart) {
  return std::ranges::any_of(heard, [&](const tree::HeardProcess* other) {
    const segment::stored::Process& sealed = head.processes(0);
    const auto opened_ns = static_cast<int64_t>(sealed.life().incarnation());
    return other->opened_unix_ns < sealed.end_unix_ns() && opened_ns > 0 &&
           std::abs(other->opened_unix_ns - opened_ns) <= apart.count();
  });
}

}  // namespace

KeepingAggregator::KeepingAggregator(net::Io& io, net::Cluster cluster, uint32_t index,
                                     const tree::RunSettings& settings, FindOnDisk find_on_disk,
                                     tree::CrashGuard* guard, std::filesystem::path heard_rows)
    : Aggregator(io, std::move(cluster), index, settings, guard),
      io_(io),
      index_(index),
      takes_earlier_rows_(settings.takes_earlier_rows),
      find_on_disk_(std::move(find_on_disk)),
      directory_(this->cluster().stores),
      heard_rows_(io, this->cluster(), plan(), std::move(heard_rows),
                  [this](const std::string& host) { return is_arriving_from(host); }),
      spill_(kMostBytesInMemory) {}

void KeepingAggregator::on_message(const net::Address& from, net::Service service,
                                   std::string_view bytes) {
  if (auto message = store::parse_segment_message(service, bytes)) {
    if (message->run() == cluster().run) take(from, std::move(*message));
  } else {
    Aggregator::on_message(from, service, bytes);
  }
  tend();
}

void KeepingAggregator::on_tick() {
  Aggregator::on_tick();
  tend();
}

net::Time KeepingAggregator::idle_until() const {
  return std::min(Aggregator::idle_until(), serve_at_);
}

void KeepingAggregator::take(const net::Address& from, SegmentMessage message) {
  const std::string& name = message.name();
  if (message.kind() == SegmentMessage::LISTING) return take_listing(from, message);
  if (message.kind() == SegmentMessage::HELD) return heard_rows_.take(message);
  if (message.kind() == SegmentMessage::REFUSED) refused_at_[from] = io_.now();
  if (message.kind() != SegmentMessage::PUT && message.kind() != SegmentMessage::CONTENT) return;
  if (!kept_.contains(name) && store::is_called(message.bytes(), name))
    keep(name, [&] { return spill_.hold(std::move(*message.mutable_bytes())); });
  if (kept_.contains(name)) wanted_.erase(name);
  if (message.kind() == SegmentMessage::PUT && kept_.contains(name)) {
    Kept& kept = kept_.at(name);
    kept.is_from_its_agent = kept.segment && !kept.segment->head().has_heard();
    store::send(io_, from, store::segment_message(SegmentMessage::HELD, cluster().run, name));
  }
  if (fetching_.erase(name) > 0) fetch_more();
}

// A folder may still hold what an earlier run of this name left there. Roles that were started by
// hand know the run's identity only once they have heard a plan.
bool KeepingAggregator::is_of_this_run(const segment::stored::Origin& origin) const {
  if (origin.run() != cluster().run) return false;
  if (!cluster().run_identity.empty()) return origin.identity() == cluster().run_identity;
  const std::string& heard = plan().wire().identity();
  return heard.empty() || origin.identity().empty() || origin.identity() == heard;
}

// One that is of no use is kept unopened, so that it is not fetched again and again.
void KeepingAggregator::keep(const std::string& name,
                             const std::function<segment::Segment::Shared()>& open) {
  Kept& kept = kept_[name] = {};
  note_age(name, 0s);
  serve_at_ = net::kAtOnce;
  try {
    kept.segment = open();
    if (!is_of_this_run(kept.segment->origin())) throw Error("it is of another run");
    spdlog::info("reads segment {} of host {}", name, kept.segment->origin().host());
  } catch (const Error& error) {
    kept.segment.reset();
    spdlog::warn("cannot use segment {}: {}", name, error.what());
  }
}

void KeepingAggregator::note_age(const std::string& name, net::Time age) {
  if (!ages_.contains(name) || ages_.at(name).elapsed() < age)
    ages_.insert_or_assign(name, store::Stopwatch(io_, age));
}

// A store that was out, has lost its disk or has been replaced gets its copy from here.
void KeepingAggregator::take_listing(const net::Address& from, const SegmentMessage& listing) {
  const bool is_current = store::learn_roster(listing, directory_);
  const std::set<std::string> listed(listing.names().begin(), listing.names().end());
  for (const std::string& name : listed) {
    const auto parts = store::SegmentName::parse(name);
    if (parts && !kept_.contains(name) && owns_any(*parts)) wanted_[name].push_back(from);
  }
  for (int place = 0; place < std::min(listing.names_size(), listing.held_ms_size()); ++place)
    note_age(listing.names(place), std::min<uint64_t>(listing.held_ms(place), UINT32_MAX) * 1ms);
  fetch_more();
  if (!is_current) return;
  const bool is_full =
      refused_at_.contains(from) && io_.now() - refused_at_[from] < kPauseAfterRefusal;
  const bool is_busy = io_.sending_at(from) > io_.now() - kAskingPause;
  size_t under_way = is_full || is_busy ? kMostUnderWay : 0;
  uint64_t sent_bytes = 0;
  for (auto& [name, kept] : kept_) {
    const store::SegmentName parts = store::SegmentName::parse(name).value();
    if (!parts.overlaps(listing.first_rank(), listing.last_rank())) continue;
    kept.stores.note(listing, listed.contains(name));
    if (listed.contains(name) || !kept.segment || kept.segment->size() > store::kMaxSegmentBytes ||
        sent_bytes >= kMostBytesUnderWay || under_way++ >= kMostUnderWay)
      continue;
    sent_bytes += kept.segment->size();
    SegmentMessage put = store::segment_message(SegmentMessage::PUT, cluster().run, name);
    put.set_bytes(kept.segment->bytes());
    put.set_is_only_copy(kept.segment->head().has_heard());
    store::send(io_, from, put);
  }
}

void KeepingAggregator::fetch_more() {
  for (auto& [name, stores] : wanted_) {
    if (fetching_.size() >= kMostUnderWay) return;
    if (stores.empty() || !fetching_.insert(name).second) continue;
    std::swap(stores[io_.random() % stores.size()], stores.back());
    store::send(io_, stores.back(),
                store::segment_message(SegmentMessage::GET, cluster().run, name));
    stores.pop_back();
  }
}

void KeepingAggregator::tend() {
  if (!plan().has_tree()) return;
  const net::Time now = io_.now();
  const tree::wire::Plan& latest = plan().wire();
  const Occasion occasion{latest.epoch(), latest.version(), latest.released(), latest.ended()};
  const Occasion before = std::exchange(occasion_, occasion);
  const bool has_moved = before.epoch != occasion.epoch || before.version != occasion.version;
  if (has_moved) {  // A new schedule alone brings no ring that was not heard before.
    std::vector absent(latest.absent().begin(), latest.absent().end());
    if (std::exchange(absent_, absent) != absent || before.epoch != occasion.epoch)
      tiles_moved_at_ = now;
  }
  if (before != occasion || now >= serve_at_) {
    for (auto entry = kept_.begin(); entry != kept_.end();)
      entry = serve(entry->first, entry->second) ? std::next(entry) : kept_.erase(entry);
    // A leaf takes ranks for silent unless it hears of them again.
    serve_at_ = kept_.empty() ? net::kNoDeadline : plan().clock().next_beat(now);
    // Only now is the next deadline known. Else the sleep until then would count as a pause.
    settle();
  }
  if (!plan().ended() && (has_moved || now >= ask_at_)) look_for_segments();
  heard_rows_.tend(nodes(), missed_ranks());
  set_copies_under_way(heard_rows_.are_under_way());
}

void KeepingAggregator::look_for_segments() {
  const net::Time asked_at = ask_at_ == net::kAtOnce ? ask_at_ : ask_at_ - kAskingPause;
  ask_at_ = io_.now() + kAskingPause;
  std::set<uint32_t> ends;
  const std::vector<RankRange> silent_tiles = nodes().tiles_with_silent_ranks();
  if (find_on_disk_ && !silent_tiles.empty()) {
    for (FoundSegment& found : find_on_disk_(silent_tiles)) {
      note_age(found.name, found.age);
      if (!kept_.contains(found.name)) keep(found.name, [&] { return found.segment; });
    }
  }
  if (awaits_opening() && !kept_.empty()) ends = {0, plan().tiling().ranks - 1};
  for (const RankRange ranks : silent_tiles) ends.insert({ranks.first, ranks.end() - 1});
  for (const auto& [name, kept] : kept_) {
    const store::SegmentName parts = store::SegmentName::parse(name).value();
    if (kept.segment) ends.insert({parts.first_rank, parts.last_rank});
  }
  const auto is_arriving = [&](const net::Address& store) {
    return !fetching_.empty() && io_.receiving_at(store) > asked_at;
  };
  if (ends.empty() || std::ranges::any_of(directory_.addresses(), is_arriving)) return;
  wanted_.clear();
  fetching_.clear();
  SegmentMessage question = store::segment_message(SegmentMessage::LIST, cluster().run);
  question.set_first_rank(*ends.begin());
  question.set_last_rank(*ends.rbegin());
  tell_stores(question);
}

void KeepingAggregator::ask_for_footing(const segment::Segment& segment) {
  std::optional<format::Footing> footing;
  for (const segment::stored::Process& process : segment.head().processes()) {
    if (segment::awaits_run_clock(process)) segment::add_life(process, kRunClockOriginNs, footing);
  }
  if (footing) want_footing(*footing);
}

// The ranks of the segments that are known here, but for those that were sealed before the rings of
// `later` were opened. That takes the word of the stores' clocks, and of calendars if they are at
// hand.
std::vector<RankRange> KeepingAggregator::sealed_ranks(const std::string* later) const {
  const Lives lives = later ? lives_of(kept_.at(*later).segment->head()) : Lives{};
  std::vector<RankRange> sealed;
  for (const auto& [name, age] : ages_) {
    const auto parts = store::SegmentName::parse(name);
    const auto held = kept_.find(name);
    const bool is_earlier =
        later && age.elapsed() > ages_.at(*later).elapsed() + lives.length() + tree::kStall &&
        (held == kept_.end() || !held->second.segment ||
         lives_of(held->second.segment->head()).precede(lives));
    if (parts && !is_earlier)
      sealed.push_back({parts->first_rank, parts->last_rank - parts->first_rank + 1});
  }
  return merged(std::move(sealed));
}

// No host's calendar can mislead this. While no ring is heard, the launch may be yet to come, and
// would be mixed with segments that lack some ranks, or that have them from an earlier attempt.
bool KeepingAggregator::may_precede_launch(const std::string& name, int64_t first_opened_ns) const {
  if (first_opened_ns == INT64_MAX) {
    // An agent sends no rows of rings that it sealed without the clock. This is their launch.
    if (kept_.at(name).is_from_its_agent) return false;
    // Once steps are settled, the log may have the other ranks' ends.
    const std::vector<RankRange> needed = plan().released() > 0 || takes_earlier_rows_
                                              ? sealed_ranks()
                                              : std::vector<RankRange>{{0, plan().tiling().ranks}};
    return !without(needed, sealed_ranks(takes_earlier_rows_ ? nullptr : &name)).empty();
  }
  if (takes_earlier_rows_) return false;
  const net::Time now = io_.now();
  return plan().clock().is_started(now) &&
         plan().clock().ns_at(now) - (ages_.at(name).elapsed() + tree::kLate) / 1ns <
             first_opened_ns;
}

// Among roles that were started by hand, a retry inherits the identity of an attempt that saved no
// step. Once one is saved, the leaves know the run's own rings.
bool KeepingAggregator::may_be_of_earlier_attempt(const std::string& name,
                                                  const segment::stored::Head& head) {
  if (!awaits_opening()) return false;
  bool is_earlier = false, was_heard = false;
  for (const segment::stored::Process& sealed : head.processes()) {
    const tree::HeardProcess* heard = nodes().process_of(sealed.life().rank());
    const int64_t opened_ns = sealed.life().incarnation();
    if (heard && heard->opened_unix_ns != 0 && heard->opened_unix_ns != opened_ns) {
      earlier_attempt_until_ns_ =
          std::max(earlier_attempt_until_ns_, end_of_attempt(sealed, heard->opened_unix_ns));
    }
    was_heard |= heard && opened_ns != 0 && heard->opened_unix_ns == opened_ns;
    is_earlier |= opened_ns <= earlier_attempt_until_ns_;
  }
  if (was_heard) return false;
  const std::vector<const tree::HeardProcess*> beside =
      heard_beside(head, nodes(), plan().tiling());
  int64_t first_opened_ns = launched_ns();  // The root may not have heard of these yet.
  for (const tree::HeardProcess* other : beside)
    first_opened_ns = std::min(first_opened_ns, other->opened_ns.value_or(INT64_MAX));
  if (is_earlier) return true;
  if (may_precede_launch(name, first_opened_ns)) {
    if (first_opened_ns != INT64_MAX && !std::exchange(has_told_of_earlier_rows_, true)) {
      spdlog::warn(
          "segment {} was sealed before this launch began, so it may be of an earlier attempt. It "
          "stays on the stores. If it is this run's, give --take-earlier-rows to the aggregators "
          "or to `close`",
          name);
    }
    return true;
  }
  if (began_with_any(head, beside, 10s)) return false;
  const bool has_identity = !head.origin().identity().empty();
  if (io_.now() - tiles_moved_at_ < kTimeForOwnRanks) return true;
  return !has_identity &&
         !JobMarks{.aggregators = net::digest_of(cluster().aggregators)}.may_own(head.origin()) &&
         !began_with_any(head, beside, net::Time::max());
}

// A process that ran when it was sealed is spoken for by any agent that has come since.
bool KeepingAggregator::is_needed(segment::SegmentRing& running, const Kept& kept) {
  const tree::HeardProcess* heard = nodes().process_of(running.rank());
  return heard && heard->state == tree::wire::Rows::RUNNING &&
         heard->next_step < status_under(plan(), running).steps &&
         heard->next_step < plan().released() + plan().credit_steps() / 2 &&
         (!heard->is_in_touch(io_.now()) || heard->heard_at <= kept.served_at) &&
         !is_outdone(running.stored());
}

bool KeepingAggregator::is_outdone(const segment::stored::Process& running) {
  const auto outdoes = [&](const auto& copy) { return is_outdone_by(copy, running, plan()); };
  return std::ranges::any_of(held_rows(), [&](auto* tile) { return outdoes(*tile); }) ||
         std::ranges::any_of(kept_, [&](const auto& entry) {
           return entry.second.segment && outdoes(entry.second.segment->head());
         });
}

// A ring that never learnt the run's clock is placed beside the others. So their agents first get
// time to be heard.
bool KeepingAggregator::open_rings(const std::string& name, Kept& kept) {
  if (!kept.segment) return false;
  const bool is_doubted = may_be_of_earlier_attempt(name, kept.segment->head());
  const auto& processes = kept.segment->head().processes();
  const tree::RunClock& clock = plan().clock();
  const auto is_its_tile = [parts = store::SegmentName::parse(name).value()](RankRange tile) {
    return parts.overlaps(tile.first, tile.end() - 1);
  };
  if (std::ranges::any_of(processes, segment::awaits_run_clock)) {
    want_clock();
    const bool is_missed = clock.is_started(io_.now()) &&
                           std::ranges::any_of(nodes().tiles_with_silent_ranks(), is_its_tile);
    kept.missed_since = is_missed ? std::min(kept.missed_since, io_.now()) : net::kNoDeadline;
    if (!plan().wire().has_footing()) {
      if (!is_doubted && kept.missed_since <= io_.now() - tree::kSilence)
        ask_for_footing(*kept.segment);
      return false;
    }
  }
  if (is_doubted) return false;
  // A supervisor seals processes that still run too. Their agents speak for those.
  for (int place = 0; place < processes.size(); ++place) {
    if (ran(processes[place]) && !cluster().run_identity.empty()) continue;
    kept.rings.push_back(
        std::make_unique<segment::SegmentRing>(kept.segment, place, plan().wire().footing()));
  }
  std::ranges::sort(kept.rings, {}, &segment::SegmentRing::rank);
  return !kept.rings.empty();
}

// A segment whose tile has moved stays until the stores can give it to the new owner.
bool KeepingAggregator::serve(const std::string& name, Kept& kept) {
  if (kept.segment && kept.segment->head().has_heard()) return serve_heard(name, kept);
  if (kept.rings.empty() && !open_rings(name, kept)) return true;
  // If `close` has ended the run, the stores keep it. They see to ended runs themselves.
  if (plan().ended()) return false;
  std::map<uint32_t, std::vector<segment::SegmentRing*>> tiles;
  size_t done = 0;
  bool is_owner = false;
  for (const auto& ring : kept.rings) {
    if (ring->ranks() != plan().tiling().ranks) continue;
    const uint32_t tile = plan().tiling().tile_of(ring->rank());
    if (plan().owner({0, tile}) != index_) continue;
    is_owner = true;
    if (ring->state() != ProcessState::kRunning || is_needed(*ring, kept)) {
      tiles[tile].push_back(ring.get());
    } else {
      // It also has a part of the step that was in progress.
      done += status_under(plan(), *ring).steps < plan().released();
    }
  }
  for (const auto& [tile, rings] : tiles) {
    tree::wire::Rows rows = name_ranks(rings, plan(), plan().clock().ns_at(io_.now()));
    rows.set_serial(tree::kSerialOfSegments);
    const tree::wire::Credit credit = nodes().take_rows(rows);
    if (plan().released() != tree::kNever && credit.next_steps_size() > 0 &&
        std::ranges::count(credit.next_steps(), tree::kNever) == credit.next_steps_size() &&
        credit.gone().empty()) {
      spdlog::warn("segment {} is of another launch, and stays on the stores", name);
      kept = {};
      return true;
    }
    for (int batch = 0; batch < credit.next_steps_size(); ++batch)
      done += tree::is_done_with(*rings[batch], credit, batch, plan());
    if (add_rows(rings, plan(), credit, rows)) nodes().take_rows(std::move(rows));
  }
  if (!tiles.empty()) kept.served_at = io_.now();
  if (done == kept.rings.size() && !tree::keeps_rows(plan().wire())) {
    drop(name);
    return false;
  }
  return is_owner || !kept.stores.are_two(directory_);
}

bool KeepingAggregator::serve_heard(const std::string& name, const Kept& kept) {
  const segment::stored::Head& head = kept.segment->head();
  if (plan().ended()) return false;
  if (may_be_of_earlier_attempt(name, head)) return true;
  if (!is_still_needed(cut_of(head), steps_in(head), head.heard().settled_steps(), plan()) &&
      !tree::keeps_rows(plan().wire())) {
    drop(name);
    return false;
  }
  give_heard_rows(kept.segment, plan(), nodes());
  return owns_any(store::SegmentName::parse(name).value()) || !kept.stores.are_two(directory_);
}

void KeepingAggregator::drop(const std::string& name) {
  spdlog::info("segment {} is settled", name);
  tell_stores(store::segment_message(SegmentMessage::DROP, cluster().run, name));
}

bool KeepingAggregator::owns_any(const store::SegmentName& name) const {
  if (!plan().has_tree()) return false;
  const Tiling tiling = plan().tiling();
  const uint32_t last = tiling.tile_of(std::min(name.last_rank, tiling.ranks - 1));
  for (uint32_t tile = tiling.tile_of(name.first_rank); tile <= last; ++tile) {
    if (plan().owner({0, tile}) == index_) return true;
  }
  return false;
}

void KeepingAggregator::tell_stores(const SegmentMessage& message) {
  store::expect_stores_at(cluster().stores, directory_);
  for (const net::Address& store : directory_.addresses()) store::send(io_, store, message);
}

}  // namespace laggard::salvage
