#include "net/workers.h"

#include <system_error>
#include <utility>

namespace laggard::net {

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  news_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void Workers::add(std::function<void()> work, std::function<void()> done) {
  if (most_threads_ == 0) {
    work();
    return done();
  }
  std::unique_lock lock(mutex_);
  queue_.push_back({std::move(work), std::move(done)});
  const bool has_idle_thread = ++unfinished_ <= threads_.size();
  lock.unlock();  // Or the thread would wake only to sleep on it.
  news_.notify_one();
  if (has_idle_thread || threads_.size() == most_threads_) return;
  try {
    threads_.emplace_back([this] { serve(); });
  } catch (const std::system_error&) {  // At the limit, the threads that it has do all the work.
    if (threads_.empty()) throw;
  }
}

void Workers::serve() {
  std::unique_lock lock(mutex_);
  for (;;) {
    news_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    Job job = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(job.work, nullptr)();
    lock.lock();
    --unfinished_;
    job.done();
  }
}

}  // namespace laggard::net
