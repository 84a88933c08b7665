#include "agent/death_witness.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <optional>
#include <thread>

#include "recorder/library/descriptor.h"
#include "recorder/library/layout.h"
#include "recorder/ring.h"
#include "tree/timing.h"

namespace laggard::tree {
namespace {

// A thread times each death. This is only how soon the ring says so.
constexpr net::Time kPause = 500ms;

// On all hosts at once, since ranks that wait for each other pay once for delays that coincide.
void await_next_look() {
  std::this_thread::sleep_for(kPause -
                              std::chrono::system_clock::now().time_since_epoch() % kPause);
}

}  // namespace

void witness_deaths(const std::filesystem::path& rings, pid_t agent) {
  const std::unique_ptr<RingFinder> finder = watch_ring_folder(rings);
  std::vector<std::unique_ptr<Ring>> watched;
  std::optional<Descriptor> index;  // Of the witnesses without an agent, one has its lock.
  for (bool has_found = false;; await_next_look()) {
    for (auto& ring : finder->find_new()) watched.push_back(std::move(ring));
    has_found |= !watched.empty();
    std::erase_if(watched, [](const auto& ring) { return !ring->witness(); });
    if (has_found && watched.empty()) return;
    if (index || getppid() == agent) continue;
    index.emplace(open((rings / kIndexName).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    if (flock(index->get(), LOCK_EX | LOCK_NB) != 0) return;
  }
}

}  // namespace laggard::tree
