// The latest state of the run that is being viewed. A run on stores is followed by a thread of its
// own, whether or not a page is open, so that all of it is at hand when the stores go away.
// Its aggregators are asked only while a page is open. Callable from several threads at once.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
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

// What is needed of a run on stores besides its records.
struct Live {
  std::function<Pulse()> take_pulse;
  // What to do now that nothing is saving it.
  std::function<std::string(bool stores_answer)> advise;
  // The stores are asked for news this often, and the pulse is taken as often while someone looks.
  std::chrono::milliseconds poll_every{2000};
};

struct RunState {
  query::Trace trace;
  bool may_grow = false;
  Pulse pulse{};
  std::string advice{};
  std::vector<std::string> damage{};  // Of a file, once it is checked.
};

class Watch {
 public:
  // `live` is empty for a file. Otherwise the trace's source should be a KeptLog.
  Watch(query::Trace trace, std::optional<Live> live);

  std::shared_ptr<const RunState> state() const;
  void note_a_look() { looked_at_ = true; }
  // Reads all of a file, and adds its damage to the state. A run on stores has other copies.
  void check();

 private:
  void follow(const std::stop_token& stop);
  void refresh(bool with_pulse);
  void publish(RunState next);
  // Reads the next block through the source, which keeps it. Returns whether it could.
  bool keep_block(const query::Trace& trace);

  const std::optional<Live> live_;
  std::atomic<bool> looked_at_ = false;  // Since the last pulse.
  mutable std::mutex mutex_;
  std::shared_ptr<const RunState> state_;
  size_t kept_blocks_ = 0;  // The follower's own.
  std::jthread follower_;
};

}  // namespace laggard::view
