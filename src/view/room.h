// Bytes that requests take turns at, so that memory does not grow with the number of them.
// Callable from several threads at once.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <memory>
#include <mutex>

namespace laggard::view {

class Room {
 public:
  explicit Room(size_t most_bytes) : most_bytes_(most_bytes) {}

  // Waits until the bytes are free, or all are. They are taken while the result or a copy lasts,
  // and the room must outlive those.
  std::shared_ptr<void> take(size_t bytes) {
    {
      std::unique_lock lock(mutex_);
      freed_.wait(lock, [&] { return taken_ == 0 || taken_ + bytes <= most_bytes_; });
      taken_ += bytes;
    }
    return {nullptr, [this, bytes](void*) {
              const std::scoped_lock lock(mutex_);
              taken_ -= bytes;
              freed_.notify_all();
            }};
  }

 private:
  const size_t most_bytes_;
  std::mutex mutex_;
  std::condition_variable freed_;
  size_t taken_ = 0;
};

}  // namespace laggard::view
