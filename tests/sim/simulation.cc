#include "sim/simulation.h"

#include <spdlog/spdlog.h>

#include "sim/copy_watch.h"
#include "sim/false_alarms.h"
#include "sim/fault_watch.h"
#include "sim/nemesis.h"
#include "sim/segment_faults.h"
#include "sim/slow_links.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

constexpr Time kLongestOutage = 5s;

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

void await_rival(Deployment& deployment) {
  World& world = deployment.world;
  const uint64_t rival_bytes = deployment.rival_history.owed().bytes;
  require(world.run_until(world.now() + kRecoveryTime,
                          [&] { return deployment.rival_history.owed().bytes > rival_bytes; }),
          "the second run saves nothing after healing");
  deployment.rivals_active = false;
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

// Agents start late, disks are slow and links are thin.
void roughen(Deployment& deployment) {
  World& world = deployment.world;
  Random& random = world.random;
  for (Machine* agent : deployment.agents) {
    if (!random.one_in(3)) continue;
    world.after(random.one_in(2) ? 0s : random.between(0s, 20s),
                [&random, agent] { agent->crash(random.between(3s, 30s)); });
  }
  if (!random.one_in(3)) return;
  for (Machine& machine : world.machines()) {
    if (machine.disk) machine.work_takes = random.pick<Time>({0ms, 0ms, 50ms, 300ms});
    machine.link_delay = random.pick<Time>({0ms, 0ms, 5ms});
    machine.link_bytes_a_second = random.pick<uint64_t>({0, 200'000});
  }
}

// Returns the longest outage, where that is timed.
Time endure_faults(Deployment& deployment, Nemesis& nemesis) {
  World& world = deployment.world;
  const Scenario& scenario = deployment.scenario;
  Time outage{};
  if (scenario.kind == Scenario::Kind::kDuel) {
    nemesis.start_duel();
  } else if (scenario.kind != Scenario::Kind::kOneFault) {
    nemesis.start_storm();
  } else if (scenario.is_timed()) {
    world.run_until(world.random.between(2s, 5s));
    nemesis.strike_once();
  } else {
    outage = endure_one_fault(deployment, nemesis);
  }
  world.run_until(scenario.storm);
  return outage;
}

// Returns the trace.
std::string recover(Deployment& deployment, Nemesis& nemesis) {
  World& world = deployment.world;
  const Scenario& scenario = deployment.scenario;
  if (scenario.is_killed) {
    deployment.application.kill();
    return deployment.salvage();
  }
  nemesis.heal();
  const Time healed_at = world.now();
  for (Machine& machine : world.machines()) machine.work_takes = {};
  if (deployment.rivals_active) await_rival(deployment);
  std::string trace = deployment.finish_run(healed_at);
  await_three_copies(deployment);
  // The checker needs whole lives, even of ranks that the run has ended without.
  if (scenario.is_timed())
    world.run_until(2 * scenario.length(), [&] { return deployment.application.stopped(); });
  return trace;
}

}  // namespace

Outcome simulate(uint64_t seed, const Choices& chosen, const Sabotage& sabotage) {
  spdlog::set_level(chosen.verbose ? spdlog::level::debug : spdlog::level::off);
  World world(seed, chosen.verbose);
  Scenario scenario = Scenario::draw(world.random, chosen);
  while (chosen.segments &&
         (!scenario.gives_back_host || scenario.kind == Scenario::Kind::kOneFault))
    scenario = Scenario::draw(world.random, chosen);
  while ((chosen.slow_links || chosen.false_alarm) && scenario.kind == Scenario::Kind::kOneFault)
    scenario = Scenario::draw(world.random, chosen);
  world.label_log("scenario");
  spdlog::info(scenario.describe());
  Deployment deployment(world, scenario);
  deployment.rivals_active = !scenario.is_timed();
  const FaultWatch watch(world, deployment.cluster.run);
  const CopyWatch copies(deployment);
  if (scenario.rough) roughen(deployment);
  if (chosen.segments) start_segment_faults(deployment);
  if (chosen.slow_links) start_slow_links(deployment);
  if (chosen.false_alarm) start_false_alarm(deployment);
  if (sabotage.at_start) sabotage.at_start(deployment);

  Outcome outcome;
  Nemesis nemesis(deployment);
  outcome.longest_outage = endure_faults(deployment, nemesis);
  const std::string trace = recover(deployment, nemesis);

  if (sabotage.before_checks) sabotage.before_checks(deployment);
  const bool held_messages = scenario.kind != Scenario::Kind::kOneFault || scenario.rough;
  world.label_log("trace");
  Faults faults = watch.faults(scenario.storm, held_messages);
  for (const auto& keepers : {deployment.agents, deployment.aggregators}) {
    for (const Machine* keeper : keepers)
      faults.run_clock_jumped_at = std::min(faults.run_clock_jumped_at, keeper->first_jump_at());
  }
  outcome.counts = check_trace(trace, scenario, deployment.application, faults);
  copies.check(trace, scenario.storm);
  outcome.digest = world.digest();
  return outcome;
}

}  // namespace laggard::sim
