// For a fork whose child goes on without exec. The child inherits every lock as it is, so one that
// another thread holds is never released: that of a static's initialization, of the unwinder, or of
// an allocator that does not prepare for forks. Any thread.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>

namespace laggard::net {

// While it lasts, no other offloaded work of this process runs, and neither does the loop that
// offloaded the caller's. Work may be stuck in a disk, so it waits for that only with `patience`.
class Standstill {
 public:
  explicit Standstill(std::chrono::milliseconds patience = std::chrono::seconds(1));
  Standstill(const Standstill&) = delete;
  ~Standstill();

 private:
  enum class Loop { kAsked, kStill, kFree };

  std::shared_ptr<std::atomic<Loop>> loop_;  // Null unless the caller is offloaded work.
};

}  // namespace laggard::net
