// How a supervising process shares its time between its node and its other duties. Main thread
// only.
#pragma once

#include <algorithm>
#include <functional>

#include "launch/host/host_platform.h"
#include "launch/process/signals.h"
#include "launch/protocol/timing.h"

namespace laggard::launch {

// Drives `node` until `finished`. It calls `chores` before each tick, and so at least on each beat
// and after any signal or child's end. They must take the signals.
inline void drive(net::EventLoop& loop, net::Node& node, HostPlatform& platform,
                  const SignalCatcher& signals, const std::function<void()>& chores,
                  const std::function<bool()>& finished) {
  struct WithChores final : net::Node {
    WithChores(net::Io& loop, net::Node& node, HostPlatform& platform,
               const std::function<void()>& chores)
        : loop(loop), node(node), platform(platform), chores(chores) {}

    void on_message(const net::Address& from, net::Service service,
                    std::string_view bytes) override {
      node.on_message(from, service, bytes);
    }
    void on_tick() override {
      chores();
      node.on_tick();
      platform.tend();
      beat = loop.now() + kHostBeat;
    }
    net::Time idle_until() const override {
      const net::Time until = platform.is_busy() ? net::kAtOnce : node.idle_until();
      return until == net::kNoDeadline ? beat : until;
    }

    net::Io& loop;
    net::Node& node;
    HostPlatform& platform;
    const std::function<void()>& chores;
    net::Time beat{};
  } driven(loop, node, platform, chores);

  loop.wake_on(SignalCatcher::kEcho);
  while (!finished()) {
    chores();
    loop.run_until(
        driven, [&] { return finished() || signals.has_news(); }, net::kNoDeadline);
  }
}

}  // namespace laggard::launch
