// Keeps roles of this program running on this host, each as a process of its own. For one thread,
// which they do not outlive.
#pragma once

#include <chrono>
#include <filesystem>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "launch/process/process.h"

namespace laggard::launch {

struct Role {
  std::string name;  // For messages, such as "store 1".
  Arguments arguments;
  std::filesystem::path log;
  std::filesystem::path input = "/dev/null";
  std::string key = {};  // See keep_only().
  Priority priority = Priority::kUsual;
};

enum class Upkeep {
  kAlways,      // Restart a role however it ends.
  kUntilDone,   // Leave it down after a clean exit.
  kInBatchJob,  // The same, and keep signals from it, so that it exits only once the run has ended.
};

class Roles {
 public:
  explicit Roles(Upkeep upkeep) : upkeep_(upkeep) {}
  Roles(const Roles&) = delete;
  Roles& operator=(const Roles&) = delete;
  ~Roles() { kill_all(); }

  void start(Role role);
  // Starts and kills roles until these are running. One whose key is among them goes on, and gets
  // its new arguments when it next restarts. It never waits for one that it kills.
  void keep_only(std::vector<Role> roles);
  // Notices deaths, and restarts those that are due. Cheap when there are none.
  void tend();
  // Waits until they are gone.
  void kill_all();

  bool awaits_restart() const { return any_waiting_; }
  bool all_finished() const;
  bool all_are_gone() const { return members_.empty() && killed_.empty(); }
  // Which role dies again and again as soon as it starts, and why. Empty if none does.
  std::string failure() const;
  bool failing() const { return !failure().empty(); }

 private:
  using Clock = std::chrono::steady_clock;

  // With neither a process nor a time to restart, it has finished.
  struct Member {
    Role role;
    std::optional<Process> process = {};
    Clock::time_point started = {};
    std::optional<Clock::time_point> restart_at = {};
    unsigned quick_deaths = 0;
    std::string failure = {};
  };

  void launch(Member& member);
  // `hindrance` is why it could not even be started.
  void note_death(Member& member, Ending ending, const std::string& hindrance = {});

  Upkeep upkeep_;
  std::list<Member> members_;
  std::list<Process> killed_;
  bool any_waiting_ = false;
};

// The line of a log that most likely says why its writer failed: this program's last error, or else
// the last line.
std::string complaint_in(const std::filesystem::path& log);

}  // namespace laggard::launch
