// While it lasts, a terminal's last line shows how far a reader has come, once that has taken two
// seconds. Nothing is shown unless standard error is a terminal.
#pragma once

#include <condition_variable>
#include <mutex>
#include <string_view>
#include <thread>

namespace laggard::cli {

class ProgressLine {
 public:
  // `doing` is shown while no loop tells of itself.
  explicit ProgressLine(std::string_view doing);
  // Wipes the line.
  ~ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ProgressLine& operator=(const ProgressLine&) = delete;

  // Prints whole lines on standard error, above it.
  void print(std::string_view text);

 private:
  void show(std::string_view doing);
  void wipe();

  std::mutex mutex_;  // Guards the next three, and the terminal.
  std::condition_variable ending_;
  bool has_ended_ = false;
  bool is_shown_ = false;
  std::thread thread_;
};

// What `work` gives, with such a line meanwhile.
auto with_progress(std::string_view doing, const auto& work) {
  const ProgressLine line(doing);
  return work();
}

}  // namespace laggard::cli
