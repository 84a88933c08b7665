// Any bytes into every role's on_message. One short run of the simulation is recorded at the start.
// Each input then picks a store, aggregator, agent, writer or reader, and says how to spoil, drop
// or repeat the messages that it got, so that they reach it in all its states. Spoilt messages may
// break promises, but must not crash or hang a node.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "fuzz/input.h"
#include "sim/deployment.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

using fuzz::Input;

Scenario small_scenario() {
  Scenario scenario;
  scenario.ranks = 5;
  scenario.hosts = 2;
  scenario.aggregators = 2;
  scenario.ring_rows = 16;
  scenario.steps = 4;
  scenario.has_counts = true;
  scenario.step_time = 50ms;
  scenario.settings.tile_ranks = 2;
  scenario.settings.fan_in = 2;
  scenario.settings.block_steps = 2;
  scenario.tick = 50ms;
  scenario.piece_bytes = 300;
  return scenario;
}

// The same machines do the same in each of these, as long as they get the same messages.
struct Stage {
  Stage() {
    deployment.wounded = 2;
    deployment.application.on_release = [](uint64_t) {};
    world.on_send = nullptr;
  }

  void lose_a_disk_later() {
    world.after(550ms, [this] {
      deployment.stores[2]->crash(1ms);
      deployment.stores[2]->disk->restore({});
    });
  }

  World world{1, false};
  const Scenario scenario = small_scenario();
  Deployment deployment{world, scenario};
};

// What each machine was sent.
std::vector<std::vector<Delivery>> record() {
  spdlog::set_level(spdlog::level::off);
  Stage stage;
  std::vector<std::vector<Delivery>> transcripts(stage.world.machines().size());
  stage.world.on_delivery = [&](const Delivery& delivery) {
    transcripts[delivery.machine].push_back(delivery);
  };
  stage.lose_a_disk_later();
  stage.world.run_until(10s, [&] { return stage.deployment.run_history.ended(); });
  return transcripts;
}

void replay(const std::vector<Delivery>& transcript, World& world, Input& input) {
  constexpr uint64_t kMessagesAfterLastChange = 12;
  uint64_t unchanged = input.number(2) % transcript.size();
  for (const Delivery& recorded : transcript) {
    world.run_until(recorded.at);
    Delivery delivery = recorded;
    if (unchanged-- == 0) {
      if (input.empty()) break;
      const uint64_t how = input.number() % 8;
      if (how == 0) delivery = transcript[input.number(2) % transcript.size()];
      if (how != 0)
        delivery.message = std::make_shared<std::string>(spoil(*recorded.message, input));
      if (how == 1) world.deliver(recorded);
      if (how == 2) world.deliver(std::exchange(delivery, recorded));
      unchanged = input.empty() ? kMessagesAfterLastChange : input.number() % 16;
    }
    world.deliver(delivery);
  }
  world.run_until(world.now() + 100ms);
}

void run(Input input) {
  static const std::vector<std::vector<Delivery>> transcripts = record();
  const size_t target = input.number() % transcripts.size();
  Stage stage;
  for (Machine& machine : stage.world.machines()) {
    if (machine.id() != target) machine.crash(1h);
  }
  if (target == 2) stage.lose_a_disk_later();
  for (History* history : {&stage.deployment.run_history, &stage.deployment.rival_history}) {
    *history = History(history->run(), [] { return std::vector<const MemoryDisk*>(3); });
  }
  try {
    replay(transcripts[target], stage.world, input);
  } catch (const Violation&) {
    // A peer that knows the secret and lies is beyond what the protocols promise.
  }
}

}  // namespace
}  // namespace laggard::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  laggard::sim::run(laggard::sim::Input({reinterpret_cast<const char*>(data), size}));
  return 0;
}
