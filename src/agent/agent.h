// The one process on each host that moves rows from the rings to the leaves. It compresses nothing
// and remembers nothing that matters: each leaf's credit says what to send next.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "agent/contacts.h"
#include "agent/kept_roll.h"
#include "agent/leaving.h"
#include "agent/ring_clock.h"
#include "agent/sealing.h"
#include "agent/stream.h"
#include "net/cluster.h"
#include "recorder/ring.h"
#include "tree/own_time.h"
#include "tree/timing.h"
#include "tree/wire/plan.h"
#include "tree/wire/roll_memory.h"

namespace laggard::tree {

// Each tick is one look at the rings. While all is well, there is one on each beat.
class Agent : public net::Node {
 public:
  Agent(net::Io& io, net::Cluster cluster, std::string host, std::unique_ptr<RingFinder> finder,
        KeepOnDisk keep_on_disk = {});

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override;
  void on_tick() override;
  net::Time idle_until() const override;
  void on_stop_request() override;
  bool done() const override;
  // The job is about to be stopped, and may then be killed.
  void expect_suspension() { leaving_.expect_suspension(); }
  bool has_run_ended() const { return plan_.ended(); }

  // The processor time of those on its host, if it can tell.
  virtual net::Time time_of_other_roles() const { return {}; }

  // Whether an aggregator that has just answered is on this host, whatever its address calls that.
  virtual bool is_local(const net::Address& /*aggregator*/) const { return false; }

  // From now on, what it remembers of the roll outlasts it.
  void keep_roll_in(std::filesystem::path rings) { roll_folder_ = std::move(rings); }

  // It can ask how long its host has been up. If that is since the run last heard a host of this
  // name, the run goes on without that one's ranks.
  void know_uptime(std::function<net::Time()> uptime) {
    uptime_ = std::move(uptime);
    tell_of_boot_at_ = io_.now() + kSilence;  // Its rings may be yet to be found.
  }

  // For a replay, whose hosts are only names. Other ranks are on the agent's own.
  void set_host_of(uint32_t rank, std::string host) { other_hosts_[rank] = std::move(host); }

  // Once it is done: whether its host must stay, because only the rings have some rows.
  bool leaves_rows_at_risk() const { return !has_nothing_to_keep() && sealing_.has_rows_at_risk(); }
  // The stores say that the run has ended without the last rows of some hosts.
  void hear_of_end_without_rows();

  // How long no aggregator has answered, outside a rest.
  net::Time unanswered_for() const { return contacts_.unanswered_for(); }

 private:
  bool has_running_ranks() const;
  bool has_nothing_to_keep() const { return plan_.ended() && !keeps_rows(plan_.wire()); }
  int64_t run_clock_ns() const { return plan_.clock().ns_at(io_.now()); }
  // A stand-in would date a ring's life decades before those of other hosts.
  int64_t clock_for_rings() const {
    return plan_.clock().is_started(io_.now()) ? run_clock_ns() : 0;
  }
  net::Time clock_ahead() const { return net::Time(run_clock_ns()) - io_.now(); }
  bool may_follow(const wire::Plan& plan) const;
  void remember_roll(const format::Ledger& ledger);
  void follow_plan(Plan::Change change);
  void release(Ring& ring) const;
  void recut();
  void look_for_plan();
  void tell_of_boot();

  // In discovery.cc.
  void find_rings();
  void adopt_rings();
  bool is_starting() const;
  bool doubts_clock() const;
  bool holds_rings_back() const;

  // In spare_streams.cc.
  bool has_other_hosts() const;
  void choose_spares();
  void learn_own_address(const net::Address& aggregator);

  // In sending.cc.
  void poll(uint32_t tile, Stream& stream);
  Sight sight_of(const Stream& stream, std::span<const RingStatus> statuses) const;
  wire::Rows gather_rows(Stream& stream, std::span<const RingStatus> statuses,
                         const Sight& sight) const;
  uint64_t credit_end(const Stream& stream) const;
  uint64_t steps_to_send(const Stream& stream, const Source& source,
                         const RingStatus& status) const;
  void take_credit(const wire::Credit& credit);

  net::Io& io_;
  net::Cluster cluster_;
  const uint32_t own_aggregators_;
  const net::Time started_at_ = io_.now();
  const std::string host_;
  // As aggregators on this host would have them, but for the port.
  std::vector<net::Address> own_addresses_;
  std::map<uint32_t, std::string> other_hosts_;  // By rank.
  const std::unique_ptr<RingFinder> finder_;
  Plan plan_;
  RollMemory roll_;
  std::filesystem::path roll_folder_;
  std::optional<KeptRoll> kept_roll_;  // Once it has found a ring.
  OwnTime own_time_;
  Schedule schedule_;              // The plan's, once the rings follow it.
  std::vector<Source> newcomers_;  // Found before the tiles and the run's clock were known.
  Streams streams_;
  Streams spares_;
  bool has_advised_relinking_ = false;
  uint32_t rings_ = 0;    // In all streams.
  net::Time found_at_{};  // When the latest ring was.
  std::optional<net::Time> spare_links_due_at_;
  std::function<net::Time()> uptime_;
  net::Time tell_of_boot_at_ = net::kNoDeadline;
  uint64_t last_serial_;
  std::optional<net::Time> moved_at_;  // If tiles moved of late, and nothing has been saved since.
  std::optional<net::Time> block_sent_at_;  // Since then a leaf has had the next block's last row.

  RingClock fresh_clock_;
  Contacts contacts_;
  Leaving leaving_;
  Sealing sealing_;
};

}  // namespace laggard::tree
