// Runs reads and notes why they failed, so that a reader can go on without what is damaged. Any
// thread may run one; the rest is for afterwards.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "model/error.h"

namespace laggard::query {

struct Attempts {
  // Returns whether it succeeded.
  bool run(const auto& read, size_t block = 0) try {
    read();
    return true;
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex);
    problems.emplace(block, error.what());
    return false;
  }
  // Empty if none failed.
  std::string problem() const { return problems.empty() ? "" : problems.begin()->second; }

  std::mutex mutex;
  std::map<size_t, std::string> problems;  // The first of each block.
};

}  // namespace laggard::query
