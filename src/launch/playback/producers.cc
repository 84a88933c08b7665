#include "launch/playback/producers.h"

#include <algorithm>
#include <atomic>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <csignal>
#include <thread>

#include "launch/process/console.h"

namespace laggard::launch {
namespace {

// Below this, a process spends more on its neighbours' halos than on its own ranks.
constexpr uint32_t kLeastProducerRanks = 1024;
// What one process can play with time to spare.
constexpr double kEasyRowsPerSecond = 500'000;

constexpr std::chrono::seconds kPatienceWithSetUp{30};

uint32_t processes_for(uint32_t ranks, const simulate::Production& production) {
  const double wanted = production.patient()
                            ? usable_cores() / 4.0
                            : ranks * production.steps_per_second / kEasyRowsPerSecond + 1;
  const auto useful = static_cast<uint32_t>(
      std::min<double>({wanted, 1.0 * usable_cores(), 1.0 * ranks / kLeastProducerRanks}));
  return std::max(useful, (ranks - 1) / simulate::kMaxProducerRanks + 1);
}

}  // namespace

struct Producers::Shared {
  std::atomic<uint64_t> not_ready;
  std::atomic<int64_t> start_ticks = 0;
  std::atomic<int64_t> lateness_ns = 0;
};

Producers::Producers(const Source& source, RankRange ranks, const simulate::Production& production,
                     std::optional<simulate::StartTime> start, Priority priority)
    : memory_(boost::interprocess::anonymous_shared_memory(sizeof(Shared))) {
  const uint64_t count = processes_for(ranks.count, production);
  new (memory_.get_address()) Shared{count};
  const auto agree_on_start = [&] {
    const simulate::StartTime all_ready = wait_for_all();
    return start.value_or(all_ready);
  };
  for (uint64_t index = 0; index < count; ++index) {
    const auto first = static_cast<uint32_t>(ranks.count * index / count);
    const auto end = static_cast<uint32_t>(ranks.count * (index + 1) / count);
    const auto play = [&] {
      const RankRange own = {ranks.first + first, end - first};
      int64_t late_ns = simulate::produce(source, own, production, agree_on_start).count();
      // Leaves the largest of all processes' values.
      while (late_ns > shared().lateness_ns) late_ns = shared().lateness_ns.exchange(late_ns);
    };
    processes_.push_back(Process::fork_helper(play, priority));
  }
}

Producers::Shared& Producers::shared() const {
  return *static_cast<Shared*>(memory_.get_address());
}

// If another process fails before it is ready, poll() kills this one.
simulate::StartTime Producers::wait_for_all() const {
  using Clock = simulate::StartTime::clock;
  if (--shared().not_ready == 0) shared().start_ticks = Clock::now().time_since_epoch().count();
  while (shared().start_ticks == 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return simulate::StartTime(Clock::duration(shared().start_ticks));
}

Producers::State Producers::poll() {
  if (state_ != State::kPlaying) return state_;
  bool playing = false;
  for (Process& process : processes_) {
    const std::optional<Ending> ending = process.poll();
    playing |= !ending;
    if (!ending || ending->clean()) continue;
    if (ending->signal != 0) say("a process that plays ranks {}", ending->description());
    kill();
    return state_;
  }
  return state_ = playing ? State::kPlaying : State::kFinished;
}

void Producers::interrupt() {
  const auto deadline = std::chrono::steady_clock::now() + kPatienceWithSetUp;
  while (shared().not_ready > 0 && poll() == State::kPlaying &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  kill();
}

void Producers::kill() {
  for (const Process& process : processes_) process.signal(SIGKILL);
  processes_.clear();
  if (state_ == State::kPlaying) state_ = State::kFailed;
}

std::chrono::nanoseconds Producers::worst_lateness() const {
  return std::chrono::nanoseconds(shared().lateness_ns);
}

}  // namespace laggard::launch
