#include "launch/process/signals.h"

#include <poll.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <map>

namespace laggard::launch {
namespace {

enum class Origin { kNone, kProcess, kTerminal };

constexpr std::array kPassedOn = {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2};

std::array<std::atomic<Origin>, NSIG> pending;
std::atomic<bool> news;
std::map<int, struct sigaction> before;

void note(int number, siginfo_t* signal, void*) {
  // A hang-up may go to the session's leader alone.
  const bool typed = signal->si_code == SI_KERNEL && number != SIGHUP;
  pending[number] = typed ? Origin::kTerminal : Origin::kProcess;
  news = true;
  raise(SignalCatcher::kEcho);
}

void start_catching(int number) {
  struct sigaction action = {};
  action.sa_sigaction = note;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(number, &action, &before[number]);
}

}  // namespace

SignalCatcher::SignalCatcher() {
  for (const int number : kPassedOn) start_catching(number);
  if (before[SIGHUP].sa_handler == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // Under nohup.
  start_catching(SIGPIPE);  // A closed pipe for messages must not cost the trace.
  start_catching(SIGCHLD);  // If it were ignored, exit statuses would be lost.
}

SignalCatcher::~SignalCatcher() { stop_catching_signals(); }

std::vector<SignalCatcher::Caught> SignalCatcher::take() {
  news = false;
  std::vector<Caught> caught;
  for (const int number : kPassedOn) {
    const Origin origin = pending[number].exchange(Origin::kNone);
    if (origin != Origin::kNone) caught.push_back({number, origin == Origin::kTerminal});
  }
  return caught;
}

bool SignalCatcher::has_news() const { return news; }

bool sleep_until_news(std::optional<std::chrono::nanoseconds> patience, int descriptor) {
  sigset_t all, usual;  // Blocked until it sleeps, so that none slips in after the look at `news`.
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, &usual);
  if (news) patience.emplace();
  const auto [seconds, ns] = std::ldiv(patience ? patience->count() : 0, std::nano::den);
  const timespec timeout = {seconds, ns};
  pollfd waiting = {.fd = descriptor, .events = POLLIN, .revents = 0};
  const int ready = ppoll(&waiting, 1, patience ? &timeout : nullptr, &usual);
  sigprocmask(SIG_SETMASK, &usual, nullptr);
  return ready > 0;
}

void block_all_signals() {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_SETMASK, &all, nullptr);
}

void stop_catching_signals() {
  news = false;
  for (const auto& [number, action] : before) sigaction(number, &action, nullptr);
}

}  // namespace laggard::launch
