#include "sim/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "model/limits.h"

namespace laggard::sim {
namespace {

using Gait = Phase::Gait;

constexpr uint32_t kTimedRingRows = 400;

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

// Variations have their own source of chance, so that a new one leaves most seeds as they were.
Scenario draw_with_rows(Random& random) {
  Scenario scenario = draw_usual(random);
  Random variation(scenario.storm.count());
  if (scenario.short_of_budget && variation.one_in(4)) {
    crowd_with_noisy_waits(scenario, variation);
  } else if (scenario.kind != Scenario::Kind::kDuel && variation.one_in(4)) {
    slow_down_for_rests(scenario, variation);
  }
  return scenario;
}

std::vector<Phase> draw_phases(Random& random) {
  using enum Phase::Gait;
  std::vector<Phase> phases;
  Time until = kAllStarted;
  for (uint64_t count = random.between(1, 4); count > 0; --count) {
    const Gait gait = random.pick({kEqual, kEqual, kEqual, kUnequal, kNoSteps, kTooFast, kHang});
    until += gait == kTooFast ? random.between(1s, 2s) : random.between(3s, 16s);
    phases.push_back({gait, until});
  }
  return phases;
}

void roughen(Scenario& s, Random& random) {
  s.rough = s.calendars_agree = true;
  s.step_time = random.pick<Time>({20ms, 20ms, 200ms});
  s.settings.deadline_seconds = random.pick({5, 900, 900});
  s.settings.block_steps = kBlockSteps;
  s.storm += 15s;
  const Time more = random.between(0s, 30s);
  if (random.one_in(2)) s.phases.front().gait = Gait::kEqual;
  for (Phase& phase : s.phases) phase.until += phase.gait == Gait::kTooFast ? 0s : more;
  std::ranges::sort(s.phases, {}, &Phase::until);
  // About as long as a tail must be to become ticks.
  if (random.one_in(3))
    s.phases.push_back({Gait::kNoSteps, s.length() + random.between(4500ms, 7s)});
}

// It has so few ranks that the exact lists of the slowest hold every value.
Scenario draw_timed(Random& random, const Choices& chosen) {
  using enum Scenario::Ending;
  const Scenario usual = draw_usual(random);
  Scenario s;
  if (usual.kind == Scenario::Kind::kOneFault) s.kind = usual.kind;
  s.ending = random.pick({kAllFinish, kAllFinish, kSomeFinishEarly, kSomeFinishEarly,
                          kSomeFinishEarly, kAllDie, kAllDie, kOneDies, kOneHangs});
  s.ranks = std::min(usual.ranks, kSlowest);
  s.hosts = usual.hosts;
  s.aggregators = usual.aggregators;
  s.ring_rows = kTimedRingRows;
  s.step_time = random.between(150ms, 500ms);
  s.phases = draw_phases(random);
  s.calendars_agree = false;
  s.deaths_are_timed = chosen.no_deadline;
  s.tick = usual.tick;
  s.piece_bytes = 1'000'000;
  s.storm = random.between(5s, 30s);
  s.between_faults = random.spread(200ms, 3s);
  s.settings = {.tile_ranks = usual.settings.tile_ranks,
                .fan_in = 2,
                .block_steps = random.pick({8U, 64U}),
                .least_resting_ranks = s.ranks % 2 * UINT32_MAX};
  if (chosen.rough) {
    roughen(s, random);
    s.settings.waits_while_rings_last = chosen.no_deadline;
  }
  return s;
}

// A run of rows with one fault keeps all its ranks, since it times the pause in saving.
void add_ends(Scenario& s, Random& random) {
  using enum Scenario::Ending;
  if (s.kind == Scenario::Kind::kOneFault && !s.is_timed()) return;
  if (s.ending != kOneHangs && random.one_in(5)) s.ending = random.pick({kSomeDie, kAllDie});
  s.gives_back_host = s.hosts > 1 && random.one_in(3);
  s.loses_host = s.hosts > 1 && random.one_in(8) && !s.patient;
}

Scenario draw_with_full_hosts(Random& random) {
  Scenario s = draw_with_rows(random);
  while (s.kind != Scenario::Kind::kRoomy || s.short_of_budget || s.steps > 100)
    s = draw_with_rows(random);
  s.has_full_hosts = s.ranks_in_order = s.gives_back_host = true;
  s.hosts = 2;
  s.ranks = 2 * random.pick({128, 192, 256});
  s.settings.tile_ranks = random.pick({128, 256, 512});
  s.settings.block_steps = std::max(s.settings.block_steps, 16U);
  s.piece_bytes = 1'000'000;
  return s;
}

// The program outlasts the faults by so much that a host may also be lost in a calm, and that steps
// follow any proof.
void prove_a_loss(Scenario& s) {
  constexpr Time kLonger = kRecoveryTime + 60s;
  s.loses_host = s.proves_loss = true;
  s.patient = false;
  if (s.is_timed()) {
    s.phases.push_back({Gait::kEqual, std::max(s.length(), s.storm) + kLonger});
    s.ring_rows *= 2;
    return;
  }
  const uint64_t steps = std::exchange(s.steps, (s.storm + kLonger) / s.step_time);
  s.settings.expected_steps = s.settings.expected_steps * s.steps / steps;
  if (s.short_of_budget) s.settings.budget_bytes = s.settings.budget_bytes * s.steps / steps;
  if (s.kind != Scenario::Kind::kTight) s.ring_rows = 2 * s.steps + 256;
}

Scenario draw_any(Random& random, const Choices& chosen) {
  using Kind = Scenario::Kind;
  if (chosen.full_hosts) return draw_with_full_hosts(random);
  const bool is_timed = chosen.timed || chosen.rough;
  Scenario scenario = is_timed ? draw_timed(random, chosen) : draw_with_rows(random);
  if (!is_timed && chosen.no_deadline) {
    while (scenario.kind != Kind::kTight) scenario = draw_with_rows(random);
    scenario.settings.waits_while_rings_last = true;
  }
  scenario.has_counts = chosen.counts;
  scenario.has_partners = chosen.partners;
  add_ends(scenario, random);
  scenario.is_killed = scenario.kind != Kind::kOneFault && random.one_in(5);
  if (!chosen.rebooted) return scenario;
  if (scenario.hosts == 1 || (scenario.kind == Kind::kOneFault && !is_timed))
    return draw_any(random, chosen);
  scenario.is_killed = false;
  prove_a_loss(scenario);
  return scenario;
}

}  // namespace

// The same program in shorter steps. Either the user or the root chooses the blocks' length.
void Scenario::lengthen_blocks(Random& random) {
  if (!is_timed()) {
    const int64_t times =
        std::clamp<int64_t>(step_time / 25ms, 1, has_full_hosts || steps > 250 ? 4 : 20);
    step_time /= times;
    steps *= times;
    ring_rows *= times;
    settings.expected_steps *= times;
    if (short_of_budget) settings.budget_bytes *= times;
  } else if (!rough && ending != Ending::kOneHangs) {
    // After a hang the others would get so far ahead that their ticks are rightly saved.
    ring_rows *= step_time / 50ms + 1;
    step_time = 50ms;
  }
  settings.least_ranks_for_long_blocks = 1;
  const bool can_choose = kind == Kind::kRoomy || kind == Kind::kDuel;
  if (can_choose && random.one_in(2)) {
    settings.block_steps = 0;
    ring_rows = std::max(ring_rows, kOutageSteps + kMaxBlockWindows);
  } else {
    settings.block_steps = random.pick({96U, 128U, 200U, kMaxBlockWindows, kMaxBlockWindows});
  }
}

Scenario Scenario::draw(Random& random, const Choices& chosen) {
  Scenario scenario = draw_any(random, chosen);
  if (chosen.long_blocks) scenario.lengthen_blocks(random);
  return scenario;
}

Scenario Scenario::draw_job(Random& random, const Choices& chosen) {
  using enum Ending;
  Scenario s;
  s.storm = random.between(20s, 120s);
  s.ending = random.pick({kAllFinish, kAllFinish, kSomeFinishEarly, kOneDies, kOneHangs});
  s.ranks = random.between(1, 6);
  s.hosts = random.between(1, std::min(s.ranks, 3U));
  s.aggregators = random.between(0, 3);
  s.step_time = 1s;
  s.steps = s.storm / s.step_time;
  s.ring_rows = 2 * s.steps + 256;
  s.settings.tile_ranks = random.pick({2, 16});
  s.settings.fan_in = 2;
  s.settings.block_steps = random.between(2, 8);
  if (s.steps % 2 == 1) s.settings.least_resting_ranks = 1;
  if (chosen.timed) {
    s.phases = draw_phases(random);
    // Fast steps are not stretched with the rest, since they take long to simulate.
    const double stretch = s.storm / 1.0s / (s.length() / 1.0s);
    for (Phase& phase : s.phases) {
      if (phase.gait == Gait::kTooFast && stretch > 1) phase.gait = Gait::kNoSteps;
      phase.until = std::chrono::duration_cast<Time>(phase.until * stretch);
    }
    s.ring_rows = 4 * kTimedRingRows;
    s.settings.block_steps = kBlockSteps;
  }
  s.has_counts = chosen.counts;
  s.has_partners = chosen.partners;
  add_ends(s, random);
  if (chosen.long_blocks) s.lengthen_blocks(random);
  return s;
}

bool Scenario::has_phase(Gait gait) const {
  return std::ranges::count(phases, gait, &Phase::gait) > 0;
}

std::string Scenario::describe() const {
  constexpr std::array kKinds = {"one fault", "roomy", "tight", "duel"};
  constexpr std::array kEndings = {"all finish", "some finish early", "one dies",
                                   "one hangs",  "some die",          "all die"};
  constexpr std::array kGaits = {"equal steps", "unequal steps", "no steps", "fast steps",
                                 "a hang"};
  std::string program = is_timed() ? "" : fmt::format("{} rows, ", steps);
  for (const Phase& phase : phases) {
    program += fmt::format("{} until {} ms, ", kGaits.at(static_cast<size_t>(phase.gait)),
                           phase.until / 1ms);
  }
  return fmt::format(
      "{}{}, {}{}{}{}: {} ranks in tiles of {} on {} hosts, {} aggregators, {}steps of {} ms in "
      "blocks of {}, {}rings of {}, deadline {} s{}, budget {}, faults for {} ms",
      kKinds.at(static_cast<size_t>(kind)), rough ? " and rough" : "",
      kEndings.at(static_cast<size_t>(ending)), gives_back_host ? ", a host is given back" : "",
      proves_loss  ? ", a host is proven gone"
      : loses_host ? ", a host is lost"
                   : "",
      is_killed ? ", the job is killed" : "", ranks, settings.tile_ranks, hosts, aggregators,
      program, step_time / 1ms, settings.block_steps, patient ? "patient " : "", ring_rows,
      settings.deadline_seconds, settings.waits_while_rings_last ? " at the end" : "",
      settings.budget_bytes, storm / 1ms);
}

}  // namespace laggard::sim
