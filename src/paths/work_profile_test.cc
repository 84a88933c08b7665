#include "paths/work_profile.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

// The meter has a visit that ended after the log was read. So it is credited to the time between
// two readings of one moment, of which the second can be the earlier.
TEST(WorkProfile, AVisitThatTheLogHasYetToShowSpoilsNoPool) {
  for (const int64_t drift_ns : {-1, 0, 1, 2, 1000}) {
    const auto file = std::make_unique<PathFile>();
    file->ns_per_tick = 1;
    file->now.since_ticks = Clock(file->clock).read_both().ticks;
    file->meters_used = 1;
    file->meters[0].ticks = 20'000'000;
    file->meters[0].visits = 1;
    VisitLog log(*file);
    log.refresh();
    Names names;
    Programs programs;
    CallPaths paths(*file, "", 0, programs, names);
    SampleCollector collector(*file, 0, log, paths, names, -1);
    const Idleness idleness;
    WorkProfile profile(*file, log, collector, idleness,
                        {.credited_ns = log.present().begin_ns + drift_ns});
    Stretch stretch, open;
    profile.find_meters();
    profile.uses()[0].stretch = &stretch;
    profile.read_meters(0);
    profile.credit_samples(1, open);
    EXPECT_NEAR(stretch.pools[0].visit_ns(), 20e6, 1) << drift_ns;
  }
}

// In 1.3 s, four visits slept for 200 ms each. All visits queued for half of their time awake.
TEST(WorkProfile, QueueingTakesNoSleepFromLongVisits) {
  constexpr int64_t kMs = 1'000'000;
  const auto file = std::make_unique<PathFile>();
  file->clock = ClockSource::kMonotonic;
  file->ns_per_tick = 1;
  int64_t ticks = Clock(file->clock).read_both().ticks - 1300 * kMs;
  for (int visit = 0; visit < 24; ++visit) {
    const int64_t length = visit % 6 == 0 ? 300 * kMs : 5 * kMs;
    file->visits[file->visits_logged++] = {ticks += length, static_cast<uint64_t>(length), 0};
  }
  file->now.since_ticks = ticks;
  file->now.purpose = {.activity = Activity::kCall};
  file->meters_used = 1;
  file->meters[0].ticks = 1300 * kMs;
  file->meters[0].visits = 24;
  VisitLog log(*file);
  log.refresh();
  Names names;
  Programs programs;
  CallPaths paths(*file, "", 0, programs, names);
  SampleCollector collector(*file, 0, log, paths, names, -1);
  Idleness idleness;
  idleness.note({1300e6, {250 * kMs, 250 * kMs}, 0});
  WorkProfile profile(*file, log, collector, idleness, {});
  Stretch stretch{.usual = {.visit_ns = 2.5e6}}, open;
  profile.find_meters();
  profile.uses()[0].stretch = &stretch;
  profile.read_meters(0);
  profile.credit_samples(1, open);
  ASSERT_EQ(profile.unsettled().size(), 4);
  for (const Spell& spell : profile.unsettled()) EXPECT_NEAR(spell.evidence.visit_ns(), 250e6, 5e6);
}

}  // namespace
}  // namespace laggard::paths
