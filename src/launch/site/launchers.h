// The commands that start `laggard host` on each host: the first, and those that are run later to
// revive a host whose processes were all killed, or never started. Main thread only.
#pragma once

#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "launch/process/memory_file.h"
#include "launch/protocol/timing.h"
#include "launch/site/site.h"

namespace laggard::launch {

class Launchers {
 public:
  // Gives one for at least those hosts, or on all if given none.
  using Launcher = std::function<HostLauncher(const Arguments& hosts)>;

  // Starts `host_command` on all hosts. Every launcher writes to `log`.
  Launchers(Launcher launcher, Arguments host_command, std::filesystem::path log);

  // Call it on every tick. `missed` is absent if no host is, and empty if nobody knows which. Tries
  // come ever more rarely, and are brought forward whenever `occasion` changes.
  void tend(const std::optional<Arguments>& missed, bool application_has_ended, size_t occasion,
            net::Time now);
  // Call it before that, with the hosts that are known to be missed. The pauses begin afresh for a
  // further one, and there is none if it has just been killed.
  void notice(const Arguments& missed, bool one_was_killed, net::Time now);
  // Starts the host command once more, after each of `launchers`. On each host the first to come
  // serves, and another only waits.
  void add(const std::vector<HostLauncher>& launchers);
  // The same for launchers that each have some of the hosts. One that fails is tried in halves.
  void add_parts(const std::vector<HostLauncher>& parts);
  const std::optional<Ending>& first_ending() { return first_.process.poll(); }
  bool all_have_ended();
  void terminate() const;

 private:
  struct Started {
    Started(const HostLauncher& launcher, const Arguments& command,
            const std::filesystem::path& log, bool is_part = false);

    bool has_ended() { return process.poll().has_value(); }

    const HostLauncher launcher;
    const bool is_part;
    const MemoryFile host_file;
    Process process;
  };

  void start_later(const HostLauncher& launcher, const Arguments& command, bool is_part = false);
  void halve_failed_parts();

  const Launcher launcher_;
  const Arguments command_;
  const std::filesystem::path log_;
  Started first_;
  std::list<Started> later_;
  std::optional<net::Time> next_try_at_;
  size_t halvings_ = 0;
  size_t occasion_ = 0;
  net::Time patience_ = kRevive;
  size_t tries_ = 0;                            // Since a further host was missed.
  std::map<std::string, net::Time> missed_at_;  // When each last was.
  net::Time hurried_at_ = net::kAtOnce;
  std::set<std::string> hurried_for_;  // Of late.
};

}  // namespace laggard::launch
