// Turns readings of another host's clock into this one's, to within the delay of the quickest
// recent message. One thread.
#pragma once

#include <algorithm>
#include <optional>

#include "net/node.h"

namespace laggard::launch {

class HostClock {
 public:
  void hear(net::Time theirs, net::Time now) {
    const net::Time sample = now - theirs;
    behind_ =
        heard_at_ ? std::min(sample, behind_ + (now - *heard_at_) / kDriftsOnePartIn) : sample;
    heard_at_ = now;
  }

  net::Time ours(net::Time theirs) const { return theirs + behind_; }

 private:
  static constexpr int kDriftsOnePartIn = 1000;  // At most. Quartz is ten times as good.

  net::Time behind_{};
  std::optional<net::Time> heard_at_;
};

}  // namespace laggard::launch
