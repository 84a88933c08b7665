#include "paths/namer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <utility>

#include "model/beat.h"
#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

struct Watch {
  std::filesystem::path path_file;
  std::shared_ptr<Exchange> exchange;
  std::optional<WatchedProcess> process;
};

// Returns whether the watch is over. A process that cannot be watched keeps its last names.
bool look(Watch& watch, Programs& programs, Names& names) {
  std::optional<WatchedProcess>& process = watch.process;
  Exchange& exchange = *watch.exchange;
  std::unique_lock lock(exchange.mutex);
  const OwnRegions own_regions = exchange.own_regions;
  const bool ended = exchange.ended;
  std::optional<Naming> naming;
  try {
    lock.unlock();
    if (!process) process.emplace(watch.path_file, programs, names);
    naming = process->look(own_regions, ended);
    lock.lock();
  } catch (const std::exception& error) {
    spdlog::warn("cannot name the code of a process: {}", error.what());
    lock.lock();
    naming = exchange.naming ? *exchange.naming : Naming{};
    naming->good_through_ns = INT64_MAX;
  }
  if (naming) exchange.naming = std::make_shared<const Naming>(std::move(*naming));
  return exchange.naming && exchange.naming->is_final();
}

// Each sample interrupts its process. Samplers that start on a beat stay in step with each other.
void start_samplers(std::list<Watch>& watches) {
  const auto awaits_start = [](const Watch& watch) { return watch.process->awaits_sampling(); };
  if (std::ranges::none_of(watches, awaits_start)) return;
  std::this_thread::sleep_for(time_to_beat(std::chrono::nanoseconds(CpuSampler::kPeriodNs)));
  for (Watch& watch : watches) {
    if (awaits_start(watch)) watch.process->start_sampling();
  }
}

}  // namespace

Namer::~Namer() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void Namer::watch(const std::filesystem::path& path_file, std::shared_ptr<Exchange> exchange) {
  const std::lock_guard lock(mutex_);
  requests_.push_back({path_file, std::move(exchange)});
  if (!thread_.joinable()) thread_ = std::thread([this] { run(); });
  hurried_ = true;
  changed_.notify_one();
}

void Namer::hurry() {
  const std::lock_guard lock(mutex_);
  hurried_ = true;
  changed_.notify_one();
}

void Namer::run() {
  Programs programs;
  Names names;
  std::list<Watch> watches;
  for (std::unique_lock lock(mutex_); !stopping_;) {
    hurried_ = false;
    for (Request& request : std::exchange(requests_, {})) {
      Watch& watch = watches.emplace_back();
      watch.path_file = std::move(request.path_file);
      watch.exchange = std::move(request.exchange);
    }
    lock.unlock();
    watches.remove_if([&](Watch& watch) { return look(watch, programs, names); });
    start_samplers(watches);
    std::chrono::nanoseconds period = WatchedProcess::kLongestLookPeriod;
    for (const Watch& watch : watches) period = std::min(period, watch.process->look_period());
    lock.lock();
    changed_.wait_for(lock, time_to_beat(period), [&] { return stopping_ || hurried_; });
  }
}

}  // namespace laggard::paths
