#include "paths/loop_trial.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace laggard::paths {
namespace {

using Verdict = LoopTrial::Verdict;

class LoopTrialTest : public testing::Test {
 protected:
  // `change` takes the number of the round, and has the time in `now_ns_`.
  Verdict verdict_on(const std::function<void(uint64_t)>& change, bool has_gap = true) {
    LoopTrial trial;
    for (rounds_ = 1;; ++rounds_) {
      change(rounds_);
      if (const std::optional<Verdict> verdict = trial.observe(state_, has_gap)) return *verdict;
      now_ns_ += 500 + random_() % 40 + (trial.wants_delay() ? 4000 : 0);
    }
  }

  LoopTrial::State state_{};
  std::mt19937_64 random_;
  uint64_t now_ns_ = 0;
  uint64_t rounds_ = 0;
};

TEST_F(LoopTrialTest, ABareSpinIsKnownAtOnce) {
  EXPECT_EQ(verdict_on([](uint64_t) {}), Verdict::kWaits);
  EXPECT_LT(rounds_, 50);
}

TEST_F(LoopTrialTest, NewValuesAreWorkEvenIfSomeRoundsHaveNone) {
  EXPECT_EQ(verdict_on([&](uint64_t) { state_[3] = random_(); }, /*has_gap=*/false),
            Verdict::kWorks);
  EXPECT_EQ(
      verdict_on([&](uint64_t round) { state_[63] += round % 3 != 0 ? random_() % 1000 : 0; }),
      Verdict::kWorks);
}

// RandomAccess draws its numbers so. While they have few bits, nearly each step is twice the last.
TEST_F(LoopTrialTest, AShiftRegisterIsNoClock) {
  uint64_t& drawn = state_[2] = 1;
  EXPECT_EQ(verdict_on([&](uint64_t) { drawn = drawn << 1 ^ (drawn >> 63 != 0 ? 7 : 0); }),
            Verdict::kWorks);
}

TEST_F(LoopTrialTest, ALoopOverManyRequestsWaitsThoughSomeComplete) {
  std::vector<uint64_t> requests(400);
  for (uint64_t& request : requests) request = random_();
  EXPECT_EQ(verdict_on([&](uint64_t round) {
              if (round == 10) requests[1] = requests[2];
              state_[5] = requests[round % requests.size()];
            }),
            Verdict::kWaits);
}

TEST_F(LoopTrialTest, AClockAndWhatIsMadeFromItAreNoWork) {
  EXPECT_EQ(verdict_on([&](uint64_t) {
              state_[0] = random_();
              state_[20] = std::bit_cast<uint64_t>(1e4 + 1e-9 * static_cast<double>(now_ns_));
            }),
            Verdict::kWaits);
}

TEST_F(LoopTrialTest, ACounterAloneDecidesNothingUnlessTheRoundsAreEmpty) {
  const auto count = [&](uint64_t round) { state_[7] = 8 * round; };
  EXPECT_EQ(verdict_on(count), Verdict::kCounts);
  EXPECT_EQ(verdict_on(count, /*has_gap=*/false), Verdict::kWaits);
}

}  // namespace
}  // namespace laggard::paths
