// The latest state of the run that is being viewed. A run on stores is followed by a thread of its
// own, whether or not a page is open, so that all of it is at hand when the stores go away.
// Callable from several threads at once.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "query/trace.h"

namespace laggard::view {

// What the cluster says of a run that has not ended.
struct Pulse {
  bool recording = false;  // Something is still saving it.
  std::vector<Whereabouts> whereabouts{};
};

using TakePulse = std::function<Pulse()>;

struct RunState {
  query::Trace trace;
  bool may_grow = false;
  Pulse pulse{};
  std::string advice{};  // What to do about a run that nothing is saving.
};

class Watch {
 public:
  // `take_pulse` is empty for a file. Otherwise the trace's source should be a KeptLog.
  Watch(query::Trace trace, TakePulse take_pulse);

  std::shared_ptr<const RunState> state() const;

 private:
  void follow(const std::stop_token& stop);
  void refresh();
  // Reads the next block through the source, which keeps it. Returns whether it could.
  bool keep_block(const query::Trace& trace);

  const TakePulse take_pulse_;
  mutable std::mutex mutex_;
  std::shared_ptr<const RunState> state_;
  size_t kept_blocks_ = 0;  // The follower's own.
  std::jthread follower_;
};

}  // namespace laggard::view
