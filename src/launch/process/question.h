// A command that is run for what it prints. Use it from one thread.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "launch/process/memory_file.h"
#include "launch/process/process.h"

namespace laggard::launch {

class Question {
 public:
  // It is killed after `patience`. Throws Error if it cannot be started.
  Question(const Arguments& command, std::chrono::seconds patience);
  // Kills all that it has started, unless it is over.
  ~Question();

  bool is_over() { return process_.poll().has_value(); }
  // Waits for it. Empty if it fails.
  std::string answer() { return process_.wait().clean() ? output_.read_from(0) : ""; }

 private:
  const MemoryFile output_;
  Process process_;
};

// The answer, or nothing if it cannot be started.
std::string output_of(const Arguments& command,
                      std::chrono::seconds patience = std::chrono::seconds(5));
// The same, but none at all if it is not over in `first` and `can_do_without` then says so.
std::optional<std::string> output_if_needed(const Arguments& command, std::chrono::seconds first,
                                            std::chrono::seconds patience,
                                            const std::function<bool()>& can_do_without);

}  // namespace laggard::launch
