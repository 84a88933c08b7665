// Gets the tracer ready for a coordinator: its options, its port, its working folder and the run's
// name. A disk, a name server or a store may hang, so that takes a thread of its own, which can be
// left behind. Call it from the main thread, with all signals blocked.
#pragma once

#include <chrono>
#include <functional>
#include <future>
#include <optional>
#include <thread>

#include "launch/coordinator_process.h"
#include "launch/site/site.h"

namespace laggard::launch {

struct ReadyTracer {
  TracerOptions options;
  std::optional<ReservedPort> port;  // The coordinator's, which outlasts it.
  Prepared prepared;
  std::optional<ReservedPort> lifelines_port = {};
};

class Preparation {
 public:
  // `wishes` gives what the user has asked for. `command` is as yet without our variables.
  Preparation(std::function<TracerOptions()> wishes, Launcher launcher, Arguments command,
              std::filesystem::path rings);
  Preparation(const Preparation&) = delete;
  Preparation& operator=(const Preparation&) = delete;
  ~Preparation();

  // It is over, or all that is left is to reserve the run's name.
  bool is_checked_within(std::chrono::nanoseconds patience) const {
    return checked_.wait_for(patience) == std::future_status::ready;
  }
  bool is_over_within(std::chrono::nanoseconds patience) const;
  // Once, when it is over. Throws Error if the tracer cannot start.
  ReadyTracer take();

 private:
  std::future<void> checked_;
  std::future<ReadyTracer> ready_;
  std::thread thread_;
};

}  // namespace laggard::launch
