#include "launch/seating.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "format/record.h"
#include "model/check.h"

namespace laggard::launch {
namespace {

using Seats = google::protobuf::RepeatedPtrField<wire::Seat>;

void merge_seats(Seats& seats, const Seats& others) {
  const auto order = [](const wire::Seat& seat) {
    return std::tuple(seat.generation(), seat.supervisor(), seat.address());
  };
  for (int index = 0; index < seats.size(); ++index) {
    if (order(others[index]) > order(seats[index])) seats[index] = others[index];
  }
}

// Several hosts may have tried to write the trace.
auto merit(const wire::Outcome& outcome) {
  return std::tuple(!outcome.trace().empty(), outcome.problem().empty(),
                    !outcome.kept_store().empty(), outcome.SerializeAsString());
}

std::vector<net::Address> addresses_of(const Seats& seats) {
  std::vector<net::Address> addresses;
  for (const wire::Seat& seat : seats) addresses.push_back(seat.address());
  return addresses;
}

uint64_t digest_of(const std::vector<net::Address>& addresses) {
  uint64_t digest = 0;
  for (const net::Address& address : addresses) digest = 31 * digest + format::checksum(address);
  return digest;
}

}  // namespace

bool is_well_formed(const wire::Seating& seating) {
  return seating.stores_size() == kStores && seating.heirs_size() == kStores &&
         !seating.aggregators().empty();
}

bool fits(const wire::Seating& seating, const wire::Seating& other) {
  return is_well_formed(other) && other.aggregators_size() == seating.aggregators_size();
}

void merge(wire::Seating& seating, const wire::Seating& other) {
  LAGGARD_CHECK(fits(seating, other));
  merge_seats(*seating.mutable_stores(), other.stores());
  merge_seats(*seating.mutable_heirs(), other.heirs());
  merge_seats(*seating.mutable_aggregators(), other.aggregators());
  seating.set_ending(seating.ending() || other.ending());
  seating.set_hurried(seating.hurried() || other.hurried());
  seating.set_ended(seating.ended() || other.ended());
  seating.set_abandoned(seating.abandoned() || other.abandoned());
  if (other.has_outcome() &&
      (!seating.has_outcome() || merit(other.outcome()) > merit(seating.outcome()))) {
    *seating.mutable_outcome() = other.outcome();
  }
}

uint64_t digest_of(const wire::Seating& seating) {
  return format::checksum(seating.SerializeAsString());
}

uint32_t seat_count(const wire::Seating& seating) { return kStores + seating.aggregators_size(); }

const wire::Seat* heir_of(const wire::Seating& seating, uint32_t store) {
  const wire::Seat& heir = seating.heirs(store);
  return heir.generation() > seating.stores(store).generation() ? &heir : nullptr;
}

const wire::Seat& latest_in(const wire::Seating& seating, uint32_t seat) {
  if (seat >= kStores) return seating.aggregators(seat - kStores);
  const wire::Seat* heir = heir_of(seating, seat);
  return heir ? *heir : seating.stores(seat);
}

bool has_other_heir(const wire::Seating& seating, uint32_t store) {
  return heir_of(seating, (store + 1) % kStores) || heir_of(seating, (store + 2) % kStores);
}

net::Cluster cluster_of(const wire::Launch& launch) {
  return {.secret_file = {},
          .stores = addresses_of(launch.seating().stores()),
          .aggregators = addresses_of(launch.seating().aggregators()),
          .run = launch.run()};
}

std::string store_name(uint32_t index, uint64_t generation) {
  return generation == 0 ? fmt::format("store{}", index)
                         : fmt::format("store{}.{}", index, generation);
}

std::vector<Duty> duties_of(const wire::Launch& launch, const net::Address& self,
                            std::optional<uint32_t> ring_set, bool heir_may_start) {
  const wire::Seating& seating = launch.seating();
  if (seating.has_outcome() || (seating.abandoned() && !seating.ended())) return {};
  std::vector<Duty> duties;
  const auto add = [&](Duty::Role role, uint32_t index, const wire::Seat& seat, uint64_t peers) {
    if (seat.supervisor() != self) return;
    duties.push_back({role, index, seat.generation(), seat.address(),
                      fmt::format("{} {} {:x}", seat.address(), seat.generation(), peers)});
  };
  // A store goes on until its heir is filled, in case that never happens.
  for (uint32_t store = 0; store < kStores && !launch.lasting_stores(); ++store) {
    add(Duty::Role::kStore, store, seating.stores(store), 0);
    const wire::Seat* heir = heir_of(seating, store);
    if (heir && heir_may_start) add(Duty::Role::kStore, store, *heir, 0);
  }
  const net::Cluster cluster = cluster_of(launch);
  const uint64_t aggregators = digest_of(cluster.aggregators);
  for (int index = 0; index < seating.aggregators_size(); ++index) {
    add(Duty::Role::kAggregator, index, seating.aggregators(index),
        aggregators + digest_of(cluster.stores));
  }
  if (ring_set) {
    duties.push_back({Duty::Role::kAgent, *ring_set, 0, {}, fmt::format("{:x}", aggregators)});
  }
  return duties;
}

void post(net::Io& io, const net::Address& to, const wire::Message& message) {
  io.send(to, net::Channel::kLaunch, net::serialize(message));
}

std::optional<wire::Message> open_message(net::Channel channel, std::string_view bytes) {
  wire::Message message;
  if (channel != net::Channel::kLaunch || !message.ParseFromArray(bytes.data(), bytes.size())) {
    return std::nullopt;
  }
  return message;
}

}  // namespace laggard::launch
