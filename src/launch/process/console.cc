#include "launch/process/console.h"

#include <unistd.h>

#include <algorithm>
#include <string>

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

bool progress_is_showing = false;

// Unlike fmt::print, it does not throw when nobody is listening.
void replace_progress(std::string_view text) {
  const std::string out = fmt::format("{}{}", progress_is_showing ? "\r\033[K" : "", text);
  progress_is_showing = !text.empty() && !text.ends_with('\n');
  std::fputs(out.c_str(), stderr);
}

}  // namespace

void say_line(std::string_view text) { replace_progress(fmt::format("laggard: {}\n", text)); }

Progress::Progress(std::string_view verb, uint64_t total_steps)
    : verb_(verb), total_steps_(total_steps), terminal_(isatty(STDERR_FILENO) == 1) {}

Progress::~Progress() { replace_progress(""); }

void Progress::update(uint64_t steps) {
  steps = steps_ = std::max(steps_, steps);
  const Clock::time_point now = Clock::now();
  if (now - shown_ < (terminal_ ? 500ms : 10s)) return;
  shown_ = now;
  const double seconds = std::chrono::duration<double>(now - start_).count();
  std::string text =
      fmt::format("{} {} of {} steps in {:.0f} s", verb_, steps, total_steps_, seconds);
  if (steps > 0 && steps < total_steps_) {
    text += fmt::format(", about {:.0f} s to go",
                        seconds * static_cast<double>(total_steps_ - steps) / steps);
  }
  terminal_ ? replace_progress(text) : say_line(text);
}

}  // namespace laggard::launch
