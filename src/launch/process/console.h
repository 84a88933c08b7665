// Messages and progress on standard error. One thread at a time.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>
#include <string_view>
#include <utility>

namespace laggard::launch {

void say_line(std::string_view text);

template <typename... Args>
void say(fmt::format_string<Args...> text, Args&&... args) {
  say_line(fmt::format(text, std::forward<Args>(args)...));
}

// On a terminal, one line that is rewritten and at last erased. Elsewhere, a line now and then.
// Short work shows nothing.
class Progress {
 public:
  Progress(std::string_view verb, uint64_t total_steps);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  // It never goes back, although a new root knows of no steps at first.
  void update(uint64_t steps);

 private:
  using Clock = std::chrono::steady_clock;

  std::string_view verb_;
  uint64_t total_steps_;
  uint64_t steps_ = 0;
  bool terminal_;
  Clock::time_point start_ = Clock::now();
  Clock::time_point shown_ = start_;
};

}  // namespace laggard::launch
