// A child process. Use it from one thread: Linux ties a child to the thread that made it.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "launch/process/shell_words.h"
#include "recorder/library/descriptor.h"

namespace laggard::launch {

// One that gives way gets a busy core only after the helpers that do not.
enum class Priority { kUsual, kGivesWay };

struct Ending {
  int code = 0;
  int signal = 0;  // If not zero, what killed it.

  bool clean() const { return code == 0 && signal == 0; }
  int shell_status() const { return signal != 0 ? 128 + signal : code; }
  std::string description() const;
};

using Variables = std::map<std::string, std::string>;

class Process {
 public:
  // Helpers get no signals from the terminal, and are killed when this process dies in any way.
  // It runs `work` in a copy of this process. An exception is shown, and gives status 1.
  static Process fork_helper(const std::function<void()>& work,
                             Priority priority = Priority::kUsual);
  // Like a helper that calls become(), but it outlives this process if that is killed.
  static Process start_detached(const Arguments& command, const std::filesystem::path& input,
                                const std::filesystem::path& log);
  // Likewise, but it has none of this process's descriptors, and writes its messages to `messages`,
  // or to nowhere if that is negative. Its standard output is added to `output`. Only its user can
  // read what it makes.
  static Process fork_detached(const std::function<void()>& work, int messages = -1,
                               const std::filesystem::path& output = "/dev/null");
  // A helper that stays in this process's group, and keeps its mask of signals. Of its descriptors
  // it has only `output`, as its standard output.
  static Process fork_deaf(const std::function<void()>& work, int output);
  // The user's command outlives it too, and shares the terminal and all descriptors.
  static Process start_application(const Arguments& command, const Variables& variables);

  Process(Process&& other) noexcept;
  Process& operator=(Process&&) = delete;
  // Kills it and waits, unless it has ended.
  ~Process();

  // Empty while it runs.
  const std::optional<Ending>& poll();
  const Ending& wait();
  // Does nothing once it has ended.
  void signal(int number) const;
  // It is neither killed nor waited for, as if it had ended.
  void let_go() { ending_ = Ending{}; }
  pid_t id() const { return id_; }

 private:
  friend class HeldApplication;

  explicit Process(pid_t id) : id_(id) {}
  void reap(int flags);

  pid_t id_;
  std::optional<Ending> ending_;
};

// Process::start_application, in two parts. Unless it is released, it ends without running
// anything.
class HeldApplication {
 public:
  HeldApplication(const Arguments& command, const Variables& variables);
  pid_t id() const { return process_->id(); }
  Process release();

 private:
  std::optional<Descriptor> gate_;
  std::optional<Process> process_;
};

// Turns this process into `program`, which gets `words` for its name and arguments.
[[noreturn]] void execute(const std::string& program, const Arguments& words);

// Turns this process into a command that reads `input`, and appends its output to `log`.
[[noreturn]] void become(const Arguments& command, const std::filesystem::path& input,
                         const std::filesystem::path& log);

// Whether poll() has news for some child. One system call, however many children there are.
bool any_child_has_ended();
// `parent` is the process that made this one.
void wait_for_death_of_parent(pid_t parent);

// The file that a shell would run for `name`, without links. Empty if there is none.
std::filesystem::path find_program(const std::string& name);
bool is_program(const std::filesystem::path& path);

// Empty if it is not set.
std::string variable(const char* name);
inline bool is_set(const char* name) { return !variable(name).empty(); }
Variables environment();
const std::filesystem::path& this_program();
Arguments own_command_line();
// Those in the affinity mask.
unsigned usable_cores();

}  // namespace laggard::launch
