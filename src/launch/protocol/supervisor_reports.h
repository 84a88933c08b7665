// The latest report of each supervisor that one has heard from, its own included. One thread.
#pragma once

#include <functional>
#include <map>
#include <vector>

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

  SupervisorReports(net::Io& io, uint32_t hosts) : io_(io), hosts_(hosts) {}

  void note(const net::Address& from, wire::Report report) {
    report.clear_assignment();
    Sender& sender = reports_[report.supervisor()];
    sender = {std::move(report), from, io_.now()};
  }

  // Null unless it is in touch.
  const wire::Report* report_of(const net::Address& supervisor) const {
    const auto sender = reports_.find(supervisor);
    return sender != reports_.end() && in_touch(sender->second) ? &sender->second.report : nullptr;
  }

  // However old. Null if it has never reported.
  const wire::Report* last_report_of(const net::Address& supervisor) const {
    const auto sender = reports_.find(supervisor);
    return sender != reports_.end() ? &sender->second.report : nullptr;
  }

  std::vector<const Sender*> in_touch() const {
    std::vector<const Sender*> found;
    for (const auto& [supervisor, sender] : reports_) {
      if (in_touch(sender)) found.push_back(&sender);
    }
    return found;
  }

  bool any(const std::function<bool(const wire::Report&)>& holds) const {
    return std::ranges::any_of(in_touch(),
                               [&](const Sender* sender) { return holds(sender->report); });
  }

  // Whether the hosts of two of the three stores' places are in touch. One that is cut off, and so
  // misses everyone, must decide nothing.
  bool include_two_of(const wire::Assignment& assignment) const {
    return std::ranges::count_if(assignment.stores(), [&](const wire::Place& place) {
             return report_of(place.supervisor()) != nullptr;
           }) >= 2;
  }

 private:
  bool in_touch(const Sender& sender) const {
    return io_.now() - sender.heard_at <
           kMissedReports * report_interval(sender.report.watches() ? 1 : hosts_);
  }

  net::Io& io_;
  const uint32_t hosts_;
  std::map<net::Address, Sender> reports_;
};

}  // namespace laggard::launch
