#include "sim/false_alarms.h"

#include <spdlog/spdlog.h>

#include "sim/violation.h"
#include "store/run_files.h"

namespace laggard::sim {
namespace {

void restart_again(Deployment& deployment) {
  World& world = deployment.world;
  for (const Machine* store : deployment.stores) {
    for (const auto& [path, bytes] : store->disk->image())
      require(!path.ends_with(".aside"), "{} has set a sound log aside", store->address());
  }
  if (world.now() >= deployment.scenario.storm) return;
  deployment.stores[world.random.below(store::kStores)]->crash(world.random.spread(1ms, 300ms));
  world.after(world.random.between(100ms, 2s), [&deployment] { restart_again(deployment); });
}

void raise_alarm(Deployment& deployment) {
  World& world = deployment.world;
  const uint32_t index = world.random.below(store::kStores);
  Machine& machine = *deployment.stores[index];
  if (machine.disk->health == MemoryDisk::Health::kGood && deployment.is_sound(index)) {
    world.label_log("nemesis");
    spdlog::info("{} restarts, and believes that two disks were lost", machine.address());
    machine.crash(1ms);
    store::sync_runs(*machine.disk, store::Unreadable::kThrows);
    for (const std::string& run : store::list_runs(*machine.disk)) {
      store::RunFiles files(*machine.disk, run);
      store::RunState state = files.load().state;
      state.set_may_lack_records(true);
      files.save(state, 0, "");
    }
    keep_losses_quiet(world, world.now() + world.random.between(0s, 4s));
    return world.after(world.random.between(10ms, 1s),
                       [&deployment] { restart_again(deployment); });
  }
  if (world.now() + 100ms < deployment.scenario.storm)
    world.after(100ms, [&deployment] { raise_alarm(deployment); });
}

}  // namespace

void keep_losses_quiet(World& world, Time until) {
  world.tamper = [&world, until](net::Service service, net::Bytes& bytes) {
    if (service != net::Service::kStore || world.now() >= until) return;
    store::Message message = store::parse(*bytes).value();
    if (!message.has_gossip() && !message.has_page()) return;
    store::Gossip& gossip =
        message.has_page() ? *message.mutable_page() : *message.mutable_gossip();
    for (store::RunEntry& entry : *gossip.mutable_runs()) {
      entry.mutable_state()->clear_may_lack_records();
      entry.mutable_state()->clear_forked_after();
    }
    bytes = net::serialize(message);
  };
}

void start_false_alarm(Deployment& deployment) {
  deployment.world.after(deployment.world.random.between(1s, deployment.scenario.storm - 1s),
                         [&deployment] { raise_alarm(deployment); });
}

}  // namespace laggard::sim
