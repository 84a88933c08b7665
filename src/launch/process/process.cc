#include "launch/process/process.h"

#include <alloca.h>
#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <cstring>
#include <fstream>
#include <utility>

#include "launch/process/console.h"
#include "launch/process/signals.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::launch {
namespace {

// As shells report them.
constexpr int kCannotExecute = 126;
constexpr int kNotFound = 127;

constexpr const char* kNowhere = "/dev/null";
constexpr const char* kOwnFile = "/proc/self/exe";
constexpr std::string_view kDeleted = " (deleted)";  // After that link's text.

// A rebuild or an upgrade may replace it while a job runs, whose roles must all be of one release.
bool was_own_file(std::string_view program) {
  char text[PATH_MAX];
  const std::string_view own(text, std::max<ssize_t>(readlink(kOwnFile, text, sizeof text), 0));
  return own.starts_with(program) && own.substr(program.size()) == kDeleted;
}

pid_t fork_as_is() {
  const pid_t id = fork();
  if (id < 0) throw Error("cannot start a process: {}", std::strerror(errno));
  return id;
}

void die_with(pid_t parent) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
}

pid_t fork_or_throw() {
  const pid_t id = fork_as_is();
  if (id == 0) stop_catching_signals();
  return id;
}

// Linux may share the cores equally among sessions before it looks at priorities. So this process
// stays in its parent's, and only leaves the group that gets the terminal's signals.
void give_way() {
  constexpr int kNiceness = 5;
  setpgid(0, 0);
  std::signal(SIGTTOU, SIG_IGN);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kNiceness);
}

[[noreturn]] void perform(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::exception& error) {
    say("{}", error.what());
    _exit(1);
  }
  _exit(0);
}

// Like closefrom, which glibc lacks before 2.34. From a fork to its exec nothing allocates, as
// opendir would: another thread may have held the allocator's lock, and not every one frees that.
void close_descriptors_from(int first) {
  const int open_ones = open("/proc/self/fd", O_RDONLY | O_DIRECTORY);
  if (open_ones < 0) return;
  alignas(dirent64) char entries[4096];
  for (long bytes = 0; (bytes = syscall(SYS_getdents64, open_ones, entries,
                                        sizeof entries - sizeof(dirent64))) > 0;) {
    for (long at = 0; at < bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries + at);
      const int descriptor = std::atoi(entry->d_name);
      if (descriptor >= first && descriptor != open_ones) close(descriptor);
      at += entry->d_reclen;
    }
  }
  close(open_ones);
}

void redirect(const char* input, int output, int messages) {
  dup2(open(input, O_RDONLY), STDIN_FILENO);
  dup2(messages, STDERR_FILENO);
  dup2(output, STDOUT_FILENO);
  close_descriptors_from(STDERR_FILENO + 1);
}

int open_log(const char* log) { return open(log, O_WRONLY | O_CREAT | O_APPEND, 0600); }

}  // namespace

void execute(const std::string& program, const Arguments& words) {
  auto** const texts = static_cast<char**>(alloca((words.size() + 1) * sizeof(char*)));
  for (size_t i = 0; i < words.size(); ++i) texts[i] = const_cast<char*>(words[i].c_str());
  texts[words.size()] = nullptr;
  execvp(was_own_file(program) ? kOwnFile : program.c_str(), texts);
  const int cause = errno;
  say("cannot run {}: {}", in_quotes(program), std::strerror(cause));
  _exit(cause == ENOENT ? kNotFound : kCannotExecute);
}

void become(const Arguments& command, const std::filesystem::path& input,
            const std::filesystem::path& log) {
  const int output = open_log(log.c_str());
  redirect(input.c_str(), output, output);
  execute(command[0], command);
}

std::string Ending::description() const {
  if (signal != 0) return fmt::format("was ended by signal {} ({})", signal, strsignal(signal));
  return fmt::format("exited with status {}", code);
}

Process Process::start_detached(const Arguments& command, const std::filesystem::path& input,
                                const std::filesystem::path& log) {
  if (const pid_t id = fork_or_throw(); id != 0) return Process(id);
  setsid();
  become(command, input, log);
}

Process Process::fork_detached(const std::function<void()>& work, int messages,
                               const std::filesystem::path& output) {
  if (const pid_t id = fork_or_throw(); id != 0) return Process(id);
  setsid();
  umask(S_IRWXG | S_IRWXO);  // Others may be able to enter a working folder that the user has made.
  redirect(kNowhere, open_log(output.c_str()), messages >= 0 ? messages : open_log(kNowhere));
  perform(work);
}

Process Process::fork_helper(const std::function<void()>& work, Priority priority) {
  const pid_t parent = getpid();
  if (const pid_t id = fork_or_throw(); id != 0) return Process(id);
  priority == Priority::kGivesWay ? give_way() : void(setsid());
  die_with(parent);
  perform(work);
}

Process Process::fork_deaf(const std::function<void()>& work, int output) {
  const pid_t parent = getpid();
  if (const pid_t id = fork_as_is(); id != 0) return Process(id);
  die_with(parent);
  redirect(kNowhere, output, open_log(kNowhere));
  perform(work);
}

Process Process::start_application(const Arguments& command, const Variables& variables) {
  return HeldApplication(command, variables).release();
}

HeldApplication::HeldApplication(const Arguments& command, const Variables& variables) {
  std::array<int, 2> ends = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw Error("cannot start a process: {}", std::strerror(errno));
  gate_.emplace(ends[0]);
  const Descriptor its_end(ends[1]);
  if (const pid_t id = fork_or_throw(); id != 0) {
    process_.emplace(Process(id));
    return;
  }
  gate_.reset();
  for (const auto& [name, value] : variables) setenv(name.c_str(), value.c_str(), 1);
  if (char word = 0; read(its_end.get(), &word, 1) != 1) _exit(1);
  execute(command[0], command);
}

Process HeldApplication::release() {
  send(gate_->get(), "!", 1, MSG_NOSIGNAL);
  return std::move(*process_);
}

Process::Process(Process&& other) noexcept
    : id_(other.id_), ending_(std::exchange(other.ending_, Ending{})) {}

Process::~Process() {
  signal(SIGKILL);
  wait();
}

void Process::reap(int flags) {
  int status = 0;
  const pid_t reaped = waitpid(id_, &status, flags);
  if (reaped == 0 || (reaped < 0 && errno == EINTR)) return;
  ending_ = WIFSIGNALED(status) ? Ending{.signal = WTERMSIG(status)}
                                : Ending{.code = WEXITSTATUS(status)};
}

const std::optional<Ending>& Process::poll() {
  if (!ending_) reap(WNOHANG);
  return ending_;
}

const Ending& Process::wait() {
  while (!ending_) reap(0);
  return *ending_;
}

void Process::signal(int number) const {
  if (!ending_) kill(id_, number);
}

bool any_child_has_ended() {
  siginfo_t child = {};
  return waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0 && child.si_pid != 0;
}

void wait_for_death_of_parent(pid_t parent) {
  sigset_t orphaned;
  sigemptyset(&orphaned);
  sigaddset(&orphaned, SIGHUP);
  sigset_t before;
  sigprocmask(SIG_BLOCK, &orphaned, &before);
  prctl(PR_SET_PDEATHSIG, SIGHUP);
  for (int number = 0; getppid() == parent;) sigwait(&orphaned, &number);
  prctl(PR_SET_PDEATHSIG, 0);
  std::signal(SIGHUP, SIG_IGN);  // It may be pending.
  sigprocmask(SIG_SETMASK, &before, nullptr);
}

std::filesystem::path find_program(const std::string& name) {
  std::error_code none;
  if (name.find('/') != std::string::npos) return std::filesystem::canonical(name, none);
  for (const std::string& folder : split_at(variable("PATH"), ':')) {
    const std::filesystem::path path = std::filesystem::path(folder) / name;
    if (access(path.c_str(), X_OK) == 0) return std::filesystem::canonical(path, none);
  }
  return {};
}

bool is_program(const std::filesystem::path& path) {
  std::error_code none;
  return std::filesystem::is_regular_file(path, none) && access(path.c_str(), X_OK) == 0;
}

std::string variable(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

Variables environment() {
  Variables variables;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (const char* equals = std::strchr(*entry, '='))
      variables.emplace(std::string(*entry, equals - *entry), equals + 1);
  }
  return variables;
}

const std::filesystem::path& this_program() {
  static const std::filesystem::path path = [] {
    std::string text = std::filesystem::read_symlink(kOwnFile);
    if (text.ends_with(kDeleted)) text.resize(text.size() - kDeleted.size());
    return text;
  }();
  return path;
}

Arguments own_command_line() {
  std::ifstream file("/proc/self/cmdline");
  Arguments words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace laggard::launch
