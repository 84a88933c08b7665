#include "launch/playback/early_check.h"

#include <sched.h>

#include <array>
#include <atomic>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <csignal>
#include <thread>

#include "model/error.h"
#include "store/client.h"

namespace laggard::launch {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{100};

}  // namespace

// The process may be killed at any moment, so it never writes the latest result.
struct EarlyCheck::Shared {
  std::array<simulate::Verified, 2> results;
  std::atomic<size_t> latest;
};

EarlyCheck::EarlyCheck(const Source& source, const net::Cluster& cluster)
    : memory_(boost::interprocess::anonymous_shared_memory(sizeof(Shared))),
      process_(Process::fork_helper([&] { follow(source, cluster); }, Priority::kGivesWay)) {}

// Fresh shared memory is all zero, which says that nothing was verified.
EarlyCheck::Shared& EarlyCheck::shared() const {
  return *static_cast<Shared*>(memory_.get_address());
}

void EarlyCheck::follow(const Source& source, const net::Cluster& cluster) const {
  // Unlike a low priority, this makes its cores count as free when another thread wakes.
  const sched_param no_priority{};
  sched_setscheduler(0, SCHED_IDLE, &no_priority);
  const auto publish = [this](const simulate::Verified& verified) {
    const size_t next = 1 - shared().latest;
    shared().results[next] = verified;
    shared().latest = next;
  };
  const std::shared_ptr log = store::open_live_log(cluster, cluster.run);
  for (std::optional<query::Trace> trace;; std::this_thread::sleep_for(kBetweenLooks)) {
    try {
      if (!trace) trace.emplace(log);
      do simulate::verify_more(source, *trace, shared().results[shared().latest], publish);
      while (trace->refresh());
    } catch (const Error&) {
      if (trace) return;  // Otherwise the stores are still starting, or the run is.
    }
  }
}

simulate::Verified EarlyCheck::stop() {
  process_.signal(SIGKILL);
  process_.wait();
  return shared().results[shared().latest];
}

}  // namespace laggard::launch
