#include "query/progress.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <vector>

namespace laggard::query {
namespace {

struct Running {
  std::mutex mutex;
  std::vector<const Progress*> loops;
};

// It is never destroyed, since a thread may still be in a loop when the program ends.
Running& running() {
  static auto* const all = new Running;
  return *all;
}

}  // namespace

Progress::Progress(std::string_view doing, size_t count) : doing_(doing), count_(count) {
  const std::scoped_lock lock(running().mutex);
  running().loops.push_back(this);
}

Progress::~Progress() {
  const std::scoped_lock lock(running().mutex);
  std::erase(running().loops, this);
}

std::string Progress::text() {
  const std::scoped_lock lock(running().mutex);
  if (running().loops.empty()) return "";
  const Progress& first = *running().loops[0];
  return fmt::format("{}: {}%", first.doing_,
                     100 * first.done_ / std::max<size_t>(first.count_, 1));
}

}  // namespace laggard::query
