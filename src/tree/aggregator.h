// One aggregator process: the nodes that the plan gives it, and the root if it wins the stores'
// vote. All of a run's aggregators are alike.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "store/proposer.h"
#include "tree/alerts/lookout.h"
#include "tree/leaf/crash_guard.h"
#include "tree/link_gauge.h"
#include "tree/owned_nodes.h"
#include "tree/root/election.h"
#include "tree/root/failure_timeout.h"
#include "tree/root/root.h"
#include "tree/run_settings.h"
#include "tree/schedule/fresh_clock.h"
#include "tree/wire/roll_memory.h"

namespace laggard::tree {

class Aggregator : public net::Node, private Outbox {
 public:
  // `index` is its place in `cluster.aggregators`. Only a real process can have a `guard`.
  Aggregator(net::Io& io, net::Cluster cluster, uint32_t index, const RunSettings& settings,
             CrashGuard* guard = nullptr);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override;
  void on_link_lost(const net::Address& peer) override;
  void on_tick() override;
  net::Time idle_until() const override;
  void on_stop_request() override;
  bool done() const override;

  bool is_root() const { return root_ != nullptr; }
  bool run_is_removed() const { return log_.run_is_removed(); }
  std::vector<TileBuffer*> held_rows() { return nodes_.held_rows(); }

 protected:
  // For one that has other sources of rows than agents. After giving any to nodes(), it calls
  // settle().
  const net::Cluster& cluster() const { return cluster_; }
  const Plan& plan() const { return plan_; }
  OwnedNodes& nodes() { return nodes_; }
  void settle();
  // Asks the root to start the run's clock, if nobody remembers it.
  void want_clock() { wants_clock_ = true; }
  // Asks the root for a footing, until the plan has one.
  void want_footing(const format::Footing& footing) { wanted_footing_ = footing; }
  // As in the latest heartbeat.
  int64_t launched_ns() const { return launched_ns_; }
  // The ranks whose rows here may be the only copies. All are, unless a root says otherwise.
  std::vector<RankRange> missed_ranks() const;
  // Whether a message of that host's agent is on its way in. It is then slow, and not silent.
  bool is_arriving_from(const std::string& host) const;
  // Meanwhile the root gives up on no row, and this aggregator is slow to leave.
  void set_copies_under_way(bool are_under_way);

 private:
  void to_aggregator(uint32_t index, wire::Message message) override;
  void offload(std::function<void()> work, std::function<void()> done) override;

  void to_peer(const net::Address& peer, wire::Message message);
  void dispatch(const net::Address& from, wire::Message message);
  void take_rows(const net::Address& from, wire::Rows rows, const wire::Plan& agents_plan);
  void take_ask(const net::Address& from, const wire::Ask& ask);
  void take_hello(const net::Address& from, const wire::Hello& hello);
  void take_heartbeat(const wire::Message& message);
  void open_spare_links();
  void reply_to_root(bool only_with_news = false);
  void follow_flush();
  bool is_flushed() const { return !awaits_agents_ && plan_.released() >= flush_through_; }
  void learn(const wire::Plan& plan);
  void rouse() { learn(plan_.roused(io_.now())); }
  void pass_on_rousing();
  void tell_listeners(bool is_failover);
  void tell_of_alerts();
  void notice_pause();
  bool misses_root() const;
  bool shares_roots_lot() const;
  void start_clock(bool is_new);
  void check_clock();
  void restore_clock();
  void follow_election();
  void end_removed_run();
  void root_has_gone();
  net::Time next_heartbeat() const;
  void send_heartbeats(bool may_relay);
  bool is_large() const;
  bool is_answered() const;
  bool hears_only_own_host() const;
  void tell_below(const wire::Message& message);
  void tell_others(const wire::Message& message);

  net::Io& io_;
  net::Cluster cluster_;
  const uint32_t own_aggregators_;
  const uint32_t index_;
  const RunSettings settings_;
  CrashGuard* const guard_;
  Plan plan_;
  FailureTimeout failure_timeout_;
  Lookout lookout_;
  OwnedNodes nodes_;
  store::Proposer log_;
  Election election_;
  LinkGauge link_gauge_;
  std::shared_ptr<Root> root_;
  RollMemory roll_;
  int64_t ring_heard_ = 0;  // Whose hello told the number of ranks.
  int64_t launched_ns_ = INT64_MAX;
  int64_t heard_running_ns_ = 0;  // As in the last heartbeat that told.
  wire::Ranks missed_;            // As in the last heartbeat.
  std::deque<wire::Message> to_self_;
  net::Address alert_teller_;  // Whoever last said that it tells the user.
  // Agents and commands that were heard of late, which get each new plan at once.
  std::map<net::Address, net::Time> listeners_;
  std::map<std::string, net::Address> agents_by_host_;
  std::set<net::Address> acquaintances_;  // Agents that once asked for a plan here.

  net::Time due_at_;  // When the next event comes at the latest, if this process can run.
  net::Time heartbeat_sent_at_{};
  net::Time heartbeat_due_at_{};  // As the root promised with the last one.
  uint64_t heartbeats_sent_ = 0;
  bool is_relayed_ = false;        // The last of them.
  bool has_heard_others_ = false;  // Since then.
  uint64_t heartbeat_heard_ = 0;   // Its serial, and its epoch.
  uint64_t epoch_heard_ = 0;
  bool root_is_deaf_ = false;  // By that heartbeat.
  net::Time epoch_learnt_at_{};
  std::optional<uint64_t> epoch_resigned_;  // The last whose root has said that it steps down.
  std::optional<net::Time> spare_links_due_at_;

  FreshClock fresh_clock_;
  bool has_read_calendar_ = false;
  net::Time clock_question_due_at_ = net::kAtOnce;
  std::optional<net::Time> leads_with_clock_since_;

  // For the next reply to the root.
  uint32_t ranks_heard_ = 0;
  std::optional<uint32_t> suspect_;
  bool lacks_memory_ = false;
  bool wants_clock_ = false;
  bool has_copies_under_way_ = false;
  bool holds_rings_back_ = false;  // Some agent, since the last reply to the root.
  std::optional<format::Footing> wanted_footing_;
  uint64_t flush_through_ = 0;
  int64_t flush_asked_ns_ = 0;

  std::optional<net::Time> leave_at_;
  bool awaits_agents_ = false;  // Some have not reported since the request to stop.
  bool stopping_ = false;
};

}  // namespace laggard::tree
