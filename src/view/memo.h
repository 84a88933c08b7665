// The last result of a slow piece of work, which is done again only when its inputs change.
// Callable from several threads at once; they take turns.
#pragma once

#include <malloc.h>

#include <memory>
#include <mutex>

namespace laggard::view {

// Each such work takes hundreds of megabytes, so the process does one at a time.
inline std::mutex slow_work_mutex;

template <typename Inputs, typename Value>
class Memo {
 public:
  template <typename Make>
  std::shared_ptr<const Value> get(const Inputs& inputs, Make make) {
    const std::scoped_lock lock(mutex_);
    if (!value_ || inputs != inputs_) {
      const std::scoped_lock turn(slow_work_mutex);
      value_ = std::make_shared<const Value>(make());
      inputs_ = inputs;
      malloc_trim(0);  // The work took far more memory than its result, and the server lives on.
    }
    return value_;
  }

 private:
  std::mutex mutex_;
  Inputs inputs_{};
  std::shared_ptr<const Value> value_;
};

}  // namespace laggard::view
