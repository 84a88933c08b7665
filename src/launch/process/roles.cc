#include "launch/process/roles.h"

#include <algorithm>
#include <csignal>
#include <fstream>

#include "launch/process/console.h"
#include "launch/process/signals.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto kQuickDeath = 2s;
constexpr unsigned kQuickDeathsWhenFailing = 5;
constexpr auto kFirstBackoff = 20ms;
constexpr unsigned kMaxDoublings = 7;
// The caller has other duties, even when thousands of agents have exited together.
constexpr unsigned kMaxRestartsAtOnce = 8;
// A clean exit usually means that the run has ended, which the caller is about to hear.
constexpr auto kDelayAfterCleanExit = 500ms;

}  // namespace

void Roles::start(Role role) { launch(members_.emplace_back(Member{std::move(role)})); }

void Roles::keep_only(std::vector<Role> roles) {
  std::erase_if(members_, [&](Member& member) {
    const auto same = std::ranges::find(roles, member.role.key, &Role::key);
    if (same != roles.end()) {
      member.role = std::move(*same);
      roles.erase(same);
      return false;
    }
    if (member.process) killed_.emplace_back(std::move(*member.process)).signal(SIGKILL);
    return true;
  });
  for (Role& role : roles) start(std::move(role));
}

void Roles::launch(Member& member) {
  const Role& role = member.role;
  member.started = Clock::now();
  member.restart_at.reset();
  const Arguments command = join({this_program()}, role.arguments);
  const auto play = [&] {
    // A batch system sends SIGTERM to every process of a job at once, long before it kills them.
    if (upkeep_ == Upkeep::kInBatchJob) block_all_signals();
    become(command, role.input, role.log);
  };
  try {
    member.process.emplace(Process::fork_helper(play, role.priority));
  } catch (const Error& error) {  // The host is out of processes or memory, perhaps only for now.
    note_death(member, {.code = 1}, error.what());
  }
}

void Roles::note_death(Member& member, Ending ending, const std::string& hindrance) {
  member.process.reset();
  if (ending.clean() && upkeep_ != Upkeep::kAlways) return;
  const Clock::time_point now = Clock::now();
  any_waiting_ = true;
  if (ending.clean()) {
    member.restart_at = now + kDelayAfterCleanExit;
    return;
  }
  member.quick_deaths = now - member.started < kQuickDeath ? member.quick_deaths + 1 : 0;
  member.restart_at = now + kFirstBackoff * (1U << std::min(member.quick_deaths, kMaxDoublings));
  if (member.quick_deaths <= 1) {
    member.failure.clear();
    hindrance.empty() ? say("{} {}; restarting it", member.role.name, ending.description())
                      : say("{} {}; trying again", member.role.name, hindrance);
  } else if (member.quick_deaths == kQuickDeathsWhenFailing) {
    member.failure = fmt::format("{} keeps failing: {}", member.role.name,
                                 hindrance.empty() ? complaint_in(member.role.log) : hindrance);
    say_line(member.failure);
  }
}

void Roles::tend() {
  std::erase_if(killed_, [](Process& process) { return process.poll().has_value(); });
  const bool deaths = any_child_has_ended();
  if (!deaths && !any_waiting_) return;
  any_waiting_ = false;
  const Clock::time_point now = Clock::now();
  unsigned restarts = 0;
  for (Member& member : members_) {
    if (deaths && member.process) {
      if (const std::optional<Ending> ending = member.process->poll()) note_death(member, *ending);
    } else if (member.restart_at && *member.restart_at <= now && ++restarts <= kMaxRestartsAtOnce) {
      launch(member);
    }
    any_waiting_ |= member.restart_at.has_value();
  }
}

void Roles::kill_all() {
  for (const Member& member : members_) {
    if (member.process) member.process->signal(SIGKILL);
  }
  members_.clear();
}

bool Roles::all_finished() const {
  return std::ranges::none_of(
      members_, [](const Member& member) { return member.process || member.restart_at; });
}

std::string Roles::failure() const {
  for (const Member& member : members_) {
    if (member.restart_at && !member.failure.empty()) return member.failure;
  }
  return {};
}

std::string complaint_in(const std::filesystem::path& log) {
  constexpr std::string_view kOwn = "laggard: ";
  std::ifstream file(log);
  std::string own;
  std::string last;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(kOwn)) own = line.substr(kOwn.size());
    if (line.find_first_not_of(" -") != std::string::npos) last = line;
  }
  return printable(own.empty() ? last : own);
}

}  // namespace laggard::launch
