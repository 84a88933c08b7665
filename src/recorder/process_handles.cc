#include "recorder/process_handles.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <system_error>
#include <thread>
#include <utility>

#include "recorder/kept_descriptor.h"
#include "recorder/library/clock.h"

namespace laggard {
namespace {

// An agent looks more often than this. If it did not, its thread may not have run either.
constexpr int64_t kLongestBetweenLooksNs = 3'000'000'000;
constexpr std::chrono::milliseconds kLongestWaitForThread(100);

// The first version of `pidfd_info` in linux/pidfd.h, which older headers lack.
struct HandleFacts {
  static constexpr uint64_t kExit = 1 << 3;

  uint64_t mask = kExit;
  uint64_t control_group = 0;
  uint32_t numbers[11] = {};
  int32_t wait_status = 0;
};
static_assert(sizeof(HandleFacts) == 64);

bool watch(const Descriptor& set, const Descriptor& handle, uint64_t place) {
  epoll_event end{.events = EPOLLIN | EPOLLONESHOT, .data = {.u64 = place}};
  return epoll_ctl(set.get(), EPOLL_CTL_ADD, handle.get(), &end) == 0;
}

}  // namespace

class ProcessHandles::EndTimer {
 public:
  EndTimer() {
    if (watch(ends_, stop_, kStop)) thread_ = std::thread([this] { serve(); });
  }
  ~EndTimer() {
    if (thread_.joinable() && eventfd_write(stop_.get(), 1) == 0) thread_.join();
  }

  // One that has ended already would be timed too late.
  void add(const Descriptor& handle, size_t place) {
    const std::scoped_lock lock(mutex_);
    pollfd ended{handle.get(), POLLIN, 0};
    if (thread_.joinable() && poll(&ended, 1, 0) == 0 && watch(ends_, handle, place))
      awaited_.insert(place);
  }

  // The thread has been woken by the same end, but may not yet have had a core.
  int64_t end_ns(size_t place) {
    std::unique_lock lock(mutex_);
    news_.wait_for(lock, kLongestWaitForThread, [&] { return !awaited_.contains(place); });
    return end_ns_[place];
  }

 private:
  static constexpr uint64_t kStop = UINT64_MAX;

  // A stop of this process interrupts the wait, as signal(7) says. Ends that are there by then have
  // no known time.
  void serve() {
    for (bool is_late = false;;) {
      epoll_event end{};
      const int found = epoll_wait(ends_.get(), &end, 1, is_late ? 0 : -1);
      if (found > 0 && end.data.u64 == kStop) return;
      if (found <= 0) {
        is_late = found < 0;
        continue;
      }
      const std::scoped_lock lock(mutex_);
      if (!is_late) end_ns_[end.data.u64] = clock_ns(CLOCK_MONOTONIC);
      awaited_.erase(end.data.u64);
      news_.notify_one();
    }
  }

  const Descriptor ends_{epoll_create1(EPOLL_CLOEXEC)};
  const Descriptor stop_{eventfd(0, EFD_CLOEXEC)};
  std::mutex mutex_;
  std::condition_variable news_;
  std::set<size_t> awaited_;
  std::map<size_t, int64_t> end_ns_;
  std::thread thread_;
};

ProcessHandles::ProcessHandles() = default;
ProcessHandles::~ProcessHandles() = default;

std::optional<size_t> ProcessHandles::add(int64_t pid) {
  // The call's number on x86-64 and aarch64 alike, which glibc 2.28's headers lack.
  constexpr int kPidfdOpen = 434;
  if (!ends_) ends_.emplace(epoll_create1(EPOLL_CLOEXEC));
  const Descriptor& handle = handles_.emplace_back(static_cast<int>(syscall(kPidfdOpen, pid, 0)));
  if (!can_keep_open(handle) || !watch(*ends_, handle, missed_since_ns_.size())) {
    handles_.pop_back();
    return std::nullopt;
  }
  missed_since_ns_.push_back(-1);
  return missed_since_ns_.size() - 1;
}

std::optional<int64_t> ProcessHandles::alive_ns(size_t place, int64_t now_ns) {
  constexpr int64_t kOneLookNs = 2'000'000;
  if (now_ns - asked_ns_ >= kOneLookNs) {
    const int64_t before_ns = std::exchange(asked_ns_, now_ns);
    for (epoll_event end{}; epoll_wait(ends_->get(), &end, 1, 0) > 0;)
      missed_since_ns_[end.data.u64] = before_ns;
  }
  return missed_since_ns_[place] >= 0 ? std::nullopt : std::optional(asked_ns_);
}

void ProcessHandles::time_end(size_t place) try {
  if (!timer_) timer_ = std::make_unique<EndTimer>();
  timer_->add(handles_[place], place);
} catch (const std::system_error&) {  // At the limit of threads, the last look must do.
}

int64_t ProcessHandles::last_moment_ns(size_t place) const {
  const int64_t end_ns = timer_ ? timer_->end_ns(place) : 0;
  return end_ns - missed_since_ns_[place] <= kLongestBetweenLooksNs ? end_ns : 0;
}

std::optional<int> ProcessHandles::wait_status(size_t place) const {
  HandleFacts facts;
  if (ioctl(handles_[place].get(), _IOWR(0xFF, 11, HandleFacts), &facts) != 0 ||
      (facts.mask & HandleFacts::kExit) == 0)
    return std::nullopt;
  return facts.wait_status;
}

// A witness looks twice a second.
void ProcessHandles::await_other_watcher(const std::function<bool()>& has_told) {
  constexpr int kMostNaps = 90;
  for (; naps_ < kMostNaps && !has_told(); ++naps_)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

}  // namespace laggard
