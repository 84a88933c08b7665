#include "salvage/in_child.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <utility>

#include "net/standstill.h"
#include "salvage/salvage.h"
#include "store/continued_log.h"

namespace laggard::salvage {
namespace {

// What the child says. So many bytes of a record or a text follow.
struct Word {
  enum Kind : uint64_t { kRecord, kDone, kStuck, kFailed, kNoMemory };

  Kind kind = kDone;
  uint64_t bytes = 0;
};

void write_all(int pipe, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(pipe, bytes.data(), bytes.size()));
    if (count <= 0) _exit(1);
    bytes.remove_prefix(count);
  }
}

bool read_all(int pipe, std::span<char> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(read(pipe, bytes.data(), bytes.size()));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
  }
  return true;
}

void say(int pipe, Word::Kind kind, std::string_view bytes = {}) {
  const Word word{kind, bytes.size()};
  write_all(pipe, {reinterpret_cast<const char*>(&word), sizeof word});
  write_all(pipe, bytes);
}

[[noreturn]] void tell_outcome(int pipe, const std::function<void()>& work) {
  try {
    work();
    say(pipe, Word::kDone);
  } catch (const Stuck& stuck) {
    say(pipe, Word::kStuck, stuck.what());
  } catch (const std::bad_alloc&) {
    say(pipe, Word::kNoMemory);
  } catch (const std::exception& error) {
    say(pipe, Word::kFailed, error.what());
  }
  _exit(0);
}

// It logs nothing, since another thread of the parent may have held the logger's lock.
[[noreturn]] void be_child(int pipe, const store::LogWriter& log, const Continuation& go_on,
                           bool follows_a_crash) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  spdlog::default_logger_raw()->set_level(spdlog::level::off);
  tell_outcome(pipe, [&] {
    store::ContinuedLog own([pipe](std::string_view record) { say(pipe, Word::kRecord, record); },
                            log.epoch());
    for (const auto& head : {log.first_saved(), log.last_saved()}) {
      if (head) own.note(*head);
    }
    tree::CrashGuard guard = tree::CrashGuard::without_mark(follows_a_crash);
    go_on(own, &guard);
  });
}

class Child {
 public:
  explicit Child(const std::function<void(int pipe)>& live_and_exit) {
    const net::Standstill standstill;
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0) return;
    pipe_ = ends[0];
    id_ = fork();
    if (id_ == 0) live_and_exit(ends[1]);
    close(ends[1]);
  }
  Child(const Child&) = delete;
  ~Child() {
    if (id_ > 0 && kill(id_, SIGKILL) == 0) wait();
    if (pipe_ >= 0) close(pipe_);
  }

  bool exists() const { return id_ > 0; }

  // Returns false if the child has died before it was done.
  bool pass_records_to(store::LogWriter& log) const {
    for (Word word; read_all(pipe_, {reinterpret_cast<char*>(&word), sizeof word});) {
      std::string bytes(word.bytes, '\0');
      if (!read_all(pipe_, bytes)) break;
      if (word.kind == Word::kDone) return true;
      if (word.kind == Word::kStuck) throw Stuck("{}", bytes);
      if (word.kind == Word::kNoMemory) throw std::bad_alloc();
      if (word.kind == Word::kFailed) throw Error("{}", bytes);
      const format::RecordHeader header = format::read_header(bytes).value();
      log.append(std::string_view(bytes).substr(sizeof header, header.manifest_bytes),
                 bytes.substr(sizeof header + header.manifest_bytes), header.last != 0);
    }
    return false;
  }

  // Returns the signal that ended it, or zero.
  int wait() {
    int status = 0;
    const pid_t id = std::exchange(id_, 0);
    TEMP_FAILURE_RETRY(waitpid(id, &status, 0));
    return WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  }

 private:
  pid_t id_ = 0;
  int pipe_ = -1;
};

}  // namespace

// The child must not keep a connection, a lock or the log of a process that has gone.
void do_in_lasting_child(const std::function<void()>& work) {
  Child child([&](int pipe) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_SETMASK, &all, nullptr);
    tell_outcome(pipe, [&] {
      const std::vector<std::filesystem::path> open_ones(
          std::filesystem::directory_iterator("/proc/self/fd"), {});
      for (const std::filesystem::path& link : open_ones) {
        if (const int descriptor = std::stoi(link.filename()); descriptor != pipe)
          close(descriptor);
      }
      work();
    });
  });
  if (!child.exists()) return work();
  store::ContinuedLog no_log;
  if (!child.pass_records_to(no_log)) throw Error("the process that wrote it was killed");
}

void continue_in_child(store::LogWriter& log, const Continuation& go_on) {
  for (std::optional<uint64_t> crashed_at;;) {
    Child child([&](int pipe) { be_child(pipe, log, go_on, crashed_at.has_value()); });
    // A job at its limit of processes still gets its trace.
    if (!child.exists()) return go_on(log, nullptr);
    if (child.pass_records_to(log)) return;
    // That says nothing against the rows, which a larger machine may save whole.
    if (child.wait() == SIGKILL) throw Error("salvage was killed, perhaps for lack of memory");
    const uint64_t records = log.last_saved() ? log.last_saved()->header.index + 1 : 0;
    if (std::exchange(crashed_at, records) == records)
      throw Error("salvage crashes at record {}; the kept rows are unchanged", records);
  }
}

}  // namespace laggard::salvage
