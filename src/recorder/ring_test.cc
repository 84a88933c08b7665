#include <fcntl.h>
#include <sys/wait.h>

#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <map>
#include <random>
#include <thread>
#include <utility>

#include "recorder/library/layout.h"
#include "recorder/thread_times.h"
#include "support/rings.h"

namespace laggard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using RingTest = RingFolderTest;

constexpr int64_t kWide = int64_t{1} << 32;

TEST_F(RingTest, CarriesRowsAndRegions) {
  options_.rank = 5;
  options_.size = 7;
  options_.patient = 1;
  open_handle(2);
  ASSERT_EQ(laggard_recorder_region(handle_, "halo", LAGGARD_WAIT), 2);
  record({1, 2, kWide - 1});
  record({kMaxStepNs, 0, kWide});

  const auto ring = only_ring();
  const RingStatus status = ring->status();
  EXPECT_EQ(status.rank, 5);
  EXPECT_EQ(status.ranks, 7);
  EXPECT_EQ(status.state, ProcessState::kRunning);
  EXPECT_TRUE(status.patient);
  EXPECT_EQ(status.regions, std::string_view("\0\1a\0\1b\1\4halo", 12));
  const auto rows = read_rows(*ring);
  ASSERT_THAT(steps_of(rows), ElementsAre(0, 1));
  EXPECT_THAT(rows[0].ns, ElementsAre(1, 2, kWide - 1));
  EXPECT_EQ(rows[0].header.value_bytes, 4);
  EXPECT_THAT(rows[1].ns, ElementsAre(kMaxStepNs, 0, kWide));
  EXPECT_NEAR(rows[1].header.end_unix_ns / 1e9, time(nullptr), 600);
}

TEST_F(RingTest, DefaultSizeHoldsTenMinutesOfTheWidestSteps) {
  open_handle(40);
  EXPECT_GE(only_ring()->status().capacity_rows, 4000);
  for (uint32_t i = 40; i < kMaxRegions; ++i) {
    laggard_recorder_region(handle_, std::to_string(i).c_str(), LAGGARD_WORK);
  }
  for (int i = 0; i < 700; ++i) record(std::vector<int64_t>(kMaxRegions, 1'000'000));
  EXPECT_EQ(read_rows(*only_ring()).size(), 700);
}

TEST_F(RingTest, FullRingDropsWholeRowsAndRecovers) {
  options_.max_regions = 3;
  options_.ring_bytes = laggard_ring_bytes(4, 3, 1000);
  open_handle(3);
  const auto ring = only_ring();
  EXPECT_EQ(ring->status().capacity_rows, 4);
  for (int step = 0; step < 6; ++step) {
    EXPECT_EQ(laggard_recorder_has_room(handle_), step < 4);
    record({step, step, step});
  }
  EXPECT_EQ(ring->status().steps, 6);
  ring->release(2);
  record({6, 6, 6});
  EXPECT_THAT(steps_of(read_rows(*ring)), ElementsAre(2, 3, 6));
}

TEST_F(RingTest, ReleaseMayRunAheadAndFreesRoomAcrossARestart) {
  open_handle(1);
  record({0});
  only_ring()->release(3);
  for (int step = 1; step < 5; ++step) record({step});
  EXPECT_THAT(steps_of(read_rows(*only_ring())), ElementsAre(3, 4));
}

TEST_F(RingTest, MatchesAModelUnderRandomUse) {
  options_.max_regions = 9;
  options_.ring_bytes = 1000;
  open_handle(9);
  auto ring = only_ring();
  std::mt19937_64 random(1);
  std::map<uint64_t, std::vector<int64_t>> kept;
  uint64_t steps = 0;
  for (int turn = 0; turn < 50'000; ++turn) {
    const uint64_t released = ring->released();
    if (const uint64_t choice = random() % 16; choice < 9) {
      if (!laggard_recorder_has_room(handle_)) continue;
      std::vector<int64_t> ns(random() % 10);
      for (int64_t& value : ns) value = static_cast<int64_t>(random() % (kWide + kWide / 8));
      record(ns);
      kept[steps++] = ns;
    } else if (choice < 14 && released <= steps) {
      const uint64_t first = released + random() % (steps - released + 1);
      const uint64_t end = first + random() % (ring->status().steps - first + 1);
      const auto rows = read_rows(*ring, first, end);
      ASSERT_EQ(rows.size(), end - first);
      for (const TestRow& row : rows) ASSERT_EQ(row.ns, kept.at(row.header.step));
    } else if (choice == 14) {
      ring->release(std::min(released + random() % 20, steps + 2));
    } else if (choice == 15) {
      ring = only_ring();
      ring->release(released);
    }
  }
  EXPECT_GT(steps, 10'000);
}

TEST_F(RingTest, ReaderSeesWholeRowsWhileTheRecorderRuns) {
  constexpr int64_t kSteps = 200'000;
  options_.max_regions = 5;
  options_.ring_bytes = 4096;
  open_handle(5);
  const auto ring = only_ring();
  const std::jthread application([&] {
    for (int64_t step = 0; step < kSteps; ++step) record(std::vector<int64_t>(5, step));
  });
  for (uint64_t first = 0; first < kSteps;) {
    const RingStatus status = ring->status();
    ASSERT_EQ(status.state, ProcessState::kRunning);
    for (const TestRow& row : read_rows(*ring, first, status.steps)) {
      ASSERT_EQ(row.ns, std::vector<int64_t>(5, row.header.step));
    }
    ring->release(first = status.steps);
  }
}

TEST_F(RingTest, WatchingKeepsNoDescriptorWhenTheyAreScarce) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const int lowest_free = Descriptor(dup(0)).get();
  const rlimit scarce{.rlim_cur = static_cast<rlim_t>(lowest_free) + 2, .rlim_max = usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &scarce);
  ThreadTimesFile file("/proc/thread-self");
  const bool is_read = file.read() && file.read();
  const int free_now = Descriptor(dup(0)).get();
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_EQ(is_read, std::filesystem::exists("/proc/thread-self/schedstat"));
  EXPECT_EQ(free_now, lowest_free);
}

TEST_F(RingTest, FinderReportsEachRingOnceAndKeepsNoDescriptor) {
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto finder = watch_ring_folder(folder_);
  EXPECT_THAT(finder->find_new(), IsEmpty());
  const auto before = descriptors();
  options_.size = 300;
  options_.ring_bytes = 1;
  std::vector<laggard_recorder*> handles(options_.size);
  std::vector<std::unique_ptr<Ring>> rings;
  for (options_.rank = 0; options_.rank < options_.size; ++options_.rank) {
    ASSERT_EQ(laggard_recorder_open(&options_, &handles[options_.rank]), LAGGARD_OK);
    if (options_.rank % 3 != 2) continue;
    for (auto& ring : finder->find_new()) rings.push_back(std::move(ring));
  }
  EXPECT_EQ(descriptors(), before);
  for (laggard_recorder* handle : handles) laggard_recorder_close(handle);
  ASSERT_EQ(rings.size(), 300);
  for (uint32_t rank = 0; rank < 300; ++rank) {
    EXPECT_EQ(rings[rank]->status().rank, rank);
    EXPECT_EQ(rings[rank]->status().state, ProcessState::kFinished);
  }
}

TEST_F(RingTest, ManyProcessesStartAtOnceAndEachRankHasOneWinner) {
  constexpr int kRanks = 200;
  options_.size = kRanks;
  options_.ring_bytes = 1;
  const auto finder = watch_ring_folder(folder_);
  for (int launch = 0; launch < 8; ++launch) {
    if (fork() != 0) continue;
    for (options_.rank = 0; options_.rank < kRanks; ++options_.rank) {
      laggard_recorder_open(&options_, &handle_);
      laggard_recorder_region(handle_, "a", LAGGARD_WORK);
      record({options_.rank});
      laggard_recorder_close(handle_);
    }
    _exit(0);
  }
  std::vector<std::unique_ptr<Ring>> rings;
  for (bool running = true; running;) {
    running = waitpid(-1, nullptr, WNOHANG) >= 0;
    for (auto& ring : finder->find_new()) rings.push_back(std::move(ring));
  }
  ASSERT_EQ(rings.size(), kRanks);
  for (const auto& ring : rings) {
    const auto rows = read_rows(*ring);
    ASSERT_EQ(rows.size(), 1);
    EXPECT_THAT(rows[0].ns, ElementsAre(ring->status().rank));
  }
}

TEST_F(RingTest, KilledProcessHasDiedEvenAsAZombieAndKeepsItsSteps) {
  const pid_t child = fork();
  if (child == 0) {
    open_handle(1);
    record({7});
    raise(SIGKILL);
  }
  siginfo_t ending{};
  ASSERT_EQ(waitid(P_PID, child, &ending, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(only_ring()->status().state, ProcessState::kDied);
  waitpid(child, nullptr, 0);
  const auto ring = only_ring();
  EXPECT_EQ(ring->status().state, ProcessState::kDied);
  EXPECT_THAT(read_rows(*ring).at(0).ns, ElementsAre(7));
}

TEST(ProcessTest, ReusedNumberHasEndedButAnotherNamespaceIsUnknown) {
  ProcessId process = this_process();
  EXPECT_FALSE(has_ended(process));
  --process.start_ticks;
  EXPECT_TRUE(has_ended(process));
  ++process.pid_namespace;
  EXPECT_FALSE(has_ended(process));
}

TEST_F(RingTest, CutOffOrMissingFileIsUnreadable) {
  open_handle(1);
  laggard_recorder_close(std::exchange(handle_, nullptr));
  std::filesystem::resize_file(folder_ / "0.ring", 5000);
  EXPECT_EQ(only_ring()->status().unreadable, Lack::kDamaged);
  std::filesystem::remove(folder_ / "0.ring");
  EXPECT_EQ(only_ring()->status().state, ProcessState::kEnded);
}

TEST_F(RingTest, RingOfAnotherReleaseIsNamedAsSuch) {
  open_handle(1);
  for (const char* magic : {"LAGRING1", "LAGRING2", "LAGRING4"}) {
    std::fstream(folder_ / "0.ring", std::ios::in | std::ios::out) << magic;
    EXPECT_EQ(only_ring()->status().unreadable, Lack::kOtherVersion);
  }
}

TEST_F(RingTest, AStrayByteAnywhereGivesNoWrongValueAndInARowCostsOnlyThatRow) {
  constexpr int64_t kSteps = 8;
  options_.max_regions = 4;
  options_.name_bytes = 4;
  options_.ring_bytes = laggard_ring_bytes(kSteps, 4, kWide);
  open_handle(4);
  const auto truth = [](int64_t step) {
    return std::vector<int64_t>{1, 2, step, step % 3 * kWide};
  };
  for (int step = 0; step < kSteps; ++step) record(truth(step));
  laggard_recorder_close(std::exchange(handle_, nullptr));
  std::fstream file(folder_ / "0.ring", std::ios::in | std::ios::out | std::ios::binary);
  const std::string intact(std::istreambuf_iterator<char>(file), {});
  const auto overwrite = [&](const std::string& bytes) { file.seekp(0) << bytes << std::flush; };
  const auto& header = *reinterpret_cast<const RingHeader*>(intact.data());

  for (size_t place = 0; place < intact.size(); ++place) {
    for (const int flip : {0x01, 0xff}) {
      std::string damaged = intact;
      damaged[place] = static_cast<char>(damaged[place] ^ flip);
      overwrite(intact);
      const auto opened_before = only_ring();
      overwrite(damaged);
      const auto opened_after = only_ring();
      for (Ring* ring : {opened_before.get(), opened_after.get()}) {
        overwrite(damaged);
        const RingStatus status = ring->status();
        ASSERT_TRUE(status.state != ProcessState::kFinished || status.steps == kSteps) << place;
        const std::vector<TestRow> rows = read_rows(*ring);
        int lacking = 0;
        for (const TestRow& row : rows) {
          lacking += row.header.lack == Lack::kDamaged;
          ASSERT_TRUE(row.header.lack == Lack::kDamaged || row.ns == truth(row.header.step))
              << place;
        }
        if (place >= header.shape.pieces_offset) {
          ASSERT_EQ(rows.size(), kSteps) << place;
          ASSERT_EQ(lacking, place - header.shape.pieces_offset < header.head ? 1 : 0) << place;
        }
        ring->release(status.steps);
      }
    }
  }
}

}  // namespace
}  // namespace laggard
