// One of the three stores: it keeps a log for each run, and answers roots, readers and its peers.
// A Node, so all calls come from one thread. Its Io needs kStoreThreads workers.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "store/lost_disks.h"
#include "store/membership.h"
#include "store/reporter.h"
#include "store/scrubber.h"
#include "store/segment_refill.h"
#include "store/watches.h"

namespace laggard::store {

inline constexpr size_t kMaxRuns = 10'000;
// With those that jobs have reserved, and have not used or not yet.
inline constexpr size_t kMaxNames = 3 * kMaxRuns;
// Reads, scrubbing, and the runs that no client waits for take at most ten, so a save does not
// queue behind them.
inline constexpr unsigned kStoreThreads = 16;

class Store : public net::Node, Replica::Owner, Membership::Owner, Reporter::Owner {
 public:
  // Reads the disk. Throws Error if it cannot, or if the disk is another store's.
  Store(net::Io& io, Disk& disk, StoreOptions options);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override;
  void on_link_lost(const net::Address& peer) override { membership_.on_link_lost(peer); }
  void on_tick() override;
  net::Time idle_until() const override;
  void on_stop_request() override { context_.stop(); }
  bool done() const override { return context_.stopped(); }

  // It has merged all that its peers held when it started. A replacement has also noted that on
  // disk, so the next replacement can be filled from it even after a loss of power.
  bool serving() const { return recovered() && !membership_.filling(); }
  // Why it stopped by itself, if it did.
  const std::optional<std::string>& retirement() const { return membership_.retirement(); }

 private:
  struct QueuedRead {
    net::Address from;
    Read read;
  };

  void on_touched(Replica& replica) override { replicas_.refile(replica); }
  void on_written(Replica& replica) override;
  bool has_idle_turn() const override;
  void describe(Gossip& gossip) const override;
  void add_run(const Replica& replica, Gossip& gossip) const override;
  void on_joined() override;
  Report health() const override;

  bool ready(const Replica* replica) const;
  bool recovered() const;
  std::string why_it_takes_no_more() const;
  std::string problem() const;

  void on_ask(const net::Address& from, Ask& ask);
  void on_read(const net::Address& from, Read read);
  void on_data(const net::Address& from, Data& data);
  void on_gossip(const net::Address& from, const Gossip& gossip, bool is_page);

  void send_status(const net::Address& to, const std::string& run, uint64_t serial);
  void send_data(const net::Address& to, uint64_t id, Data data);
  void notify(const Replica& replica);
  void note_recovery();
  void note_holdings(const Gossip& gossip, bool is_page);
  void merge(const Gossip& gossip, Membership::Holdings holdings, bool is_page);
  void look_for_loss();
  void start_reads();
  void start_copy(Replica& replica);
  void give_idle_turns();

  Context context_;
  Replicas replicas_;
  Membership membership_;
  LostDisks lost_disks_;
  Scrubber scrubber_;
  Reporter reporter_;
  Watches watches_;
  SegmentShelf segments_;
  SegmentRefill segment_refill_;

  uint64_t status_sequence_ = 0;
  std::deque<QueuedRead> reads_;
  std::set<std::pair<net::Address, uint64_t>> unanswered_reads_;  // By client and id.
  uint32_t running_reads_ = 0;
  std::string last_to_copy_;
  std::string last_to_write_;
  bool has_recovered_ = false;
  bool has_told_of_loss_ = false;
};

}  // namespace laggard::store
