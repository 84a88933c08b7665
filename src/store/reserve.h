// Takes a name on the stores for a run that has yet to start. All questions share their
// connections, since many jobs may ask at once. These calls block. One thread.
#pragma once

#include <set>
#include <string>

#include "net/cluster.h"
#include "net/event_loop.h"

namespace laggard::store {

enum class Reservation {
  kReserved,
  kTaken,
  kContested,  // It was taken while the caller asked for it.
  kUnsynced,   // Two stores answer, but their disks have not taken it in time.
  kUnanswered,
};

class Reservations {
 public:
  explicit Reservations(const net::Cluster& cluster);

  // The runs that are called `name`, or that with a dot and more.
  std::set<std::string> namesakes_of(const std::string& name);
  // No other caller gets that name, then or later.
  Reservation reserve(const std::string& name);

 private:
  const net::Cluster cluster_;
  net::EventLoop loop_;
};

}  // namespace laggard::store
