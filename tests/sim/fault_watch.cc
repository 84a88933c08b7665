#include "sim/fault_watch.h"

#include <algorithm>

#include "tree/wire/plan.h"

namespace laggard::sim {
namespace {

// Messages' delays and hosts' drift make readings of one clock differ by less.
constexpr Time kOneClockWithin = 200ms;

}  // namespace

FaultWatch::FaultWatch(World& world, std::string run) : world_(world) {
  world.on_send = [this, run = std::move(run), overhear = world.on_send](net::Service service,
                                                                         const std::string& bytes) {
    if (overhear) overhear(service, bytes);
    const auto message = tree::open_message(service, bytes, run);
    if (!message || !message->has_rows()) return;
    const Time ahead = Time(message->run_clock_ns()) - world_.now();
    least_ahead_ = std::min(least_ahead_, ahead);
    most_ahead_ = std::max(most_ahead_, ahead);
  };
}

Faults FaultWatch::faults(Time ended_at, bool held_messages) const {
  return {.ended_at = ended_at,
          .moved_clocks = std::ranges::any_of(world_.machines(), &Machine::has_clock_jumped),
          .held_messages = held_messages,
          .reset_run_clock =
              most_ahead_ > least_ahead_ && most_ahead_ - least_ahead_ >= kOneClockWithin};
}

}  // namespace laggard::sim
