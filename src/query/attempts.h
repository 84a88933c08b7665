// Runs reads and notes why they failed, so that a reader can go on without what is damaged. Any
// thread may run one; the rest is for afterwards.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "format/log_source.h"
#include "model/error.h"

namespace laggard::query {

struct Attempts {
  // Returns whether it succeeded. An outage of the stores is no damage, and is thrown on.
  bool run(const auto& read, size_t block = 0) try {
    read();
    return true;
  } catch (const Error& error) {
    const bool is_outage = dynamic_cast<const format::Unanswered*>(&error) != nullptr;
    if (is_outage && !notes_outages) throw;
    const std::scoped_lock lock(mutex);
    met_outage |= is_outage;
    problems.emplace(block, error.what());
    return false;
  }
  // Empty if none failed.
  std::string problem() const { return problems.empty() ? "" : problems.begin()->second; }

  bool notes_outages = false;  // For a reader that keeps no result of a failure, and tries again.
  std::mutex mutex;
  bool met_outage = false;
  std::map<size_t, std::string> problems;  // The first of each block.
};

}  // namespace laggard::query
