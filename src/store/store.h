// One of the three stores: it keeps a log for each run, and answers roots, readers and its peers.
// A Node, so all calls come from one thread. Its Io needs kStoreThreads workers.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "store/lost_disks.h"
#include "store/membership.h"
#include "store/scrubber.h"

namespace laggard::store {

inline constexpr size_t kMaxRuns = 10'000;
// With those that jobs have reserved, and have not used or not yet.
inline constexpr size_t kMaxNames = 3 * kMaxRuns;
// Reads, copies and scrubbing take at most half, so a save does not queue behind them.
inline constexpr unsigned kStoreThreads = 16;

class Store : public net::Node {
 public:
  // Reads the disk. Throws Error if it cannot, or if the disk is another store's.
  Store(net::Io& io, Disk& disk, StoreOptions options);

  void on_message(const net::Address& from, net::Service service, std::string_view bytes) override;
  void on_gone(const net::Address& peer) override;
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
  // A client that hears of changes to a run for a while.
  struct Watch {
    uint64_t serial = 0;
    net::Time until{};
    // One that only looked at a serving store waits for nothing but the run's end.
    bool awaits_change = false;
  };
  struct QueuedRead {
    net::Address from;
    Read read;
  };

  Replica* find(std::string_view run);
  Replica* find_or_add(const std::string& run);
  bool ready(const Replica* replica) const;
  bool recovered() const;
  std::string why_it_takes_no_more() const;

  void on_ask(const net::Address& from, Ask& ask);
  void on_read(const net::Address& from, Read read);
  void on_data(const net::Address& from, Data& data);
  void on_gossip(const net::Address& from, const Gossip& gossip);
  void on_report_request(const net::Address& from);

  bool keeps_asking(const net::Address& client, const std::string& run) const;
  void send_status(const net::Address& to, const std::string& run, uint64_t serial);
  void send_data(const net::Address& to, uint64_t id, Data data);
  void notify(const std::string& run);
  void forget_old_watches();
  void on_joined();
  void note_recovery();
  void note_holdings(const Gossip& gossip);
  void look_for_loss();
  std::string what_is_lost() const;
  void start_reads();
  void start_copy(const std::string& run, Replica& replica);
  void start_copies();
  void add_runs(Gossip& gossip) const;
  bool is_level_with(const Gossip& gossip) const;

  Context context_;
  Replicas replicas_;
  Membership membership_;
  LostDisks lost_disks_;
  Scrubber scrubber_;

  std::map<std::pair<std::string, net::Address>, Watch> watches_;  // By run and client.
  uint64_t status_sequence_ = 0;
  std::deque<QueuedRead> reads_;
  std::set<std::pair<net::Address, uint64_t>> unanswered_reads_;  // By client and id.
  uint32_t running_reads_ = 0;
  std::map<std::string, Replica*> copying_;
  std::string last_to_copy_;
  bool some_behind_ = false;  // A run may have something to copy.
  bool has_recovered_ = false;
  bool has_told_of_loss_ = false;
};

}  // namespace laggard::store
