// The latest report of each supervisor that one is in touch with, its own included. There are few,
// however large the job. One thread.
#pragma once

#include <algorithm>
#include <boost/range/adaptor/map.hpp>
#include <map>

#include "launch/protocol/assignment.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {

class SupervisorReports {
 public:
  struct Sender {
    wire::Report report;
    net::Address reply_to;
    net::Time heard_at{};
  };

  void note(const net::Address& from, wire::Report report, net::Time now) {
    report.clear_extract();
    Sender& sender = senders_[report.supervisor()];
    sender = {std::move(report), from, now};
  }

  // Returns whether there were any.
  bool forget_silent(net::Time since) {
    return std::erase_if(senders_,
                         [&](const auto& entry) { return entry.second.heard_at <= since; }) > 0;
  }

  auto senders() const { return boost::adaptors::values(senders_); }

  // Null unless it is in touch.
  const wire::Report* report_of(const net::Address& supervisor) const {
    const auto sender = senders_.find(supervisor);
    return sender != senders_.end() ? &sender->second.report : nullptr;
  }

  bool any(wire::Sign sign) const {
    return std::ranges::any_of(
        senders_, [&](const auto& entry) { return (entry.second.report.signs() & sign) != 0; });
  }

  // Whether the hosts of two of the three stores' places are in touch. One that is cut off, and so
  // misses everyone, must decide nothing.
  bool include_two_of(const wire::Assignment& assignment) const {
    return std::ranges::count_if(assignment.stores(), [&](const wire::Place& place) {
             return report_of(place.supervisor()) != nullptr;
           }) >= 2;
  }

 private:
  std::map<net::Address, Sender> senders_;
};

}  // namespace laggard::launch
