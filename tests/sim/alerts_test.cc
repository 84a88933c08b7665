// What the user of a whole `laggard run` is told of hangs and slowdowns, while the tracer's own
// roles and links fail. Each trouble must be told once, and the trace must keep it.
#include <gmock/gmock.h>

#include "query/alerts.h"
#include "sim/job.h"
#include "sim/named_run.h"
#include "tree/aggregator.h"

namespace laggard::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kRanks = 8, kCulprit = 5;
constexpr size_t kIce = 2;
constexpr Time kWork = 200ms, kTroubleAt = 30s;

struct Trouble {
  Time length{};
  Time culprits_work{};  // In each step meanwhile.
  size_t region = kIce;  // The other one is in no ordinary step, like a checkpoint.
  bool marks_steps = true;
  bool fills_tile = false;  // All ranks of the culprit's tile are like it.
};
constexpr Trouble kHang = {40s, 40s};
constexpr Trouble kCheckpoint = {40s, 40s, kAddedRegion};
constexpr Trouble kSlowdown = {100s, 220ms};
constexpr Trouble kSlowTile = {.length = 100s, .culprits_work = 220ms, .fills_tile = true};

// Its ranks work, and then wait for each other.
struct TroubledJob {
  TroubledJob(uint64_t seed, bool by_clock, Trouble planted)
      : trouble(planted),
        world(seed, NamedRun::logs()),
        scenario(scenario_for(by_clock, /*rests=*/seed % 2 == 1)),
        job(world, scenario, /*spare_hosts=*/1) {
    spdlog::set_level(NamedRun::logs() ? spdlog::level::debug : spdlog::level::off);
    world.after(1s, [this] { step(); });
  }

  // The application's own processes only start and finish.
  Scenario scenario_for(bool by_clock, bool rests) const {
    Scenario made = plain_scenario(kRanks, 4);
    made.aggregators = 3;
    made.settings.tile_ranks = 4;
    if (rests) made.settings.least_resting_ranks = 1;
    made.phases = {{Phase::Gait::kHang, kTroubleAt + trouble.length + 60s}};
    made.adapt = [by_clock, marks_steps = trouble.marks_steps](Program& program) {
      for (Part& part : program.parts) {
        part.windows = by_clock ? Windows::kClock : Windows::kAuto;
        if (!marks_steps) part.first_step_seconds = 120;
      }
    };
    return made;
  }

  void step() {
    if (!began_at && world.now() >= kTroubleAt) began_at = world.now();
    const bool is_troubled = began_at && world.now() < *began_at + trouble.length;
    for (Process& process : job.application.processes()) {
      if (!process.runs()) return;
      const bool is_culprit = is_troubled && (trouble.fills_tile ? process.rank / 4 == kCulprit / 4
                                                                 : process.rank == kCulprit);
      if (trouble.marks_steps) process.end_step();
      process.enter(is_culprit ? trouble.region : kIce);
      world.after(is_culprit ? trouble.culprits_work : kWork, [&process] {
        if (process.runs()) process.enter(kWaitRegion);
      });
    }
    world.after((is_troubled ? trouble.culprits_work : kWork) + 5ms, [this] { step(); });
  }

  Machine& root() {
    Machine* found = nullptr;
    world.run_until(world.now() + 30s, [&] {
      for (Machine& machine : world.machines()) {
        const auto* aggregator = dynamic_cast<const tree::Aggregator*>(machine.node());
        if (aggregator && aggregator->is_root()) found = &machine;
      }
      return found != nullptr;
    });
    if (!found) throw std::runtime_error("there is no root");
    return *found;
  }

  template <typename Role>
  void to_each(const std::function<void(Machine&)>& harm) {
    for (Machine& machine : world.machines()) {
      if (dynamic_cast<const Role*>(machine.node())) harm(machine);
    }
  }

  // Lets the job end. Returns the first word of each line about an alert.
  std::vector<std::string> finish() {
    EXPECT_TRUE(world.run_until(10min, [&] { return job.written_at.has_value(); }));
    std::vector<std::string> words;
    for (const auto& [time, line] : job.head.said) {
      const std::string word = line.substr(0, line.find(' '));
      if (word != "hang" && word != "slowdown" && word != "recovered") continue;
      EXPECT_THAT(line, HasSubstr(trouble.fills_tile ? "ranks 4-7" : "rank 5 on host2"));
      if (words.empty()) delay = time - *began_at;
      words.push_back(word);
    }
    const query::Trace trace(
        format::open_memory_log(std::make_shared<std::string>(job.longest_log())));
    std::vector<std::string> kept;
    for (const format::Alert& alert : trace.alerts()) {
      EXPECT_EQ(alert.region(), trouble.fills_tile ? "" : "ice");
      kept.emplace_back(query::kind_name(alert));
      if (!format::is_open(alert)) kept.emplace_back("recovered");
    }
    EXPECT_EQ(kept, words);
    return words;
  }

  const Trouble trouble;
  World world;
  const Scenario scenario;
  Job job;
  std::optional<Time> began_at;
  Time delay{};  // Until the first line.
};

class JobAlerts : public testing::TestWithParam<bool> {};

TEST_P(JobAlerts, AreToldInTime) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TroubledJob hung(seed, GetParam(), kHang);
    EXPECT_THAT(hung.finish(), ElementsAre("hang", "recovered")) << seed;
    EXPECT_LT(hung.delay / 1ms, 15'000) << seed;
    TroubledJob slow(seed, GetParam(), kSlowdown);
    EXPECT_THAT(slow.finish(), ElementsAre("slowdown", "recovered")) << seed;
    EXPECT_LT(slow.delay / 1ms, 60'000) << seed;
  }
}

// Its run turns to ticks only after two minutes.
TEST(JobAlert, OfAHangIsToldInTimeWhileAFirstStepIsAwaited) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    TroubledJob hung(seed, /*by_clock=*/false, {40s, 40s, kIce, /*marks_steps=*/false});
    EXPECT_THAT(hung.finish(), ElementsAre("hang", "recovered")) << seed;
    EXPECT_LT(hung.delay / 1ms, 15'000) << seed;
  }
}

constexpr uint64_t kFaults = 5;
void fail(TroubledJob& run, uint64_t fault) {
  switch (fault % kFaults) {
    case 0:
      return run.root().crash(2s);
    case 1:
      return run.root().pause(8s);
    case 2:
      return run.job.head.supervisor->crash(1s);
    case 3:
      return run.to_each<store::Store>([](Machine& store) { store.pause(8s); });
    default:
      run.job.host_of[&run.root()]->cut_until = run.world.now() + 8s;
  }
}

// From before the hang until after its end, and so also just as it is told.
TEST_P(JobAlerts, OfAHangOutliveAFailureAndAreNotRepeated) {
  for (uint64_t seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    TroubledJob run(seed, GetParam(), kHang);
    run.world.run_until(kTroubleAt - 2s + seed * 1s);
    fail(run, seed);
    EXPECT_THAT(run.finish(), ElementsAre("hang", "recovered"));
  }
}

// The rows from before the hang may be saved, so that only the log knows the routine.
TEST_P(JobAlerts, OfAHangComeThoughAllAggregatorsRestartAtOnce) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    TroubledJob run(seed, GetParam(), kHang);
    run.world.run_until(kTroubleAt + seed * 1s);
    run.to_each<tree::Aggregator>([](Machine& one) { one.crash(200ms); });
    EXPECT_THAT(run.finish(), ElementsAre("hang", "recovered"));
  }
}

TEST_P(JobAlerts, OfAHangComeThoughAllAggregatorsRestartInTurn) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    TroubledJob run(seed, GetParam(), kHang);
    run.world.run_until(kTroubleAt + seed * 500ms);
    std::vector<Machine*> aggregators;
    run.to_each<tree::Aggregator>([&](Machine& one) { aggregators.push_back(&one); });
    std::iter_swap(std::ranges::find(aggregators, &run.root()), aggregators.end() - 1);
    for (Machine* aggregator : aggregators) {
      aggregator->crash(200ms);
      run.world.run_until(run.world.now() + 4s);
    }
    EXPECT_THAT(run.finish(), ElementsAre("hang", "recovered"));
  }
}

TEST_P(JobAlerts, OfAHangAreNotRepeatedWhenTheRunsClockJumps) {
  TroubledJob run(0, GetParam(), kHang);
  run.world.run_until(kTroubleAt + 20s);
  const Machine* const root = &run.root();
  run.to_each<tree::Aggregator>([root](Machine& one) {
    if (&one != root) one.jump_clock(20s);
  });
  EXPECT_THAT(run.finish(), ElementsAre("hang", "recovered"));
}

// A new leaf has never seen the rank at its old pace.
TEST_P(JobAlerts, OfASlowdownEndOnlyWhenItDoesThoughAllAggregatorsRestart) {
  for (uint64_t seed = 0; seed < 2 * (kFaults + 1); ++seed) {
    SCOPED_TRACE(seed);
    TroubledJob run(seed, GetParam(), seed <= kFaults ? kSlowdown : kSlowTile);
    run.world.run_until(kTroubleAt + 60s);
    const uint64_t fault = seed % (kFaults + 1);
    fault < kFaults ? fail(run, fault)
                    : run.to_each<tree::Aggregator>([](Machine& one) { one.crash(1s); });
    run.world.run_until(kTroubleAt + kSlowdown.length);
    for (const auto& [time, line] : run.job.head.said) EXPECT_FALSE(line.starts_with("recovered"));
    EXPECT_THAT(run.finish(), ElementsAre("slowdown", "recovered"));
  }
}

TEST_P(JobAlerts, DoNotComeOfACutInTheTracersLinksEvenDuringACheckpoint) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    TroubledJob run(seed, GetParam(), kCheckpoint);
    run.world.run_until(seed < 5 ? 12s : kTroubleAt);
    run.job.hosts[seed % 5].cut_until = kTroubleAt + 35s;
    EXPECT_THAT(run.finish(), IsEmpty());
  }
}

// Roles that were started by hand have no coordinator, which would remember the alert.
TEST(Hang, EndsInTheTraceThoughAllAggregatorsRestartDuringIt) {
  for (const Windows windows : {Windows::kAuto, Windows::kClock}) {
    Scenario scenario = plain_scenario(4, 2);
    scenario.phases = {
        {Phase::Gait::kEqual, 30s}, {Phase::Gait::kHang, 100s}, {Phase::Gait::kEqual, 130s}};
    scenario.adapt = [windows](Program& program) {
      for (Part& part : program.parts) part.windows = windows;
    };
    NamedRun run(0, scenario);
    run.world.run_until(90s);
    ASSERT_EQ(run.trace().alerts().size(), 1);
    for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(12s);
    run.world.run_until(120s);
    const query::Trace trace = run.trace();
    ASSERT_EQ(trace.alerts().size(), 1);
    EXPECT_FALSE(format::is_open(trace.alerts()[0]));
  }
}

INSTANTIATE_TEST_SUITE_P(, JobAlerts, testing::Bool(),
                         [](const auto& of) { return of.param ? "InTicks" : "InSteps"; });

}  // namespace
}  // namespace laggard::sim
