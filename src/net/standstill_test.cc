#include "net/standstill.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "net/event_loop.h"

namespace laggard::net {
namespace {

using namespace std::chrono_literals;

struct Ticker final : Node {
  void on_message(const Address&, Service, std::string_view) override {}
  void on_tick() override { ++ticks; }

  std::atomic<int> ticks = 0;
};

LoopOptions with_two_workers() {
  LoopOptions options;
  options.secret = std::string(64, 'a');
  options.tick = 1ms;
  options.worker_threads = 2;
  return options;
}

TEST(Standstill, AwaitsOtherWorkAndHoldsTheLoop) {
  Ticker ticker;
  std::atomic<bool> other_is_done = false;
  bool is_done = false;
  EventLoop loop(with_two_workers());
  const auto other = [&] {
    std::this_thread::sleep_for(50ms);
    other_is_done = true;
  };
  const auto own = [&] {
    const Standstill standstill(1h);
    EXPECT_TRUE(other_is_done);
    const int ticks = ticker.ticks;
    std::this_thread::sleep_for(50ms);
    EXPECT_EQ(ticker.ticks, ticks);
  };
  loop.offload(other, [] {});
  loop.offload(own, [&] { is_done = true; });
  const auto is_over = [&] { return is_done; };
  EXPECT_TRUE(loop.run_until(ticker, is_over, 1h));
}

TEST(Standstill, AwaitsABusyLoopWhateverItsPatienceWithWork) {
  Ticker ticker;
  std::atomic<bool> loop_is_busy = true;
  bool is_done = false;
  EventLoop loop(with_two_workers());
  const auto own = [&] {
    const Standstill standstill(0ms);
    EXPECT_FALSE(loop_is_busy);
  };
  loop.offload(own, [&] { is_done = true; });
  std::this_thread::sleep_for(50ms);
  loop_is_busy = false;
  const auto is_over = [&] { return is_done; };
  EXPECT_TRUE(loop.run_until(ticker, is_over, 1h));
}

TEST(Standstill, AwaitsNoWorkThatWaitsForAThread) {
  constexpr int kJobs = 5;
  Ticker ticker;
  int done = 0;
  EventLoop loop(with_two_workers());
  const auto began = std::chrono::steady_clock::now();
  for (int job = 0; job < kJobs; ++job)
    loop.offload([] { const Standstill standstill(2min); }, [&] { ++done; });
  const auto is_over = [&] { return done == kJobs; };
  EXPECT_TRUE(loop.run_until(ticker, is_over, 1h));
  EXPECT_LT(std::chrono::steady_clock::now() - began, 2min);
}

TEST(Standstill, GivesUpOnWorkThatIsStuck) {
  std::promise<void> disk;
  const std::future<void> answer = disk.get_future();
  EventLoop loop(with_two_workers());
  loop.offload([&] { answer.wait(); }, [] {});
  const auto began = std::chrono::steady_clock::now();
  const Standstill standstill(10ms);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 10ms);
  disk.set_value();
}

}  // namespace
}  // namespace laggard::net
