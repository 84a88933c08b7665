// The rules of recording, through handles. Times are only checked against clock readings taken
// around them, so that a busy machine cannot fail a test.
#include <sys/resource.h>
#include <sys/wait.h>

#include <utility>

#include "model/limits.h"
#include "recorder/library/clock.h"
#include "support/rings.h"

namespace laggard {
namespace {

using testing::ElementsAre;
using testing::Gt;
using testing::IsEmpty;

class HandleTest : public RingFolderTest {
 protected:
  void begin(int region) { laggard_recorder_begin(handle_, region); }
  void end(int region) { laggard_recorder_end(handle_, region); }
  int add(int region, int64_t ns) { return laggard_recorder_add(handle_, region, ns); }
  void step() { laggard_recorder_step(handle_); }
  void finish() { laggard_recorder_close(std::exchange(handle_, nullptr)); }
  std::vector<TestRow> rows() { return read_rows(*only_ring()); }

  int open_another() {
    laggard_recorder* other = nullptr;
    const int result = laggard_recorder_open(&options_, &other);
    EXPECT_EQ(other != nullptr, result == LAGGARD_OK);
    laggard_recorder_close(other);
    return result;
  }
};

TEST_F(HandleTest, UnbalancedCallsAreCountedAndTheNextStepIsRight) {
  open_handle(3);
  begin(0);  // Never ended.
  begin(1);
  begin(2);  // Ended only by its parent's end.
  spin_for(1000);
  end(1);
  end(1);  // Not open.
  step();
  spin_for(1000);
  begin(1);
  spin_for(1000);
  end(1);
  step();

  const auto all = rows();
  EXPECT_EQ(all.at(0).header.unbalanced, 3);
  EXPECT_EQ(all.at(1).header.unbalanced, 0);
  EXPECT_THAT(all.at(1).ns, ElementsAre(0, Gt(0), 0));
}

TEST_F(HandleTest, DeepRecursionIsBalanced) {
  open_handle(2);
  begin(0);
  for (int i = 0; i < 1000; ++i) begin(1);
  for (int i = 0; i < 1000; ++i) end(1);
  end(0);
  step();
  for (int i = 0; i < 1000; ++i) begin(1);
  step();
  step();

  const auto all = rows();
  EXPECT_EQ(all.at(0).header.unbalanced, 0);
  EXPECT_EQ(all.at(1).header.unbalanced, 1000);
  EXPECT_THAT(all.at(2).ns, ElementsAre(0, 0));
}

TEST_F(HandleTest, UnknownRegionsAreIgnored) {
  open_handle(1);
  for (const int region : {-1, 1, 256, 65536, INT32_MIN}) {
    begin(region);
    end(region);
    EXPECT_EQ(add(region, 5), LAGGARD_INVALID);
  }
  EXPECT_EQ(record({1, 2}), LAGGARD_INVALID);
  step();
  EXPECT_THAT(rows().at(0).ns, ElementsAre(0));
  EXPECT_EQ(rows().at(0).header.unbalanced, 0);
}

TEST_F(HandleTest, ValuesOutOfRangeAreRefusedAndChangeNothing) {
  open_handle(2);
  EXPECT_EQ(record({1, -1}), LAGGARD_INVALID);
  EXPECT_EQ(record({kMaxStepNs + 1, 1}), LAGGARD_INVALID);
  EXPECT_EQ(add(0, -1), LAGGARD_INVALID);
  EXPECT_EQ(add(0, INT64_MAX), LAGGARD_INVALID);
  EXPECT_EQ(add(1, kMaxStepNs - 1), LAGGARD_OK);
  EXPECT_EQ(add(1, 2), LAGGARD_INVALID);
  EXPECT_EQ(record({5, 2}), LAGGARD_INVALID);
  EXPECT_EQ(record({7, 1}), LAGGARD_OK);
  ASSERT_THAT(steps_of(rows()), ElementsAre(0));
  EXPECT_THAT(rows()[0].ns, ElementsAre(7, kMaxStepNs));
}

TEST_F(HandleTest, TimedValuePastTheLimitDropsItsRow) {
  open_handle(1);
  add(0, kMaxStepNs);
  begin(0);
  spin_for(1000);
  end(0);
  step();
  record({3});
  EXPECT_THAT(steps_of(rows()), ElementsAre(1));
}

TEST_F(HandleTest, NamesAreKeptWholeOrRefused) {
  open_handle(0);
  const std::string longest(kMaxRegionNameBytes, 'x');
  EXPECT_EQ(laggard_recorder_region(handle_, longest.c_str(), LAGGARD_WORK), 0);
  EXPECT_EQ(laggard_recorder_region(handle_, longest.c_str(), LAGGARD_WAIT), 0);
  EXPECT_EQ(laggard_recorder_region(handle_, (longest + "x").c_str(), 0), LAGGARD_INVALID);
  EXPECT_EQ(laggard_recorder_region(handle_, "", LAGGARD_WORK), LAGGARD_INVALID);
  EXPECT_EQ(laggard_recorder_region(handle_, nullptr, LAGGARD_WORK), LAGGARD_INVALID);
  EXPECT_EQ(laggard_recorder_region(handle_, "kind", 2), LAGGARD_INVALID);
  EXPECT_EQ(only_ring()->status().regions, std::string("\0\xff", 2) + longest);

  for (int region = 1; region <= 1024; ++region) {
    const std::string name = (std::to_string(region) + "-" + longest).substr(0, longest.size());
    EXPECT_EQ(laggard_recorder_region(handle_, name.c_str(), LAGGARD_WORK),
              region < 1024 ? region : LAGGARD_FULL);
  }
}

TEST_F(HandleTest, SummedStepsTakeTheLabelOfTheFirstAndTheRestIsKept) {
  options_.sum_steps = 3;
  open_handle(1);
  laggard_recorder_label(handle_, 7000);
  for (int64_t ns = 1; ns <= 7; ++ns) record({ns});
  finish();

  const auto all = rows();
  ASSERT_THAT(steps_of(all), ElementsAre(0, 1, 2));
  for (int64_t i = 0; i < 3; ++i) EXPECT_EQ(all[i].header.label, 7000 + 3 * i);
  EXPECT_THAT(all[0].ns, ElementsAre(1 + 2 + 3));
  EXPECT_THAT(all[1].ns, ElementsAre(4 + 5 + 6));
  EXPECT_THAT(all[2].ns, ElementsAre(7));
}

TEST_F(HandleTest, TimeAfterTheLastStepBecomesOneMore) {
  open_handle(1);
  record({1});
  add(0, 2);
  finish();
  EXPECT_THAT(rows().at(1).ns, ElementsAre(2));
}

TEST_F(HandleTest, FinishingAddsNoEmptyStep) {
  open_handle(1);
  record({1});
  finish();
  EXPECT_EQ(only_ring()->status().steps, 1);
  EXPECT_EQ(only_ring()->status().state, ProcessState::kFinished);
}

TEST_F(HandleTest, SecondLaunchInTheSameFolderChangesNothing) {
  options_.size = 2;
  open_handle(1);
  record({42});
  finish();
  EXPECT_EQ(open_another(), LAGGARD_TAKEN);
  options_.rank = 3;
  options_.size = 4;
  EXPECT_EQ(open_another(), LAGGARD_TAKEN);
  EXPECT_THAT(rows().at(0).ns, ElementsAre(42));
}

TEST_F(HandleTest, RefusesBadOptionsAndFoldersThatOthersCanWrite) {
  options_.rank = 1;
  EXPECT_EQ(open_another(), LAGGARD_INVALID);
  options_.size = kMaxRanks + 1;
  EXPECT_EQ(open_another(), LAGGARD_INVALID);

  using std::filesystem::perms;
  options_.size = 3;
  EXPECT_EQ(open_another(), LAGGARD_OK);
  EXPECT_EQ(status(folder_).permissions(), perms::owner_all);
  EXPECT_EQ(status(folder_ / "1.ring").permissions(), perms::owner_read | perms::owner_write);
  permissions(folder_, perms::all);
  options_.rank = 2;
  EXPECT_EQ(open_another(), LAGGARD_SYSTEM);
}

TEST_F(HandleTest, NoRoomForTheRingIsAFailureThatLeavesOnlyWordOfThat) {
  const auto open_with_small_files = [&] {
    const rlimit limit{4096, 4096};
    setrlimit(RLIMIT_FSIZE, &limit);
    _exit(-open_another());
  };
  EXPECT_EXIT(open_with_small_files(), testing::ExitedWithCode(-LAGGARD_SYSTEM), "");
  EXPECT_EQ(only_ring()->status().unreadable, Lack::kNoRing);
  remove_all(folder_ / kUnlistedName);
  EXPECT_TRUE(is_empty(folder_));
}

TEST_F(HandleTest, ForkedChildRecordsNothing) {
  open_handle(1);
  const auto use_parents_handle = [&] {
    add(0, 5);
    const int result = record({5});
    finish();
    _exit(-result);
  };
  EXPECT_EXIT(use_parents_handle(), testing::ExitedWithCode(-LAGGARD_OFF), "");
  EXPECT_THAT(rows(), IsEmpty());
  record({1});
  EXPECT_THAT(rows().at(0).ns, ElementsAre(1));
  EXPECT_EQ(only_ring()->status().state, ProcessState::kRunning);
}

TEST(ClockTest, UsesTheCycleCounterOnlyWhereTheKernelDoes) {
  EXPECT_EQ(clock_source_for("tsc\n"), ClockSource::kCycleCounter);
  for (const char* other : {"tsc-early\n", "kvm-clock\n", "hpet\n", "acpi_pm\n", ""}) {
    EXPECT_EQ(clock_source_for(other), ClockSource::kMonotonic) << other;
  }
}

}  // namespace
}  // namespace laggard
