#include "paths/uncertainty.h"

#include <gtest/gtest.h>

#include <random>

namespace laggard::paths {
namespace {

class UncertaintyTest : public testing::Test {
 protected:
  uint32_t id(const char* text) {
    Name& name = *names_.intern({{text}});
    names_.offer(name, 1);
    return names_.id_of(name);
  }
  double stated_ns(size_t region) {
    uncertainty_.report(names_, sampled_);
    Naming naming;
    names_.describe(naming);
    return static_cast<double>(naming.regions->at(region).sampling_error_ns);
  }

  Names names_;
  Uncertainty uncertainty_;
  SampledTime sampled_;
};

TEST_F(UncertaintyTest, HoldsWhatTheSamplesGiveAndLittleMore) {
  for (int second = 0; second < 100; ++second)
    uncertainty_.add(0, {{id("a"), 0.7F}, {id("b"), 0.3F}}, 1e9, 25, 0, names_);
  std::mt19937 random(1);
  std::vector<double> errors_ns(1000);
  for (double& ns : errors_ns)
    ns = std::abs(std::binomial_distribution<int>(2500, 0.3)(random) * 40e6 - 30e9);
  std::ranges::sort(errors_ns);
  EXPECT_GT(stated_ns(1), errors_ns[990]);
  EXPECT_LT(stated_ns(1), 2 * errors_ns[990]);
}

TEST_F(UncertaintyTest, TakesInAllTimeThatIsUnexplainedOrUnsampled) {
  uncertainty_.add(0, {{id("a"), 0.8F}, {id("main"), 0.2F}}, 100e9, 1e6, 0.2, names_);
  uncertainty_.add(1, {{id("c"), 1}}, 5e9, 0, 0, names_);
  EXPECT_GE(stated_ns(0), 20e9);
  EXPECT_GE(stated_ns(1), 20e9);
  EXPECT_GE(stated_ns(2), 5e9);
}

TEST_F(UncertaintyTest, TimeThatWasUnexplainedCountsForNamesThatComeLater) {
  uncertainty_.add(0, {{id("main"), 1}}, 2e9, 1e6, 1, names_);
  uncertainty_.add(0, {{id("a"), 1}}, 5e9, 1e6, 0, names_);
  uncertainty_.add(1, {{id("b"), 1}}, 5e9, 1e6, 0, names_);
  EXPECT_GE(stated_ns(1), 2e9);
  EXPECT_LT(stated_ns(2), 0.1e9);
}

TEST_F(UncertaintyTest, UnexplainedTimeCountsOnlyAsFarAsItsSamplesAllow) {
  const Split split{{id("a"), 0.5F}, {id("main"), 0.3F}, {id("b"), 0.2F}};
  uncertainty_.add(0, split, 100e9, 1e6, 0.3, names_);
  Booking booking{100e9};
  booking.allow(shares_by_function(split, names_));
  uncertainty_.add_booked(booking);
  // Of the 30 s, samples found 25 in `a`, and none came for the other 5.
  Evidence evidence{.expected = 1e6, .running = all_in(&names_.with_id(id("a")), 0.75e6)};
  evidence.running[&names_.with_id(id("b"))] = 0.2e6;
  sampled_.add(evidence, 100e9, 0);
  EXPECT_GE(stated_ns(0), 30e9);
  EXPECT_GE(stated_ns(2), 5e9);
  EXPECT_LT(stated_ns(2), 7e9);
}

TEST_F(UncertaintyTest, AMomentBeforeTheFirstSampleCountsForNoMoreThanItself) {
  uncertainty_.set_longest_period(0.3e9);
  const Split split{{id("a"), 0.5F}, {id("b"), 0.5F}};
  uncertainty_.add(0, split, 0.2e9, 0.003, 0, names_);
  uncertainty_.add(0, split, 10e9, 1000, 0, names_);
  EXPECT_GT(stated_ns(0), 0.2e9);
  EXPECT_LT(stated_ns(0), 1e9);
}

TEST_F(UncertaintyTest, SleepThatFewPeeksHaveDividedCountsInFull) {
  Evidence evidence{.expected = 1000, .asleep = 1000};
  Split split;
  for (const char* function : {"a", "b"}) {
    split.push_back({id(function), 0.5F});
    evidence.blocked[&names_.with_id(id(function))] = 2;
  }
  uncertainty_.add(0, split, 10e9, 1000, 0, names_);
  Booking booking{10e9};
  booking.allow(shares_by_function(split, names_));
  uncertainty_.add_booked(booking);
  sampled_.add(evidence, 10e9, 0);
  EXPECT_GE(stated_ns(0), 10e9);
}

TEST_F(UncertaintyTest, TakesInWhatAnOutdatedDivisionHasMoved) {
  const Split outdated{{id("a"), 1}};
  for (const char* running : {"a", "a", "b"}) {
    uncertainty_.add(0, outdated, 1e9, 100, 0, names_);
    Booking booking{1e9};
    booking.allow(shares_by_function(outdated, names_));
    uncertainty_.add_booked(booking);
    sampled_.add({.expected = 100, .running = all_in(&names_.with_id(id(running)), 100)}, 1e9);
  }
  for (const size_t region : {0, 1}) {
    EXPECT_GE(stated_ns(region), 1e9);
    EXPECT_LT(stated_ns(region), 1.5e9);
  }
}

TEST_F(UncertaintyTest, TakesInEverySplitThatARowMayHaveGoneBy) {
  Booking booking{1e9};
  booking.allow(shares_by_function({{id("a"), 1}}, names_));
  booking.allow(shares_by_function({{id("b"), 0.6F}, {id("a"), 0.4F}}, names_));
  uncertainty_.add_booked(booking);
  sampled_.add({.expected = 100, .running = all_in(&names_.with_id(id("a")), 100)}, 1e9);
  for (const size_t region : {0, 1}) EXPECT_NEAR(stated_ns(region), 0.7e9, 0.1e9);
}

TEST_F(UncertaintyTest, TakesInTheLastSplitForRowsThatAreSentLate) {
  Booking booking{1e9};
  booking.allow(shares_by_function({{id("a"), 1}}, names_));
  uncertainty_.add_booked(booking);
  uncertainty_.add_late({{id("b"), 0.6F}, {id("a"), 0.4F}}, 1e9, names_);
  sampled_.add({.expected = 100, .running = all_in(&names_.with_id(id("a")), 100)}, 1e9);
  for (const size_t region : {0, 1}) EXPECT_NEAR(stated_ns(region), 0.7e9, 0.1e9);
}

TEST_F(UncertaintyTest, TakesInSleepThatChecksHaveFoundElsewhere) {
  const auto asleep_in = [&](const char* function) {
    Name* name = names_.intern({{.name = function, .nature = Nature::kOffProcessor}});
    names_.offer(*name, 1);
    return name;
  };
  Name* const before = asleep_in("a");
  Name* const after = asleep_in("b");
  const Evidence known{.expected = 100, .asleep = 100, .blocked = all_in(before, 40)};
  const Evidence same{.expected = 100, .asleep = 100, .checked = all_in(before, 4)};
  const Evidence moved{.expected = 100, .asleep = 100, .checked = all_in(after, 4)};
  EXPECT_EQ(share_of_moved_sleep({}, known, same), 0);
  EXPECT_EQ(share_of_moved_sleep({}, known, moved), 1);
  for (const Evidence& evidence : {known, same, moved}) {
    Booking booking{1e9};
    booking.allow(shares_by_function({{names_.id_of(*before), 1}}, names_));
    uncertainty_.add_booked(booking);
    sampled_.add(evidence, 1e9);
  }
  for (const size_t region : {0, 1}) EXPECT_NEAR(stated_ns(region), 1.2e9, 0.2e9);
}

TEST_F(UncertaintyTest, ChangesTheRegionsSeldom) {
  int changes = 0;
  double last_ns = 0;
  for (int second = 0; second < 10'000; ++second) {
    uncertainty_.add(0, {{id("a"), 0.5F}, {id("b"), 0.5F}}, 1e9, 25, 0, names_);
    changes += std::exchange(last_ns, stated_ns(0)) != stated_ns(0) ? 1 : 0;
  }
  EXPECT_LT(changes, 30);
}

}  // namespace
}  // namespace laggard::paths
