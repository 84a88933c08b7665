// The agent's thread that watches the processes of its host and names their meters. Reading a
// large library's symbols can take a second, for which the agent's own thread must not stop. Any
// thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "paths/naming.h"
#include "recorder/library/descriptor.h"

namespace laggard::paths {

// What passes between one process's ring and the namer.
struct Exchange {
  std::mutex mutex;
  // Those of the ring, under its numbers, with the meters nameless.
  SharedList own_regions = std::make_shared<std::vector<Region>>();
  bool ended = false;
  std::shared_ptr<const Naming> naming;  // Null unless it is new to the ring.
  // Rows that were there by then, on CLOCK_MONOTONIC, will get no better names.
  int64_t good_through_ns = 0;
};

class Namer {
 public:
  // What the next agent should know goes into `folder`.
  explicit Namer(std::filesystem::path folder);
  ~Namer();

  // Watches until the exchange says that the process has ended.
  void watch(const std::filesystem::path& path_file, std::shared_ptr<Exchange> exchange);
  // Looks now.
  void hurry();
  // The agent's thread calls this whenever it wakes. A look that is due then costs no further
  // delay.
  void beat();

 private:
  struct Request {
    std::filesystem::path path_file;
    std::shared_ptr<Exchange> exchange;
  };

  void run();

  const std::filesystem::path folder_;
  const Descriptor alarm_;
  std::mutex mutex_;
  std::vector<Request> requests_;
  std::atomic<int64_t> looked_ns_ = INT64_MAX;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;  // Started with the first request.
};

}  // namespace laggard::paths
