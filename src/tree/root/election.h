// When one aggregator stands for root, gives way to another, or steps down. The stores' vote
// decides who leads, so a wrong choice here costs only time. One thread.
#pragma once

#include <optional>

#include "net/node.h"
#include "store/proposer.h"
#include "tree/root/failure_timeout.h"

namespace laggard::tree {

class Election {
 public:
  // `index` is this aggregator's. Aggregator 0 stands at once.
  Election(store::Proposer& log, const FailureTimeout& timeout, uint32_t index, net::Time now);

  // This process did not run for so long, and so could hear no root.
  void discount_pause(net::Time pause) { campaign_at_ += pause; }

  // Whether the plan says that its link cannot keep pace. It then stands after all others.
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  // It has just stepped down for that reason, which the next root may not have heard.
  bool was_slow_as_root(net::Time now) const { return now < was_slow_until_; }

  // While this aggregator is not the root:
  // That root `does_better` if it is another, and has most aggregators in its tree.
  void heard_root(bool does_better, net::Time next_heartbeat_at, net::Time now);
  // That renewed the root's lease, so those who stood sooner would only lose their order.
  void saw_record(net::Time now) { lost(now); }
  void root_has_died(net::Time now);
  void follow(bool run_has_ended, net::Time now);

  // While it is. `isolated` and `hears_most` are the root's own words.
  void won(net::Time now);
  void lead(bool isolated, bool hears_most, bool run_has_ended, net::Time now);
  // For a root that is a guest or fruitless. Returns whether it has given way to another candidate.
  bool give_way(net::Time now);
  void lost(net::Time now);
  // Ends its term or its campaign, and leaves the first turn to the others.
  void step_down(net::Time now);
  void step_down_as_slow(net::Time now);

 private:
  net::Time stagger(net::Time now) const;
  net::Time campaign_delay(net::Time now) const;

  store::Proposer& log_;
  const FailureTimeout& timeout_;
  const uint32_t index_;
  bool is_slow_ = false;
  net::Time was_slow_until_ = net::kAtOnce;
  net::Time campaign_at_;
  net::Time won_at_{};
  std::optional<net::Time> concede_at_;
  std::optional<net::Time> isolated_since_;
  // It stepped down for being isolated, and no root that hears most has been heard since.
  bool stepped_down_in_vain_ = false;
  net::Time between_turns_{};
  net::Time next_turn_at_{};  // For another, if it stays isolated.
};

}  // namespace laggard::tree
