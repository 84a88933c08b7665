#include "paths/core_rounds.h"

#include <gtest/gtest.h>

namespace laggard::paths {
namespace {

constexpr int64_t kMs = 1'000'000;

CoreRounds after_a_second_with(std::optional<int64_t> idle_ns) {
  CoreRounds rounds;
  rounds.note_idle_time(0, 1000 * kMs);
  EXPECT_FALSE(rounds.may_move(1000 * kMs));
  EXPECT_TRUE(rounds.needs_idle_time(2000 * kMs));
  rounds.note_idle_time(idle_ns, 2000 * kMs);
  return rounds;
}

TEST(CoreRounds, OnlyTheAllowedCoresIdleTimeCounts) {
  const std::string stat =
      "cpu  9 9 9 9 9\ncpu0 1 1 1 500 0 0\ncpu1 1 1 1 20 3 0\ncpu2 1 1 1 7 0 0\nintr 5 5 5 5 5 5\n";
  cpu_set_t cores{};
  CPU_SET(1, &cores);
  CPU_SET(2, &cores);
  EXPECT_EQ(idle_ns_of(cores, stat), 300 * kMs);
  CPU_SET(3, &cores);
  EXPECT_EQ(idle_ns_of(cores, stat), std::nullopt);
  EXPECT_EQ(idle_ns_of(cores, ""), std::nullopt);
}

TEST(CoreRounds, AThreadStaysUnlessAllCoresAreKnownToBeBusy) {
  EXPECT_TRUE(after_a_second_with(20 * kMs).may_move(2000 * kMs));
  EXPECT_FALSE(after_a_second_with(990 * kMs).may_move(2000 * kMs));
  EXPECT_FALSE(after_a_second_with(std::nullopt).may_move(2000 * kMs));
}

TEST(CoreRounds, ATurnIsAFractionOfAMillisecond) {
  CoreRounds rounds;
  int turns = 0;
  for (int64_t ran_ns = 0; ran_ns <= 6 * kMs; ran_ns += kMs / 10) turns += rounds.ends_turn(ran_ns);
  EXPECT_EQ(turns, 20);
}

TEST(CoreRounds, QueuesEndTheMovesUntilTheNextLook) {
  CoreRounds rounds = after_a_second_with(0);
  int64_t now_ns = 2000 * kMs;
  for (; rounds.may_move(now_ns); now_ns += 12 * kMs) rounds.note_move(now_ns, now_ns + 12 * kMs);
  EXPECT_EQ(now_ns, 2024 * kMs);
  EXPECT_TRUE(rounds.may_move(3000 * kMs));
}

}  // namespace
}  // namespace laggard::paths
