#include "launch/site/launchers.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <utility>

#include "launch/process/console.h"
#include "model/error.h"

namespace laggard::launch {
namespace {

constexpr size_t kManyLaunchers = 8;
// Slurm allows a job only so many steps, 40,000 by default, and a script may need most of them.
constexpr size_t kManyTries = 32;
// Hosts may be killed one after another.
constexpr net::Time kBetweenHurries = 1s;

Arguments words_of(const HostLauncher& launcher, const MemoryFile& host_file,
                   const Arguments& command) {
  Arguments words = launcher.words;
  if (!launcher.hosts.empty())
    std::ranges::replace(words, HostLauncher::kHostFile, host_file.path_for_others().string());
  return join(join(words, command), {"--start", std::to_string(std::random_device()())});
}

}  // namespace

Launchers::Started::Started(const HostLauncher& launcher, const Arguments& command,
                            const std::filesystem::path& log, bool is_part)
    : launcher(launcher),
      is_part(is_part),
      host_file(fmt::format("{}\n", fmt::join(launcher.hosts, "\n"))),
      process(Process::start_detached(words_of(launcher, host_file, command), "/dev/null", log)) {}

Launchers::Launchers(Launcher launcher, Arguments host_command, std::filesystem::path log)
    : launcher_(std::move(launcher)),
      command_(std::move(host_command)),
      log_(std::move(log)),
      first_(launcher_({}), command_, log_) {}

void Launchers::tend(const std::optional<Arguments>& missed, bool application_has_ended,
                     size_t occasion, net::Time now) {
  halve_failed_parts();
  const bool is_new = std::exchange(occasion_, occasion) != occasion;
  if (!missed) {
    tries_ = 0;
    return next_try_at_.reset();
  }
  // Launchers that hang on a dead host must not pile up with a script's launches.
  const bool may_try_more =
      later_.size() < kManyLaunchers && (tries_ < kManyTries || application_has_ended);
  if (!next_try_at_ || (is_new && may_try_more)) {
    patience_ = kRevive;
    next_try_at_ = std::min(next_try_at_.value_or(net::kNoDeadline), now + patience_);
  }
  if (now < *next_try_at_) return;
  ++tries_;
  patience_ = std::min(2 * patience_, kRarestRevival);
  next_try_at_ = now + patience_;
  HostLauncher launcher = launcher_(*missed);
  if (launcher.later_words != nullptr)
    launcher.words = launcher.later_words(duration_cast<std::chrono::seconds>(patience_));
  Arguments command = join(command_, {"--revive"});
  if (!application_has_ended) command.emplace_back("--anew");
  start_later(launcher, command);
}

// A dead host is not wanted during every launch, so it is remembered for a while.
void Launchers::notice(const Arguments& missed, bool one_was_killed, net::Time now) {
  std::erase_if(missed_at_, [&](const auto& entry) { return now - entry.second > kVacancy; });
  if (now >= hurried_at_ + kVacancy) hurried_for_.clear();
  const auto is_further = [&](const std::string& host) { return !hurried_for_.contains(host); };
  const bool is_urgent = one_was_killed && now >= hurried_at_ + kBetweenHurries &&
                         std::ranges::any_of(missed, is_further);
  if (is_urgent) hurried_for_.insert(missed.begin(), missed.end());
  bool is_news = is_urgent;
  for (const std::string& host : missed) is_news |= missed_at_.insert_or_assign(host, now).second;
  if (!is_news) return;
  if (is_urgent) hurried_at_ = now;
  tries_ = 0;
  patience_ = kRevive;
  next_try_at_ = std::min(next_try_at_.value_or(net::kNoDeadline), is_urgent ? now : now + kRevive);
}

void Launchers::add(const std::vector<HostLauncher>& launchers) {
  for (const HostLauncher& launcher : launchers) start_later(launcher, command_);
}

void Launchers::add_parts(const std::vector<HostLauncher>& parts) {
  for (const HostLauncher& part : parts) start_later(part, command_, /*is_part=*/true);
}

// It also forgets all others that have ended. A fault that all hosts share must not start
// thousands.
void Launchers::halve_failed_parts() {
  constexpr size_t kMostHalvings = 64;
  std::vector<HostLauncher> halves;
  std::erase_if(later_, [&](Started& started) {
    if (!started.has_ended()) return false;
    const Arguments &words = started.launcher.words, &hosts = started.launcher.hosts;
    if (started.is_part && hosts.size() > 1 && !started.process.wait().clean() &&
        ++halvings_ <= kMostHalvings) {
      const auto middle = hosts.begin() + std::ssize(hosts) / 2;
      halves.push_back({words, {hosts.begin(), middle}});
      halves.push_back({words, {middle, hosts.end()}});
    }
    return true;
  });
  add_parts(halves);
}

void Launchers::start_later(const HostLauncher& launcher, const Arguments& command, bool is_part) {
  try {
    later_.emplace_back(launcher, command, log_, is_part);
  } catch (const Error& error) {
    say("{}", error.what());
  }
}

bool Launchers::all_have_ended() {
  return first_ending() && std::ranges::all_of(later_, &Started::has_ended);
}

void Launchers::terminate() const {
  first_.process.signal(SIGTERM);
  for (const Started& launcher : later_) launcher.process.signal(SIGTERM);
}

}  // namespace laggard::launch
