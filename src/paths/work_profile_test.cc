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

}  // namespace
}  // namespace laggard::paths
