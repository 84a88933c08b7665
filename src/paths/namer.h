// The agent's thread that watches the processes of its host and names their meters. Reading a
// large library's symbols can take a second, for which the agent's own thread must not stop. Any
// thread.
#pragma once

#include <atomic>
#include <thread>

#include "paths/naming.h"
#include "recorder/library/descriptor.h"

namespace laggard::paths {

class Namer {
 public:
  // What the next agent should know goes into `folder`.
  explicit Namer(std::filesystem::path folder);
  ~Namer();
  const std::filesystem::path& folder() const { return folder_; }

  // Watches until the exchange says that the process has ended.
  void watch(std::shared_ptr<Exchange> exchange);
  // Looks now.
  void hurry();
  // The agent's thread calls this whenever it wakes. A look that is due then costs no further
  // delay.
  void beat();

 private:
  void run(const std::stop_token& stop);

  const std::filesystem::path folder_;
  const Descriptor alarm_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<Exchange>> requests_;
  std::atomic<int64_t> looked_ns_ = INT64_MAX;
  std::jthread thread_;  // Started with the first request.
};

}  // namespace laggard::paths
