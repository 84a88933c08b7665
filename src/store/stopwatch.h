// How much time has passed at least. Either of a host's clocks can jump ahead, but hardly both.
#pragma once

#include <algorithm>

#include "net/node.h"

namespace laggard::store {

class Stopwatch {
 public:
  // It shows `head_start` now.
  explicit Stopwatch(net::Io& io, net::Time head_start = {})
      : io_(&io),
        began_at_(io.now() - head_start),
        began_on_calendar_(io.calendar() - head_start) {}

  net::Time elapsed() const {
    return std::max(net::Time(),
                    std::min(io_->now() - began_at_, io_->calendar() - began_on_calendar_));
  }

 private:
  net::Io* io_;
  net::Time began_at_;
  net::Time began_on_calendar_;
};

}  // namespace laggard::store
