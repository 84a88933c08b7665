// Signals to a supervising process, which looks at them between its other duties. Main thread only.
#pragma once

#include <chrono>
#include <csignal>
#include <functional>
#include <optional>
#include <vector>

namespace laggard::launch {

// While one exists, the signals that would end this process are noted instead.
class SignalCatcher {
 public:
  // Follows each signal that is noted, and each child's end, for whatever sleeps in an event loop.
  // By default it is ignored.
  static constexpr int kEcho = SIGURG;

  SignalCatcher();
  SignalCatcher(const SignalCatcher&) = delete;
  SignalCatcher& operator=(const SignalCatcher&) = delete;
  ~SignalCatcher();

  // From now on SIGTSTP is noted too, even if it was blocked.
  void note_suspensions();
  // Those since the last call.
  std::vector<int> take();
  // Whether there was any since then, or a child has ended.
  bool has_news() const;
};

// Sleeps until a SignalCatcher has news, `patience` is over, or one of `descriptors` can be read.
// Returns whether the first can. A negative descriptor is none.
bool sleep_until_news(std::optional<std::chrono::nanoseconds> patience = {},
                      const std::vector<int>& descriptors = {});

// Makes every signal wait, and returns a signalfd(2) that has them.
int queue_all_signals();
// During `wait`, signals act on this thread as they did before that.
void with_usual_signals(const std::function<void()>& wait);
// Lets one that waits have its default effect.
void suffer_pending(int number);

// Those that would end this process, and that a SignalCatcher does not note. They are meant for the
// application, like a batch system's warning. This lasts across exec.
void ignore_other_signals();

// Lasts across exec, so it also silences a handler that the next program sets.
void block_all_signals();

// Gives the signals back what they had before. For a forked child.
void stop_catching_signals();

}  // namespace laggard::launch
