// The latest report of each supervisor that one has heard from, its own included. One thread.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "launch/protocol/assignment.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {

class Peers {
 public:
  struct Peer {
    wire::Report report;
    net::Address reply_to;
    net::Time heard_at{};
  };

  Peers(net::Io& io, uint32_t hosts) : io_(io), hosts_(hosts) {}

  void note(const net::Address& from, wire::Report report) {
    report.clear_assignment();
    Peer& peer = peers_[report.supervisor()];
    peer = {std::move(report), from, io_.now()};
  }

  // Null unless it is in touch.
  const wire::Report* report_of(const net::Address& supervisor) const {
    const auto peer = peers_.find(supervisor);
    return peer != peers_.end() && in_touch(peer->second) ? &peer->second.report : nullptr;
  }

  // However old. Null if it has never reported.
  const wire::Report* last_report_of(const net::Address& supervisor) const {
    const auto peer = peers_.find(supervisor);
    return peer != peers_.end() ? &peer->second.report : nullptr;
  }

  std::vector<const Peer*> in_touch() const {
    std::vector<const Peer*> found;
    for (const auto& [supervisor, peer] : peers_) {
      if (in_touch(peer)) found.push_back(&peer);
    }
    return found;
  }

  bool any(const std::function<bool(const wire::Report&)>& holds) const {
    return std::ranges::any_of(in_touch(), [&](const Peer* peer) { return holds(peer->report); });
  }

  // Whether the hosts of two of the three stores' places are in touch. One that is cut off, and so
  // misses everyone, must decide nothing.
  bool include_two_of(const wire::Assignment& assignment) const {
    return std::ranges::count_if(assignment.stores(), [&](const wire::Place& place) {
             return report_of(place.supervisor()) != nullptr;
           }) >= 2;
  }

 private:
  bool in_touch(const Peer& peer) const {
    return io_.now() - peer.heard_at <
           kMissedReports * report_interval(peer.report.watches() ? 1 : hosts_);
  }

  net::Io& io_;
  const uint32_t hosts_;
  std::map<net::Address, Peer> peers_;
};

}  // namespace laggard::launch
