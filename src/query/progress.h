// How far a reader's long loops have come, for a program that shows it. Callable from any thread.
#pragma once

#include <atomic>
#include <cstddef>
#include <string>
#include <string_view>

namespace laggard::query {

// One loop, for as long as it runs.
class Progress {
 public:
  // `doing` is a literal, such as "Reading the lists".
  Progress(std::string_view doing, size_t count);
  ~Progress();
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;

  void advance(size_t count = 1) { done_ += count; }

  // Of the loop that began first: "Reading the lists: 40%". Empty if none runs.
  static std::string text();

 private:
  std::string_view doing_;
  size_t count_;
  std::atomic<size_t> done_ = 0;
};

}  // namespace laggard::query
