// Threads for an event loop's offloaded work. One starts only when there is work and no idle
// thread, since a user's limit on processes counts threads. For the loop's thread.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace laggard::net {

class Workers {
 public:
  using PostToLoop = std::function<void(std::function<void()>)>;  // From any thread.

  // With none, add() does the work itself, which for tiny jobs is quicker than waking a thread.
  // `post` may be null if no work needs a Standstill.
  Workers(unsigned most_threads, PostToLoop post);
  // Waits for the work that has begun, and drops the rest.
  ~Workers();

  // `done` is called on the same thread as `work`, which by then counts as idle.
  void add(std::function<void()> work, std::function<void()> done);

 private:
  friend class Standstill;

  struct Job {
    std::function<void()> work;
    std::function<void()> done;
  };

  void serve();

  const unsigned most_threads_;
  const PostToLoop post_;
  std::vector<std::thread> threads_;
  std::mutex mutex_;
  std::condition_variable news_;
  std::deque<Job> queue_;
  size_t unfinished_ = 0;
  std::atomic<bool> stopping_ = false;
};

}  // namespace laggard::net
