// How a supervising process shares its time between its node and its other duties. Main thread
// only.
#pragma once

#include <algorithm>
#include <functional>

#include "launch/process/signals.h"
#include "launch/protocol/timing.h"
#include "model/beat.h"
#include "net/event_loop.h"

namespace laggard::launch {

// Returns when the next tick is due, or sooner for a signal, a child's end, the end of the node's
// rest, or `finished`. The loop must wake on SignalCatcher::kEcho.
inline void run_for_a_tick(net::EventLoop& loop, net::Node& node, const SignalCatcher& signals,
                           const std::function<bool()>& finished) {
  const net::Time rest = node.rest();
  loop.run_until(
      node, [&] { return finished() || signals.has_news() || node.rest() < rest; },
      time_to_beat(std::max(kHostTick, rest)));
}

}  // namespace laggard::launch
