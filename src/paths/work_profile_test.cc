#include "paths/work_profile.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

constexpr int64_t kMs = 1'000'000;

class WorkProfileTest : public testing::Test {
 protected:
  // Runs one meter's visits back to back, sampling while the profile asks. Gives the seconds of
  // that.
  double run(int seconds, int64_t visit_ns, Name* function, double share_of_step = 0) {
    double sampled_seconds = 0;
    for (int64_t ns = 0; ns < seconds * 1000 * kMs; ns += visit_ns) {
      const auto length = static_cast<double>(visit_ns);
      if (sampling_) {
        SampledTime sampled{{{function, length * (1 - share_of_step)}}, length};
        if (share_of_step > 0) sampled.ns[step_] = length * share_of_step;
        profile_.add_visit(0, ns, visit_ns, visit_ns, sampled);
        sampled_seconds += length / 1e9;
      }
      profile_.note_use(0, length, 1);
      profile_.note_time(length);
      sampling_ = profile_.wants_samples(sampling_);
    }
    return sampled_seconds;
  }

  Names names_;
  Name* advect_ = names_.intern({{"advect"}});
  Name* melt_ = names_.intern({{.name = "melt \xff", .source = "ice.f90:7"}, {"step", "main"}});
  Name* step_ = names_.intern({{"step"}});
  WorkProfile profile_;
  bool sampling_ = true;
};

TEST_F(WorkProfileTest, SamplingStopsOnceTheWorkIsKnown) {
  EXPECT_NEAR(run(3600, 50 * kMs, advect_, 0.5), 20, 0.5);
}

TEST_F(WorkProfileTest, AStretchOfNearlyOneFunctionIsKnownSooner) {
  EXPECT_NEAR(run(3600, 50 * kMs, advect_, 0.1), 20 * 4 * 0.1 * 0.9, 0.5);
}

TEST_F(WorkProfileTest, SamplingResumesWhenTheWorkChanges) {
  run(60, 20 * kMs, advect_);
  EXPECT_NEAR(run(60, 60 * kMs, melt_), 5, 2);
  EXPECT_GT(profile_.sampled(0).shares(step_)[melt_], 0.75);
  EXPECT_FALSE(sampling_);
}

TEST_F(WorkProfileTest, OneLongVisitSaysNothingOfTheOthers) {
  run(1, 20 * kMs, advect_);
  profile_.add_visit(0, 9000 * kMs, 5000 * kMs, 5000 * kMs, {{{melt_, 5e9}}, 5e9});
  EXPECT_EQ(profile_.sampled(0).shares(step_)[advect_], 1);
  ASSERT_EQ(profile_.long_visits().size(), 1);
  EXPECT_EQ(profile_.long_visits()[0].begin_ns, 4000 * kMs);
}

TEST_F(WorkProfileTest, TimeWithoutSamplesGoesToTheStretch) {
  EXPECT_EQ(SampledTime{}.shares(step_)[step_], 1);
  EXPECT_EQ((SampledTime{{{advect_, 90}}, 100}.shares(step_)[advect_]), 1);
  EXPECT_DOUBLE_EQ((SampledTime{{{advect_, 20}}, 100}.shares(step_)[step_]), 0.75);
}

TEST_F(WorkProfileTest, AnotherAgentGoesOnFromWhatWasSaved) {
  run(20, 50 * kMs, melt_);
  Names names;
  WorkProfile profile;
  profile.load(profile_.save(), names);
  ASSERT_EQ(profile.sampled(0).ns.size(), 1);
  const Name& name = *profile.sampled(0).ns.begin()->first;
  EXPECT_EQ(name.region, melt_->region);
  EXPECT_EQ(name.callers, melt_->callers);
  EXPECT_EQ(profile.save(), profile_.save());
}

}  // namespace
}  // namespace laggard::paths
