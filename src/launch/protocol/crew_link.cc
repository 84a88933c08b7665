#include "launch/protocol/crew_link.h"

#include <algorithm>
#include <utility>

#include "launch/protocol/assignment.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {

CrewLink::CrewLink(net::Io& io, net::Address self, const wire::Seating& seating)
    : io_(io), self_(std::move(self)) {
  take_seating(seating);
}

// A host keeps its first seat. With a second, from a later coordinator, its rings would count
// twice.
bool CrewLink::take_seating(const wire::Seating& seating) {
  if (seating.foreman() == seating_.foreman() || (is_seated() && seating.crew() != seating_.crew()))
    return false;
  seating_ = seating;
  unheard_since_.reset();
  foreman_.reset();
  if (seating_.foreman() == self_) foreman_.emplace(io_, seating_);
  return true;
}

void CrewLink::say(wire::Hello hello) {
  hello.set_seat(seating_.seat());
  if (foreman_) return foreman_->take_hello({}, std::move(hello));
  arrival_.set_supervisor(self_);
  arrival_.set_host(hello.host());
  arrival_.set_machine(hello.machine());
  if (!unheard_since_) {
    unheard_since_ = io_.now();
    next_arrival_at_ = io_.now() + (is_seated() ? kUnanswered : 0s);
  }
  if (!is_seated()) return;
  wire::Message message;
  *message.mutable_hello() = std::move(hello);
  post(io_, seating_.foreman(), message);
}

std::optional<wire::Message> CrewLink::take_message() {
  wire::Message message;
  if (std::optional<wire::Muster> muster = foreman_ ? foreman_->take_muster() : std::nullopt) {
    *message.mutable_muster() = *std::move(muster);
    return message;
  }
  if (!unheard_since_ || io_.now() < next_arrival_at_) return std::nullopt;
  // Ever more rarely, lest thousands of hosts swamp a coordinator that is busy with their arrivals.
  next_arrival_at_ = io_.now() + std::clamp((io_.now() - *unheard_since_) / 4, kHostTick, kMissed);
  *message.mutable_arrival() = arrival_;
  if (is_seated()) *message.mutable_arrival()->mutable_seating() = seating_;
  return message;
}

bool CrewLink::needs_coordinator() const { return foreman_ || unheard_since_; }

net::Time CrewLink::idle_until() const {
  if (foreman_ && foreman_->awaits_muster()) return net::kAtOnce;
  return unheard_since_ ? next_arrival_at_ : net::kNoDeadline;
}

}  // namespace laggard::launch
