// The part of an aggregator that exists while it leads the run's log: it makes the plan, closes
// blocks, sends their tasks down the tree and appends their records, one at a time. All that it
// knows about the past comes from the log's first and last records. One thread.
#pragma once

#include <memory>
#include <optional>

#include "store/log_writer.h"
#include "tree/alerts/lookout.h"
#include "tree/owned_nodes.h"
#include "tree/root/block_clock.h"
#include "tree/root/block_job.h"
#include "tree/root/failure_timeout.h"
#include "tree/root/hang_note.h"
#include "tree/root/liveness.h"
#include "tree/root/lost_hosts.h"
#include "tree/root/slow_links.h"

namespace laggard::tree {

class Root : public std::enable_shared_from_this<Root> {
 public:
  // `known` is its aggregator's plan, which follows this root's. Only a live job has a `lookout`.
  Root(net::Io& io, Outbox& outbox, store::LogWriter& log, FailureTimeout& timeout,
       const net::Cluster& cluster, const RunSettings& settings, uint32_t self, const Plan& known,
       bool follows_rival, Lookout* lookout = nullptr);

  // Does whatever has become due. Call it after every event, and then follow plan().
  void advance();
  // Silence is judged only here, when the messages that had arrived have been read.
  void on_tick();
  // Besides this, a tick with each heartbeat is enough.
  net::Time idle_until() const;
  // Whether a failure could be noticed a little later at no cost to the next block.
  bool is_calm() const;
  void note_heartbeat(uint32_t to) { liveness_.note_heartbeat(to, io_.now()); }
  bool awaits_reply_of(uint32_t aggregator) const { return liveness_.owes_reply(aggregator); }
  bool has_all_replies() const { return liveness_.has_all_replies(); }
  // The serial of the last heartbeat that every leaf is known to have heard.
  uint64_t last_wave() const { return clock_.progress().heartbeat(); }
  const wire::Plan& plan() const { return plan_; }
  bool misses_ranks() const { return clock_.progress().silent() > 0; }
  // Null if none is silent, or a new plan may not have been heard yet.
  const wire::Ranks* missed_ranks() const;
  bool leaves_know_roll() const { return leaves_roll_ == roll_digest_; }
  const format::Ledger& ledger() const { return ledger_; }
  // Whether the roll has changed since the last call.
  bool take_news_of_roll() { return std::exchange(told_roll_, roll_digest_) != roll_digest_; }
  // A ledger that an earlier root saved, and that the stores may have lost since.
  void recall(const format::Ledger& ledger) { recalled_ = ledger; }
  // Whether ranks are silent whose ends may have been among the records that the stores lost.
  bool may_lack_ends() const;
  // As in a heartbeat.
  int64_t launched_ns() const;
  int64_t heard_running_ns() const { return clock_.patience().last_running_ns(clock_.progress()); }
  // What an earlier root last said of that.
  void resume_hearing(int64_t heard_running_ns);

  // Whether no other run's clock can exist, or one that may is no longer worth waiting for.
  bool may_start_clock() const;
  // Whether it wrote the header, so that no other clock can exist.
  bool has_begun_run() const { return has_begun_run_; }

  // The first proposal counts, unless the log has a footing. It is saved before any further block.
  void propose_footing(const format::Footing& footing);
  const std::optional<format::Footing>& footing() const { return footing_; }

  void take_reply(const wire::HeartbeatReply& reply);
  void take_refusal(uint32_t aggregator);
  void take_progress(const wire::Progress& progress);
  void take_result(wire::Result result);
  wire::Status take_request(const wire::Ask& ask);
  void discount_pause(net::Time pause);

  // Whether it hears neither most aggregators nor all agents, so that another root may do better.
  bool is_isolated() const;
  // Whether the run was begun by other aggregators, and may well be another job's of the same name.
  bool is_guest() const;
  // Whether moves keep undoing its next block, as when only small packets leave its host.
  bool is_fruitless() const;
  // Whether its own link cannot keep pace, and another's can.
  bool is_slow() const { return slow_links_.is_slow(plan_.root()); }
  const SlowLinks& slow_links() const { return slow_links_; }
  bool hears_most() const { return liveness_.hears_most(io_.now()); }

 private:
  bool is_idle() const;
  void read_log();
  void note_need_of_clock();
  void read_alerts(const format::Block& last);
  bool log_has_lost_steps() const;
  bool rings_freed_more() const;
  bool recalls_lost_steps() const;
  bool recalls_lost_ends() const;
  void append_lost_ends();
  void update_owners(bool just_settled);
  void update_schedule();
  void update_rest(bool just_settled);
  void announce_new_plan();
  void start_next();
  void start_block(BlockOrder order);
  void start_job(BlockOrder order);
  uint32_t ranks_not_gone() const;
  bool owes_ends() const;
  std::optional<SilenceOrder> take_order_on_silence();
  bool has_crashed() const;
  bool lacks_memory() const;
  void note_own_time();
  void note_habits();
  void append_gap(uint64_t end_step, format::Gap::Cause cause, const wire::Ranks& lacking);
  void follow(BlockJob::Next next);
  void note_any_hang();
  std::optional<format::Manifest> record_of_alerts() const;
  format::Footing footing_for(format::Footing wanted) const;
  void append_footing(const format::Footing& footing);
  void append_exhausted();
  void append_header();
  void end_run();
  void append_end();
  void append(const format::Manifest& manifest, std::string body = {});
  format::Manifest manifest_at(uint64_t next_step) const;

  net::Io& io_;
  Outbox& outbox_;
  store::LogWriter& log_;
  FailureTimeout& timeout_;
  Lookout* const lookout_;
  const net::Cluster& cluster_;  // It follows the aggregators' moves.
  const std::string run_;
  const std::string identity_;
  const uint32_t aggregators_digest_;  // Zero if the identity tells jobs apart.
  const RunSettings settings_;
  const Plan& known_;
  const bool found_a_tree_;  // Then an earlier root has saved a header.
  wire::Plan plan_;
  net::Time announced_at_;
  const net::Time elected_at_;
  net::Time clock_due_at_ = net::kNoDeadline;
  bool has_begun_run_ = false;
  Liveness liveness_;
  SlowLinks slow_links_;
  BlockClock clock_;
  HangNote hang_note_;
  LostHosts lost_hosts_;
  uint32_t ranks_heard_ = 0;
  int64_t ring_heard_ = 0;
  bool has_suspects_ = false;  // Since the last review.

  std::optional<format::Header> header_;
  format::Ledger ledger_;  // Its `bytes_before` counts every saved record.
  format::Ledger recalled_;
  uint64_t told_roll_ = 0;
  uint64_t roll_digest_ = 0;
  uint64_t leaves_roll_ = 0;                 // As in their latest progress.
  std::optional<wire::Census> last_census_;  // Once the run is over.
  std::optional<format::Footing> footing_;
  bool exhausted_ = false;
  bool appending_ = false;
  bool follows_lost_steps_ = false;  // No step has been saved since their gap.
  bool told_of_other_launch_ = false;
  bool some_keep_steps_ = true;  // By the last progress of leaves that knew the roll.
  std::optional<format::Gap> last_gap_;

  std::shared_ptr<BlockJob> job_;
  Trials trials_;
  uint64_t last_task_ = 0;
  int failed_tries_ = 0;  // At coding the steps that come next.
  int jobs_undone_ = 0;   // By moves, since the last record.
  uint64_t one_by_one_until_ = 0;
  struct Span {
    net::Time first, last;
  };
  std::optional<Span> short_of_memory_;  // When aggregators said so, since the last saved step.
  BlockTimes times_;
  std::optional<net::Time> retry_at_;
};

}  // namespace laggard::tree
