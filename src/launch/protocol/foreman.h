// The host that speaks to the coordinator for a crew. It gathers the crew's hellos into musters,
// and makes each host's welcome of the coordinator's orders. It decides nothing and needs no
// memory, so any host of the crew can take over at any time. A state machine, for one thread.
#pragma once

#include <map>
#include <optional>

#include "launch/protocol/muster.h"
#include "launch/protocol/seats.h"

namespace laggard::launch {

class Foreman {
 public:
  Foreman(net::Io& io, wire::Seating seating);

  // `from` is empty for its own host's.
  void take_hello(const net::Address& from, wire::Hello hello);
  void on_gone(const net::Address& peer);
  // Sends the other hosts their welcomes, and returns that of its own, once that has said hello.
  std::optional<wire::Welcome> take_orders(wire::Orders orders);
  // The muster to send now, if there is news and the last was long enough ago.
  std::optional<wire::Muster> take_muster();

  // Whether a muster will be due without any further message.
  bool awaits_muster() const { return has_news_ || next_silence_at_ != net::kNoDeadline; }
  net::Time unanswered_for() const { return io_.now() - unanswered_since_.value_or(io_.now()); }
  // Once the job is over: no host of the crew has anything more to tell the coordinator.
  bool may_leave() const;

 private:
  struct Member : CrewMember {
    net::Address reply_to;
    int64_t passed_on_ns = 0;  // The clock of its latest hello that the coordinator has had.
    uint64_t welcomed = 0;     // A digest of its latest welcome.
  };

  void take_shares();
  wire::Welcome welcome_for(const Member& member) const;
  void add_ancestors(uint32_t seat, wire::Launch& launch) const;

  net::Io& io_;
  const wire::Seating seating_;
  const uint64_t term_;
  std::map<uint32_t, Member> members_;  // By seat.
  wire::Orders orders_;
  std::vector<Seats> share_seats_;  // Of each share in those.
  bool has_news_ = false;
  net::Time next_muster_at_ = net::kAtOnce;
  net::Time next_silence_at_ = net::kNoDeadline;  // When a host will be late, missed or killed.
  std::optional<net::Time> unanswered_since_;
};

}  // namespace laggard::launch
