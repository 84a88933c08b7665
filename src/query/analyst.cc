#include "query/analyst.h"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

#include "format/side_file.h"
#include "query/analyst.pb.h"
#include "query/parallel.h"
#include "recorder/library/descriptor.h"

namespace laggard::query {
namespace {

using Message = google::protobuf::MessageLite;

// One end of a stream of messages, each after its length. Both calls fail once the other has gone.
class Line {
 public:
  explicit Line(int socket) : socket_(socket) {}

  bool send(const Message& message) {
    std::string bytes = message.SerializeAsString();
    uint64_t size = bytes.size();
    const auto put = [&](char* from, size_t count) {
      return ::send(socket_.get(), from, count, MSG_NOSIGNAL);
    };
    const std::scoped_lock lock(sending_);
    return whole(put, &size, sizeof size) && whole(put, bytes.data(), size);
  }

  bool receive(Message& message) {
    uint64_t size = 0;
    const auto get = [&](char* to, size_t count) { return read(socket_.get(), to, count); };
    const std::scoped_lock lock(receiving_);
    if (!whole(get, &size, sizeof size)) return false;
    std::string bytes(size, '\0');
    return whole(get, bytes.data(), size) && message.ParseFromString(bytes);
  }

  void hang_up() const { shutdown(socket_.get(), SHUT_RDWR); }

 private:
  static bool whole(const auto& move, void* bytes, size_t count) {
    for (size_t done = 0; done < count;) {
      const ssize_t moved =
          TEMP_FAILURE_RETRY(move(static_cast<char*>(bytes) + done, count - done));
      if (moved <= 0) return false;
      done += moved;
    }
    return true;
  }

  const Descriptor socket_;
  std::mutex sending_;
  std::mutex receiving_;
};

wire::Outcome outcome_of(const std::function<std::string()>& work) {
  wire::Outcome outcome;
  try {
    outcome.set_answer(work());
  } catch (const format::Unanswered& error) {
    outcome.set_unanswered(error.what());
  } catch (const std::exception& error) {
    outcome.set_error(error.what());
  }
  return outcome;
}

std::string answer_in(wire::Outcome outcome) {
  if (outcome.has_unanswered()) throw format::Unanswered("{}", outcome.unanswered());
  if (outcome.has_error()) throw Error("{}", outcome.error());
  return std::move(*outcome.mutable_answer());
}

void describe(const Subject& subject, wire::Subject& told) {
  for (const auto& head : subject.trace.heads()) {
    wire::Subject::Head& own = *told.add_heads();
    own.set_header(&head->header, sizeof head->header);
    own.set_manifest(head->manifest);
  }
  for (const std::string& flaw : subject.trace.source()->damage()) told.add_damage(flaw);
  told.set_file(format::file_of(*subject.trace.source()).string());
  told.set_name(subject.name);
  const Selection& selection = subject.selection;
  told.set_first_step(selection.steps.first);
  told.set_steps(selection.steps.count);
  for (const RankRange ranks : selection.ranks) {
    told.add_first_ranks(ranks.first);
    told.add_rank_counts(ranks.count);
  }
  told.mutable_columns()->Add(selection.columns.begin(), selection.columns.end());
  if (selection.group) told.set_group(*selection.group);
  told.mutable_grid()->Add(selection.grid.sides.begin(), selection.grid.sides.end());
}

Selection selection_in(const wire::Subject& told) {
  Selection selection = {.steps = {told.first_step(), told.steps()},
                         .ranks = {},
                         .columns = {told.columns().begin(), told.columns().end()},
                         .grid = {{told.grid().begin(), told.grid().end()}}};
  for (int i = 0; i < told.first_ranks_size(); ++i)
    selection.ranks.push_back({told.first_ranks(i), told.rank_counts(i)});
  if (told.has_group()) selection.group = told.group();
  return selection;
}

// Signals that go to the asker's whole group are the asker's to handle, so all are blocked.
pid_t start(const std::string& program, std::vector<std::string> words, int input) {
  std::vector<char*> texts;
  texts.reserve(words.size() + 1);
  for (std::string& word : words) texts.push_back(word.data());
  texts.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  sigset_t all;
  sigfillset(&all);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  pid_t id = 0;
  const int cause = posix_spawn(&id, program.c_str(), &actions, &attributes, texts.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (cause != 0)
    throw Error("cannot start {} for the analysis: {}", program, std::strerror(cause));
  return id;
}

// Does the analyst's reads, as many at once as it has workers, until it has answered or gone.
std::optional<wire::Outcome> attend(Line& line, std::span<const Subject> subjects) {
  std::optional<wire::Outcome> last;
  const auto serve = [&] {
    try {
      for (wire::FromAnalyst message; line.receive(message);) {
        if (message.has_outcome()) {
          last = std::move(*message.mutable_outcome());
          break;
        }
        const wire::Read& read = message.read();
        wire::Outcome outcome = outcome_of([&] {
          return subjects[read.subject()].trace.source()->read_body(read.index(), read.offset(),
                                                                    read.bytes(), read.expected());
        });
        outcome.set_number(read.number());
        line.send(outcome);
      }
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): there is no answer then.
    }
    line.hang_up();
  };
  {
    std::vector<std::jthread> others;
    try {
      while (others.size() + 1 < worker_count()) others.emplace_back(serve);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer will do.
    }
    serve();
  }
  return last;
}

// The analyst's reads, whose outcomes may come in any order.
class Reads {
 public:
  explicit Reads(Line& line) : line_(line) {}

  std::string perform(wire::Read read) {
    const uint64_t number = next_number_++;
    read.set_number(number);
    wire::FromAnalyst message;
    *message.mutable_read() = std::move(read);
    line_.send(message);
    const std::scoped_lock lock(mutex_);
    while (!come_.contains(number)) {
      wire::Outcome outcome;
      if (!line_.receive(outcome)) _exit(1);  // Nobody waits for the answer.
      come_[outcome.number()].Swap(&outcome);
    }
    return answer_in(std::move(come_.extract(number).mapped()));
  }

 private:
  Line& line_;
  std::atomic<uint64_t> next_number_ = 0;
  std::mutex mutex_;
  std::map<uint64_t, wire::Outcome> come_;
};

class AskersLog final : public format::LogSource, public format::FileBacked {
 public:
  AskersLog(Reads& reads, const wire::Subject& told, uint32_t place)
      : reads_(reads), told_(told), place_(place) {}

  std::vector<format::RecordHead> heads(uint64_t first) override {
    std::vector<format::RecordHead> heads;
    for (const wire::Subject::Head& head : told_.heads()) {
      format::RecordHeader header{};
      std::memcpy(&header, head.header().data(), sizeof header);
      if (header.index >= first) heads.push_back({header, head.manifest()});
    }
    return heads;
  }

  std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                        uint64_t expected) override {
    wire::Read read;
    read.set_subject(place_);
    read.set_index(index);
    read.set_offset(offset);
    read.set_bytes(bytes);
    read.set_expected(expected);
    return reads_.perform(std::move(read));
  }

  std::filesystem::path file() const override { return told_.file(); }

  std::vector<std::string> damage() override {
    return {told_.damage().begin(), told_.damage().end()};
  }

 private:
  Reads& reads_;
  const wire::Subject& told_;
  const uint32_t place_;
};

}  // namespace

std::string ask_analyst(const std::string& program, std::vector<std::string> words,
                        std::string_view question, std::span<const Subject> subjects) {
  wire::Question asked;
  asked.set_name(std::string(question));
  for (const Subject& subject : subjects) describe(subject, *asked.add_subjects());
  std::array<int, 2> ends = {};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw Error("cannot start the analysis: {}", std::strerror(errno));
  Line line(ends[0]);
  const pid_t analyst = start(program, std::move(words), Descriptor(ends[1]).get());
  line.send(asked);
  std::optional<wire::Outcome> outcome = attend(line, subjects);
  // The asker may ignore SIGCHLD, or reap its children itself. The status then stays zero.
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(analyst, &status, 0));
  if (outcome) return answer_in(*std::move(outcome));
  throw Error("the analysis ended without an answer{}; the trace is unharmed",
              WIFSIGNALED(status) ? fmt::format(" ({})", strsignal(WTERMSIG(status))) : "");
}

void serve_as_analyst(
    const std::function<std::string(std::string_view question, std::span<const Subject>)>& answer) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Line line(STDIN_FILENO);
  wire::Question asked;
  if (!line.receive(asked)) return;
  Reads reads(line);
  wire::FromAnalyst last;
  *last.mutable_outcome() = outcome_of([&] {
    std::deque<Trace> traces;
    std::vector<Subject> subjects;
    for (const wire::Subject& told : asked.subjects()) {
      traces.emplace_back(std::make_shared<AskersLog>(reads, told, subjects.size()));
      subjects.push_back({traces.back(), selection_in(told), told.name()});
    }
    return answer(asked.name(), subjects);
  });
  line.send(last);
}

}  // namespace laggard::query
