#include "sim/scenario.h"

#include <fmt/format.h>

#include <array>
#include <utility>

namespace laggard::sim {
namespace {

// Waits give way before work does only where values take more bytes than the exact lists.
void crowd_with_noisy_waits(Scenario& s, Random& random) {
  s.noisy_waits = true;
  s.ranks = random.between(150, 300);
  s.settings.tile_ranks = random.pick({64, 128});
  s.settings.block_steps = std::max(s.settings.block_steps, 16U);
  s.settings.budget_bytes = 3'000 + s.steps * random.between(200, 400);
  s.settings.expected_steps = s.steps;
}

// Blocks are so far apart that the run rests between them, and the faults last for several.
void slow_down_for_rests(Scenario& s, Random& random) {
  s.settings.least_resting_ranks = 1;
  s.settings.most_ranks_on_each_beat = 0;
  s.step_time = std::max<Time>(s.step_time, 200ms);
  s.settings.block_steps = std::min<uint32_t>(64, random.between(10s, 30s) / s.step_time);
  s.storm = random.between(45s, 80s);
  s.between_faults = random.between(2s, 20s);
  const uint64_t steps = std::exchange(s.steps, s.storm / s.step_time + 1);
  s.settings.expected_steps = s.settings.expected_steps * s.steps / steps;
  if (s.short_of_budget)
    s.settings.budget_bytes = s.settings.budget_bytes * s.steps / steps + 1'000;
  s.ring_rows = s.kind == Scenario::Kind::kTight ? 2 * s.settings.block_steps + random.below(64)
                                                 : 2 * s.steps + 256;
}

Scenario draw_usual(Random& random) {
  using enum Scenario::Kind;
  using enum Scenario::Ending;
  Scenario s;
  s.kind = random.pick({kOneFault, kRoomy, kRoomy, kTight, kTight, kDuel, kDuel});
  s.ranks = random.between(1, 13);
  s.hosts = random.between(1, std::min(s.ranks, 3U));
  s.aggregators = random.between(s.kind == kOneFault ? 2 : 1, 4);
  s.tick = random.pick<Time>({20ms, 50ms, 100ms});
  s.piece_bytes = random.pick({300, 2'000, 1'000'000});
  s.storm = random.between(s.kind == kRoomy ? 3s : 12s, s.kind == kTight ? 40s : 16s);
  s.between_faults = s.kind == kDuel ? random.spread(20ms, 400ms) : random.spread(50ms, 3s);
  if (s.kind == kDuel) s.piece_bytes = 1'000'000;

  s.step_time = random.pick<Time>({50ms, 200ms, 200ms, 500ms, 1s});
  s.settings.tile_ranks = random.pick({2, 2, 4, 16});
  s.settings.fan_in = 2;
  s.settings.block_steps = std::min<uint32_t>(64, random.between(1s, 4s) / s.step_time);
  s.steps = (s.storm + random.between(0s, 2s)) / s.step_time + 1;
  s.ring_rows = 2 * s.steps + 256;
  s.settings.deadline_seconds = 900;
  s.settings.waits_while_rings_last = false;

  if (s.kind == kOneFault) {
    s.settings.block_steps = std::max<uint32_t>(1, 500ms / s.step_time);
    return s;
  }
  s.ending = random.pick({kAllFinish, kAllFinish, kSomeFinishEarly, kOneDies, kOneHangs});
  if (s.kind == kRoomy && random.one_in(30)) {  // The real pace, and outages of minutes.
    s.storm = 300s;
    s.between_faults = random.between(10s, 40s);
    s.step_time = 1s;
    s.steps = 300;
    s.ring_rows = 1000;
    s.settings.block_steps = 64;
  }
  if (s.kind == kTight) {
    s.step_time = std::max<Time>(s.step_time, 200ms);
    s.steps = (s.storm + kRecoveryTime + 3s) / s.step_time;
    s.ring_rows = random.between(4s, 30s) / s.step_time;
    s.settings.deadline_seconds = random.pick({5, 20, 900});
    s.patient = s.ending != kOneHangs && random.one_in(5);
  }
  s.settings.block_seconds = random.pick({3, 120});
  s.short_of_budget = random.one_in(4);
  if (s.short_of_budget) {
    s.settings.budget_bytes = 1'000 + s.steps * random.pick({5, 40, 80, 150, 300});
    s.settings.expected_steps = random.pick<uint64_t>({0, s.steps, s.steps, s.steps / 10 + 1});
    s.settings.expected_seconds = 30;
  }
  return s;
}

}  // namespace

// Variations have their own source of chance, so that a new one leaves most seeds as they were.
Scenario Scenario::draw(Random& random) {
  Scenario scenario = draw_usual(random);
  Random variation(scenario.storm.count());
  if (scenario.short_of_budget && variation.one_in(4)) {
    crowd_with_noisy_waits(scenario, variation);
  } else if (scenario.kind != Kind::kDuel && variation.one_in(4)) {
    slow_down_for_rests(scenario, variation);
  }
  return scenario;
}

std::string Scenario::describe() const {
  constexpr std::array kKinds = {"one fault", "roomy", "tight", "duel"};
  constexpr std::array kEndings = {"all finish", "some finish early", "one dies", "one hangs"};
  return fmt::format(
      "{}, {}: {} ranks in tiles of {} on {} hosts, {} aggregators, {} steps of {} ms in blocks of "
      "{}, {}rings of {}, deadline {} s, budget {}, faults for {} ms",
      kKinds.at(static_cast<size_t>(kind)), kEndings.at(static_cast<size_t>(ending)), ranks,
      settings.tile_ranks, hosts, aggregators, steps, step_time / 1ms, settings.block_steps,
      patient ? "patient " : "", ring_rows, settings.deadline_seconds, settings.budget_bytes,
      storm / 1ms);
}

}  // namespace laggard::sim
