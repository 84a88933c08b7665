// The agent's thread that watches the processes of its host and names their meters. Reading a
// large library's symbols can take a second, for which the agent's own thread must not stop. Any
// thread.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "paths/naming.h"

namespace laggard::paths {

// What passes between one process's ring and the namer.
struct Exchange {
  std::mutex mutex;
  OwnRegions own_regions = std::make_shared<std::vector<Region>>();
  bool ended = false;
  std::shared_ptr<const Naming> naming;  // Null at first.
};

class Namer {
 public:
  Namer() = default;
  ~Namer();

  // Watches until the exchange says that the process has ended.
  void watch(const std::filesystem::path& path_file, std::shared_ptr<Exchange> exchange);
  // Looks now, and not on the next beat.
  void hurry();

 private:
  struct Request {
    std::filesystem::path path_file;
    std::shared_ptr<Exchange> exchange;
  };

  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Request> requests_;
  bool hurried_ = false;
  bool stopping_ = false;
  std::thread thread_;  // Started with the first request.
};

}  // namespace laggard::paths
