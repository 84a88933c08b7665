#include "sim/program.h"

#include <algorithm>

namespace laggard::sim {
namespace {

Part draw_part(const Scenario& scenario, uint32_t rank, Random& random) {
  Part part;
  part.host = scenario.ranks_in_order ? rank * scenario.hosts / scenario.ranks
                                      : random.below(scenario.hosts);
  part.step_time = scenario.step_time;
  part.ring_rows = scenario.ring_rows;
  if (scenario.is_timed()) {
    part.ends_at = scenario.length();
    part.adds = random.one_in(4);
    part.ends_with_a_call = random.one_in(2);
  } else {
    part.steps = scenario.steps;
    for (uint64_t& step : part.first_entered)
      step = random.one_in(5) ? random.below(2 * scenario.steps) : 0;
  }
  part.starts_at = random.between(0ms, kAllStarted);
  return part;
}

void end_early(Part& part, const Scenario& scenario, Random& random) {
  if (scenario.is_timed()) {
    part.ends_at = random.between(kAllStarted, scenario.length());
  } else {
    part.steps = random.one_in(10) ? 0 : random.between(scenario.steps / 2, scenario.steps);
  }
}

void plan_ending(Program& program, const Scenario& scenario, Random& random) {
  using enum Scenario::Ending;
  const Scenario::Ending ending = scenario.ending;
  if (ending == kAllFinish) return;
  const Fate fate = ending == kSomeFinishEarly ? Fate::kFinishes
                    : ending == kOneHangs      ? Fate::kHangs
                                               : Fate::kDies;
  for (Part& part : program.parts) part.fate = ending == kAllDie ? fate : part.fate;
  const bool is_one = ending == kOneDies || ending == kOneHangs;
  for (uint64_t victims = is_one ? 1 : random.between(ending == kAllDie ? 0 : 1, 3); victims > 0;
       --victims) {
    Part& victim = program.parts[random.below(program.parts.size())];
    end_early(victim, scenario, random);
    victim.fate = fate;
  }
}

// The first rank stays as it is, so that the run has a start and steps.
void roughen(Program& program, const Scenario& scenario, Random& random) {
  const bool has_servers = random.one_in(4), has_late = random.one_in(3);
  for (Part& part : program.parts) {
    if (&part == &program.parts.front() || part.ends_at < scenario.length()) continue;
    part.marks_steps = !has_servers || random.one_in(2);
    if (has_late && random.one_in(3)) part.starts_at = random.between(0s, part.ends_at * 2 / 3);
  }
  if (random.one_in(6)) program.parts.back().windows = Windows::kSteps;
}

// Its ranks end together, or hand in all their rows far ahead of the others.
void give_back(Program& program, uint32_t host, const Scenario& scenario, Random& random) {
  const bool is_ahead =
      !scenario.is_timed() && scenario.ring_rows > scenario.steps && random.one_in(2);
  const Fate fate = random.one_in(4) ? Fate::kDies : Fate::kFinishes;
  Part early = program.parts.front();
  if (!is_ahead) end_early(early, scenario, random);
  for (Part& part : program.parts) {
    if (part.host != host) continue;
    if (part.fate == Fate::kHangs || fate == Fate::kDies) part.fate = fate;
    if (is_ahead) part.step_time /= 5;
    if (is_ahead || part.starts_at > early.ends_at) continue;
    part.steps = std::min(part.steps, early.steps);
    part.ends_at = std::min(part.ends_at, early.ends_at);
  }
  program.stays[host] = {Stay::End::kGivenBack, random.one_in(2) ? 0s : random.between(0s, 3s)};
}

// Faults may take all that knew the host's name and last word. Then only the operator can tell.
void plan_proof(Stay& stay, const Scenario& scenario, Random& random) {
  constexpr Time kLastMoves = 20s;  // An aggregator that has failed often gets its tiles back late.
  const Time after = random.spread(100ms, 25s),
             calm_after = scenario.storm + kRecoveryTime + kLastMoves - stay.time;
  if (random.one_in(4)) {
    stay.is_declared_after = after;
    return;
  }
  stay.boots_after = after;
  if (calm_after > 0s) stay.is_declared_after = std::max(after, calm_after) + 10s;
}

// One host with ranks always stays, and it is the first rank's.
void plan_stays(Program& program, const Scenario& scenario, Random& random) {
  const auto any_other_host = [&]() -> std::optional<uint32_t> {
    std::vector<uint32_t> hosts;
    for (const Part& part : program.parts) {
      if (part.host != program.parts[0].host && program.stays[part.host].end == Stay::End::kNone)
        hosts.push_back(part.host);
    }
    if (hosts.empty()) return std::nullopt;
    return hosts[random.below(hosts.size())];
  };
  if (const auto host = scenario.gives_back_host ? any_other_host() : std::nullopt)
    give_back(program, *host, scenario, random);
  if (const auto host = scenario.loses_host ? any_other_host() : std::nullopt) {
    program.stays[*host] = {Stay::End::kLost, random.between(kAllStarted, scenario.length())};
    if (scenario.proves_loss) plan_proof(program.stays[*host], scenario, random);
  }
}

}  // namespace

Program Program::draw(const Scenario& scenario, Random& random) {
  Program program;
  program.scale_ns = random.pick<int64_t>({1, 1'000, 1'000, 3'000'000});
  program.levels = random.pick({1, 3, 1'000, 100'000});
  program.stays.resize(scenario.hosts);
  for (uint32_t rank = 0; rank < scenario.ranks; ++rank)
    program.parts.push_back(draw_part(scenario, rank, random));
  plan_ending(program, scenario, random);
  if (scenario.rough) roughen(program, scenario, random);
  plan_stays(program, scenario, random);
  if (scenario.adapt) scenario.adapt(program);
  return program;
}

}  // namespace laggard::sim
