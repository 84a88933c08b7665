#include "launch/process/signals.h"

#include <poll.h>
#include <sys/signalfd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <map>
#include <utility>

namespace laggard::launch {
namespace {

constexpr std::array kNoted = {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2};

std::array<std::atomic<bool>, NSIG> pending;
std::atomic<bool> news;
std::map<int, struct sigaction> before;
std::optional<sigset_t> mask_before;

void note(int number) {
  pending[number] = true;
  news = true;
  raise(SignalCatcher::kEcho);
}

void start_catching(int number) {
  struct sigaction action = {};
  action.sa_handler = note;
  action.sa_flags = SA_RESTART;
  sigaction(number, &action, &before[number]);
}

}  // namespace

SignalCatcher::SignalCatcher() {
  for (const int number : kNoted) start_catching(number);
  if (before[SIGHUP].sa_handler == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // Under nohup.
  start_catching(SIGPIPE);  // A closed pipe for messages must not cost the trace.
  start_catching(SIGCHLD);  // If it were ignored, exit statuses would be lost.
}

SignalCatcher::~SignalCatcher() { stop_catching_signals(); }

void SignalCatcher::note_suspensions() {
  start_catching(SIGTSTP);
  sigset_t both;
  sigemptyset(&both);
  for (const int number : {SIGTSTP, kEcho}) sigaddset(&both, number);
  pthread_sigmask(SIG_UNBLOCK, &both, nullptr);
}

std::vector<int> SignalCatcher::take() {
  news = false;
  std::vector<int> caught;
  for (const int number : kNoted) {
    if (pending[number].exchange(false)) caught.push_back(number);
  }
  if (pending[SIGTSTP].exchange(false)) caught.push_back(SIGTSTP);
  return caught;
}

bool SignalCatcher::has_news() const { return news; }

bool sleep_until_news(std::optional<std::chrono::nanoseconds> patience,
                      const std::vector<int>& descriptors) {
  sigset_t all, usual;  // Blocked until it sleeps, so that none slips in after the look at `news`.
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &usual);
  if (news) patience.emplace();
  const auto [seconds, ns] = std::ldiv(patience ? patience->count() : 0, std::nano::den);
  const timespec timeout = {seconds, ns};
  std::vector<pollfd> waiting;
  waiting.reserve(descriptors.size());
  for (const int descriptor : descriptors) waiting.push_back({descriptor, POLLIN, 0});
  const int ready = ppoll(waiting.data(), waiting.size(), patience ? &timeout : nullptr, &usual);
  sigprocmask(SIG_SETMASK, &usual, nullptr);
  return ready > 0 && waiting.front().revents != 0;
}

int queue_all_signals() {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &mask_before.emplace());
  const struct sigaction usual = {};  // If it were ignored, exit statuses would be lost.
  sigaction(SIGCHLD, &usual, &before[SIGCHLD]);
  return signalfd(-1, &all, SFD_NONBLOCK | SFD_CLOEXEC);
}

void with_usual_signals(const std::function<void()>& wait) {
  sigset_t all;
  pthread_sigmask(SIG_SETMASK, mask_before ? &*mask_before : nullptr, &all);
  wait();
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
}

void suffer_pending(int number) {
  const struct sigaction usual = {};
  struct sigaction own = {};
  sigaction(number, &usual, &own);
  sigset_t one;
  sigemptyset(&one);
  sigaddset(&one, number);
  sigprocmask(SIG_UNBLOCK, &one, nullptr);
  sigprocmask(SIG_BLOCK, &one, nullptr);
  sigaction(number, &own, nullptr);
}

void ignore_other_signals() {
  // The kernel lets nobody ignore a true fault, nor the C library an abort.
  for (const int number : {SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGSYS, SIGALRM,
                           SIGSTKFLT, SIGXCPU, SIGXFSZ, SIGVTALRM, SIGPROF, SIGIO, SIGPWR}) {
    struct sigaction own = {};  // A sanitizer or a profiler may have a handler.
    if (sigaction(number, nullptr, &own) == 0 && own.sa_handler == SIG_DFL)
      std::signal(number, SIG_IGN);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) std::signal(number, SIG_IGN);
}

void block_all_signals() {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
}

void stop_catching_signals() {
  news = false;
  for (const auto& [number, action] : before) sigaction(number, &action, nullptr);
  if (const auto mask = std::exchange(mask_before, {})) sigprocmask(SIG_SETMASK, &*mask, nullptr);
}

}  // namespace laggard::launch
