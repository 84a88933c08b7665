// An agent's hellos to aggregators. Leaves keep its plan fresh, but if one is silent or has lost
// the root, any aggregator can. A hello also blames a leaf that the agent cannot reach. One thread.
#pragma once

#include <optional>

#include "agent/stream.h"
#include "net/cluster.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

class Contacts {
 public:
  // Why the agent may need a new plan, besides its leaves' silence.
  struct Doubts {
    bool about_clock = false;
    bool holds_rings_back = false;  // For that doubt.
    net::Time unsaved_for{};        // Since a leaf has had the next block's last row.
    uint32_t ranks = 0;             // Of a ring that has no tile yet.
    int64_t ring = 0;               // Its incarnation.
  };

  Contacts(net::Io& io, const net::Cluster& cluster, Plan& plan);

  // How long no aggregator has answered, outside a rest.
  net::Time unanswered_for() const {
    return std::min(io_.now() - heard_at_, plan_.awake_for(io_.now()));
  }
  void hear_aggregator(const wire::Message& message, Streams& streams);
  void ask_soon() { hello_pause_ = kFirstHelloPause; }
  void ask_at_once();
  bool may_ask() const { return io_.now() - hello_sent_at_ >= hello_pause_; }
  void look_for_plan(const Doubts& doubts, Streams& streams);

  // If a leaf fails in a rest, these tell the agent of the new plan before its long beat.
  void make_acquaintances();
  // A first connection can take seconds, which a failover does not have.
  void open_spare_links(const Streams& streams);

 private:
  void greet(size_t aggregator, const wire::Message& message);
  void ask_next(const wire::Message& message);
  net::Time unreachable_for(const Stream& stream) const;

  net::Io& io_;
  const net::Cluster& cluster_;
  Plan& plan_;
  uint32_t first_contact_;
  uint32_t hellos_ = 0;
  uint32_t unanswered_hellos_ = 0;
  net::Time hello_sent_at_;
  net::Time hello_pause_ = kHelloPause;
  net::Time heard_at_;
  net::Time tree_heard_at_;  // From an aggregator that had not lost the root.
  net::Time in_touch_since_;
};

}  // namespace laggard::tree
