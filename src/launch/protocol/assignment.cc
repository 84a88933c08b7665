#include "launch/protocol/assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <tuple>

#include "model/check.h"

namespace laggard::launch {
namespace {

using Places = google::protobuf::RepeatedPtrField<wire::Place>;

void merge_places(Places& places, const Places& others) {
  if (places.empty()) return places.CopyFrom(others);
  for (int index = 0; index < others.size(); ++index) merge(places[index], others[index]);
}

// The latest generation of a store that has taken its place, or never will.
uint64_t last_settled(const wire::Assignment& assignment, uint32_t store) {
  return std::max(assignment.stores(store).generation(),
                  assignment.replacements(store).withdrawn());
}

// Where a role listens, in a generation that rises with every change of that.
wire::Place whereabouts_of(const wire::Assignment& assignment, uint32_t number) {
  wire::Place place = holder_of(assignment, number);
  if (number >= kStores || assignment.moved_stores().empty()) return place;
  const wire::Place& moved = assignment.moved_stores(number);
  if (moved.generation() > 0) place.set_address(moved.address());
  place.set_generation(place.generation() + moved.generation());
  return place;
}

// Several hosts may have tried to write the trace.
auto merit(const wire::Outcome& outcome) {
  return std::tuple(!outcome.trace().empty(), outcome.problem().empty(),
                    !outcome.kept_store().empty(), outcome.SerializeAsString());
}

}  // namespace

void add_rank(wire::RankSpan& span, uint32_t rank) {
  const RankRange all = spanning(ranks_of(span), {rank, 1});
  span.set_first(all.first);
  span.set_count(all.count);
}

bool is_well_formed(const wire::Assignment& assignment) {
  return assignment.stores_size() == kStores && assignment.replacements_size() == kStores &&
         (assignment.moved_stores().empty() || assignment.moved_stores_size() == kStores);
}

bool fits(const wire::Assignment& assignment, const wire::Assignment& other) {
  return is_well_formed(other) && (is_outline(assignment) || is_outline(other) ||
                                   other.aggregators_size() == assignment.aggregators_size());
}

void merge(wire::Place& place, const wire::Place& other) {
  const auto order = [](const wire::Place& one) {
    return std::tuple(one.generation(), std::string_view(one.address()),
                      std::string_view(one.supervisor()));
  };
  const uint64_t withdrawn = std::max(place.withdrawn(), other.withdrawn());
  const uint64_t cleared = std::max(place.cleared(), other.cleared());
  if (order(other) > order(place)) place = other;
  place.set_withdrawn(withdrawn);
  place.set_cleared(cleared);
}

void merge(wire::Assignment& assignment, const wire::Assignment& other) {
  LAGGARD_CHECK(fits(assignment, other));
  merge_outline(assignment, other);
  merge_places(*assignment.mutable_aggregators(), other.aggregators());
}

void merge_outline(wire::Assignment& assignment, const wire::Assignment& other) {
  merge_places(*assignment.mutable_stores(), other.stores());
  merge_places(*assignment.mutable_replacements(), other.replacements());
  merge_places(*assignment.mutable_moved_stores(), other.moved_stores());
  assignment.set_lacks_ranks(assignment.lacks_ranks() || other.lacks_ranks());
  assignment.set_lost_its_log(assignment.lost_its_log() || other.lost_its_log());
  assignment.set_is_shelved(assignment.is_shelved() || other.is_shelved());
  assignment.set_ending(assignment.ending() || other.ending());
  assignment.set_hurried(assignment.hurried() || other.hurried());
  assignment.set_ended(assignment.ended() || other.ended());
  assignment.set_abandoned(assignment.abandoned() || other.abandoned());
  assignment.set_roll_call_ns(std::max(assignment.roll_call_ns(), other.roll_call_ns()));
  assignment.set_copy_rows_ns(std::max(assignment.copy_rows_ns(), other.copy_rows_ns()));
  if (other.has_outcome() &&
      (!assignment.has_outcome() || merit(other.outcome()) > merit(assignment.outcome()))) {
    *assignment.mutable_outcome() = other.outcome();
  }
}

uint32_t place_count(const wire::Assignment& assignment) {
  return kStores + assignment.aggregators_size();
}

const wire::Place* replacement_of(const wire::Assignment& assignment, uint32_t store) {
  const wire::Place& replacement = assignment.replacements(store);
  return replacement.generation() > last_settled(assignment, store) ? &replacement : nullptr;
}

bool replacement_may_have_started(const wire::Assignment& assignment, uint32_t store) {
  return assignment.replacements(store).cleared() > last_settled(assignment, store);
}

const wire::Place& holder_of(const wire::Assignment& assignment, uint32_t place) {
  return place < kStores ? assignment.stores(place) : assignment.aggregators(place - kStores);
}

const wire::Place& latest_in(const wire::Assignment& assignment, uint32_t place) {
  const wire::Place* replacement = place < kStores ? replacement_of(assignment, place) : nullptr;
  return replacement ? *replacement : holder_of(assignment, place);
}

uint64_t next_generation(const wire::Assignment& assignment, uint32_t place) {
  const uint64_t withdrawn = place < kStores ? assignment.replacements(place).generation() : 0;
  return std::max(latest_in(assignment, place).generation(), withdrawn) + 1;
}

bool has_other_replacement(const wire::Assignment& assignment, uint32_t store) {
  return replacement_of(assignment, (store + 1) % kStores) ||
         replacement_of(assignment, (store + 2) % kStores);
}

wire::Launch later_launch(wire::Launch launch, uint32_t number) {
  launch.set_number(number);
  if (number == 1) return launch;
  const std::string name = fmt::format("launch{}", number);
  const bool has_room = launch.run().size() + name.size() < store::kMaxRunNameBytes;
  launch.set_run(fmt::format("{}.{}", has_room ? launch.run() : launch.identity(), name));
  launch.set_identity(fmt::format("{}-{}", launch.identity(), number));
  launch.set_folder(std::filesystem::path(launch.folder()) / name);
  if (std::filesystem::path out = launch.out(); !out.empty()) {
    launch.set_out(out.replace_extension(name + out.extension().string()));
  }
  return launch;
}

net::Cluster cluster_of(const wire::Launch& launch) {
  net::Cluster cluster;
  cluster.run = launch.run();
  cluster.run_identity = launch.identity();
  if (lacks_roles(launch.assignment())) return cluster;
  for (int store = 0; store < launch.assignment().stores_size(); ++store)
    cluster.stores.push_back(whereabouts_of(launch.assignment(), store).address());
  cluster.aggregators = mapped(launch.assignment().aggregators(), &wire::Place::address);
  for (const wire::Place& place : launch.assignment().aggregators())
    cluster.ranks_beside.push_back(ranks_of(place.ranks_beside()));
  cluster.racks = mapped(launch.assignment().aggregators(), &wire::Place::rack);
  return cluster;
}

tree::wire::Plan plan_of(const wire::Assignment& assignment) {
  tree::wire::Plan plan;
  for (uint32_t place = 0; place < place_count(assignment); ++place) {
    const wire::Place holder = whereabouts_of(assignment, place);
    if (holder.generation() == 0) continue;
    tree::wire::Move& move = *plan.add_moves();
    move.set_place(place);
    move.set_generation(holder.generation());
    move.set_address(holder.address());
    if (place < kStores) continue;
    move.set_rack(holder.rack());
    move.mutable_ranks_beside()->set_first(holder.ranks_beside().first());
    move.mutable_ranks_beside()->set_count(holder.ranks_beside().count());
  }
  return plan;
}

std::string store_name(uint32_t index, uint64_t generation) {
  return generation == 0 ? fmt::format("store{}", index)
                         : fmt::format("store{}.{}", index, generation);
}

std::vector<Duty> duties_of(const wire::Launch& launch, const net::Address& self,
                            std::optional<uint32_t> ring_set, bool replacement_may_start) {
  const wire::Assignment& assignment = launch.assignment();
  if (assignment.has_outcome() || lacks_roles(assignment) || assignment.is_shelved()) return {};
  std::vector<Duty> duties;
  const auto add = [&](Duty::Role role, uint32_t index, const wire::Place& place) {
    if (place.supervisor() == self)
      duties.push_back({role, index, place.generation(), place.address()});
  };
  // A store goes on until its replacement is filled, in case that never happens.
  for (uint32_t store = 0; store < kStores && !launch.lasting_stores(); ++store) {
    add(Duty::Role::kStore, store, assignment.stores(store));
    const wire::Place* replacement = replacement_of(assignment, store);
    if (replacement && replacement_may_start) add(Duty::Role::kStore, store, *replacement);
  }
  // The trace's writer may need the stores, since it may not see their folders.
  if ((assignment.abandoned() || assignment.lost_its_log()) && !assignment.ended()) return duties;
  for (int index = 0; index < assignment.aggregators_size(); ++index)
    add(Duty::Role::kAggregator, index, assignment.aggregators(index));
  if (ring_set) duties.push_back({Duty::Role::kAgent, *ring_set, 0, {}});
  return duties;
}

void post(net::Io& io, const net::Address& to, const wire::Message& message) {
  io.send(to, net::Service::kLaunch, net::serialize(message));
}

std::optional<wire::Message> open_message(net::Service service, std::string_view bytes) {
  wire::Message message;
  if (service != net::Service::kLaunch || !message.ParseFromArray(bytes.data(), bytes.size())) {
    return std::nullopt;
  }
  return message;
}

}  // namespace laggard::launch
