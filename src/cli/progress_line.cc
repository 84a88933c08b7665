#include "cli/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <utility>

#include "query/progress.h"

namespace laggard::cli {
namespace {

constexpr std::chrono::seconds kPatience{2};
constexpr std::chrono::milliseconds kPeriod{250};
constexpr const char* kWipe = "\r\033[K";

}  // namespace

ProgressLine::ProgressLine(std::string_view doing) {
  if (isatty(STDERR_FILENO) != 0) thread_ = std::thread([this, doing] { show(doing); });
}

ProgressLine::~ProgressLine() {
  {
    const std::scoped_lock lock(mutex_);
    has_ended_ = true;
    wipe();
  }
  ending_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void ProgressLine::print(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  wipe();
  std::fwrite(text.data(), 1, text.size(), stderr);
}

void ProgressLine::show(std::string_view doing) {
  const auto start = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  for (auto next = start + kPatience;
       !ending_.wait_until(lock, next, [&] { return has_ended_; });) {
    const auto now = std::chrono::steady_clock::now();
    next = now + kPeriod;
    // A job in the background must not write over the shell's prompt.
    if (const pid_t front = tcgetpgrp(STDERR_FILENO); front > 0 && front != getpgrp()) continue;
    const std::string loop = query::Progress::text();
    std::fputs(fmt::format("{}{} ({} s)", kWipe, loop.empty() ? doing : loop,
                           std::chrono::floor<std::chrono::seconds>(now - start).count())
                   .c_str(),
               stderr);
    is_shown_ = true;
  }
}

void ProgressLine::wipe() {
  if (std::exchange(is_shown_, false)) std::fputs(kWipe, stderr);
}

}  // namespace laggard::cli
