#include "sim/slow_links.h"

#include <spdlog/spdlog.h>

#include "sim/violation.h"

namespace laggard::sim {
namespace {

constexpr Time kRingsLast = 60s;
constexpr Time kAllAreSlowFor = 30s;

Scenario draw_calm_run(Random& random) {
  Scenario scenario;
  scenario.ranks = random.between(4, 13);
  scenario.hosts = random.between(1, 3);
  scenario.aggregators = random.between(2, 4);
  scenario.step_time = random.pick<Time>({50ms, 100ms});
  scenario.ring_rows = kRingsLast / scenario.step_time;
  scenario.steps = 2 * scenario.ring_rows + random.between(0s, 20s) / scenario.step_time;
  scenario.tick = 50ms;
  scenario.piece_bytes = 1'000'000;
  scenario.settings.tile_ranks = random.pick({4, 16});
  scenario.settings.fan_in = random.pick({2, 4});
  scenario.settings.block_steps = random.pick({16, 64});
  scenario.settings.least_resting_ranks = random.pick<uint32_t>({1, UINT32_MAX});
  return scenario;
}

// `usual_rate` is what has come over such a link so far, in bytes a second.
NarrowLink draw_link(Random& random, uint64_t usual_rate) {
  NarrowLink link;
  if (random.one_in(2)) {
    link.loss_percent = random.pick<uint64_t>({10, 20, 30, 40});
  } else {
    link.bytes_a_second = std::max<uint64_t>(usual_rate * random.between(10, 120) / 100, 1);
  }
  return link;
}

void slow_down(Machine& machine, const NarrowLink& link) {
  spdlog::info("the link of {} loses {}% of its packets, and its limit is {} bytes a second",
               machine.address(), link.loss_percent, link.bytes_a_second);
  machine.narrow_link.loss_percent = link.loss_percent;
  machine.narrow_link.bytes_a_second = link.bytes_a_second;
}

void slow_down_again(Deployment& deployment) {
  World& world = deployment.world;
  Random& random = world.random;
  for (Machine& machine : world.machines()) machine.narrow_link.mend();
  const Time left = deployment.scenario.storm - world.now();
  if (left <= 0s) return;
  world.label_log("nemesis");
  for (uint64_t count = random.between(1, 3); count > 0; --count) {
    Machine& machine = random.one_in(2) && deployment.root()
                           ? *deployment.root()
                           : world.machines()[random.below(world.machines().size())];
    slow_down(machine, draw_link(random, random.pick({5'000, 50'000})));
  }
  world.after(std::min(random.between(2s, 30s), left),
              [&deployment] { slow_down_again(deployment); });
}

}  // namespace

PlanWatch::PlanWatch(Deployment& deployment) : plan(deployment.aggregators.size()) {
  deployment.world.on_send = [this, run = deployment.cluster.run,
                              overhear = deployment.world.on_send](net::Service service,
                                                                   const std::string& bytes) {
    overhear(service, bytes);
    const auto message = tree::open_message(service, bytes, run);
    if (!message) return;
    if (message->heartbeat().has_link_question())
      questions.insert(message->heartbeat().link_question().id());
    const bool had_tree = plan.has_tree();
    const auto was_slow = plan.wire().slow();
    if (!plan.learn(message->plan()).failover) return;
    failovers += had_tree;
    ever_slow.insert(plan.wire().slow().begin(), plan.wire().slow().end());
    for (const uint32_t aggregator : was_slow) returns += has_nodes(aggregator);
  };
}

void start_slow_links(Deployment& deployment) { slow_down_again(deployment); }

Outcome simulate_slow_link(uint64_t seed, const Choices& chosen, const Sabotage& sabotage) {
  spdlog::set_level(chosen.verbose ? spdlog::level::debug : spdlog::level::off);
  World world(seed, chosen.verbose);
  Random& random = world.random;
  Scenario scenario = draw_calm_run(random);
  if (chosen.long_blocks) scenario.lengthen_blocks(random);
  world.label_log("scenario");
  spdlog::info(scenario.describe());
  Deployment deployment(world, scenario);
  deployment.rivals_active = false;
  const PlanWatch watch(deployment);
  if (sabotage.at_start) sabotage.at_start(deployment);

  world.run_until(random.between(8s, 20s));
  require(watch.questions.empty(), "links are measured in a healthy run");
  const uint32_t victim =
      random.one_in(2)
          ? watch.plan.wire().root()
          : watch.plan.owner({0, static_cast<uint32_t>(random.below(watch.plan.tiling().tiles()))});
  const NarrowLink link =
      draw_link(random, deployment.aggregators[victim]->received_bytes() / (world.now() / 1s));
  const bool all_are_slow = random.one_in(4);
  world.label_log("nemesis");
  for (uint32_t index = 0; index < scenario.aggregators; ++index) {
    if (all_are_slow || index == victim) slow_down(*deployment.aggregators[index], link);
  }
  world.run_until(all_are_slow ? world.now() + kAllAreSlowFor : scenario.length());

  for (const uint32_t slow : watch.ever_slow)
    require(slow == victim && !all_are_slow, "aggregator {} is called slow for nothing", slow);
  require(watch.returns == 0, "a slow aggregator gets its work back");
  for (Machine* aggregator : deployment.aggregators) aggregator->narrow_link.mend();
  const std::string trace = deployment.finish_run();
  world.label_log("trace");
  Outcome outcome;
  outcome.counts = check_trace(trace, scenario, deployment.application, {.ended_at = world.now()});
  require(outcome.counts.gap_steps == 0, "a slow link costs {} steps", outcome.counts.gap_steps);
  outcome.digest = world.digest();
  return outcome;
}

}  // namespace laggard::sim
