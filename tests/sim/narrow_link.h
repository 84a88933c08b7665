// The link of one machine, which may be thin or lose packets. As under TCP, that makes messages
// late and loses none. Each connection keeps its order, and those that are busy share the link.
#pragma once

#include <map>
#include <vector>

#include "sim/random.h"

namespace laggard::sim {

class NarrowLink {
 public:
  // Each returns when a message has got through that is ready to at `at`.
  Time send(size_t to, uint64_t bytes, Time at, Random& random);
  Time receive(size_t from, uint64_t bytes, Time at, Time now, Random& random);
  // With the parts of those that are still arriving.
  uint64_t received_bytes(Time now);

  // What is on its way stays as late as it was going to be.
  void mend() { bytes_a_second = loss_percent = 0; }

  uint64_t bytes_a_second = 0;  // Each way. Zero for no limit.
  uint64_t loss_percent = 0;    // Of packets, each way.

 private:
  using FreeAt = std::map<size_t, Time>;  // By peer.
  struct Transfer {
    Time from, until;
    uint64_t bytes;
  };

  Transfer pass(FreeAt& connections, size_t peer, uint64_t bytes, Time at, Random& random) const;

  FreeAt out_, in_;
  std::vector<Transfer> arriving_;
  uint64_t arrived_bytes_ = 0;
};

}  // namespace laggard::sim
