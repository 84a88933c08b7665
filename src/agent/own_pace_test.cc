// The pace that agents report, judged by the schedules that it leads to.
#include "tree/schedule/schedule_chooser.h"

#include <gtest/gtest.h>

#include "agent/own_pace.h"
#include "recorder/library/step_meter.h"
#include "tree/schedule/pace.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// One process: it ends a step at that interval, up to `steps`. It finishes after `tail` more.
struct Rank {
  net::Time step;
  uint64_t steps = UINT64_MAX;
  bool waits = true;
  net::Time tail{};
  uint64_t entered = 0b1;
  bool calls_in_tail = true;
  ProcessState end = ProcessState::kFinished;
  net::Time between_calls{};  // In its tail, if they are not all the time.
  net::Time stall{};          // So much longer is one step.
  std::string_view executable{};
};

constexpr int kStalledStep = 30;

constexpr net::Time kNoStep = 1000h;
constexpr int64_t kOpenedNs = tick_ns_at(kTickLevels - 1);

RingStatus status_at(const Rank& rank, net::Time now) {
  const net::Time stalled = std::clamp<net::Time>(now - kStalledStep * rank.step, 0s, rank.stall);
  const uint64_t steps = std::min<uint64_t>((now - stalled) / rank.step, rank.steps);
  const int64_t stall_ns = steps > kStalledStep ? rank.stall.count() : 0;
  const int64_t step_end_ns =
      kOpenedNs + static_cast<int64_t>(steps) * rank.step.count() + stall_ns;
  const int64_t end_ns = steps == rank.steps ? step_end_ns + rank.tail.count() : INT64_MAX;
  const int64_t known_ns = std::min(end_ns, kOpenedNs + now.count());
  RingStatus status;
  status.state = known_ns == end_ns ? rank.end : ProcessState::kRunning;
  status.regions = "some";
  status.executable = rank.executable;
  status.pace = {.windows = Windows::kAuto,
                 .first_step_patience_ns = 120s / 1ns,
                 .has_waits = rank.waits,
                 .entered = rank.entered,
                 .opened_ns = kOpenedNs,
                 .unreleased_ns = kOpenedNs,
                 .last_step_end_ns = step_end_ns,
                 .last_call_ns = rank.calls_in_tail ? known_ns : step_end_ns,
                 .longest_still_ns = rank.between_calls.count(),
                 .known_ns = known_ns,
                 .steps = steps,
                 .lengths = {}};
  // The real meter, over the latest steps and the stalled one.
  StepMeter meter;
  const auto step_ns = rank.step.count();
  const uint64_t latest =
      std::min<uint64_t>(steps - std::min<uint64_t>(steps, 1), 5s / rank.step + 20);
  if (stall_ns > 0 && steps - latest > kStalledStep)
    meter.add(1, step_ns + stall_ns, status.pace.lengths);
  for (uint64_t step = steps - latest; step < steps; ++step)
    meter.add(1, step_ns + (step == kStalledStep ? stall_ns : 0), status.pace.lengths);
  if (rank.between_calls > 0s || (stalled > 0s && stall_ns == 0)) {
    const int64_t calls = stalled > 0s ? 0 : (known_ns - step_end_ns) / rank.between_calls.count();
    status.pace.last_call_ns = step_end_ns + calls * rank.between_calls.count();
  }
  return status;
}

// When the run turns to the clock, if it does within `length`. It saves all that it may.
std::optional<net::Time> turns_to_clock(const std::vector<Rank>& ranks, net::Time length,
                                        net::Time first_heard = kHeartbeat) {
  uint64_t settled = 0;
  for (net::Time now = first_heard; now <= length; now += kHeartbeat) {
    wire::Progress progress;
    progress.set_ring_rows(4096);
    progress.mutable_pace()->set_sent_ns(kOpenedNs + now.count());
    uint64_t whole = UINT64_MAX;
    for (const Rank& rank : ranks) {
      const RingStatus status = status_at(rank, now);
      join_pace(*progress.mutable_pace(), pace_of(status));
      if (status.state == ProcessState::kRunning) whole = std::min(whole, status.pace.steps);
    }
    const bool is_over = whole == UINT64_MAX;
    const auto advice =
        advise({}, {.progress = progress, .settled = settled, .ranks = 2, .run_is_over = is_over});
    if (advice.change || advice.will_change) return now;
    if (is_over) break;
    // A rank that finishes makes one last step of its tail. Only the others' end would show that.
    const bool saves_tail = std::ranges::any_of(ranks, [&](const Rank& rank) {
      return rank.tail > 1s && std::min(whole, advice.save_below) > rank.steps;
    });
    if (saves_tail) break;
    settled += (std::min(whole, advice.save_below) - settled) / 64 * 64;
  }
  return std::nullopt;
}

TEST(ScheduleChooserTest, EqualStepsStaySteps) {
  EXPECT_FALSE(turns_to_clock({{1s}, {1s}}, 12h));
  EXPECT_FALSE(turns_to_clock({{1ms}, {1ms}}, 10min));
  EXPECT_FALSE(turns_to_clock({{100s}, {100s}}, 1h));
}

TEST(ScheduleChooserTest, ARankThatFinishesEarlyOrIsOnlySlowChangesNothing) {
  EXPECT_FALSE(turns_to_clock({{5ms, 200}, {5ms, 100}}, 1min));
  EXPECT_FALSE(turns_to_clock({{200ms, 20}, {200ms, 17, true, 210ms}}, 1min));
  EXPECT_FALSE(turns_to_clock({{5ms, 200}, {9ms, 200}}, 1min));
  EXPECT_FALSE(turns_to_clock({{50ms, 1000, false}, {90ms, 1000, false}}, 10min));
}

TEST(ScheduleChooserTest, UnequalStepsTurnToTheClockBeforeAnyIsSaved) {
  EXPECT_EQ(turns_to_clock({{5ms, 200}, {20ms, 50}}, 1min), 1s);
  EXPECT_LE(turns_to_clock({{5ms}, {20ms}}, 1min).value_or(kNoStep), 6s);
  EXPECT_LE(turns_to_clock({{1s}, {4s}}, 1h).value_or(kNoStep), 15s);
  EXPECT_LE(turns_to_clock({{1s}, {kNoStep, UINT64_MAX, false}}, 1h).value_or(kNoStep), 15s);
}

TEST(ScheduleChooserTest, ARankThatGoesOnWithoutStepsHasNotFinishedEarly) {
  const std::vector<Rank> ranks = {{20ms, 1650}, {20ms, 400, true, 25s}};
  std::vector<Rank> with_server = ranks;
  with_server[1].executable = "server";
  EXPECT_LE(turns_to_clock(with_server, 1min).value_or(kNoStep), 15s);
  // One of the same program might be at its last work, for 1,024 steps or two minutes.
  EXPECT_EQ(turns_to_clock(ranks, 1min), 28500ms);
  EXPECT_EQ(turns_to_clock({{200ms}, {200ms, 40, true, 1h}}, 1h), 128s);
  EXPECT_FALSE(turns_to_clock({{100ms, 250}, {100ms, 50, true, 10s}}, 1min));
  EXPECT_EQ(turns_to_clock(ranks, 1min, /*first_heard=*/1min), 1min);
  // It is in one region, outlasts the watch on its lead, and finishes a little before the other.
  EXPECT_TRUE(turns_to_clock({{20ms, 780}, {20ms, 400, true, 7s, 0b1, false}}, 1min));
}

TEST(ScheduleChooserTest, ComponentsThatMarkNoWaitAreToldByTheirRegions) {
  const Rank air{50ms, 1000, false, {}, 0b011};
  EXPECT_LE(turns_to_clock({air, {200ms, 250, false, {}, 0b101}}, 1min).value_or(kNoStep), 6s);
  EXPECT_FALSE(turns_to_clock({air, {200ms, 1000, false, {}, 0b111}}, 10min));
}

TEST(ScheduleChooserTest, KilledRanksAreJudgedAsRunningOnesAre) {
  const auto killed = [](net::Time step, bool waits) {
    return Rank{.step = step,
                .steps = static_cast<uint64_t>(2s / step),
                .waits = waits,
                .end = ProcessState::kDied};
  };
  EXPECT_FALSE(turns_to_clock({killed(20ms, false), killed(40ms, false)}, 1min));
  EXPECT_TRUE(turns_to_clock({killed(20ms, true), killed(40ms, true)}, 1min));
}

TEST(ScheduleChooserTest, OneStallIsNoOtherComponentButHidesNone) {
  for (const net::Time stall : {3s, 8s, 100s}) {
    EXPECT_FALSE(turns_to_clock({{100ms}, {.step = 100ms, .stall = stall}}, 20min));
    EXPECT_LE(turns_to_clock({{100ms}, {.step = 200ms, .stall = stall}}, 1h).value_or(kNoStep),
              stall + 20s);
  }
}

TEST(ScheduleChooserTest, CallsAfterTheLastStepBecomeTicksOnlyOnceNoStepIsToBeExpected) {
  for (const net::Time between_calls : {0s, 7s}) {
    Rank rank{.step = 125ms, .steps = 64, .tail = 40s, .between_calls = between_calls};
    EXPECT_FALSE(turns_to_clock({rank}, 1min));
    rank.end = ProcessState::kDied;
    EXPECT_FALSE(turns_to_clock({rank}, 1min));
    rank.tail = 1h;
    EXPECT_LE(turns_to_clock({rank}, 1h).value_or(kNoStep), between_calls == 0s ? 128s : 130s);
    EXPECT_EQ(turns_to_clock({rank}, 2h, /*first_heard=*/2h), 2h);
  }
}

TEST(ScheduleChooserTest, OneLongStepDoesNotKeepALongTailFromTicks) {
  RingStatus status = status_at({.step = 100ms, .steps = 100, .tail = 1h}, 130s);
  status.pace.lengths.longest_ns = 20s / 1ns;
  EXPECT_TRUE(pace_of(status).stepless());
}

TEST(ScheduleChooserTest, AHangInAnyStepChangesNothing) {
  for (const net::Time begin : {10s, 100s}) {
    RingStatus status = status_at({10s}, begin + 8s);
    status.pace.known_ns += 1h / 1ns;
    EXPECT_FALSE(pace_of(status).stepless() || pace_of(status).most().is_off_steps());
  }
}

TEST(ScheduleChooserTest, TheRestOfAStepThatWasSuspendedIsNoTail) {
  RingStatus status = status_at({10s}, 100s);
  status.pace.longest_still_ns = 1h / 1ns;
  status.pace.known_ns = status.pace.last_call_ns += (1h + 10s) / 1ns;
  EXPECT_FALSE(pace_of(status).stepless() || pace_of(status).most().is_off_steps());
}

TEST(ScheduleChooserTest, StepsThatDifferALittleTurnToTheClockInTheEnd) {
  EXPECT_TRUE(turns_to_clock({{900ms}, {1000ms}}, 10min));
  EXPECT_TRUE(turns_to_clock({{990ms}, {1000ms}}, 3h));
  EXPECT_TRUE(turns_to_clock({{5ms, UINT64_MAX, false}, {9ms, UINT64_MAX, false}}, 1min));
}

TEST(ScheduleChooserTest, NoStepsOrVeryShortOnesTurnToTheClock) {
  EXPECT_EQ(turns_to_clock({{kNoStep}}, 1h), 120s);
  EXPECT_LE(turns_to_clock({{100us}}, 1min).value_or(kNoStep), 5s);
}

}  // namespace
}  // namespace laggard::tree
