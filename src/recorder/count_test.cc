// Counts, and processes with many regions, through handles.
#include <sys/stat.h>

#include "model/packed_regions.h"
#include "recorder/library/recorder.h"
#include "support/rings.h"

namespace laggard {
namespace {

using testing::ElementsAre;

class CountTest : public RingFolderTest {
 protected:
  int count(const std::string& name) { return laggard_recorder_count(handle_, name.c_str()); }
  int set(int count, int64_t n) { return laggard_recorder_count_set(handle_, count, n); }
  int add(int count, int64_t n) { return laggard_recorder_count_add(handle_, count, n); }
  void step() { laggard_recorder_step(handle_); }
  std::vector<TestRow> rows() { return read_rows(*only_ring()); }
};

TEST_F(CountTest, ALevelStaysAndAFlowIsOfItsStepAlone) {
  open_handle(1);
  const int cells = count("cells"), bytes = count("a");
  set(cells, 5);
  set(cells, 70);
  add(bytes, 1);
  add(bytes, 2);
  step();
  record({9});
  set(cells, 0);
  step();
  const auto all = rows();
  EXPECT_THAT(all.at(0).ns, ElementsAre(0, 70, 3));
  EXPECT_THAT(all.at(1).ns, ElementsAre(9, 70, 0));
  EXPECT_THAT(all.at(2).ns, ElementsAre(0, 0, 0));
  EXPECT_THAT(unpack_regions(only_ring()->status().regions),
              ElementsAre(Region{"a"}, Region{"cells", RegionKind::kCount},
                          Region{"a", RegionKind::kCount}));
}

TEST_F(CountTest, ALevelCountsInEachOfTheSummedSteps) {
  options_.sum_steps = 3;
  open_handle(0);
  EXPECT_EQ(set(count("cells"), kMaxStepNs / 3 + 1), LAGGARD_INVALID);
  set(count("cells"), 10);
  for (int i = 0; i < 3; ++i) step();
  EXPECT_THAT(rows().at(0).ns, ElementsAre(30));
}

TEST_F(CountTest, TheStepThatTheFinishMakesCountsOnlyWhatWasSetInIt) {
  open_handle(1);
  set(count("cells"), 70);
  step();
  set(count("files"), 2);
  laggard_recorder_add(handle_, 0, 9);
  laggard_recorder_close(std::exchange(handle_, nullptr));
  EXPECT_THAT(rows().at(1).ns, ElementsAre(9, 0, 2));
}

TEST_F(CountTest, ACountAfterTheLastStepMakesNoOtherAndIsInTheTail) {
  open_handle(1);
  const int files = count("files");
  record({9});
  add(files, 2);
  laggard_recorder_close(std::exchange(handle_, nullptr));
  const RingStatus status = only_ring()->status();
  EXPECT_EQ(status.steps, 1);
  EXPECT_THAT(status.ending.value_or(LifeEnd{}).tail_ns, ElementsAre(0, 2));
}

TEST_F(CountTest, ALargeCountTakesEightBytesMore) {
  open_handle(40);
  set(count("operations"), kMaxStepNs - 1);
  std::vector<int64_t> values(40, 7);
  record(values);
  values.push_back(kMaxStepNs - 1);
  EXPECT_EQ(rows().at(0).ns, values);
  EXPECT_EQ(reinterpret_cast<Recorder*>(handle_)->ring()->head, piece_bytes(41, false) + 8);
}

TEST_F(CountTest, BadInputChangesNothing) {
  open_handle(1);
  const int cells = count("cells");
  EXPECT_EQ(count(""), LAGGARD_INVALID);
  EXPECT_EQ(count(std::string(256, 'x')), LAGGARD_INVALID);
  EXPECT_EQ(laggard_recorder_count(handle_, nullptr), LAGGARD_INVALID);
  for (const int other : {-1, 0, 2, 65537}) {
    EXPECT_EQ(set(other, 1), LAGGARD_INVALID);
    EXPECT_EQ(add(other, 1), LAGGARD_INVALID);
  }
  for (const int64_t n : {int64_t{-1}, kMaxStepNs + 1}) {
    EXPECT_EQ(set(cells, n), LAGGARD_INVALID);
    EXPECT_EQ(add(cells, n), LAGGARD_INVALID);
  }
  EXPECT_EQ(laggard_recorder_add(handle_, cells, 1), LAGGARD_INVALID);
  laggard_recorder_begin(handle_, cells);
  spin_for(1000);
  laggard_recorder_end(handle_, cells);
  step();
  EXPECT_THAT(rows().at(0).ns, ElementsAre(0, 0));
  EXPECT_EQ(rows().at(0).header.unbalanced, 0);
}

TEST_F(CountTest, SixteenFitBesideTheMostRegions) {
  open_handle(0);
  for (uint32_t i = 0; i < kMaxRegions; ++i)
    ASSERT_GE(laggard_recorder_region(handle_, std::to_string(i).c_str(), LAGGARD_WORK), 0);
  for (int i = 0; i < 16; ++i) ASSERT_EQ(set(count(std::to_string(i)), i), LAGGARD_OK);
  EXPECT_EQ(count("one too many"), LAGGARD_FULL);
  step();
  EXPECT_EQ(rows().at(0).ns.at(kMaxRegions + 15), 15);
}

TEST_F(CountTest, AStrayWriteToALevelMakesGapsUntilItIsSetAgain) {
  open_handle(0);
  set(count("cells"), 70);
  RingHeader* const ring = reinterpret_cast<Recorder*>(handle_)->ring();
  *part_of<char>(ring, RingOffsets(ring->shape.max_regions).levels) ^= 1;
  step();
  set(count("cells"), 70);
  step();
  EXPECT_EQ(rows().at(0).header.lack, Lack::kDamaged);
  EXPECT_THAT(rows().at(1).ns, ElementsAre(70));
}

class ManyRegionsTest : public CountTest {
 protected:
  void name_up_to(uint32_t regions) {
    for (uint32_t i = 0; i < regions; ++i)
      ASSERT_EQ(laggard_recorder_region(handle_, std::to_string(i).c_str(), LAGGARD_WORK), i);
  }
  size_t memory_bytes() const {
    struct stat file {};
    EXPECT_EQ(stat((folder_ / "0.ring").c_str(), &file), 0);
    return file.st_blocks * 512;
  }
};

TEST_F(ManyRegionsTest, ARingThatHasWrappedGrowsToHoldTwoMinutesAndKeepsItsRows) {
  // The unsaved rows lie before the ring's end, around it, and after it.
  for (const int64_t earlier_steps : {100, 4096, 4120, 9000}) {
    open_handle(0);
    name_up_to(40);
    EXPECT_LT(memory_bytes(), 1'050'000);
    const std::unique_ptr<Ring> ring = only_ring();
    int64_t steps = 0;
    const auto run = [&](int64_t more, size_t regions, bool is_saved) {
      for (const int64_t end = steps + more; steps < end; ++steps) {
        record(std::vector<int64_t>(regions, steps + 1));
        if (is_saved) ring->release(std::max<int64_t>(steps - 60, 0));
      }
      for (const std::vector<TestRow>& unsaved : {read_rows(*ring), read_rows(*only_ring())}) {
        ASSERT_EQ(unsaved.size(), steps - ring->released());
        for (const TestRow& row : unsaved) ASSERT_EQ(row.ns.back(), row.header.step + 1);
      }
    };
    run(earlier_steps, 40, true);
    name_up_to(kMaxRegions);
    for (int part = 0; part < 4; ++part) run(20, kMaxRegions, true);
    run(1200, kMaxRegions, false);
    laggard_recorder_close(std::exchange(handle_, nullptr));
    remove_all(folder_);
  }
}

TEST_F(ManyRegionsTest, AStepTakesRoomOnlyForTheRegionsThatItEntered) {
  open_handle(0);
  name_up_to(kMaxRegions);
  std::vector<std::vector<int64_t>> truth(10'000, std::vector<int64_t>(kMaxRegions));
  for (size_t i = 0; i < truth.size(); ++i) {
    for (int region = i % 26; region < int{kMaxRegions}; region += 26)
      laggard_recorder_add(handle_, region, truth[i][region] = 1 + region + i);
    step();
  }
  const std::vector<TestRow> all = rows();
  EXPECT_TRUE(std::ranges::equal(all, truth, {}, &TestRow::ns));
}

}  // namespace
}  // namespace laggard
