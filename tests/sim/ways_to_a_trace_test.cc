// The same rings give the same ticks, whether their agents send them, an aggregator reads them from
// a segment, or they are salvaged.
#include "sim/named_run.h"
#include "sim/value_check.h"

namespace laggard::sim {
namespace {

enum class Way { kLive, kSegment, kSalvage };

// Each value's step, region, rank and time. With so few ranks, the exact lists have them all.
using Cells = std::vector<std::array<int64_t, 4>>;

Cells cells_of(const std::string& bytes) {
  const query::Trace trace(format::open_memory_log(std::make_shared<std::string>(bytes)));
  Cells cells;
  for (const query::Window& window : trace.windows()) {
    if (!window.saved()) continue;
    const query::BlockReader reader(trace, window.block);
    for (int64_t region = 0; region < std::ssize(kRegionNames); ++region) {
      const auto column = trace.column_of(kRegionNames[region]);
      if (!column) continue;
      const Tally tally = reader.tally(reader.summary().windows, window.plane, *column);
      for (const RankValue& listed : tally.slowest()) {
        if (listed.ns != 0)
          cells.push_back(
              {static_cast<int64_t>(window.steps.first), region, listed.rank, listed.ns});
      }
    }
  }
  return cells;
}

// The aggregators are out from early in the run until after the end. The ways part only then.
Cells complete(Way way, uint64_t seed, bool calendars_agree, Time calendar_set_by) {
  Scenario scenario = scenario_in_ticks(6, 3, 9s, [way](Program& program) {
    if (way == Way::kSegment) program.stays[1] = program.stays[2] = {Stay::End::kGivenBack, 1s};
  });
  scenario.calendars_agree = calendars_agree;
  NamedRun run(seed, scenario);
  run.world.run_until(3s);
  for (Machine* aggregator : run.deployment.aggregators) aggregator->crash(20s);
  run.world.run_until(5s);
  run.deployment.application.set_calendar(1, calendar_set_by);
  run.world.run_until(10s);
  const std::string bytes =
      way == Way::kSalvage ? run.deployment.salvage() : run.deployment.finish_run();
  EXPECT_EQ(run.check(bytes).gap_steps, 0);
  return cells_of(bytes);
}

TEST(Ticks, AreTheSameLiveFromSegmentsAndBySalvage) {
  uint64_t seed = 0;
  for (const bool calendars_agree : {true, false}) {
    for (const Time set_by : {0ms, 5'017ms, -3'600'033ms}) {
      SCOPED_TRACE(++seed);
      const Cells live = complete(Way::kLive, seed, calendars_agree, set_by);
      EXPECT_GT(live.size(), 600);
      EXPECT_EQ(complete(Way::kSegment, seed, calendars_agree, set_by), live);
      EXPECT_EQ(complete(Way::kSalvage, seed, calendars_agree, set_by), live);
    }
  }
}

}  // namespace
}  // namespace laggard::sim
