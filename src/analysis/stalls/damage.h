// Notes the blocks that a search could not read, so that it can go on without them. Any thread may
// call it.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "model/error.h"

namespace laggard::analysis {

struct Damage {
  void attempt(size_t block, const auto& read) {
    try {
      read();
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      complaints.emplace(block, error.what());
    }
  }

  std::mutex mutex;
  std::map<size_t, std::string> complaints;  // By block.
};

}  // namespace laggard::analysis
