#include "net/workers.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "net/standstill.h"

namespace laggard::net {
namespace {

// A loop waits for no disk, so one that is late is running, and most likely to hold a lock.
constexpr std::chrono::seconds kLongestTurn(10);

// Of the whole process: jobs that are not over, and threads that are starting. Jobs that wait for a
// busy thread are left out, since that thread may be the one that wants the standstill.
std::atomic<int64_t> in_motion = 0;
thread_local const Workers* own_workers = nullptr;  // Null unless they can post to a loop.

// Unlike a wait for a condition, it takes no lock.
void nap() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }

void nap_until(const auto& is_over, std::chrono::milliseconds patience) {
  const auto deadline = std::chrono::steady_clock::now() + patience;
  while (!is_over() && std::chrono::steady_clock::now() < deadline) nap();
}

}  // namespace

Standstill::Standstill(std::chrono::milliseconds patience) {
  // Work that awaits its own turn of the loop is still too.
  const int own = own_workers ? 1 : 0;
  if (own_workers) {
    loop_ = std::make_shared<std::atomic<Loop>>(Loop::kAsked);
    own_workers->post_([loop = loop_] {
      Loop asked = Loop::kAsked;
      loop->compare_exchange_strong(asked, Loop::kStill);
      while (*loop == Loop::kStill) nap();
    });
    in_motion -= own;
    nap_until([&] { return *loop_ == Loop::kStill || own_workers->stopping_; }, kLongestTurn);
  }
  nap_until([] { return in_motion == 0; }, patience);
  in_motion += own;
}

Standstill::~Standstill() {
  if (loop_) *loop_ = Loop::kFree;
}

Workers::Workers(unsigned most_threads, PostToLoop post)
    : most_threads_(most_threads), post_(std::move(post)) {}

Workers::~Workers() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  news_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  in_motion -= std::min<int64_t>(std::ssize(queue_), most_threads_);
}

void Workers::add(std::function<void()> work, std::function<void()> done) {
  if (most_threads_ == 0) {
    work();
    return done();
  }
  std::unique_lock lock(mutex_);
  queue_.push_back({std::move(work), std::move(done)});
  if (unfinished_ < most_threads_) ++in_motion;
  const bool has_idle_thread = ++unfinished_ <= threads_.size();
  lock.unlock();  // Or the thread would wake only to sleep on it.
  news_.notify_one();
  if (has_idle_thread || threads_.size() == most_threads_) return;
  ++in_motion;
  try {
    threads_.emplace_back([this] { serve(); });
  } catch (const std::system_error&) {  // At the limit, the threads that it has do all the work.
    --in_motion;
    if (threads_.empty()) throw;
  }
}

void Workers::serve() {
  if (post_) own_workers = this;
  std::unique_lock lock(mutex_);
  for (bool has_next = false;;) {
    // The start of this thread, or its last job, which has freed all by now.
    if (!has_next) --in_motion;
    news_.wait(lock, [this] { return stopping_ || !queue_.empty(); });
    if (stopping_) return;
    Job job = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    std::exchange(job.work, nullptr)();
    lock.lock();
    has_next = unfinished_-- > most_threads_;
    job.done();
  }
}

}  // namespace laggard::net
