#include "launch/alert_command.h"

#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "launch/process/console.h"
#include "model/error.h"
#include "model/text.h"
#include "net/standstill.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

// The commands run in order, unless one takes longer than this.
constexpr auto kTurn = 2s;
// When so many hang, the oldest is killed.
constexpr size_t kMostRunning = 16;
constexpr size_t kMostOutputBytes = 4096;

// In a child process. The command gets none of what the coordinator has changed for itself. Its
// output is cut short here, so that it can fill neither a disk nor the pipe to `laggard run`.
[[noreturn]] void run_shell(const std::string& command, const std::string& input,
                            mode_t file_mask) {
  const MemoryFile file(input);
  dup2(file.number(), STDIN_FILENO);
  umask(file_mask);
  for (int number = 1; number <= SIGRTMAX; ++number) std::signal(number, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  // NOLINTNEXTLINE(cert-env33-c): a shell is what the user has asked for.
  FILE* const output = popen(("exec 2>&1; " + command).c_str(), "r");
  if (!output) _exit(1);
  size_t bytes = 0;
  for (int byte = 0; (byte = std::fgetc(output)) != EOF;) {
    if (++bytes <= kMostOutputBytes) dprintf(STDOUT_FILENO, "%c", byte);
  }
  const int status = pclose(output);
  _exit(WIFEXITED(status) ? WEXITSTATUS(status)
                          : Ending{.signal = WTERMSIG(status)}.shell_status());
}

}  // namespace

void AlertCommand::add(const std::string& json) {
  if (command_.empty()) return;
  waiting_.push_back(json + '\n');
  tend();
}

void AlertCommand::advance(bool is_last_chance) {
  std::erase_if(running_, [](Running& one) {
    const std::optional<Ending>& ending = one.process.poll();
    if (!ending) return false;
    std::istringstream output(one.output.read_from(0));
    for (std::string line; std::getline(output, line);) say("--on-alert: {}", printable(line));
    if (!ending->clean()) say("the command of --on-alert {}", ending->description());
    return true;
  });
  const auto now = std::chrono::steady_clock::now();
  while (!waiting_.empty() && (running_.empty() || now - started_at_ >= kTurn || is_last_chance)) {
    if (running_.size() >= kMostRunning) kill(-running_.front().process.id(), SIGKILL);
    try {
      const net::Standstill standstill;
      running_.emplace_back([&] { run_shell(command_, waiting_.front(), file_mask_); });
    } catch (const Error& error) {
      say("the command of --on-alert was not run: {}", error.what());
    }
    waiting_.pop_front();
    started_at_ = now;
  }
  if (!is_last_chance) return;
  for (Running& one : running_) one.process.let_go();
}

}  // namespace laggard::launch
