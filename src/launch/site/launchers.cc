#include "launch/site/launchers.h"

#include <csignal>
#include <utility>

#include "launch/process/console.h"
#include "model/error.h"

namespace laggard::launch {

Launchers::Launchers(Launcher launcher, Arguments host_command, std::filesystem::path log)
    : launcher_(std::move(launcher)),
      command_(std::move(host_command)),
      log_(std::move(log)),
      first_(Process::start_detached(join(launcher_({}), command_), "/dev/null", log_)) {}

void Launchers::tend(const Arguments& missed_hosts, net::Time now) {
  std::erase_if(later_, [](Process& launcher) { return launcher.poll().has_value(); });
  if (missed_hosts.empty()) {
    missed_since_.reset();
    patience_ = kRevive;
    return;
  }
  if (!missed_since_) missed_since_ = now;
  if (now - *missed_since_ < patience_) return;
  patience_ *= 3;
  start_later(join(join(launcher_(missed_hosts), command_), {"--revive"}));
}

void Launchers::add(const std::vector<Arguments>& launchers) {
  for (const Arguments& launcher : launchers) start_later(join(launcher, command_));
}

void Launchers::start_later(const Arguments& command) {
  try {
    later_.push_back(Process::start_detached(command, "/dev/null", log_));
  } catch (const Error& error) {
    say("{}", error.what());
  }
}

bool Launchers::all_have_ended() {
  tend({}, {});
  return first_.poll() && later_.empty();
}

void Launchers::terminate() const {
  first_.signal(SIGTERM);
  for (const Process& launcher : later_) launcher.signal(SIGTERM);
}

}  // namespace laggard::launch
