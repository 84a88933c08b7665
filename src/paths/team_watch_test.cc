#include "paths/team_watch.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "paths/note.h"

namespace laggard::paths {
namespace {

const std::string kIdle =
    fmt::format("{} 0x1000 0x189 0x0 0x0 0x0 0xffffffff 0x20 0x30", SYS_futex);
const std::string kLocked = fmt::format("{} 0x9000 0x89 0x0 0x40 0x0 0x0 0x20 0x30", SYS_futex);
const std::string kIdleAWhile = fmt::format("{} 0x1000 0x89 0x0 0x40 0x0 0x0 0x20 0x30", SYS_futex);
const std::string kReading = fmt::format("{} 0x3 0x1000 0x10 0x0 0x0 0x0 0x20 0x30", SYS_read);

bool peek(TeamWatch& watch, const std::vector<std::string>& calls, int queued_ns = 0) {
  const std::filesystem::path folder = testing::TempDir() + "team" + std::to_string(getpid());
  std::vector<std::filesystem::path> tasks;
  for (const std::string& call : calls) {
    create_directories(tasks.emplace_back(folder / std::to_string(tasks.size())));
    write_note(tasks.back() / "syscall", call);
    write_note(tasks.back() / "schedstat", fmt::format("1000 {} 1\n", queued_ns));
  }
  const bool works = watch.peek(tasks, {0x8000, 0xa000});
  remove_all(folder);
  return works;
}

TEST(TeamWatch, AThreadInAnyFutexButPythonsLockIsIdle) {
  for (const std::string& other : {kIdle, kIdleAWhile, kLocked, kReading}) {
    const bool is_idle = other == kIdle || other == kIdleAWhile;
    TeamWatch watch;
    EXPECT_TRUE(peek(watch, {"running", other, other}));
    EXPECT_EQ(watch.is_blocked(), !is_idle);
    EXPECT_EQ(peek(watch, {other, other}), is_idle);
  }
}

TEST(TeamWatch, ThreadsThatQueueAreCrowded) {
  for (const int queued_ns : {50, 900}) {
    TeamWatch watch;
    peek(watch, {"running", kIdle}, queued_ns);
    EXPECT_EQ(watch.is_crowded(), queued_ns == 900);
  }
}

}  // namespace
}  // namespace laggard::paths
