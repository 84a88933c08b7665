// The clients that have asked a store about a run in the last second, and so hear of its changes.
// For the store's own thread.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "net/node.h"

namespace laggard::store {

class Watches {
 public:
  struct Watch {
    uint64_t serial = 0;
    // One that only looked at a serving store waits for nothing but the run's end.
    bool awaits_change = false;
    net::Time asked_at{};
  };
  using Visit = std::function<void(const std::string& run, const net::Address&, const Watch&)>;

  explicit Watches(net::Io& io) : io_(io) {}

  // False if there is no room. The client then hears only answers.
  bool renew(const std::string& run, const net::Address& client, uint64_t serial,
             bool awaits_change);
  // Then it waits for something, such as a vote that only a leader can settle.
  bool keeps_asking(const std::string& run, const net::Address& client) const;
  void visit(const std::string& run, const Visit& visit) const;
  void visit_all(const Visit& visit) const;

 private:
  bool holds(net::Time asked_at) const;

  net::Io& io_;
  std::map<std::pair<std::string, net::Address>, Watch> watches_;  // By run and client.
  net::Time swept_at_{};
};

}  // namespace laggard::store
