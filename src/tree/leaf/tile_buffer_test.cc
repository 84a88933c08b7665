#include "tree/leaf/tile_buffer.h"
#include "format/process_facts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "format/manifest.h"
#include "model/error.h"
#include "model/packed_regions.h"
#include "summary/summary.h"
#include "tree/census/count_census.h"
#include "tree/census/opening.h"
#include "tree/census/region_census.h"
#include "tree/leaf/tile_task.h"
#include "tree/root/block_ends.h"
#include "tree/wire/plan.h"
#include "tree/wire/row_packing.h"

namespace laggard::tree {
namespace {

using format::Gap;
using Values = std::vector<uint64_t>;

struct Offer {
  uint32_t rank = 0;
  StepRange steps;
  std::map<uint64_t, Values> rows;
  std::string regions = "ab";  // One letter each. A capital is a count.
  wire::Rows::State state = wire::Rows::RUNNING;
  int64_t opened_unix_ns = 100;
  uint32_t ring_rows = 0;
  std::optional<uint32_t> threads{};
};

class TileBufferTest : public testing::Test {
 protected:
  // Returns the step that the leaf asks for next.
  uint64_t offer(const Offer& offer) {
    wire::Rows rows;
    rows.set_ring_rows(offer.ring_rows);
    std::vector<Region> table;
    for (const char name : offer.regions)
      table.push_back({{name}, name < 'a' ? RegionKind::kCount : RegionKind::kWork});
    rows.add_tables(pack_regions(table));
    const auto read = [&](uint32_t /*batch*/, StepRange steps, std::string& data) {
      for (const auto& [step, values] : offer.rows) {
        if (!steps.contains(step)) continue;
        const RowHeader header{step, 0,           0, 0, static_cast<uint16_t>(values.size()),
                               8,    Lack::kNone, 0};
        data.append(reinterpret_cast<const char*>(&header), sizeof header);
        data.append(reinterpret_cast<const char*>(values.data()), 8 * values.size());
      }
    };
    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_rank(offer.rank);
    batch.set_opened_unix_ns(offer.opened_unix_ns);
    batch.set_first_step(offer.steps.first);
    batch.set_steps(offer.steps.count);
    batch.set_recorded(offer.steps.end());
    batch.set_state(offer.state);
    if (offer.threads) batch.mutable_observation()->set_threads(*offer.threads);
    if (offer.state != wire::Rows::RUNNING)
      batch.mutable_ending()->set_own_steps(offer.steps.end());
    pack_rows(read, rows);
    wire::Credit credit;
    tile_.take(rows, {}, credit);
    return credit.next_steps(0);
  }

  wire::Task task(uint64_t steps) const {
    wire::Task task;
    task.mutable_header()->set_ranks(2);
    task.mutable_header()->set_tile_ranks(2);
    task.mutable_header()->set_fan_in(2);
    task.mutable_block()->set_window_steps(1);
    task.set_end_step(steps);
    return task;
  }

  wire::Census census(uint64_t steps) const {
    wire::Task census = task(steps);
    census.mutable_census();
    return do_tile_task(census, *tile_.view({0, steps})).census();
  }

  Summary summary_of(uint64_t steps) const {
    wire::Task request = task(steps);
    request.mutable_summarize();
    describe_regions(census(steps), *request.mutable_block());
    return unpack_summary(format::shape_of(request.header(), request.block(), steps),
                          do_tile_task(request, *tile_.view({0, steps})).summary());
  }

  // Adds the ends that a record of so many steps would.
  void log_ends(uint64_t steps) {
    log_.mutable_ledger()->set_next_step(steps);
    note_ends(task(steps).header(), census(steps), 1000, log_);
  }
  const HeardProcess& process(uint32_t rank) const { return tile_.lives().processes()[rank]; }
  wire::Progress progress() const { return tile_.lives().progress({}); }

  format::Manifest log_;
  TileBuffer tile_{{0, 2}, Plan(1)};
};

TEST_F(TileBufferTest, ASegmentShortensALifeOnlyOnceItsAgentIsGone) {
  const auto tell_death = [&](uint64_t recorded, uint64_t serial, net::Time now) {
    wire::Rows rows;
    rows.set_serial(serial);
    rows.mutable_pace()->set_sent_ns(now.count());
    wire::Rows::Batch& batch = *rows.add_batches();
    batch.set_state(wire::Rows::DIED);
    batch.set_recorded(recorded);
    wire::Credit credit;
    tile_.take(rows, now, credit);
    return tile_.lives().processes()[0].recorded;
  };
  EXPECT_EQ(tell_death(20, 1, 1h), 20);
  EXPECT_EQ(tell_death(11, kSerialOfSegments, 1h + 1s), 20);
  EXPECT_EQ(tell_death(11, kSerialOfSegments, 1h + 2s), 20);
  EXPECT_EQ(tell_death(11, kSerialOfSegments, 1h + 2 * kSilence), 11);
}

TEST_F(TileBufferTest, ASegmentErasesNoCountOfThreads) {
  offer({.steps = {0, 1}, .rows = {{0, {1, 2}}}, .threads = 4});
  offer({.steps = {1, 0}, .rows = {}, .threads = 0});
  EXPECT_EQ(tile_.view({0, 1})->processes[0].observed().threads(), 4);
}

TEST_F(TileBufferTest, KeepsItsRowsWhenTheCreditChanges) {
  Offer all{.steps = {0, 1000}, .rows = {}};
  for (uint64_t step = 0; step < 1000; ++step) all.rows[step] = {step, 1};
  uint64_t first = 0;
  for (const uint64_t credit : {200, 512, 128, 256}) {
    const uint64_t held_end = offer(all);
    tile_.release(first += 70);
    tile_.widen_credit(credit);
    const TileView view = tile_.view({first, held_end - first}).value();
    for (uint64_t step = first; step < held_end; ++step) {
      const RowRun& run = view.runs_of(step).front();
      EXPECT_EQ(run.values(0).at(run.first_row), step);
    }
  }
}

TEST_F(TileBufferTest, TakesALeadUpToABoundForTheWholeRun) {
  for (const auto& [ranks, held] : {std::pair{2U, 1000U}, {1024U, 512U}, {32768U, 128U}}) {
    wire::Plan wire;
    wire.set_epoch(1);
    wire.set_ranks(ranks);
    wire.set_tile_ranks(1024);
    wire.set_fan_in(2);
    Plan plan(1);
    plan.learn(wire);
    tile_ = TileBuffer({0, 2}, plan);
    Offer all{.steps = {0, 1000}, .rows = {}};
    for (uint64_t step = 0; step < 1000; ++step) all.rows[step] = {step, 1};
    ASSERT_EQ(offer(all), held);
    const TileView view = tile_.view({0, held}).value();
    for (uint64_t step = 0; step < held; ++step) {
      const RowRun& run = view.runs_of(step).front();
      EXPECT_EQ(run.values(0).at(run.first_row), step);
    }
  }
}

TEST_F(TileBufferTest, ASumPastTheLimitCostsOnlyItsCountButATimeItsStep) {
  constexpr uint64_t kMost = kMaxStepNs;
  offer({.rank = 0,
         .steps = {0, 2},
         .rows = {{0, {1, 1, kMost}}, {1, {1, 1, kMost}}},
         .regions = "aBC"});
  offer({.rank = 1,
         .steps = {0, 2},
         .rows = {{0, {2, kMost + 1, 1}}, {1, {kMost + 1, 1, 1}}},
         .regions = "aBC"});
  wire::Census found = census(2);
  EXPECT_EQ(found.steps(0).lack(), Gap::UNKNOWN);
  EXPECT_EQ(found.steps(1).lack(), Gap::OVER_LIMIT);
  drop_counts_past_limit(found);
  ASSERT_EQ(found.counts_size(), 1);
  EXPECT_EQ(found.counts(0).name(), "C");
  EXPECT_TRUE(found.more_counts());
}

TEST_F(TileBufferTest, ForgetsWhatAnAgentSaidBeforeItFoundItsFirstRank) {
  const auto say = [&](std::initializer_list<uint32_t> ranks, int64_t ns) {
    wire::Rows rows;
    for (const uint32_t rank : ranks) rows.add_batches()->set_rank(rank);
    rows.mutable_pace()->set_sent_ns(ns);
    rows.mutable_pace()->set_stepped_ns(ns);
    wire::Credit credit;
    tile_.take(rows, {}, credit);
  };
  say({1}, 100);
  say({0, 1}, 200);
  EXPECT_EQ(tile_.lives().progress({}).pace().stepped_ns(), 200);
}

TEST_F(TileBufferTest, MatchesRegionsByNameAndCountsAResentRowOnce) {
  offer({.rank = 0, .steps = {0, 1}, .rows = {{0, {1, 20}}}});
  offer({.rank = 0, .steps = {0, 1}, .rows = {{0, {1, 20}}}});
  offer({.rank = 1, .steps = {0, 1}, .rows = {{0, {300, 4000}}}, .regions = "cb"});
  const Summary summary = summary_of(1);
  ASSERT_EQ(summary.windows.regions(), 3);
  EXPECT_TRUE(summary.windows.at(0, 0).sum_ns == 1);
  EXPECT_TRUE(summary.windows.at(0, 1).sum_ns == 4020);
  EXPECT_TRUE(summary.windows.at(0, 2).sum_ns == 300);
}

TEST_F(TileBufferTest, AsksAgainForRowsAfterAHoleAndTakesNonePastTheCredit) {
  EXPECT_EQ(offer({.steps = {1, 1}, .rows = {{1, {5, 5}}}}), 0);
  EXPECT_EQ(offer({.steps = {0, 1000}, .rows = {}}), Plan(1).credit_steps());
  tile_.release(10);
  EXPECT_EQ(offer({.steps = {0, 1000}, .rows = {}}), Plan(1).credit_steps() + 10);
}

TEST_F(TileBufferTest, TellsDroppedFromLateFromDead) {
  offer({.rank = 0, .steps = {0, 2}, .rows = {{0, {1, 1}}}});
  offer({.rank = 1,
         .steps = {0, 3},
         .rows = {{0, {1, 1}}, {1, {1, 1}}, {2, {1, 1}}},
         .state = wire::Rows::DIED});
  std::vector<Gap::Cause> causes;
  const wire::Census found = census(4);
  for (const auto& step : found.steps()) causes.push_back(step.lack());
  EXPECT_THAT(causes,
              testing::ElementsAre(Gap::UNKNOWN, Gap::RING_FULL, Gap::MISSING, Gap::PROCESS_DIED));
  EXPECT_EQ(tile_.lives().progress({}).complete(), 2);
  EXPECT_THROW(summary_of(2), Error);
}

TEST_F(TileBufferTest, AnOlderRingTakesItsRankBackWithNoneOfTheOthersRows) {
  offer({.steps = {0, 2}, .rows = {{0, {9, 9}}, {1, {9, 9}}}, .opened_unix_ns = 200});
  const uint64_t intruded = tile_.lives().progress({}).launch();
  offer({.rank = 1, .steps = {0, 2}, .rows = {{0, {0, 0}}, {1, {0, 0}}}, .opened_unix_ns = 0});
  EXPECT_EQ(offer({.steps = {0, 1}, .rows = {{0, {1, 2}}}}), 1);
  EXPECT_NE(tile_.lives().progress({}).launch(), intruded);
  EXPECT_EQ(summary_of(1).windows.at(0, 0).max_ns(), 1);
  EXPECT_EQ(census(2).steps(1).lack(), Gap::MISSING);
}

TEST_F(TileBufferTest, AFinishedProcessIsZero) {
  offer({.rank = 0, .steps = {0, 0}, .rows = {}, .state = wire::Rows::FINISHED});
  offer({.rank = 1, .steps = {0, 1}, .rows = {{0, {7, 8}}}});
  EXPECT_THAT(summary_of(1).windows.at(0, 1).slowest(),
              testing::ElementsAre(RankValue{1, 8}, RankValue{0, 0}));
}

TEST_F(TileBufferTest, LeavesOutAnImpossibleValueAndASecondClaimToARank) {
  offer({.steps = {0, 1}, .rows = {{0, {UINT64_MAX, 1}}}});
  EXPECT_EQ(offer({.steps = {0, 2}, .rows = {{1, {1, 1}}}, .opened_unix_ns = 101}), kNever);
  EXPECT_EQ(tile_.lives().processes()[0].why_no_row(0), Gap::RING_DAMAGED);
  EXPECT_EQ(census(2).steps(1).lacking().ranges(0).first(), 0);
}

TEST_F(TileBufferTest, TakesNothingThatRestsOnATableWhichItLacks) {
  const auto answers = [&](const std::string& table) {
    wire::Rows rows;
    rows.add_batches()->set_rank(tile_.ranks().first);
    rows.mutable_batches(0)->set_opened_unix_ns(100);
    rows.mutable_batches(0)->set_told_table(digest_of_table(table));
    wire::Credit credit;
    tile_.take(rows, {}, credit);
    return !credit.next_steps().empty();
  };
  const std::string table("\0\1a\0\1b", 6);
  EXPECT_FALSE(answers(table));
  offer({.rank = tile_.ranks().first, .steps = {}, .rows = {}});
  EXPECT_TRUE(answers(table));
  EXPECT_FALSE(answers(table + table.substr(3)));
  EXPECT_FALSE(answers(table.substr(0, 5) + 'c'));
}

TEST_F(TileBufferTest, OnlyTheStepThatADeathCutsShortIsAGap) {
  offer({.rank = 0, .steps = {0, 1}, .rows = {{0, {1, 1}}}, .state = wire::Rows::DIED});
  offer({.rank = 1, .steps = {0, 3}, .rows = {{0, {1, 1}}, {1, {1, 1}}, {2, {1, 1}}}});
  const wire::Census found = census(3);
  EXPECT_EQ(found.steps(0).lack(), Gap::UNKNOWN);
  EXPECT_EQ(found.steps(1).lack(), Gap::PROCESS_DIED);
  EXPECT_EQ(found.steps(2).lack(), Gap::UNKNOWN);
}

TEST_F(TileBufferTest, AFreshLeafLearnsFromTheRollWhoHasFinished) {
  const Offer finished{.rank = 0, .steps = {0, 0}, .rows = {}, .state = wire::Rows::FINISHED};
  const Offer other{.rank = 1, .steps = {0, 1}, .rows = {{0, {7, 8}}}, .opened_unix_ns = 123};
  offer(finished);
  offer(other);
  log_.mutable_ledger()->set_launch(progress().launch());
  log_ends(1);

  tile_ = {{0, 2}, Plan(1)};
  offer(other);
  EXPECT_EQ(progress().silent(), 1);
  tile_.take_roll(log_.ledger().roll());
  EXPECT_EQ(progress().silent(), 0);
  EXPECT_EQ(progress().complete(), 1);
  EXPECT_EQ(progress().launch(), log_.ledger().launch());
  offer(finished);
  EXPECT_EQ(progress().launch(), log_.ledger().launch());
  EXPECT_TRUE(census(1).ends().departures().empty());
}

TEST_F(TileBufferTest, AFreshLeafBelievesNoRingFromBeforeOrAfterTheLaunch) {
  constexpr int64_t kLaunchNs = 1'800'000'000'000'000'000, kSecondNs = 1'000'000'000;
  offer({.rank = 0, .steps = {}, .rows = {}, .opened_unix_ns = kLaunchNs});
  offer({.rank = 1, .steps = {}, .rows = {}, .opened_unix_ns = kLaunchNs + kSecondNs});
  format::Ledger ledger;
  ledger.set_start_unix_ms(kLaunchNs / 1'000'000 + 5);
  note_opening(census(1), ledger);

  tile_ = {{0, 2}, Plan(1)};
  tile_.admit_only(opening_of(ledger).value());
  for (const int64_t ns : {kLaunchNs - kSecondNs, kLaunchNs + 2 * kSecondNs})
    EXPECT_EQ(offer({.steps = {}, .rows = {}, .state = wire::Rows::DIED, .opened_unix_ns = ns}),
              kNever);
  EXPECT_FALSE(tile_.lives().progress({}).died());
  EXPECT_EQ(offer({.rank = 0, .steps = {}, .rows = {}, .opened_unix_ns = kLaunchNs}), 0);
  EXPECT_EQ(offer({.rank = 1, .steps = {}, .rows = {}, .opened_unix_ns = kLaunchNs + kSecondNs}),
            0);
}

TEST_F(TileBufferTest, ARingThatWasRefusedTakesNoFreshLeafBeforeTheFirstSave) {
  EXPECT_EQ(offer({.steps = {kNever, 0}, .rows = {}, .state = wire::Rows::DIED}), kNever);
  EXPECT_FALSE(tile_.lives().progress({}).died());
}

TEST_F(TileBufferTest, TakesAnEndingWithALowerCount) {
  offer({.steps = {5, 0}, .rows = {}});
  offer({.steps = {4, 0}, .rows = {}, .state = wire::Rows::FINISHED});
  EXPECT_EQ(tile_.lives().progress({}).running(), 1);
}

TEST_F(TileBufferTest, ARingIsAsLargeAsItsAgentLastSaid) {
  offer({.rank = 0, .steps = {}, .rows = {}, .ring_rows = 583});
  offer({.rank = 1, .steps = {}, .rows = {}, .ring_rows = 999});
  EXPECT_EQ(tile_.lives().progress({}).ring_rows(), 583);
  offer({.rank = 0, .steps = {}, .rows = {}, .ring_rows = 999});
  EXPECT_EQ(tile_.lives().progress({}).ring_rows(), 999);
}

TEST_F(TileBufferTest, TheBlockWithARanksLastStepAlreadySaysThatItHasFinished) {
  offer({.rank = 0, .steps = {0, 1}, .rows = {{0, {1, 1}}}, .state = wire::Rows::FINISHED});
  offer({.rank = 1, .steps = {0, 1}, .rows = {{0, {1, 1}}}, .state = wire::Rows::DIED});
  log_ends(1);
  tile_ = {{0, 2}, Plan(1)};
  tile_.take_roll(log_.ledger().roll());
  EXPECT_EQ(process(0).state, wire::Rows::FINISHED);
  EXPECT_EQ(process(1).state, wire::Rows::RUNNING);  // The step that it cut short is still to come.
}

TEST_F(TileBufferTest, ANewLeafWaitsForARankThatEndedAheadOnlyUpToThereAndStillTakesItsRows) {
  const Offer ahead = {.rank = 0,
                       .steps = {0, 2},
                       .rows = {{0, {1, 1}}, {1, {1, 1}}},
                       .state = wire::Rows::FINISHED};
  offer(ahead);
  log_.mutable_ledger()->set_launch(progress().launch());
  log_ends(0);
  ASSERT_EQ(log_.ledger().roll().ahead_size(), 1);

  tile_ = {{0, 2}, Plan(1)};
  tile_.take_roll(log_.ledger().roll());
  EXPECT_EQ(progress().launch(), log_.ledger().launch());
  EXPECT_EQ(process(0).why_no_row(1), Gap::MISSING);
  EXPECT_EQ(process(0).why_no_row(2), Gap::UNKNOWN);
  EXPECT_EQ(offer(ahead), 2);
  tile_.take_roll(log_.ledger().roll());
  EXPECT_EQ(progress().launch(), log_.ledger().launch());
  EXPECT_FALSE(process(0).owes_rows());
}

TEST_F(TileBufferTest, AgreesWithTheLedgerAsRanksDepartOneByOneAndAsTheLogLosesRecords) {
  const Offer first{.rank = 0, .steps = {0, 1}, .rows = {}, .state = wire::Rows::FINISHED};
  Offer second = first;
  second.rank = 1;
  second.steps = {0, 5};
  second.opened_unix_ns = 123;
  offer(first);
  offer(second);
  log_.mutable_ledger()->set_launch(progress().launch());
  const format::Ledger earliest = log_.ledger();
  for (const uint64_t steps : {0, 2, 6}) {
    log_ends(steps);
    tile_ = {{0, 2}, Plan(1)};
    tile_.take_roll(log_.ledger().roll());
    EXPECT_EQ(progress().launch(), log_.ledger().launch());
  }
  EXPECT_TRUE(log_.ledger().roll().ahead().empty());

  tile_.take_roll(earliest.roll());
  EXPECT_EQ(progress().silent(), 2);
  offer(first);
  offer(second);
  EXPECT_EQ(progress().launch(), earliest.launch());
}

}  // namespace
}  // namespace laggard::tree
