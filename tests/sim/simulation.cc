#include "sim/simulation.h"

#include <spdlog/spdlog.h>

#include "sim/nemesis.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

constexpr Time kLongestOutage = 5s;
// Catching up is slow here, because records travel in tiny pieces.
constexpr Time kTimeToFinish = 60s;

// Returns how much longer than usual the longest wait for a save was.
Time endure_one_fault(Deployment& deployment, Nemesis& nemesis) {
  World& world = deployment.world;
  const Scenario& scenario = deployment.scenario;
  world.run_until(world.random.between(3s, scenario.storm > 40s ? 30s : 5s));
  nemesis.strike_once();
  Time longest{}, moved_at = world.now();
  uint64_t settled = 0;
  world.run_until(scenario.storm, [&] {
    longest = std::max(longest, world.now() - moved_at);
    const uint64_t now_settled = deployment.run_history.owed().settled_steps;
    if (std::exchange(settled, now_settled) < now_settled) moved_at = world.now();
    return false;
  });
  longest -= scenario.step_time * scenario.settings.block_steps;
  require(longest <= kLongestOutage, "one fault held up saving for {} ms", longest / 1ms);
  return longest;
}

void finish_run(Deployment& deployment) {
  World& world = deployment.world;
  const Scenario& scenario = deployment.scenario;
  const Time healed_at = world.now();
  const uint64_t rival_bytes = deployment.rival_history.owed().bytes;
  require(world.run_until(healed_at + kRecoveryTime,
                          [&] { return deployment.rival_history.owed().bytes > rival_bytes; }),
          "the second run saves nothing after healing");
  deployment.rivals_active = false;

  require(world.run_until(
              healed_at + kTimeToFinish + 2 * scenario.step_time * scenario.steps,
              [&] { return deployment.application.stopped() || deployment.run_history.ended(); }),
          "the application still waits for room after healing");
  if (scenario.ending == Scenario::Ending::kOneHangs) {
    world.run_until(healed_at + 5s);
    tree::wire::Ask ask;
    ask.set_end_run(true);
    deployment.start_asking(ask);
  }
  require(
      world.run_until(world.now() + kTimeToFinish, [&] { return deployment.run_history.ended(); }),
      "the run does not end after healing");
}

void await_three_copies(Deployment& deployment) {
  const History& run = deployment.run_history;
  const History& rival = deployment.rival_history;
  const auto whole = [&] {
    for (uint32_t index = 0; index < store::kStores; ++index) {
      const MemoryDisk& disk = *deployment.stores[index]->disk;
      if (!disk.durable(run.path()).starts_with(run.log()) ||
          rival.log().size() < rival.owed().bytes ||
          !disk.durable(rival.path()).starts_with(rival.log()) || !deployment.is_sound(index)) {
        return false;
      }
    }
    return true;
  };
  require(deployment.world.run_until(deployment.world.now() + kTimeToFinish, whole),
          "the three stores do not all end up with whole copies");
}

}  // namespace

Outcome simulate(uint64_t seed, bool verbose, const Sabotage& sabotage, Deadline deadline) {
  spdlog::set_level(verbose ? spdlog::level::debug : spdlog::level::off);
  World world(seed, verbose);
  Scenario scenario = Scenario::draw(world.random);
  while (deadline == Deadline::kNone && scenario.kind != Scenario::Kind::kTight)
    scenario = Scenario::draw(world.random);
  scenario.settings.waits_while_rings_last = deadline == Deadline::kNone;
  world.label_log("scenario");
  spdlog::info(scenario.describe());
  Deployment deployment(world, scenario);
  if (sabotage.at_start) sabotage.at_start(deployment);

  Outcome outcome;
  Nemesis nemesis(deployment);
  if (scenario.kind == Scenario::Kind::kOneFault) {
    outcome.longest_outage = endure_one_fault(deployment, nemesis);
  } else {
    scenario.kind == Scenario::Kind::kDuel ? nemesis.start_duel() : nemesis.start_storm();
    world.run_until(scenario.storm);
  }
  nemesis.heal();
  finish_run(deployment);
  await_three_copies(deployment);

  if (sabotage.before_checks) sabotage.before_checks(deployment);
  outcome.counts =
      check_trace(deployment.run_history.log(), scenario, deployment.application, scenario.storm);
  outcome.digest = world.digest();
  return outcome;
}

}  // namespace laggard::sim
