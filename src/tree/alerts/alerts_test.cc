// What the leaves and the root together make of a job. bench/alerts has the large trials.
#include <gtest/gtest.h>

#include <random>

#include "model/text.h"
#include "query/alerts.h"
#include "support/watched_job.h"
#include "tree/alerts/hang_judge.h"
#include "tree/alerts/symptoms.h"

namespace laggard::tree {
namespace {

using format::Alert;
using Place = WatchedJob::Place;

class Alerts : public testing::TestWithParam<bool> {
 protected:
  void start(WatchedJob::Shape shape) {
    shape.by_clock = GetParam();
    job_.emplace(shape);
    solve_.assign(shape.ranks, 0.3F);
  }
  void SetUp() override { start({}); }

  void step_for(net::Time length) {
    for (const net::Time end = job_->now() + length; job_->now() < end; job_->end_step()) {
      job_->meet(Place::kAdvect, Place::kHalo, std::vector(solve_.size(), 0.2F));
      job_->meet(Place::kSolve, Place::kAllreduce, solve_);
    }
  }

  // Returns when it began.
  net::Time stay(uint32_t rank, Place place, float seconds, Place wait = Place::kAllreduce) {
    const net::Time begin = job_->now();
    std::vector<float> work(solve_.size(), 0.1F);
    work[rank] = seconds;
    job_->meet(place, wait, work);
    job_->tamper = nullptr;
    return begin;
  }

  void tamper_with(uint32_t rank, const std::function<void(HeardProcess&)>& change) {
    job_->tamper = [=](uint32_t other, HeardProcess& process) {
      if (other == rank) change(process);
    };
  }

  // "hang 5 n1 solve open"
  std::string told() const {
    std::string text;
    for (const Alert& alert : job_->alerts()) {
      text += fmt::format("{}{} {} {} {} {}", text.empty() ? "" : "; ",
                          alert.kind() == Alert::HANG ? "hang" : "slowdown",
                          to_text(format::ranks_of(alert)), alert.host(), alert.region(),
                          format::is_open(alert) ? "open" : "over");
    }
    return text;
  }
  net::Time raised_at() const { return WatchedJob::time_of(job_->alerts()[0].raised_unix_ms()); }
  net::Time since() const { return WatchedJob::time_of(job_->alerts()[0].since_unix_ms()); }

  std::optional<WatchedJob> job_;
  std::vector<float> solve_;
};

TEST_P(Alerts, NameTheRankThatTheOthersWaitForAndItsRecovery) {
  step_for(10s);
  const net::Time begin = stay(5, Place::kSolve, 40);
  ASSERT_EQ(told(), "hang 5 n1 solve open");
  EXPECT_LT(raised_at() - begin, 15s);
  EXPECT_LT(abs(since() - begin), 100ms);
  step_for(5s);
  EXPECT_EQ(told(), "hang 5 n1 solve over");
}

// Its ticks are far longer than its steps, and each is nearly all `solve`.
TEST_P(Alerts, TellOfAHangInTheOnlyWorkOfALargeBalancedJob) {
  start({.ranks = 8192});
  for (solve_.assign(8192, 0.1F); job_->now() < 15s; job_->end_step())
    job_->meet(Place::kSolve, Place::kAllreduce, solve_);
  stay(5, Place::kSolve, 15);
  EXPECT_EQ(told(), "hang 5 n1 solve open");
}

TEST_P(Alerts, TakeNoSetUpOrCheckpointForAHang) {
  stay(0, Place::kSetUp, 300);
  for (const float seconds : {30, 30, 30, 30, 30, 300}) {
    step_for(60s);
    stay(0, Place::kCheckpoint, seconds);
  }
  step_for(60s);
  EXPECT_EQ(told(), "");
}

TEST_P(Alerts, TellOfACheckpointThatNeverEnds) {
  step_for(10s);
  const net::Time begin = stay(0, Place::kCheckpoint, 700);
  ASSERT_EQ(told(), "hang 0 n0 checkpoint open");
  EXPECT_GE(raised_at() - begin, kLongPatience);
}

TEST_P(Alerts, LeaveARankAloneThatWritesFilesInAnEverydayRegion) {
  step_for(10s);
  tamper_with(0, [](HeardProcess& process) { process.moves_bytes = true; });
  stay(0, Place::kSolve, 100);
  EXPECT_EQ(told(), "");
}

TEST_P(Alerts, DoNotRepeatAStayThatTheJobHasGotOver) {
  for (int i = 0; i < 3; ++i) {
    step_for(20s);
    stay(2, Place::kSolve, 30);
  }
  step_for(5s);
  stay(3, Place::kAdvect, 30);
  EXPECT_EQ(told(), "hang 2 n0 solve over; hang 3 n0 advect open");
}

TEST_P(Alerts, TellOfEachStopWhereverItIs) {
  for (int i = 0; i < 2; ++i) {
    tamper_with(1, [](HeardProcess& process) { process.stopped = true; });
    stay(1, Place::kSetUp, 14);
    step_for(5s);
  }
  EXPECT_EQ(told(), "hang 1 n0 set-up over; hang 1 n0 set-up over");
}

TEST(HangAlert, CallsTheSampledFunctionOfAStoppedRankAGuess) {
  for (const bool is_sampled : {false, true}) {
    wire::Progress progress;
    progress.set_running(2);
    progress.set_active(2);
    for (const uint32_t rank : {0, 1}) {
      wire::Stay& stay = *progress.mutable_symptoms()->add_stays();
      for (const uint32_t number : {rank, 1U}) stay.mutable_party()->add_ranks(number);
      stay.mutable_party()->set_count(1);
      stay.set_state(rank == 1 ? wire::Stay::STOPPED : wire::Stay::WAITS);
      stay.set_region(rank == 1 ? "solve" : "MPI_Barrier");
      stay.set_shortest_ms(12'000);
      stay.set_longest_ms(12'000);
      format::Whereabouts& place = *progress.add_whereabouts();
      place.set_region(stay.region());
      place.set_sampled(is_sampled && rank == 1);
    }
    HangJudge judge(10s);
    judge.review(progress, true, 100s);
    const std::string text =
        query::alert_text(judge.review(progress, true, 102s).hang.value_or(Alert()));
    EXPECT_NE(text.find(is_sampled ? "rank 1 is stopped in solve (a guess"
                                   : "rank 1 is stopped in solve, after"),
              std::string::npos)
        << text;
  }
}

TEST_P(Alerts, TakeNoSuspendedJobForAHang) {
  step_for(10s);
  job_->tamper = [this, until = job_->now() + 100s](uint32_t, HeardProcess& process) {
    process.stopped = job_->now() < until;
  };
  stay(1, Place::kSolve, 105);
  EXPECT_EQ(told(), "");
}

TEST_P(Alerts, NameTheRankThatMadeAnotherCallInADeadlock) {
  step_for(10s);
  tamper_with(6, [](HeardProcess& process) { process.open_region = Place::kBarrier; });
  stay(6, Place::kSolve, 15);
  EXPECT_EQ(told(), "hang 6 n1 MPI_Barrier open");
}

TEST_P(Alerts, NameARankThatHasDiedIfTheOthersWaitForIt) {
  step_for(10s);
  tamper_with(6, [](HeardProcess& process) { process.state = wire::Rows::DIED; });
  stay(6, Place::kSolve, 15);
  EXPECT_EQ(told(), "hang 6 n1 solve open");
}

TEST_P(Alerts, WaitLongForARankThatCannotBeHeard) {
  step_for(10s);
  tamper_with(0, [](HeardProcess& process) { process.heard_at = {}; });
  const net::Time begin = stay(0, Place::kCheckpoint, 700);
  ASSERT_EQ(told(), "hang 0 n0  open");
  EXPECT_TRUE(job_->alerts()[0].are_unheard());
  EXPECT_GE(raised_at() - begin, kLongPatience);
}

TEST_P(Alerts, TakeOneLongTaskForAHangOnlyIfAStepNeedsIt) {
  step_for(10s);
  job_->tamper = [](uint32_t rank, HeardProcess& process) {
    if (rank == 5) return;
    process.open_region = rank == 0 ? Place::kHalo : Place::kSolve;
    process.open_for_ms = 2500;
  };
  stay(5, Place::kAdvect, 30);
  EXPECT_EQ(told(), GetParam() ? "" : "hang 5 n1 advect open");
}

// Such a rank turns the run to ticks.
class AlertsInTicks : public Alerts {};
INSTANTIATE_TEST_SUITE_P(, AlertsInTicks, testing::Values(true));

TEST_P(AlertsInTicks, NeitherBlameNorAreExcusedByARankThatIdlesForGood) {
  const auto idle = [this](HeardProcess& process) {
    process.open_region = Place::kSetUp;
    process.open_for_ms = job_->now() / 1ms;
  };
  tamper_with(7, idle);
  step_for(15min);
  stay(0, Place::kCheckpoint, 30);
  tamper_with(7, idle);
  step_for(10s);
  stay(2, Place::kSolve, 15);
  EXPECT_EQ(told(), "hang 2 n0 solve open");
}

TEST_P(Alerts, ComeNoSoonerThanTheUserAsks) {
  start({.settings = {.hang_after_seconds = 90}});
  step_for(10s);
  const net::Time begin = stay(5, Place::kSolve, 95);
  ASSERT_EQ(told(), "hang 5 n1 solve open");
  EXPECT_GE(raised_at() - begin, 90s);
}

TEST_P(Alerts, NameARankThatTurnsATenthSlowerUntilItRecovers) {
  step_for(6s);
  const net::Time begin = job_->now();
  solve_[3] += 0.05F;
  step_for(20min);
  ASSERT_EQ(told(), "slowdown 3 n0 solve open");
  EXPECT_LT(raised_at() - begin, 60s);
  EXPECT_LT(abs(since() - begin), 4s);
  EXPECT_NEAR(job_->alerts()[0].excess(), 0.1, 0.01);
  solve_[3] = solve_[0];
  step_for(20s);
  EXPECT_EQ(told(), "slowdown 3 n0 solve over");
  step_for(2min);
  solve_[3] += 0.05F;
  step_for(60s);
  EXPECT_EQ(told(), "slowdown 3 n0 solve over; slowdown 3 n0 solve open");
}

TEST_P(Alerts, NameAHostWithHalfOfTheRanksAndNotTheOtherWhenItRecovers) {
  step_for(60s);
  std::fill_n(&solve_[4], 4, 0.4F);
  step_for(5min);
  std::fill_n(&solve_[4], 4, 0.3F);
  step_for(5min);
  EXPECT_EQ(told(), "slowdown 4-7 n1 solve over");
}

// Rank 0 is the slowest again then, and in ticks its work grows.
TEST_P(Alerts, TakeNoRecoveryForASlowdownOfTheOthers) {
  for (const auto& [ranks, slow] : {std::pair(8U, 4U), {3, 1}, {8, 3}, {8, 6}, {64, 32}}) {
    for (const float seconds : {0.42F, 0.47F, 0.8F}) {
      SCOPED_TRACE(fmt::format("{} of {} ranks take {} s", slow, ranks, seconds));
      start({.ranks = ranks});
      solve_[0] = 0.34F;
      step_for(50s);
      std::fill_n(solve_.rbegin(), slow, seconds);
      step_for(100s);
      const int during = job_->alerts().size();
      std::fill_n(solve_.rbegin(), slow, 0.3F);
      step_for(3min);
      EXPECT_EQ(job_->alerts().size(), during) << told();
      EXPECT_EQ(told().find("open"), std::string::npos) << told();
      EXPECT_TRUE(during == 1 || 2 * slow > ranks) << told();
    }
  }
}

// With quick steps, single stalls make a rank's seconds differ by as much as the slowdown does.
TEST_P(Alerts, NameAHostThatTurnsATenthSlowerAmidStalls) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    start({});
    std::mt19937 random(seed);
    for (; job_->now() < 260s; job_->end_step()) {
      std::vector<float> work(8, 0.15F);
      if (job_->now() > 200s) std::fill_n(&work[4], 4, 0.165F);
      if (float& one = work[random() % 8]; random() % 4 == 0) one += 0.133F;
      job_->meet(Place::kSolve, Place::kAllreduce, work);
    }
    EXPECT_EQ(told(), "slowdown 4-7 n1 solve open") << seed;
  }
}

TEST_P(Alerts, GiveASlowdownAStepOnlyIfTheProgramHasSteps) {
  step_for(60s);
  solve_[3] = 0.5F;
  step_for(60s);
  ASSERT_EQ(told(), "slowdown 3 n0 solve open");
  EXPECT_EQ(job_->alerts()[0].has_step(), !GetParam());
}

TEST_P(Alerts, CallNoRankDeadOrFinishedWhoseStatusIsUnknown) {
  for (const bool is_lost : {false, true}) {
    start({});
    step_for(10s);
    tamper_with(6, [is_lost](HeardProcess& process) {
      process.is_lost = is_lost;
      is_lost ? void(process.heard_at = {}) : void(process.state = wire::Rows::ENDED);
    });
    stay(6, Place::kSolve, 15);
    ASSERT_EQ(told(), is_lost ? "hang 6 n1  open" : "hang 6 n1 solve open");
    EXPECT_EQ(job_->alerts()[0].whereabouts(0).state(), format::Whereabouts::ENDED);
  }
}

TEST_P(Alerts, NameAHostWhoseRanksLieInTwoTilesOnce) {
  start({.ranks = 192, .ranks_a_host = 6, .settings = {.tile_ranks = 64}});
  step_for(60s);
  std::fill_n(&solve_[60], 6, 0.4F);
  step_for(3min);
  EXPECT_EQ(told(), "slowdown 60-65 n10 solve open");
}

TEST_P(Alerts, NameARackThatFillsWholeTilesUntilItRecovers) {
  start({.ranks = 256, .settings = {.tile_ranks = 64}});
  std::vector<float> set_up(256, 60);
  std::fill_n(set_up.begin(), 64, 30);
  job_->meet(Place::kSetUp, Place::kBarrier, set_up);
  step_for(60s);
  const net::Time begin = job_->now();
  std::fill_n(&solve_[64], 128, 0.35F);
  step_for(5min);
  ASSERT_EQ(told(), "slowdown 64-191   open");
  EXPECT_LT(raised_at() - begin, 60s);
  std::fill_n(&solve_[64], 128, 0.3F);
  step_for(5min);
  EXPECT_EQ(told(), "slowdown 64-191   over");
}

TEST_P(Alerts, DoNotBlameAHostForOneOfItsRanks) {
  start({.ranks = 64});
  step_for(60s);
  solve_[9] = 1;
  step_for(60s);
  EXPECT_EQ(told(), "slowdown 9 n2 solve open");
}

TEST_P(Alerts, IgnoreOldImbalanceShortSpellsAndAMeshThatGrowsForAll) {
  job_->meet(Place::kSetUp, Place::kBarrier, std::vector(8, 100.0F));
  solve_[2] = 0.5F;
  step_for(3min);
  solve_[5] = 0.9F;
  step_for(20s);
  solve_[5] = 0.3F;
  step_for(3min);
  for (float& seconds : solve_) seconds += 0.3F;
  step_for(3min);
  EXPECT_EQ(told(), "");
}

INSTANTIATE_TEST_SUITE_P(, Alerts, testing::Bool(),
                         [](const auto& of) { return of.param ? "InTicks" : "InSteps"; });

TEST(Symptoms, DoNotGrowWithTheRanks) {
  const auto bytes_for = [](uint32_t tiles) {
    wire::Symptoms all;
    for (uint32_t tile = 0; tile < tiles; ++tile) {
      PartyBuilder scattered;
      for (uint32_t rank = 0; rank < 1024; rank += 2) scattered.add(1024 * tile + rank, "");
      wire::Symptoms own;
      wire::Stay& stay = *own.add_stays();
      stay.set_region(fmt::format("{:4}", tile));
      *own.add_slowdowns()->mutable_party() = *stay.mutable_party() = scattered.party();
      join_symptoms(all, own);
    }
    return all.ByteSizeLong();
  };
  EXPECT_LT(bytes_for(1024), 10'000);
}

}  // namespace
}  // namespace laggard::tree
