// The one process on each host that moves rows from the rings to the leaves. It compresses nothing
// and remembers nothing that matters: each leaf's credit says what to send next.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "agent/cadence.h"
#include "agent/process_watch.h"
#include "net/cluster.h"
#include "recorder/ring.h"
#include "tree/own_time.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"

namespace laggard::tree {

// Each tick is one look at the rings. While all is well, there is one on each beat.
class Agent : public net::Node {
 public:
  Agent(net::Io& io, net::Cluster cluster, std::string host, std::unique_ptr<RingFinder> finder);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override;
  void on_tick() override;
  net::Time idle_until() const override;
  void on_stop_request() override;
  bool done() const override;

  // The processor time of those on its host, if it can tell.
  virtual net::Time time_of_other_roles() const { return {}; }

  // For a replay, whose hosts are only names. Other ranks are on the agent's own.
  void set_host_of(uint32_t rank, std::string host) { other_hosts_[rank] = std::move(host); }

  // How long no aggregator has answered, outside a rest.
  net::Time unanswered_for() const {
    return std::min(io_.now() - heard_at_, plan_.awake_for(io_.now()));
  }

 private:
  struct Source {
    std::unique_ptr<Ring> ring;
    uint32_t rank = 0;
    uint64_t next_step = 0;  // The first one that the leaf lacks.
    // What the leaf was last told.
    uint64_t told_steps = 0;
    uint32_t told_table = 0;
    ProcessState told_state = ProcessState::kRunning;
    ProcessWatch watch{};
  };

  // The rings of one tile, and the exchange with its leaf.
  struct Stream {
    std::vector<Source> sources;  // By rank.
    std::optional<uint32_t> leaf;
    uint64_t serial = 0;
    bool in_step = false;  // The leaf has answered the last message, so rows are worth sending.
    bool leaf_has_answered = false;
    bool needs_plan = false;  // The leaf has died, or lost the root.
    bool takes_all = false;   // As in the leaf's last credit.
    bool told_pressed = false;
    bool resends = false;  // The tile has moved, and the next block waits for its rows.
    // By this leaf or an earlier one.
    net::Time answered_at = net::Time::min();
    net::Time told_all_at{};
    Cadence cadence;
    std::optional<net::Time> waiting_since;
    net::Time sending_at = net::kAtOnce;                  // Its message was last seen on its way.
    uint32_t hellos_answered = 0;                         // By others, while it was waiting.
    uint64_t row_bytes = kMaxRegions * sizeof(uint32_t);  // In the last message that had any.
  };

  bool has_running_ranks() const;
  void hear_clock_of(const Source& source, bool if_ended);
  bool doubts_clock() const;
  void time_round_trip(net::Time sent_at);
  void adopt_rings();
  void make_acquaintances();
  void open_spare_links();
  void recut();
  void flush_all_steps();
  int64_t run_clock_ns() const { return plan_.clock().ns_at(io_.now()); }
  net::Time clock_ahead() const { return net::Time(run_clock_ns()) - io_.now(); }
  void follow_plan(Plan::Change change);
  void poll(uint32_t tile, Stream& stream);
  Sight sight_of(const Stream& stream, std::span<const RingStatus> statuses) const;
  wire::Rows gather_rows(Stream& stream, std::span<const RingStatus> statuses,
                         const Sight& sight) const;
  bool takes_tail_away(const RingStatus& status) const;
  uint64_t credit_end(const Stream& stream) const;
  uint64_t credit_end(const Stream& stream, const Source& source) const;
  uint64_t steps_to_send(const Stream& stream, const Source& source,
                         const RingStatus& status) const;
  void take_credit(const wire::Credit& credit);
  void look_for_plan();
  net::Time unreachable_for(const Stream& stream) const;

  net::Io& io_;
  net::Cluster cluster_;
  const std::string host_;
  std::map<uint32_t, std::string> other_hosts_;  // By rank.
  const std::unique_ptr<RingFinder> finder_;
  Plan plan_;
  OwnTime own_time_;
  Schedule schedule_;              // The plan's, once the rings follow it.
  std::vector<Source> newcomers_;  // Found before the tiles and the run's clock were known.
  std::map<uint32_t, Stream> streams_;
  uint32_t rings_ = 0;    // In all streams.
  net::Time found_at_{};  // When the latest ring was.
  std::optional<net::Time> spare_links_due_at_;
  uint64_t last_serial_;

  // A ring is told only once where its time lies, and a reading may have waited in a socket. So
  // that takes one whose round trip was this short, which doubles with each that was not.
  net::Time longest_round_trip_ = kClocksAgree;
  net::Time round_trip_missed_at_ = net::Time::min();
  bool has_fresh_clock_ = false;

  uint32_t first_contact_;
  uint32_t hellos_ = 0;
  uint32_t unanswered_hellos_ = 0;
  net::Time hello_sent_at_;
  net::Time hello_pause_ = kHelloPause;
  net::Time heard_at_;
  net::Time in_touch_since_;
  std::optional<net::Time> moved_at_;  // If tiles moved of late, and nothing has been saved since.
  std::optional<net::Time> block_sent_at_;  // Since then a leaf has had the next block's last row.

  std::optional<net::Time> stop_deadline_;
  uint64_t flush_through_ = 0;
  int64_t flush_asked_ns_ = 0;
};

}  // namespace laggard::tree
