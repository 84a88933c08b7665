#include "tree/leaf/crash_guard.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace laggard::tree {
namespace {

class CrashGuardTest : public testing::Test {
 protected:
  CrashGuardTest() { count_kills(7); }
  ~CrashGuardTest() override { std::filesystem::remove(vmstat_); }

  // As the kernel does when memory runs out.
  void count_kills(int kills) const {
    std::ofstream(vmstat_) << "pgfault 99\noom_kill " << kills << "\npgrotated 3\n";
  }

  void die_while_coding(int signal) {
    EXPECT_DEATH(CrashGuard(place_).perform([signal] { raise(signal); }, 0), "");
  }

  // Whether a task was done that gets that signal if it is rehearsed.
  static bool does(CrashGuard& guard, uint64_t next_step, int signal) {
    bool done = false;
    guard.perform(
        [&, own = getpid()] {
          if (getpid() != own) raise(signal);
          done = true;
        },
        next_step);
    return done;
  }

  const std::string place_ = "test " + std::to_string(getpid());
  const std::string vmstat_ = testing::TempDir() + "vmstat of " + place_;
};

TEST_F(CrashGuardTest, RehearsesNothingAfterAnIdleEnd) {
  for (int life = 0; life < 2; ++life) {
    CrashGuard guard(place_);
    EXPECT_TRUE(does(guard, 10, SIGABRT));
  }
}

TEST_F(CrashGuardTest, LeavesUndoneWhatCrashesAfterADeathWhileCoding) {
  for (const int signal : {SIGABRT, SIGSEGV, SIGFPE}) {
    die_while_coding(signal);
    CrashGuard guard(place_);
    EXPECT_FALSE(does(guard, 10, signal));
    EXPECT_TRUE(does(guard, 11, 0));
    EXPECT_FALSE(does(guard, 12, signal));
    EXPECT_TRUE(does(guard, 10'000, signal));
  }
}

TEST_F(CrashGuardTest, AKillCostsNoTaskAndOneBlocksRehearsal) {
  die_while_coding(SIGKILL);
  CrashGuard guard(place_, std::chrono::minutes(1), vmstat_);
  EXPECT_TRUE(does(guard, 10, SIGKILL));
  EXPECT_TRUE(does(guard, 11, SIGABRT));
}

TEST_F(CrashGuardTest, LeavesUndoneWhatIsKilledForItsMemory) {
  die_while_coding(SIGKILL);
  CrashGuard guard(place_, std::chrono::minutes(1), vmstat_);
  bool done = false;
  guard.perform(
      [&, own = getpid()] {
        if (getpid() != own) {
          count_kills(8);
          raise(SIGKILL);
        }
        done = true;
      },
      10);
  EXPECT_FALSE(done);
  EXPECT_TRUE(does(guard, 11, SIGKILL));
}

TEST_F(CrashGuardTest, ATaskThatNeverEndsKillsOneProcessAndIsThenLeftUndone) {
  const auto spin = [] {
    for (volatile bool goes_on = true; goes_on;) {
    }
  };
  const std::chrono::milliseconds longest(100);
  EXPECT_EXIT(CrashGuard(place_, longest).perform(spin, 0), testing::KilledBySignal(SIGKILL), "");
  CrashGuard(place_, longest).perform(spin, 0);
}

}  // namespace
}  // namespace laggard::tree
