// Lets another host know for certain that some processes have all died. Each of them listens at one
// address and accepts nothing, so a connection is refused just when none is left. A pause or a cut
// in the network is never taken for that. One thread.
#pragma once

#include <optional>

#include "net/node.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

class Lifeline {
 public:
  // Does nothing if `address` is empty, and warns the user if it cannot listen.
  explicit Lifeline(const net::Address& address);

 private:
  std::optional<Descriptor> socket_;
};

// Its connection waits at one holder, whose death resets it. So it sends next to nothing.
class LifelineWatch {
 public:
  explicit LifelineWatch(net::Address address) : address_(std::move(address)) {}

  // Never waits, so call it again and again.
  bool is_cut();

 private:
  int dial();

  const net::Address address_;
  std::optional<Descriptor> socket_;
  bool was_held_ = false;  // Until then a refusal may be a firewall's.
  bool is_cut_ = false;
};

}  // namespace laggard::launch
