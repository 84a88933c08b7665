#include "agent/sealing.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "agent/ring_clock.h"
#include "model/packed_regions.h"
#include "model/sequences.h"
#include "segment/audit.h"
#include "store/segment_names.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A segment is closed after the rank that takes it past this, so that it holds up no link for long.
constexpr size_t kUsualSegmentBytes = size_t{2} << 20;
// The pause between two sendings doubles from the first to the second.
constexpr net::Time kFirstPause = 250ms;
constexpr net::Time kLongestPause = 16s;
// An agent that has only seconds left must not miss stores that come back.
constexpr net::Time kPauseBeforeExit = 500ms;
// A store with one core takes 20 MB a second and still saves, and a value has about four bytes.
constexpr net::Time kStoringAValue = 200ns;
// So much of that they may get at once.
constexpr net::Time kStoringAtOnce = 2s;
constexpr net::Time kTimeForThirdCopy = 5s;

// Until so long before the exit, the steps of ranks that still run may be saved in the usual way.
constexpr net::Time kTimeForRunningRanks = kTimeForDisk + 1s;
// A ring that is sealed without the run's clock rests on its calendar, so it waits a little longer.
constexpr net::Time kTimeForClock = 3s;

segment::Origin origin_of(const net::Cluster& cluster, const std::string& host) {
  segment::Origin origin;
  origin.set_run(cluster.run);
  origin.set_identity(cluster.run_identity);
  origin.set_host(host);
  if (cluster.run_identity.empty()) origin.set_aggregators(net::digest_of(cluster.aggregators));
  return origin;
}

bool may_yet_be_placed(const RingStatus& status) {
  return status.awaits_run_clock && !status.is_left_to_calendar;
}

bool runs(const Source* source) { return source->ring->status().state == ProcessState::kRunning; }

std::vector<Source*> all_sources(std::span<Source> newcomers, Streams& streams) {
  std::vector<Source*> sources;
  for (auto& [tile, stream] : streams) {
    for (Source& source : stream.sources) sources.push_back(&source);
  }
  for (Source& source : newcomers) sources.push_back(&source);
  return sources;
}

}  // namespace

Sealing::Sealing(net::Io& io, const net::Cluster& cluster, const Plan& plan,
                 const std::string& host, KeepOnDisk keep_on_disk)
    : io_(io),
      cluster_(cluster),
      plan_(plan),
      keep_on_disk_(std::move(keep_on_disk)),
      directory_(cluster.stores),
      origin_(origin_of(cluster, host)) {}

// On a slow link, the copies of a segment would crowd out the very rows that are still on their
// way. Only a message that is overdue and still leaving shows that. Its size shows nothing.
void Sealing::watch_links(const Streams& streams) {
  if (!all_ended_at_) return;
  for (const auto& [tile, stream] : streams) {
    if (!stream.leaf || !stream.waiting_since) continue;
    const net::Time sending_at = io_.sending_at(cluster_.aggregators[*stream.leaf]);
    if (sending_at >= *stream.waiting_since + kLeafPatience)
      all_ended_at_ = std::max(*all_ended_at_, sending_at);
  }
}

void Sealing::tend(std::span<Source> newcomers, Streams& streams, const Leaving& leaving) {
  const std::optional<net::Time> exit_at = leaving.deadline();
  if (parcels_.empty() && io_.now() >= hang_up_at_) hang_up();
  // While the host's ranks run, this must cost them nothing.
  const auto has_running = [](const auto& entry) {
    return std::ranges::count(entry.second.sources, ProcessState::kRunning, &Source::told_state) >
           0;
  };
  if (!exit_at && std::ranges::any_of(streams, has_running)) {
    has_unsealed_ = false;
    return all_ended_at_.reset();
  }

  std::vector<Source*> sources = all_sources(newcomers, streams);
  const bool is_time = is_time_to_seal(sources, exit_at);
  std::erase_if(sources, [](const Source* source) { return source->is_done; });
  if (exit_at) seal_running(filtered(sources, runs), leaving);
  std::set<uint32_t> unsettled;
  for (const Source* source : sources) unsettled.insert(source->ring->status().rank);
  std::erase_if(parcels_, [&](const Parcel& parcel) {
    return !keeps_rows(plan_.wire()) && std::ranges::none_of(parcel.ranks, [&](uint32_t rank) {
      return unsettled.contains(rank);
    });
  });

  // A process that waits for room is no real one, and its host is not taken away unasked.
  std::erase_if(sources, [&](const Source* source) {
    return runs(source) || source->is_sealed || (!exit_at && source->ring->status().patient);
  });
  has_unsealed_ = !sources.empty();
  const bool is_last_chance = exit_at && io_.now() >= *exit_at - kTimeForDisk;
  const bool has_awaited_clock =
      all_ended_at_ && io_.now() >= *all_ended_at_ + kSealPatience + turn_ + kTimeForClock;
  const auto is_final = [&](const Source* source) {
    const RingStatus status = source->ring->status();
    return status.has_final_names && (has_awaited_clock || !may_yet_be_placed(status));
  };
  if (is_time && (is_last_chance || std::ranges::all_of(sources, is_final))) {
    const size_t parcels_before = parcels_.size();
    seal(sources);
    for (Source* source : sources) source->is_sealed = true;
    has_unsealed_ = false;
    audit(sources, parcels_before);
  }
  for (Parcel& parcel : parcels_) {
    if (exit_at) parcel.due_at = std::min(parcel.due_at, parcel.sent_at + kPauseBeforeExit);
    if (io_.now() >= parcel.due_at) send(parcel);
    const bool is_refused =
        parcel.bytes->size() > store::kMaxSegmentBytes || parcel.refusals.size() >= 2;
    if ((is_last_chance || is_refused) && parcel.disk_due_at && io_.now() >= *parcel.disk_due_at)
      write_to_disk(parcel);
  }
}

void Sealing::keep_given_up_rows(std::span<Source> newcomers, Streams& streams) {
  if (!keeps_rows(plan_.wire())) return;
  std::vector<Source*> sources = all_sources(newcomers, streams);
  std::erase_if(sources, [this](const Source* source) {
    return source->is_done || source->is_sealed || (runs(source) && !plan_.ended());
  });
  seal(sources);
  for (Source* source : sources) source->is_sealed = true;
}

// Their rings may go with the host, and no other agent may come. A supervisor keeps them itself.
// It is done as late as may be, since they go on recording.
void Sealing::seal_running(const std::vector<Source*>& sources, const Leaving& leaving) {
  owes_running_ranks_ = !std::ranges::all_of(sources, &Source::is_sealed) &&
                        !has_sealed_running_ranks_ && cluster_.supervisor.empty();
  if (!owes_running_ranks_ ||
      (io_.now() < *leaving.deadline() - kTimeForRunningRanks && !leaving.has_waited()))
    return;
  seal(sources);
  owes_running_ranks_ = false;
  has_sealed_running_ranks_ = true;
}

net::Time turn_to_seal(const RingStatus& ring, uint64_t saved_steps) {
  const uint64_t unsaved_steps =
      std::min<uint64_t>(ring.steps - std::min(ring.steps, saved_steps), ring.capacity_rows);
  const uint64_t values_ahead = unsaved_steps * ring.rank * unpack_regions(ring.regions).size();
  return std::max(static_cast<int64_t>(values_ahead) * kStoringAValue - kStoringAtOnce, 0ns);
}

// Most rows are saved before then, and thousands of hosts end together.
bool Sealing::is_time_to_seal(std::span<Source* const> sources, std::optional<net::Time> exit_at) {
  if (sources.empty() || std::ranges::any_of(sources, runs)) {
    all_ended_at_.reset();
  } else if (!all_ended_at_) {
    all_ended_at_ = io_.now();
    turn_ = turn_to_seal(sources.front()->ring->status(), plan_.released());
  }
  return (exit_at && io_.now() >= *exit_at - kStopPatience + kTimeToNoticeDeath) ||
         (all_ended_at_ && io_.now() >= *all_ended_at_ + kSealPatience + turn_);
}

bool Sealing::awaits_disk() const {
  const auto is_awaited = [this](const Parcel& one) { return io_.now() < one.awaits_disk_until; };
  return keep_on_disk_ &&
         (has_unsealed_ || owes_running_ranks_ || std::ranges::any_of(parcels_, is_awaited));
}

bool Sealing::has_rows_at_risk() const {
  return !std::ranges::all_of(parcels_, &Parcel::is_on_disk);
}

net::Time Sealing::idle_until() const {
  net::Time until =
      has_unsealed_ && all_ended_at_ ? *all_ended_at_ + kSealPatience + turn_ : net::kNoDeadline;
  for (const Parcel& parcel : parcels_) until = std::min(until, parcel.due_at);
  return parcels_.empty() ? std::min(until, hang_up_at_) : until;
}

// A reading of unknown age places a ring better than a calendar that no delay could explain. Its
// error is unknown, unless the calendar bears it out.
void Sealing::place_by_any_reading(Ring& ring) const {
  const RingStatus status = ring.status();
  if (!may_yet_be_placed(status) || !plan_.clock().is_started(io_.now())) return;
  const int64_t clock_ns = plan_.clock().ns_at(io_.now());
  const int64_t behind_ns = kRunClockOriginNs + io_.calendar().count() - clock_ns;
  if (may_be_stale(behind_ns, status)) return;
  if (std::abs(behind_ns) > kTicksAgreeNs) ring.note_clock_error(kUnknownClockError);
  ring.follow(plan_.schedule(), clock_ns);
}

// A segment has the ranks of one tile, so that only that tile's owner needs it.
void Sealing::seal(std::span<Source* const> sources) {
  if (cluster_.run_identity.empty()) origin_.set_identity(plan_.wire().identity());
  segment::Sealer sealer(origin_);
  std::set<uint32_t> ranks;
  for (Source* source : sources) {
    const uint32_t rank = source->ring->status().rank;
    const bool is_of_other_tile =
        !ranks.empty() && plan_.has_tree() &&
        plan_.tiling().tile_of(rank) != plan_.tiling().tile_of(*ranks.begin());
    if (is_of_other_tile || sealer.piece_bytes() >= kUsualSegmentBytes)
      add_parcel(std::exchange(ranks, {}), sealer.seal());
    if (!runs(source)) place_by_any_reading(*source->ring);
    sealer.add(*source->ring);
    ranks.insert(rank);
  }
  if (!ranks.empty()) add_parcel(std::move(ranks), sealer.seal());
}

// Those sources are in the parcels from `first_parcel` on, in order.
void Sealing::audit(std::span<Source* const> sources, size_t first_parcel) const {
  auto source = sources.begin();
  for (auto parcel = std::next(parcels_.begin(), first_parcel); parcel != parcels_.end();
       ++parcel) {
    const auto segment = segment::Segment::of_bytes(parcel->bytes);
    for (int place = 0; place < segment->head().processes_size(); ++place, ++source) {
      // One that no leaf has been told of may follow no schedule yet.
      if ((*source)->told_state == ProcessState::kRunning) continue;
      segment::SegmentRing sealed(segment, place);
      segment::audit(sealed, *(*source)->ring, plan_.schedule());
    }
  }
}

void Sealing::add_parcel(std::set<uint32_t> ranks, std::string segment) {
  const auto bytes = std::make_shared<const std::string>(std::move(segment));
  const std::string name = store::SegmentName::of(*ranks.begin(), *ranks.rbegin(), *bytes).text();
  spdlog::info("sealed the unsaved rows of {} ranks in segment {}, of {} bytes", ranks.size(), name,
               bytes->size());
  parcels_.push_back({.name = name,
                      .ranks = std::move(ranks),
                      .bytes = bytes,
                      .due_at = io_.now(),
                      .pause = kFirstPause,
                      .disk_due_at = io_.now()});
}

// The leaf's copy counts for nothing here. But it spares that leaf a search, and the leaf passes it
// on to stores that come back later.
void Sealing::send(Parcel& parcel) {
  const net::Time sent_at = std::exchange(parcel.sent_at, io_.now());
  parcel.due_at = io_.now() + parcel.pause;
  parcel.pause = std::min(2 * parcel.pause, kLongestPause);
  if (parcel.bytes->size() > store::kMaxSegmentBytes) return;
  store::expect_stores_at(cluster_.stores, directory_);
  hang_up_at_ = io_.now() + kTimeForThirdCopy;
  std::vector<net::Address> takers;
  for (uint32_t store = 0; store < store::kStores; ++store) {
    if (!parcel.stores.include(store, directory_)) takers.push_back(directory_.address(store));
  }
  if (plan_.has_tree() && *parcel.ranks.begin() < plan_.tiling().ranks) {
    const uint32_t leaf = plan_.owner({0, plan_.tiling().tile_of(*parcel.ranks.begin())});
    if (cluster_.aggregators[leaf] != parcel.leaf) takers.push_back(cluster_.aggregators[leaf]);
  }
  store::put_segment(io_, takers, cluster_.run, parcel.name, *parcel.bytes, sent_at);
}

// A store cannot keep a connection for every host until the run's end.
void Sealing::hang_up() {
  hang_up_at_ = net::kNoDeadline;
  for (const net::Address& store : directory_.addresses()) {
    if (io_.sending_at(store) > io_.now() - kTimeForThirdCopy) {
      hang_up_at_ = io_.now() + kTimeForThirdCopy;
    } else {
      io_.hang_up(store);
    }
  }
}

void Sealing::on_message(const net::Address& from, net::Service service, std::string_view bytes) {
  const auto message = store::parse_segment_message(service, bytes);
  if (!message) return;
  const auto parcel = std::ranges::find(parcels_, message->name(), &Parcel::name);
  if (parcel == parcels_.end()) return;
  if (message->kind() == store::SegmentMessage::REFUSED) parcel->refusals.insert(message->index());
  if (message->kind() != store::SegmentMessage::HELD) return;
  if (message->members().empty()) parcel->leaf = from;
  if (store::learn_roster(*message, directory_)) parcel->stores.note(*message, /*holds=*/true);
  if (parcel->stores.are_two(directory_)) {
    spdlog::info("segment {} is on two stores", parcel->name);
    parcels_.erase(parcel);
  }
}

// The agent goes on trying the stores until its exit, since the aggregators may not see this disk.
void Sealing::write_to_disk(Parcel& parcel) {
  if (!keep_on_disk_) return;
  parcel.disk_due_at.reset();
  parcel.awaits_disk_until = std::min(parcel.awaits_disk_until, io_.now() + kTimeForDisk);
  net::offload_fallible(
      io_, [keep = keep_on_disk_, name = parcel.name, bytes = parcel.bytes] { keep(name, *bytes); },
      [this, name = parcel.name](const std::string& failure) {
        const auto written = std::ranges::find(parcels_, name, &Parcel::name);
        if (written == parcels_.end()) return;
        written->awaits_disk_until = net::kAtOnce;
        written->is_on_disk = failure.empty();
        if (failure.empty()) return;
        spdlog::error("segment {} is neither on two stores nor on disk: {}", name, failure);
        written->disk_due_at = io_.now() + kHeartbeat;
      });
}

}  // namespace laggard::tree
