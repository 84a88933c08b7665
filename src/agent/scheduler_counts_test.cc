#include "agent/scheduler_counts.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <latch>
#include <thread>

namespace laggard::tree {
namespace {

// Two real threads, bound to those cores, which a made-up folder of /proc calls busy.
uint32_t scarce_cores_of(int first_core, int second_core) {
  const std::filesystem::path folder = testing::TempDir() + "cores" + std::to_string(getpid());
  std::latch are_bound(2);
  std::latch is_read(1);
  const auto run_on = [&](int core) {
    cpu_set_t cores{};
    CPU_SET(core, &cores);
    EXPECT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    const std::filesystem::path task = folder / "task" / std::to_string(gettid());
    create_directory(task);
    std::ofstream(task / "schedstat") << "1000000 1000000 5\n";
    are_bound.count_down();
    is_read.wait();
  };
  create_directories(folder / "task");
  const std::jthread first(run_on, first_core);
  const std::jthread second(run_on, second_core);
  are_bound.wait();
  SchedulerCounts counts(folder);
  counts.read(/*all_threads=*/true);
  is_read.count_down();
  remove_all(folder);
  return counts.scarce_cores();
}

TEST(SchedulerCounts, CoresAreScarceIfAllBusyThreadsTogetherHaveTooFew) {
  cpu_set_t allowed;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  EXPECT_EQ(scarce_cores_of(cores.front(), cores.front()), 1);
  EXPECT_EQ(scarce_cores_of(cores.front(), cores.back()), cores.size() > 1 ? 0 : 1);
}

}  // namespace
}  // namespace laggard::tree
