#include "recorder/thread_times.h"

#include <fcntl.h>

#include <cstdlib>

#include "recorder/kept_descriptor.h"

namespace laggard {

std::optional<ThreadTimes> ThreadTimesFile::read() {
  const bool was_kept = kept_ != nullptr;
  if (!was_kept) kept_ = std::make_unique<Descriptor>(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  char text[80] = {};
  const bool is_read = pread(kept_->get(), text, sizeof text - 1, 0) > 0;
  if (!is_read || !(was_kept || can_keep_open(*kept_))) kept_.reset();

  ThreadTimes times;
  char* rest = text;
  for (int64_t* count : {&times.running_ns, &times.runnable_ns, &times.slices}) {
    *count = std::strtoll(rest, &rest, 10);
  }
  return times.slices > 0 ? std::optional(times) : std::nullopt;
}

}  // namespace laggard
