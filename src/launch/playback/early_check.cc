#include "launch/playback/early_check.h"

#include <sched.h>

#include <csignal>
#include <thread>

#include "store/client.h"

namespace laggard::launch {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{100};

void follow(const Source& source, const net::Cluster& cluster, const MemoryFile& result) {
  // Unlike a low priority, this makes its cores count as free when another thread wakes.
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_IDLE, &no_priority);
  simulate::Verified verified;
  // This process may be killed at any moment, but never in the middle of so short a write.
  const auto publish = [&](const simulate::Verified& more) {
    result.write(0, {reinterpret_cast<const char*>(&more), sizeof more});
  };
  const std::shared_ptr log = store::open_live_log(cluster, cluster.run);
  for (std::optional<query::Trace> trace;; std::this_thread::sleep_for(kBetweenLooks)) {
    try {
      if (!trace) trace.emplace(log);
      do verified = simulate::verify_more(source, *trace, verified, publish);
      while (trace->refresh());
    } catch (const Error&) {
      if (trace) return;  // Otherwise the stores are still starting, or the run is.
    }
  }
}

}  // namespace

EarlyCheck::EarlyCheck(const Source& source, const net::Cluster& cluster)
    : process_(
          Process::fork_helper([&] { follow(source, cluster, result_); }, Priority::kGivesWay)) {}

simulate::Verified EarlyCheck::stop() {
  process_.signal(SIGKILL);
  process_.wait();
  simulate::Verified verified;
  result_.read_from(0).copy(reinterpret_cast<char*>(&verified), sizeof verified);
  return verified;
}

}  // namespace laggard::launch
