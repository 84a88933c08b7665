// Measures how many bytes a second reach one aggregator, when the root asks. One thread.
//
// The stores on other hosts send back whatever the gauge sends them, so the link is tried both ways
// and against several hosts. The rows that arrive meanwhile count too. A busy aggregator and an
// idle one on equal links therefore find the same rate.
#pragma once

#include <map>
#include <optional>

#include "net/cluster.h"
#include "net/node.h"
#include "tree/wire/tree.pb.h"

namespace laggard::tree {

class LinkGauge {
 public:
  // `cluster` follows the roles' moves, and `index` is this aggregator's place in it.
  LinkGauge(net::Io& io, const net::Cluster& cluster, uint32_t index)
      : io_(io), cluster_(cluster), index_(index) {}

  // With each heartbeat. The question is empty unless the root has one.
  void hear(const wire::LinkQuestion& question);
  // These two return whether the link has just shown itself to be full.
  bool on_echo(const net::Address& from, std::string_view bytes);
  bool on_tick();
  net::Time idle_until() const { return due_at_; }
  // This process did not run, so a low rate says nothing against its link.
  void discount_pause() { was_paused_ = true; }

  // To the root's present question. It has no rate until that is known.
  std::optional<wire::LinkRate> answer() const;

 private:
  struct Echo {
    size_t bytes = 0;
    net::Time sent_at{};
    bool follows_late_one = false;
  };

  void begin_try();
  void send_to(const net::Address& store, size_t bytes, bool follows_late_one);
  bool has_enough() const;
  void end_try();

  net::Io& io_;
  const net::Cluster& cluster_;
  const uint32_t index_;

  wire::LinkQuestion question_;
  net::Time due_at_ = net::kNoDeadline;  // The next try's beginning, or the present one's end.
  uint32_t tries_ = 0;
  uint32_t slow_tries_ = 0;
  uint64_t best_rate_ = 0;
  bool is_asked_ = false;
  bool has_answer_ = false;

  // Of the present try.
  std::optional<net::Time> began_at_;
  uint64_t received_before_ = 0;
  std::map<net::Address, Echo> awaited_;  // Each store's next.
  char mark_ = 0;                         // Every byte that it sends.
  bool was_paused_ = false;
};

}  // namespace laggard::tree
