// How a foreman adds up the hellos of its crew, so that the coordinator reads about as much of a
// hundred hosts as of one. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "launch/launch.pb.h"
#include "net/node.h"

namespace laggard::launch {

// What a foreman knows of one host. Times are by its own clock.
struct CrewMember {
  wire::Hello hello;
  net::Time heard_at{};
  net::Time behind{};                  // Its clock, by the quickest of its recent hellos.
  std::optional<net::Time> asked_at;   // Since when it owes a hello.
  std::optional<net::Time> gone_at;    // When its connection ended, if it has not spoken since.
  std::optional<net::Time> warned_at;  // When it last told of a new SIGTERM.
  net::Time complained_at{};           // When its complaint last changed.
  std::vector<uint32_t> owners;        // The launch of each ring set, or zero.

  uint32_t owner_of(size_t ring_set) const {
    return ring_set < owners.size() ? owners[ring_set] : 0;
  }
  net::Time silence(net::Time now) const { return now - asked_at.value_or(now); }
};

// How far a peer's clock is behind, now that a message of its `sent_at` has come. A message that
// was slow on its way changes that by no more than clocks drift since the last, of `heard_at`.
net::Time follow_clock(net::Time behind, net::Time heard_at, net::Time sent_at, net::Time now);
// The same ring set by a clock that is so far `ahead`.
wire::RingSet shifted(wire::RingSet set, net::Time ahead);

// The addresses must differ only in their ports.
wire::Offers offers_of(const std::vector<net::Address>& addresses);
std::vector<net::Address> addresses_of(const wire::Offers& offers);

// Without the foreman's seating and term. It nominates so many busy hosts, and as many idle ones.
wire::Muster muster_of(std::span<const CrewMember* const> members, uint32_t nominees,
                       net::Time now);
void add_name(wire::Muster& muster, const wire::Hello& hello);

}  // namespace laggard::launch
