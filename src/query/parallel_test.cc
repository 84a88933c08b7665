#include "query/parallel.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <mutex>
#include <set>
#include <stdexcept>
#include <thread>

namespace laggard::query {
namespace {

TEST(Parallel, NestedLoopsKeepToTheirCallersWorkers) {
  std::mutex mutex;
  std::set<std::thread::id> threads;
  const auto note_thread = [&](size_t /*index*/) {
    std::this_thread::yield();
    const std::lock_guard lock(mutex);
    threads.insert(std::this_thread::get_id());
  };
  const auto loop = [&](size_t /*index*/) { parallel_for(100, note_thread); };
  on_all_cores(1, [&] {
    parallel_for(10, loop);
    parallel_pipeline(10, 4, loop, loop);
  });
  EXPECT_THAT(threads, testing::ElementsAre(std::this_thread::get_id()));
}

TEST(Parallel, AnExceptionReachesTheCallerAndSpoilsNoLaterLoop) {
  const auto fail = [](size_t /*index*/) { throw std::runtime_error("failed"); };
  EXPECT_THROW(in_background([&] { parallel_for(10, fail); }), std::runtime_error);

  std::atomic<size_t> sum = 0;
  parallel_for(10, [&](size_t index) { sum += index; });
  EXPECT_EQ(sum, 45);
}

}  // namespace
}  // namespace laggard::query
