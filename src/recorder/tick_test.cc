// The clock's windows, from a real recorder on a clock that the test moves.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>
#include <random>
#include <utility>

#include "model/packed_regions.h"
#include "recorder/library/recorder.h"
#include "recorder/piece_reader.h"
#include "recorder/process_ring.h"
#include "support/rings.h"

namespace laggard {
namespace {

using testing::ElementsAre;

constexpr int64_t kMs = 1'000'000;
constexpr int64_t kStartNs = 1000 * tick_ns_at(kUsualTickLevel);
constexpr int64_t kHourMs = 3'600'000;

int64_t now_ns = 0;
std::optional<int64_t> last_seen_ns;  // Once the process has died.

int64_t calendar_ahead_ns = 0;

std::function<void()> after_next_reading;

int64_t read_clock(clockid_t clock) {
  const int64_t ns = now_ns + (clock == CLOCK_REALTIME ? calendar_ahead_ns : 0);
  if (after_next_reading) std::exchange(after_next_reading, nullptr)();
  return ns;
}

class Probe : public ProcessProbe {
 public:
  int64_t now_ns() override { return laggard::now_ns; }
  bool has_ended(int64_t /*within_ns*/) override { return last_seen_ns.has_value(); }
  int64_t alive_ns() override { return last_seen_ns.value_or(laggard::now_ns); }
  std::optional<bool> has_failed() override { return true; }
  int64_t pid() override { return 0; }
};

class TickTest : public testing::Test {
 protected:
  TickTest() { make_ring(30'000); }

  void make_ring(uint32_t bytes, int64_t calendars_error_ms = 0) {
    calendar_ahead_ns = calendars_error_ms * kMs;
    now_ns = kStartNs;
    last_seen_ns.reset();
    options_.max_regions = 2;
    options_.ring_bytes = bytes;
    open_ring();
  }

  void open_ring(uint64_t room_bytes = 0) {
    shape_ = shape_for(options_, room_bytes);
    memory_ = std::vector<RingHeader>(ring_file_bytes(shape_) / sizeof(RingHeader) + 1);
    recorder_ = Recorder::create(memory_.data(), shape_, options_,
                                 Clock(ClockSource::kMonotonic, read_clock), 0);
    recorder_->regions().find_or_add("a", LAGGARD_WORK);
    recorder_->regions().find_or_add("b", LAGGARD_WAIT);
  }

  void spend(int region, int64_t ms) {
    recorder_->begin(region, /*lasting=*/false);
    now_ns += ms * kMs;
    recorder_->end(region);
  }

  Account& account(uint16_t region) {
    return part_of<Account>(memory_.data(), RingOffsets::kAccounts)[account_of(region)];
  }

  // As an agent that has just started sees it.
  std::unique_ptr<Ring> ring_cut_by(const Schedule& schedule) {
    auto ring =
        read_ring({std::shared_ptr<void>(), memory_.data()}, shape_, std::make_shared<Probe>());
    ring->follow(schedule, now_ns);
    return ring;
  }

  static Schedule ticks(uint32_t level) {
    return {.kind = Schedule::Kind::kClock,
            .begin = {},
            .first_end = {0, tick_end(kStartNs, level)},
            .tick_level = level};
  }

  // In milliseconds, with a place for both regions.
  static std::vector<std::pair<int64_t, int64_t>> values(Ring& ring, uint64_t first, uint64_t end) {
    EXPECT_LE(end, ring.status().steps);
    std::vector<std::pair<int64_t, int64_t>> all;
    for (TestRow& row : read_rows(ring, first, end)) {
      row.ns.resize(2);
      all.emplace_back(row.ns[0] / kMs, row.ns[1] / kMs);
    }
    return all;
  }

  Options options_;
  RingShape shape_{};
  std::vector<RingHeader> memory_;
  Recorder* recorder_;
};

using testing::Pair;

TEST_F(TickTest, AWitnessDatesADeathWhileTheAgentIsAway) {
  for (const int64_t hang_ms : {0, 8000}) {
    make_ring(30'000);
    const auto witness =
        read_ring({std::shared_ptr<void>(), memory_.data()}, shape_, std::make_shared<Probe>());
    spend(0, 500);
    ring_cut_by(ticks(7))->status();
    spend(0, 500);
    for (int64_t ms = 0; ms < hang_ms; ms += 500, now_ns += 500 * kMs)
      ASSERT_TRUE(witness->witness());
    ASSERT_TRUE(witness->witness());
    last_seen_ns = now_ns;
    do now_ns += 500 * kMs;
    while (witness->witness());

    now_ns += 15'000 * kMs;
    last_seen_ns = 0;  // A new agent knows only what the ring says.
    const LifeEnd end = ring_cut_by(ticks(7))->status().ending.value();
    EXPECT_EQ(end.lived_ns / kMs, 1000 + hang_ms);
    EXPECT_LE(end.doubt_ns.value() / kMs, 500);
  }
}

TEST_F(TickTest, TheSameTimeReadsAsStepsOrAsTicks) {
  spend(0, 13);
  spend(1, 4);
  recorder_->step(false);
  spend(0, 16);
  recorder_->step(false);
  recorder_->finish();
  EXPECT_THAT(values(*ring_cut_by({}), 0, 2), ElementsAre(Pair(13, 4), Pair(16, 0)));
  EXPECT_THAT(values(*ring_cut_by(ticks(0)), 0, 4),
              ElementsAre(Pair(10, 0), Pair(6, 4), Pair(10, 0), Pair(3, 0)));
  EXPECT_THAT(values(*ring_cut_by(ticks(1)), 0, 2), ElementsAre(Pair(16, 4), Pair(13, 0)));
}

TEST_F(TickTest, AFlowBelongsToTheTickOfItsCallAndALevelToThatOfEachStepsEnd) {
  options_.max_regions = 4;
  options_.ring_bytes = 60'000;
  open_ring();
  const int cells = recorder_->regions().find_or_add_count("cells");
  const int bytes = recorder_->regions().find_or_add_count("bytes");
  recorder_->set_count(cells, 500);
  recorder_->begin(0, /*lasting=*/true);
  for (int ms = 1; ms < 30; ++ms) {
    now_ns = kStartNs + ms * kMs + kMs / 2;
    recorder_->add_count(bytes, ms == 3 || ms == 10 ? ms : 0);
    if (ms == 5 || ms == 8 || ms == 25) recorder_->step(false);
  }
  recorder_->finish();
  std::vector<std::pair<int64_t, int64_t>> counts;
  for (TestRow& row : read_rows(*ring_cut_by(ticks(0)))) {
    row.ns.resize(4);
    counts.emplace_back(row.ns[cells], row.ns[bytes]);
  }
  EXPECT_THAT(counts, ElementsAre(Pair(1000, 3), Pair(0, 10), Pair(500, 0)));
  EXPECT_THAT(values(*ring_cut_by(ticks(0)), 0, 2), ElementsAre(Pair(10, 0), Pair(10, 0)));
}

TEST_F(TickTest, ACountLeavesTheTimeBeforeItForAToolToName) {
  options_.max_regions = 3;
  open_ring();
  now_ns += 2 * kMs;
  recorder_->add_count(recorder_->regions().find_or_add_count("cells"), 1);
  now_ns += kMs;
  recorder_->switch_outside(0, 1, now_ns);
  recorder_->step(false);
  EXPECT_THAT(values(*ring_cut_by({}), 0, 1), ElementsAre(Pair(3, 0)));
}

// The run's ticks end half way through the ring's own, as they may until its agent has come.
TEST_F(TickTest, ACountInAStillPieceNeverGoesToTheTickBefore) {
  options_.max_regions = 3;
  open_ring();
  const int cells = recorder_->regions().find_or_add_count("cells");
  Schedule schedule = ticks(kUsualTickLevel);
  schedule.least_tick_level = kUsualTickLevel;
  const auto ring = ring_cut_by(schedule);
  spend(0, 20);
  recorder_->begin(0, /*lasting=*/false);
  now_ns = kStartNs + 1000 * kMs;
  recorder_->add_count(cells, 7);
  now_ns += 2000 * kMs;
  recorder_->end(0);
  schedule.first_end.ns = kStartNs + 640 * kMs;
  ring->follow(schedule, now_ns);
  ASSERT_GE(ring->status().steps, 2);
  const std::vector<TestRow> rows = read_rows(*ring, 0, 2);
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows[0].header.lack, Lack::kClocksApart);
  EXPECT_EQ(rows[1].header.lack, Lack::kClocksApart);
}

TEST_F(TickTest, ARingOfManyRegionsHoldsAnOutageBesideABlockOfHalfItsSteps) {
  for (const uint32_t regions : {100, 150, 600}) {
    options_ = {.grows = true, .most_growth = UINT32_MAX, .entries_with_memory = kMaxRegions};
    open_ring(UINT32_MAX);
    for (uint32_t region = 2; region < regions; ++region) {
      recorder_->make_room();
      recorder_->regions().find_or_add(std::to_string(region).c_str(), LAGGARD_WORK);
    }
    spend(0, 100);
    recorder_->step(false);
    EXPECT_GE(ring_cut_by({})->status().capacity_rows / 2, kOutageSteps) << regions;
  }
}

TEST_F(TickTest, ASmallRingsTicksStayShorterThanTheOutage) {
  constexpr int kRegions = 200, kOutageMs = 25'000;
  options_ = {.ring_bytes = 32'768, .grows = true, .most_growth = UINT32_MAX};
  open_ring(UINT32_MAX);
  for (int region = 2; region < kRegions; ++region) {
    recorder_->make_room();
    recorder_->regions().find_or_add(std::to_string(region).c_str(), LAGGARD_WORK);
  }
  for (int visit = 0; visit < kOutageMs; ++visit) spend(visit % kRegions, 1);
  EXPECT_LT(tick_ns_at(ring_cut_by({})->status().pace.tick_level), kOutageMs * kMs);
}

TEST_F(TickTest, ACountThatPassesItsLimitInMergedStepsLeavesTheirTimes) {
  options_.max_regions = 3;
  options_.ring_bytes = 300;
  open_ring(UINT32_MAX);
  const int cells = recorder_->regions().find_or_add_count("cells");
  recorder_->set_count(cells, kMaxStepNs);
  for (int step = 0; step < 100'000; ++step) {
    recorder_->begin(0, /*lasting=*/false);
    now_ns += 10;
    recorder_->end(0);
    recorder_->step(false);
  }
  recorder_->finish();
  const std::vector<TestRow> rows = read_rows(*ring_cut_by(ticks(kUsualTickLevel)));
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(rows[0].ns, ElementsAre(kMs, 0, kMaxStepNs + 1));
}

TEST_F(TickTest, RoundedStepsStillMakeWholeTicksThatLoseLessThanAUnit) {
  constexpr int64_t kSteps = 12, kStepNs = 3'000'004'321;
  options_.max_regions = 2;
  open_ring(1 << 20);
  for (int step = 0; step < kSteps; ++step) {
    recorder_->begin(0, false);
    now_ns += kStepNs;
    recorder_->end(0);
    recorder_->step(false);
  }
  recorder_->finish();
  EXPECT_EQ(read_rows(*ring_cut_by({})).back().ns.at(0) % 10'000, 0);
  int64_t total_ns = 0;
  for (const TestRow& row : read_rows(*ring_cut_by(ticks(kUsualTickLevel)))) {
    ASSERT_EQ(row.header.lack, Lack::kNone);
    ASSERT_GE(row.ns.at(0), 0);
    total_ns += row.ns.at(0);
  }
  EXPECT_NEAR(total_ns, kSteps * kStepNs, 10'000);
}

TEST_F(TickTest, TheMostRegionsLastThroughTwoMinutesOfTenStepsASecond) {
  options_ = {.grows = true, .most_growth = UINT32_MAX, .rounds_times = false};
  open_ring(UINT32_MAX);
  for (uint32_t region = 2; region < kMaxRegions; ++region) {
    recorder_->make_room();
    ASSERT_EQ(recorder_->regions().find_or_add(std::to_string(region).c_str(), LAGGARD_WORK),
              region);
  }
  // Every tick has every region too.
  constexpr int64_t kRounds = 10, kVisitNs = 100 * kMs / kRounds / kMaxRegions;
  for (int step = 0; step < 1200 + 2 * int{kBlockSteps}; ++step) {
    for (int visit = 0; visit < kRounds * kMaxRegions; ++visit) {
      now_ns += kVisitNs;
      recorder_->switch_outside(visit % int{kMaxRegions}, LAGGARD_OFF, now_ns);
    }
    recorder_->step(false);
  }
  const std::vector<TestRow> rows = read_rows(*ring_cut_by({}));
  EXPECT_EQ(std::ranges::count(rows, std::vector(kMaxRegions, kRounds * kVisitNs), &TestRow::ns),
            1200 + 2 * kBlockSteps);
}

TEST_F(TickTest, AnHourInOneRegionIsOnePieceAndReadsTheSameDuringItAndAfter) {
  spend(1, 4);
  recorder_->begin(0, false);
  now_ns += kHourMs * kMs;
  const auto during = ring_cut_by(ticks(0));
  EXPECT_EQ(during->status().open_region, 0);
  EXPECT_EQ(during->status().open_for_ns, kHourMs * kMs);
  const uint64_t steps = during->status().steps;
  EXPECT_GE(steps, kHourMs / 10 - 1);
  const auto seen = values(*during, 0, steps);
  EXPECT_THAT(seen.front(), Pair(6, 4));
  EXPECT_THAT(seen.back(), Pair(10, 0));

  recorder_->end(0);
  EXPECT_LE(memory_[0].head, piece_bytes(2, true));
  EXPECT_EQ(values(*ring_cut_by(ticks(0)), 0, steps), seen);
}

TEST_F(TickTest, TicksLengthenSoThatHoursWithoutAnAgentLoseNothing) {
  constexpr int64_t kTurns = 2 * kHourMs / 8;
  for (int64_t turn = 0; turn < kTurns; ++turn) {
    spend(0, 5);
    spend(1, 3);
  }
  recorder_->finish();
  const auto ring = ring_cut_by(ticks(ring_cut_by({})->status().pace.tick_level));
  std::pair<int64_t, int64_t> total;
  for (const auto& [a, b] : values(*ring, 0, ring->status().steps)) {
    total = {total.first + a, total.second + b};
  }
  EXPECT_THAT(total, Pair(5 * kTurns, 3 * kTurns));
}

TEST_F(TickTest, APieceOfTwoTicksIsNeitherOfThem) {
  Schedule longer = ticks(4);
  longer.least_tick_level = 4;
  const auto ring = ring_cut_by(longer);
  for (int turn = 0; turn < 2000; ++turn) spend(0, 1);
  ring->follow(ticks(3), now_ns);
  ASSERT_GE(ring->status().steps, 20);
  EXPECT_THAT(read_rows(*ring, 4, 20), testing::IsEmpty());
}

// Its ticks have doubled many times when its agent first looks.
class LateAgentTest : public TickTest {
 protected:
  // The run's clock is so far ahead of the process's own.
  std::vector<TestRow> rows_with(int64_t calendar_ahead_ms, int64_t run_ahead_ms) {
    make_ring(30'000, calendar_ahead_ms);
    for (int turn = 0; turn < 100'000; ++turn) spend(0, 1);
    const int64_t ahead_ns = run_ahead_ms * kMs;
    ring_ = read_ring({std::shared_ptr<void>(), memory_.data()}, shape_, std::make_shared<Probe>());
    ring_->follow({}, now_ns + ahead_ns);
    Schedule schedule = ticks(ring_->status().pace.tick_level);
    schedule.first_end.ns = tick_end(kStartNs + ahead_ns, schedule.tick_level);
    tick_ns_ = tick_ns_at(schedule.tick_level);
    EXPECT_GT(tick_ns_, 2000 * kMs);
    for (int turn = 0; turn < 100'000; ++turn) {
      ring_->follow(schedule, now_ns + ahead_ns);
      spend(0, 1);
      if (ring_->status().pace.tick_level > schedule.tick_level) break;
    }
    return read_rows(*ring_, 1, ring_->status().steps);
  }

  std::unique_ptr<Ring> ring_;
  int64_t tick_ns_ = 0;
};

TEST_F(LateAgentTest, FindsTicksThatFitIfTheCalendarsNearlyAgree) {
  for (const int64_t apart_ms : {-35, 0, 35}) {
    const std::vector<TestRow> rows = rows_with(777'777, 777'777 + apart_ms);
    EXPECT_GE(rows.size(), 4);
    for (const TestRow& row : rows) EXPECT_NEAR(row.ns.at(0), tick_ns_, kTicksAgreeNs) << apart_ms;
  }
}

TEST_F(LateAgentTest, MarksTheTicksThatAWrongCalendarHasShifted) {
  int marked = 0;
  for (const TestRow& row : rows_with(0, 777'777)) {
    const bool is_marked = row.header.lack == Lack::kClocksApart;
    marked += is_marked;
    EXPECT_TRUE(is_marked || std::abs(row.ns.at(0) - tick_ns_) <= tick_ns_ / 50) << row.header.step;
  }
  EXPECT_GT(marked, 0);
}

// The root may have to wait for other agents before it can turn to ticks.
TEST_F(TickTest, MergedStepsAreToldOfForAsLongAsTheyAreUnsaved) {
  const auto ring = ring_cut_by({});
  for (int step = 0; step < 100'000; ++step) {
    now_ns += 1000;
    recorder_->step(false);
  }
  ASSERT_TRUE(ring->status().pace.too_fast);
  for (int step = 0; step < 30; ++step) {
    spend(0, 1000);
    recorder_->step(false);
    EXPECT_TRUE(ring->status().pace.too_fast) << step;
  }
}

TEST_F(TickTest, StrayBytesAmongThePiecesCostOnlyTheTicksThatTheyHit) {
  for (int turn = 0; turn < 20; ++turn) {
    spend(0, 7);
    spend(1, 4);
  }
  recorder_->finish();
  const uint64_t steps = ring_cut_by(ticks(0))->status().steps;
  const auto sound = ring_cut_by(ticks(0));
  ASSERT_EQ(sound->status().steps, steps);
  const std::vector<TestRow> truth = read_rows(*sound, 0, steps);
  char* pieces = part_of<char>(memory_.data(), shape_.pieces_offset);
  const std::string intact(pieces, memory_[0].head);
  std::mt19937 random(1);
  for (size_t place = 0; place + 16 <= intact.size(); place += 5) {
    std::generate_n(pieces + place, 16, random);
    const auto ring = ring_cut_by(ticks(0));
    ASSERT_EQ(ring->status().steps, steps);
    const std::vector<TestRow> rows = read_rows(*ring, 0, steps);
    ASSERT_EQ(rows.size(), steps);
    int lacking = 0;
    for (size_t step = 0; step < steps; ++step) {
      lacking += rows[step].header.lack == Lack::kDamaged;
      ASSERT_TRUE(rows[step].header.lack == Lack::kDamaged || rows[step].ns == truth[step].ns)
          << place << " " << step;
    }
    EXPECT_THAT(lacking, testing::AllOf(testing::Ge(1), testing::Le(4))) << place;
    intact.copy(pieces, intact.size());
  }
}

TEST_F(TickTest, AStrayWriteToTheOpenPieceCostsItsStepAlone) {
  spend(0, 2);
  ++account(1).ticks;
  recorder_->step(false);
  spend(0, 3);
  recorder_->step(false);
  const std::vector<TestRow> rows = read_rows(*ring_cut_by({}));
  EXPECT_EQ(rows.at(0).header.lack, Lack::kDamaged);
  EXPECT_THAT(rows.at(1).ns, ElementsAre(3 * kMs, 0));
}

TEST_F(TickTest, ARegionHasAParentWhileItIsEnteredInOnlyOnePlace) {
  const auto ring = ring_cut_by({});
  recorder_->begin(0, false);
  spend(0, 1);
  spend(1, 1);
  recorder_->end(0);
  EXPECT_EQ(unpack_regions(ring->status().regions).at(0).parent, "");
  EXPECT_EQ(unpack_regions(ring->status().regions).at(1).parent, "a");
  spend(1, 1);
  EXPECT_EQ(unpack_regions(ring->status().regions).at(1).parent, "");
}

TEST_F(TickTest, TimeInStepsThatWereGivenUpIsKeptForTicks) {
  const auto ring = ring_cut_by({});
  spend(0, 25);
  ring->release(100);
  spend(1, 30);
  Schedule after_gap = ticks(0);
  after_gap.first_step = 100;
  after_gap.begin = {0, kStartNs + 20 * kMs};
  after_gap.first_end.ns = kStartNs + 30 * kMs;
  ring->follow(after_gap, now_ns);
  EXPECT_THAT(values(*ring, 100, 102), ElementsAre(Pair(5, 5), Pair(0, 10)));
}

TEST_F(TickTest, StepsThatTicksAfterAGapPassOverStayUntilOneOfThoseIsSaved) {
  for (int step = 0; step < 6; ++step) {
    spend(0, 10);
    recorder_->step(false);
  }
  const auto ring = ring_cut_by({});
  ring->release(2);
  Schedule after_gap = ticks(0);
  after_gap.first_step = 2;
  after_gap.begin = {0, kStartNs + 40 * kMs};
  after_gap.first_end.ns = kStartNs + 50 * kMs;
  ring->follow(after_gap, now_ns);
  ring->release(2);
  ring->follow({}, now_ns);
  EXPECT_THAT(steps_of(read_rows(*ring, 2, 6)), ElementsAre(2, 3, 4, 5));
}

TEST_F(TickTest, TheyAlsoStayUnderAnAgentThatStartsJustThen) {
  for (int step = 0; step < 6; ++step) {
    spend(0, 10);
    recorder_->step(false);
  }
  ring_cut_by({})->release(2);
  Schedule after_gap = ticks(0);
  after_gap.first_step = 2;
  after_gap.begin = {0, kStartNs + 40 * kMs};
  after_gap.first_end.ns = kStartNs + 50 * kMs;
  const auto ring = ring_cut_by(after_gap);
  ring->release(2);
  ring->follow({}, now_ns);
  EXPECT_THAT(steps_of(read_rows(*ring, 2, 6)), ElementsAre(2, 3, 4, 5));
}

TEST_F(TickTest, ATickWhoseTimeWasFreedHasNoRow) {
  for (int step = 0; step < 4; ++step) {
    spend(0, 10);
    recorder_->step(false);
  }
  ring_cut_by({})->release(2);
  Schedule after_gap = ticks(0);
  after_gap.first_step = 2;
  after_gap.begin = {0, kStartNs + 10 * kMs};
  after_gap.first_end.ns = kStartNs + 20 * kMs;
  const auto ring = ring_cut_by(after_gap);
  ASSERT_GE(ring->status().steps, 4);
  EXPECT_THAT(steps_of(read_rows(*ring, 2, 4)), ElementsAre(3));
}

TEST_F(TickTest, ATimeThatAStoppedProcessWasAddingGoesToTheTickInWhichItGoesOn) {
  const auto ring = ring_cut_by(ticks(7));
  spend(0, 1300);
  recorder_->begin(1, /*lasting=*/false);
  after_next_reading = [&] {
    now_ns += 5000 * kMs;
    EXPECT_THAT(values(*ring, 1, 4), ElementsAre(Pair(20, 1260), Pair(0, 1280), Pair(0, 1280)));
  };
  recorder_->add(0, 7 * kMs);
  recorder_->finish();
  EXPECT_THAT(values(*ring_cut_by(ticks(7)), 1, 5),
              ElementsAre(Pair(20, 1260), Pair(0, 1280), Pair(0, 1280), Pair(7, 1180)));
}

// The call reads the clock, books the 35 ms, and reads it again to publish them.
TEST_F(TickTest, AFinishAmidTheCallThatEndsALongStayKeepsItsTicks) {
  for (const bool ends_step : {false, true}) {
    make_ring(30'000);
    spend(0, 3);
    recorder_->begin(1, /*lasting=*/true);
    now_ns += 35 * kMs;
    std::string left;  // The handler exits, so the interrupted call never goes on.
    const size_t bytes = memory_.size() * sizeof(RingHeader);
    after_next_reading = [&] {
      after_next_reading = [&] {
        recorder_->finish();
        left.assign(reinterpret_cast<const char*>(memory_.data()), bytes);
      };
    };
    ends_step ? recorder_->step(/*within=*/true) : recorder_->end(1);
    ASSERT_EQ(left.copy(reinterpret_cast<char*>(memory_.data()), bytes), bytes);
    EXPECT_THAT(values(*ring_cut_by(ticks(0)), 0, 4),
                ElementsAre(Pair(3, 7), Pair(0, 10), Pair(0, 10), Pair(0, 8)));
  }
}

TEST_F(TickTest, ATimeThatWasGrantedCountsOnceHoweverFarItsCallGot) {
  for (const int stores : {0, 1, 2}) {
    make_ring(30'000);
    const auto ring = ring_cut_by(ticks(7));
    spend(0, 1300);
    OpenPiece& open = memory_[0].open;
    open.granted_ns = 7 * kMs;
    open.granted_region = 1;
    open.adding = OpenPiece::kGranted;
    if (stores > 0) account(1).added_ns = 7 * kMs;
    if (stores > 1) open.added_ns = 7 * kMs;
    now_ns += 2000 * kMs;
    EXPECT_THAT(values(*ring, 1, 2), ElementsAre(Pair(20, 7))) << stores;
  }
}

TEST_F(TickTest, ARunningProcessShowsAllItsTimeSinceTheReleasedSteps) {
  for (const Windows windows : {Windows::kAuto, Windows::kSteps}) {
    options_.windows = windows;
    make_ring(30'000);
    const auto ring = ring_cut_by({});
    for (int step = 0; step < 2; ++step) {
      spend(0, 25);
      recorder_->step(false);
    }
    spend(0, 33);
    recorder_->begin(1, /*lasting=*/false);
    now_ns += 9000 * kMs;
    ring->release(1);
    EXPECT_THAT(ring->unreleased_time(), ElementsAre(58 * kMs, 9000 * kMs));
  }
}

TEST_F(TickTest, AProcessThatIsStoppedWhileItBooksItsTimeLacksNoTick) {
  const auto ring = ring_cut_by(ticks(7));
  spend(0, 1300);
  recorder_->begin(1, /*lasting=*/false);
  now_ns += 2 * kMs;
  account(1).ticks += 2 * kMs;
  now_ns += 2000 * kMs;
  ring->status();
  now_ns += 3000 * kMs;
  EXPECT_THAT(values(*ring, 1, 4), ElementsAre(Pair(20, 1260), Pair(0, 1280), Pair(0, 1280)));
}

TEST_F(TickTest, AProcessThatIsStoppedAfterPublishingLacksNoTick) {
  ring_cut_by(ticks(7));
  PieceStart& start = memory_[0].open.start;
  recorder_->begin(0, /*lasting=*/false);
  const PieceStart before = start;
  spend(0, 1300);
  start = before;
  now_ns += 2000 * kMs;
  const auto later = ring_cut_by(ticks(7));
  later->status();
  now_ns += 3000 * kMs;
  EXPECT_THAT(values(*later, 0, 4), testing::Each(Pair(1280, 0)));
}

TEST_F(TickTest, ADeathKeepsALongTickInProgressEvenUnseenAndInsideACall) {
  Schedule long_ticks = ticks(10);
  long_ticks.least_tick_level = 10;
  ring_cut_by(long_ticks);
  last_seen_ns = now_ns;
  for (int turn = 0; turn < 100; ++turn) spend(0, 10);
  EXPECT_THAT(values(*ring_cut_by(long_ticks), 0, 1), ElementsAre(Pair(1000, 0)));

  for (int turn = 0; turn < 400; ++turn) spend(1, 10);
  memory_[0].open.adding = OpenPiece::kAsking;
  now_ns += kHourMs * kMs;
  const auto ring = ring_cut_by(long_ticks);
  ASSERT_EQ(ring->status().steps, 1);
  EXPECT_THAT(values(*ring, 0, 1), ElementsAre(Pair(1000, 4000)));
  EXPECT_EQ(read_rows(*ring, 0, 1).at(0).header.wall_ns, 5000 * kMs);
}

TEST_F(TickTest, TimeInAnOpenRegionAfterTheLastStepIsATail) {
  recorder_->begin(0, /*lasting=*/true);
  recorder_->step(false);
  now_ns += 4000 * kMs;
  recorder_->finish();
  EXPECT_EQ(ring_cut_by({})->status().steps, 1);
  EXPECT_THAT(ring_cut_by({})->status().ending.value().tail_ns, ElementsAre(4000 * kMs));
}

TEST_F(TickTest, AllTimeAfterTheLastRowIsInTheTailWhetherItFinishesOrDies) {
  for (const Windows windows : {Windows::kAuto, Windows::kSteps}) {
    for (const bool dies : {false, true}) {
      options_.windows = windows;
      make_ring(30'000);
      recorder_->begin(1, /*lasting=*/true);
      now_ns += 25 * kMs;
      recorder_->step(false);
      now_ns += 33 * kMs;
      recorder_->end(1);
      dies ? void(last_seen_ns = now_ns) : recorder_->finish();
      const RingStatus status = ring_cut_by({})->status();
      EXPECT_EQ(status.steps, 1);
      EXPECT_THAT(status.ending.value().tail_ns, ElementsAre(0, 33 * kMs)) << dies;
      if (windows == Windows::kSteps) continue;
      EXPECT_THAT(ring_cut_by(ticks(3))->status().ending.value().tail_ns, testing::IsEmpty());
    }
  }
}

TEST_F(TickTest, AnIdleProcessNeedsLongTicksOnlyUntilItsLastCallIsSaved) {
  Schedule long_ticks = ticks(10);
  long_ticks.least_tick_level = 10;
  const auto ring = ring_cut_by(long_ticks);
  spend(0, 20);
  recorder_->begin(1, /*lasting=*/false);
  now_ns += 30'000 * kMs;
  ring->follow(ticks(10), now_ns);
  EXPECT_EQ(ring->status().pace.tick_level, 10);
  EXPECT_EQ(ring->status().pace.latest_tick_level, 0);
  ring->release(1);
  EXPECT_EQ(ring->status().pace.tick_level, 0);
  recorder_->end(1);
  EXPECT_LT(ring->status().pace.tick_level, 10);
}

TEST_F(TickTest, ALongRegionAsksForNoShorterTicksThanItsProcessHas) {
  const auto ring = ring_cut_by(ticks(3));
  spend(0, 20'000);
  recorder_->begin(1, /*lasting=*/false);
  now_ns += 4000 * kMs;
  ring->release(ring->status().steps);
  EXPECT_EQ(ring->status().pace.latest_tick_level, 3);
  EXPECT_EQ(ring->status().pace.tick_level, 3);
}

TEST_F(TickTest, APieceThatGrowsForLackOfRoomIsNotReadAsEnded) {
  make_ring(256);
  for (int turn = 0; turn < 2; ++turn) spend(0, 3 * kHourMs);
  const uint64_t head = memory_[0].head;
  spend(0, 3 * kHourMs);
  ASSERT_EQ(memory_[0].head, head);
  now_ns += 3 * kHourMs * kMs;
  const auto ring = ring_cut_by(ticks(7));
  EXPECT_EQ(ring->status().steps, 6 * kHourMs / 1280);
  ring->release(6 * kHourMs / 1280);
  EXPECT_EQ(ring->status().steps, 12 * kHourMs / 1280 - 1);
}

TEST_F(TickTest, AnAgentThatWakesFollowsTheOneThatStoodInForIt) {
  const auto paused = ring_cut_by({}), successor = ring_cut_by({});
  paused->release(0);
  for (uint64_t step = 0; step < 2000; ++step) {
    spend(0, 20);
    recorder_->step(false);
    successor->release(step);
  }
  const uint64_t tail = memory_[0].tail;
  paused->status();
  EXPECT_EQ(memory_[0].tail, tail);
  EXPECT_THAT(values(*paused, 1999, 2000), ElementsAre(Pair(20, 0)));
}

}  // namespace
}  // namespace laggard
