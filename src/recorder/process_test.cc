// The process's own recorder. It can be set up only once, so each application is a forked child.
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <csignal>
#include <thread>

#include "laggard/laggard.hpp"
#include "support/rings.h"

namespace laggard {
namespace {

using testing::ElementsAre;
using testing::ExitedWithCode;
using testing::Gt;
using testing::HasSubstr;

class ApplicationTest : public RingFolderTest {
 protected:
  // Runs `body` as a program's main function, and expects it to print what `errors` matches.
  template <typename Body>
  void run(Body body, const char* errors = "^$") {
    const auto application = [&] {
      clearenv();
      setenv("LAGGARD_RINGS", folder_.c_str(), 1);
      body();
      std::exit(HasFailure() ? 1 : 0);
    };
    EXPECT_EXIT(application(), ExitedWithCode(0), errors);
  }

  std::vector<TestRow> rows() { return read_rows(*only_ring()); }
};

constexpr char kOneLine[] = "^laggard: [^\n]+\n$";

void make_every_call() {
  const int region = laggard_region("early", LAGGARD_WORK);
  laggard_outside(region);
  laggard_begin(region);
  laggard_end(region);
  laggard_add(region, 5);
  laggard_label(9);
  laggard_step();
  laggard_finish();
}

TEST_F(ApplicationTest, WithoutATracerEveryCallIsSilent) {
  run([] {
    unsetenv("LAGGARD_RINGS");
    EXPECT_EQ(laggard_init(0, 1), LAGGARD_OFF);
    make_every_call();
  });
  EXPECT_FALSE(exists(folder_));
}

TEST_F(ApplicationTest, FailedSetUpPrintsOneLine) {
  run(
      [] {
        EXPECT_EQ(laggard_init(4, 4), LAGGARD_INVALID);
        EXPECT_EQ(laggard_init(4, 4), LAGGARD_INVALID);
        make_every_call();
        EXPECT_EQ(laggard_init(3, 4), LAGGARD_OK);
        laggard_region("", LAGGARD_WORK);
      },
      kOneLine);
  EXPECT_EQ(only_ring()->status().rank, 3U);
}

TEST_F(ApplicationTest, ExitFinishesWhicheverThreadRecords) {
  for (const bool has_ended : {false, true}) {
    remove_all(folder_);
    run([&] {
      static std::atomic<bool> is_ready = false;
      std::thread model([has_ended] {
        laggard_init(0, 1);
        const int region = laggard_region("solve", LAGGARD_WORK);
        laggard_add(region, 7);
        is_ready = true;
        if (!has_ended) pause();
      });
      while (!is_ready) std::this_thread::yield();
      has_ended ? model.join() : model.detach();
    });
    EXPECT_EQ(only_ring()->status().state, ProcessState::kFinished);
    ASSERT_THAT(steps_of(rows()), ElementsAre(0));
    EXPECT_THAT(rows()[0].ns, ElementsAre(7));
  }
}

// After so many instructions. Returns how many the child's calls took if they were fewer, or else
// zero.
int finish_from_a_handler(const std::filesystem::path& folder, int instructions) {
  const pid_t child = fork();
  if (child == 0) {
    setenv("LAGGARD_RINGS", folder.c_str(), 1);
    std::signal(SIGUSR1, [](int) { laggard_finish(), _exit(0); });
    laggard_init(0, 1);
    const int timed = laggard_region("timed", LAGGARD_WORK);
    const int added = laggard_region("added", LAGGARD_WORK);
    laggard_add(added, 5);
    laggard_begin(timed);
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0) _exit(1);
    kill(getpid(), SIGSTOP);
    laggard_end(timed);
    laggard_add(added, 2);
    laggard_step();
    _exit(1);
  }
  int status = 0;
  waitpid(child, &status, 0);
  int done = 0;
  for (; WIFSTOPPED(status); waitpid(child, &status, 0)) {
    const bool is_due = done++ == instructions;
    ptrace(is_due ? PTRACE_DETACH : PTRACE_SINGLESTEP, child, nullptr, is_due ? SIGUSR1 : 0);
  }
  return WEXITSTATUS(status) == 0 ? 0 : done;
}

TEST_F(ApplicationTest, AFinishInTheMiddleOfAnyCallLosesNothing) {
  setenv("LAGGARD_WINDOWS", "steps", 1);  // Or each call would publish a tick, at this pace.
  const int all_calls = finish_from_a_handler(folder_, INT_MAX);
  for (int instructions = 0; instructions < all_calls; instructions += 1 + all_calls / 64) {
    SCOPED_TRACE(instructions);
    remove_all(folder_);
    if (finish_from_a_handler(folder_, instructions) != 0) continue;
    ASSERT_EQ(only_ring()->status().state, ProcessState::kFinished);
    const std::vector<TestRow> all = rows();
    ASSERT_THAT(all.size(), testing::AnyOf(1, 2));
    for (const TestRow& row : all) ASSERT_EQ(row.header.lack, Lack::kNone);
    ASSERT_THAT(all[0].ns, ElementsAre(Gt(0), testing::AnyOf(5, 7)));
    ASSERT_LE(all[0].ns[0], only_ring()->status().age_ns);
    ASSERT_TRUE(all.size() == 1 || all[1].ns == std::vector<int64_t>(2));
  }
  unsetenv("LAGGARD_WINDOWS");
  if (all_calls == 0) GTEST_SKIP() << "this process may not trace its children";
}

TEST_F(ApplicationTest, ACountThatIsSetBeforeSetUpHolds) {
  run([] {
    EXPECT_EQ(laggard_count_set(laggard_count("cells"), 500), LAGGARD_OK);
    laggard_init(0, 1);
    laggard_step();
  });
  EXPECT_THAT(rows().at(0).ns, ElementsAre(500));
}

TEST_F(ApplicationTest, ACountThatIsSetWithoutStepsGetsOneLine) {
  run(
      [] {
        laggard_init(0, 1);
        laggard_count_set(laggard_count("cells"), 500);
      },
      "^laggard: [^\n]+laggard_count_add\n$");
}

TEST_F(ApplicationTest, CallsOutOfOrderAreHarmlessAndEarlyNamesHold) {
  run([] {
    make_every_call();
    const int second = laggard_region("second", LAGGARD_WAIT);
    EXPECT_EQ(laggard_init(0, 2), LAGGARD_OK);
    EXPECT_EQ(laggard_init(1, 2), LAGGARD_OK);
    laggard_add(second, 3);
    laggard_step();
    laggard_finish();
    EXPECT_EQ(laggard_init(1, 2), LAGGARD_OFF);
    make_every_call();
  });
  ASSERT_THAT(steps_of(rows()), ElementsAre(0));
  EXPECT_THAT(rows()[0].ns, ElementsAre(0, 3));
  EXPECT_EQ(rows()[0].header.label, 0);
}

TEST_F(ApplicationTest, TakesTheRankFromTheInnermostLauncher) {
  using Variables = std::vector<std::pair<const char*, const char*>>;
  const auto expect_rank = [&](const Variables& variables, uint32_t rank, uint32_t ranks) {
    remove_all(folder_);
    run([&] {
      for (const auto& [name, value] : variables) setenv(name, value, 1);
      laggard_init(LAGGARD_AUTO, LAGGARD_AUTO);
    });
    EXPECT_EQ(only_ring()->status().rank, rank);
    EXPECT_EQ(only_ring()->status().ranks, ranks);
  };
  Variables variables = {{"SLURM_PROCID", "1"}, {"SLURM_NTASKS", "64"}};  // A batch script.
  expect_rank(variables, 0, 1);
  variables.emplace_back("SLURM_STEP_NUM_TASKS", "2");
  expect_rank(variables, 1, 2);
  variables.insert(variables.end(), {{"PMI_RANK", "3"}, {"PMI_SIZE", "4"}});
  expect_rank(variables, 3, 4);
  variables.insert(variables.end(), {{"OMPI_COMM_WORLD_RANK", "5"}, {"OMPI_COMM_WORLD_SIZE", "6"}});
  expect_rank(variables, 5, 6);
}

TEST_F(ApplicationTest, SettingsComeByNameAndOnlyTheGroupMayComeLate) {
  run([] {
    setenv("LAGGARD_SUM_STEPS", "5", 1);
    EXPECT_EQ(laggard_set("sum_steps", "2"), LAGGARD_OK);
    EXPECT_EQ(laggard_set("sum_steps", "two"), LAGGARD_INVALID);
    EXPECT_EQ(laggard_set("windows", "sometimes"), LAGGARD_INVALID);
    EXPECT_EQ(laggard_set("from_a_later_release", "1"), LAGGARD_INVALID);
    laggard_init(0, 1);
    EXPECT_EQ(laggard_set("sum_steps", "1"), LAGGARD_INVALID);
    EXPECT_EQ(laggard_set("group", "ocean"), LAGGARD_OK);
    EXPECT_EQ(laggard_set("group", std::string(64, 'x').c_str()), LAGGARD_INVALID);
    for (int step = 0; step < 4; ++step) laggard_step();
  });
  const auto ring = only_ring();
  EXPECT_EQ(ring->status().steps, 2);
  EXPECT_EQ(ring->status().group, "ocean");
  EXPECT_THAT(std::string(ring->status().executable), testing::EndsWith("/recorder_test"));
}

TEST_F(ApplicationTest, FastStepsThatHaveRoomAreNeverTakenForMergedOnes) {
  run([this] {
    constexpr uint64_t kSteps = 200'000;
    laggard_set("ring_bytes", "20000000");
    laggard_init(0, 1);
    const auto ring = only_ring();
    const std::jthread agent([&] {
      for (RingStatus status; status.steps < kSteps && !HasFailure(); status = ring->status()) {
        EXPECT_FALSE(status.pace.too_fast);
      }
    });
    for (uint64_t step = 0; step < kSteps; ++step) laggard_step();
  });
}

TEST_F(ApplicationTest, EachLaunchMayHaveAFolderOfItsOwn) {
  for (const auto& [rank, size] : {std::pair(0, 1), {1, 2}, {0, 2}, {0, 2}}) {
    run([rank = rank, size = size] {
      setenv("LAGGARD_LAUNCHES", "1", 1);
      EXPECT_EQ(laggard_init(rank, size), LAGGARD_OK);
    });
  }
  const auto rings_in = [&](uint32_t launch) {
    return watch_ring_folder(launch_folder(folder_, launch))->find_new().size();
  };
  EXPECT_THAT((std::array{rings_in(1), rings_in(2), rings_in(3)}), ElementsAre(1, 2, 1));
  EXPECT_EQ(launch_name(launch_folder(folder_, 2)), launch_name(launch_folder(folder_, 3)));
}

TEST_F(ApplicationTest, RefusedNameIsReportedOnce) {
  run(
      [] {
        laggard_init(0, 1);
        for (int i = 0; i < 3; ++i) Scope scope(std::string(300, 'x').c_str());
      },
      "^laggard: [^\n]+ 1 to 255 bytes[^\n]+\n$");
}

TEST_F(ApplicationTest, OtherThreadsMayNameRegionsButTheirTimeDoesNotCount) {
  run(
      [] {
        laggard_init(0, 1);
        const int main = laggard_region("main", LAGGARD_WORK);
        std::vector<std::jthread> team;
        team.reserve(4);
        for (int thread = 0; thread < 4; ++thread) {
          team.emplace_back([] {
            for (int i = 0; i < 2000; ++i) {
              const std::string name = "loop " + std::to_string(i % 100);
              EXPECT_EQ(laggard_region(name.c_str(), LAGGARD_WORK), 1 + i % 100);
              const Scope scope(name.c_str());
              laggard_add(0, 1000);
              laggard_step();
            }
            laggard_finish();
          });
        }
        for (int step = 0; step < 500; ++step) {
          laggard_add(main, 1);
          laggard_step();
        }
      },
      "^laggard: [^\n]+another thread[^\n]+\n$");
  EXPECT_THAT(std::string(only_ring()->status().regions), HasSubstr("loop 99"));
  const auto all = rows();
  ASSERT_EQ(all.size(), 500);
  for (const TestRow& row : all) {
    ASSERT_EQ(row.ns[0], 1);
    ASSERT_EQ(std::ranges::count(row.ns, 0), row.ns.size() - 1);
  }
}

TEST_F(ApplicationTest, ForkedChildRecordsNothingAndDoesNotFinish) {
  run([] {
    laggard_init(0, 2);
    const int region = laggard_region("parent", LAGGARD_WORK);
    if (fork() == 0) {
      laggard_init(1, 2);
      make_every_call();
      std::exit(0);
    }
    wait(nullptr);
    laggard_add(region, 1);
    laggard_step();
    syscall(SYS_exit_group, 0);  // Which nobody sees.
  });
  EXPECT_EQ(only_ring()->status().state, ProcessState::kEnded);
  ASSERT_THAT(steps_of(rows()), ElementsAre(0));
  EXPECT_THAT(rows()[0].ns, ElementsAre(1));
}

TEST_F(ApplicationTest, ExitingCountsAsFinishingOnlyWithStatusZero) {
  for (const int status : {0, 3}) {
    remove_all(folder_);
    const auto application = [&] {
      laggard_init_with(&options_);
      laggard_step();
      laggard_add(laggard_region("tail", LAGGARD_WORK), 1);
      std::exit(status);
    };
    EXPECT_EXIT(application(), ExitedWithCode(status), "");
    EXPECT_EQ(only_ring()->status().state,
              status == 0 ? ProcessState::kFinished : ProcessState::kDied);
    EXPECT_EQ(rows().size(), status == 0 ? 2 : 1);
  }
}

// Before Linux 6.15 the kernel tells no status once the parent has had it.
TEST_F(ApplicationTest, AWatchedProcessThatLeavesNoWordHasDiedOnlyIfTheKernelSaysSo) {
  utsname system{};
  uname(&system);
  const bool is_told = strverscmp(system.release, "6.15") >= 0;
  for (const int status : {0, 3}) {
    remove_all(folder_);
    const pid_t child = fork();
    if (child == 0) {
      laggard_init_with(&options_);
      laggard_step();
      raise(SIGSTOP);
      syscall(SYS_exit_group, status);
    }
    waitpid(child, nullptr, WUNTRACED);
    const auto ring = only_ring();
    ASSERT_EQ(ring->status().state, ProcessState::kRunning);
    kill(child, SIGCONT);
    waitpid(child, nullptr, 0);
    while (ring->status().state == ProcessState::kRunning) usleep(10'000);
    const ProcessState told = status == 0 ? ProcessState::kFinished : ProcessState::kDied;
    EXPECT_EQ(ring->status().state, is_told ? told : ProcessState::kEnded);
    EXPECT_EQ(only_ring()->status().state, ring->status().state) << "for a later agent";
  }
}

TEST_F(ApplicationTest, ScopesMaySpanSteps) {
  run([] {
    laggard_init(0, 1);
    LAGGARD_SCOPE("main");
    for (int step = 0; step < 2; ++step) {
      spin_for(1000);
      LAGGARD_WAIT_SCOPE("body");
      spin_for(1000);
      laggard_step();
    }
  });
  ASSERT_THAT(steps_of(rows()), ElementsAre(0, 1));
  for (const TestRow& row : rows()) {
    EXPECT_THAT(row.ns, ElementsAre(Gt(0), Gt(0)));
    EXPECT_EQ(row.header.unbalanced, 0);
  }
}

class ClockedApplicationTest : public ApplicationTest,
                               public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(BothClocks, ClockedApplicationTest, testing::Values("", "monotonic"));

// Each value is at least the time spun inside it, and all together are at most the time that
// passed, so each is right to within the calls' own time, however busy the machine is.
TEST_P(ClockedApplicationTest, NestedTimeCountsOnceAndAgreesWithTheSystemClock) {
  run([this] {
    setenv("LAGGARD_CLOCK", GetParam(), 1);
    laggard_init(0, 1);
    const int64_t start_ns = clock_ns(CLOCK_MONOTONIC);
    laggard_outside(laggard_region("outside", LAGGARD_WORK));
    std::vector<int64_t> spun_ns = {spin_for(1'000'000), 0, 0};
    {
      LAGGARD_SCOPE("outer");
      spun_ns[1] = spin_for(2'000'000);
      LAGGARD_SCOPE("inner");
      spun_ns[2] = spin_for(4'000'000);
    }
    laggard_step();
    const int64_t passed_ns = clock_ns(CLOCK_MONOTONIC) - start_ns;

    const std::vector<int64_t> ns = rows().at(0).ns;
    constexpr int64_t kRateErrorNs = 2000;
    for (size_t i = 0; i < 3; ++i) EXPECT_GE(ns.at(i), spun_ns[i] - kRateErrorNs);
    EXPECT_LE(ns[0] + ns[1] + ns[2], passed_ns + kRateErrorNs);
  });
}

}  // namespace
}  // namespace laggard
