// Answers those who ask a store how it is and which runs it holds. Lists of runs wait their turn
// and get a bounded share of the thread, so no number of such clients can keep it from saving. For
// the store's own thread.
#pragma once

#include <deque>
#include <map>

#include "store/replicas.h"

namespace laggard::store {

class Reporter {
 public:
  class Owner {
   public:
    virtual Report health() const = 0;  // Without runs.
    virtual void add_run(const Replica& replica, Gossip& gossip) const = 0;

   protected:
    ~Owner() = default;
  };

  Reporter(Context& context, const Replicas& replicas, const Owner& owner)
      : context_(context), replicas_(replicas), owner_(owner) {}

  void send_health(const net::Address& to);
  // It replaces any request of that client's that is still waiting.
  void on_request(const net::Address& from, const ReportRequest& request);
  void on_gone(const net::Address& client);
  void on_tick();
  net::Time idle_until() const { return turns_.empty() ? net::kNoDeadline : free_at_; }

 private:
  Message page(const Listing& listing) const;
  void add(Replica& replica, Report& report) const;
  void charge(const Message& message);

  Context& context_;
  const Replicas& replicas_;
  const Owner& owner_;
  std::map<net::Address, Listing> waiting_;
  std::deque<net::Address> turns_;  // It may have clients that wait no longer.
  net::Time free_at_{};
};

}  // namespace laggard::store
