#include "paths/namer.h"

#include <spdlog/spdlog.h>

#include <list>
#include <utility>

#include "paths/watched_process.h"

namespace laggard::paths {
namespace {

constexpr std::chrono::milliseconds kLookPeriod(50);

// Returns whether the watch is over. A process that cannot be watched keeps its last names.
bool look(std::optional<WatchedProcess>& process, const std::filesystem::path& path_file,
          Exchange& exchange, Programs& programs, Names& names) {
  std::unique_lock lock(exchange.mutex);
  std::vector<Region> own_regions = exchange.own_regions;
  const bool ended = exchange.ended;
  std::optional<Naming> naming;
  try {
    lock.unlock();
    if (!process) process.emplace(path_file, programs, names);
    naming = process->look(std::move(own_regions), ended);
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
  changed_.notify_one();
}

void Namer::run() {
  struct Watch {
    Request request;
    std::optional<WatchedProcess> process;
  };
  Programs programs;
  Names names;
  std::list<Watch> watches;
  for (std::unique_lock lock(mutex_); !stopping_;) {
    for (Request& request : std::exchange(requests_, {})) {
      watches.emplace_back().request = std::move(request);
    }
    lock.unlock();
    for (auto watch = watches.begin(); watch != watches.end();) {
      const auto& [path_file, exchange] = watch->request;
      const bool over = look(watch->process, path_file, *exchange, programs, names);
      watch = over ? watches.erase(watch) : std::next(watch);
    }
    lock.lock();
    changed_.wait_for(lock, kLookPeriod, [&] { return stopping_ || !requests_.empty(); });
  }
}

}  // namespace laggard::paths
