// One host's way to the coordinator. It asks for a seat, sends the host's hellos to its crew's
// foreman, asks for another foreman if that one is silent, and is the foreman when it is told to
// be. A state machine, for one thread.
#pragma once

#include <optional>

#include "launch/protocol/foreman.h"

namespace laggard::launch {

class CrewLink {
 public:
  // `seating` is as this host remembers it, and empty at first.
  CrewLink(net::Io& io, net::Address self, const wire::Seating& seating);

  const wire::Seating& seating() const { return seating_; }
  bool is_seated() const { return !seating_.crew().empty(); }
  // Null unless this host is the foreman.
  Foreman* foreman() { return foreman_ ? &*foreman_ : nullptr; }

  // Returns whether it is news, so that the host must say hello again.
  bool take_seating(const wire::Seating& seating);
  void hear_foreman() { unheard_since_.reset(); }
  void say(wire::Hello hello);
  // What is due for the coordinator now: an arrival, a muster or nothing.
  std::optional<wire::Message> take_message();

  // Whether it has, or will soon have, something to say to the coordinator itself.
  bool needs_coordinator() const;
  net::Time idle_until() const;
  bool may_leave() const { return !foreman_ || foreman_->may_leave(); }

 private:
  net::Io& io_;
  const net::Address self_;
  wire::Seating seating_;
  std::optional<Foreman> foreman_;
  wire::Arrival arrival_;
  std::optional<net::Time> unheard_since_;  // Of the first hello that no foreman has taken.
  net::Time next_arrival_at_{};
};

}  // namespace laggard::launch
