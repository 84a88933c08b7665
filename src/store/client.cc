#include "store/client.h"

#include <unistd.h>

#include <mutex>
#include <set>
#include <tuple>
#include <utility>

#include "format/file.h"
#include "format/file_log.h"
#include "format/new_file.h"
#include "format/numbered_names.h"
#include "format/trace.pb.h"
#include "model/error.h"
#include "store/remains.h"
#include "store/session.h"

namespace laggard::store {
namespace {

class LiveLog : public format::LogSource {
 public:
  LiveLog(const net::Cluster& cluster, std::string run)
      : options_(client_options(cluster)),
        run_(std::move(run)),
        cluster_file_(cluster.file),
        directory_(cluster.stores) {
    require_run_name(run_);
  }

  ~LiveLog() override { leave_parents_sessions(); }

  std::vector<format::RecordHead> heads(uint64_t first) override {
    std::unique_ptr<Session> session = borrow();
    const Mark seen = known_mark(UINT64_MAX);
    const Mark saved = session->find_saved();
    if (!leads_to(seen, saved)) fail_for_lost_records();
    std::vector<format::RecordHead> heads;
    for (Mark from = known_mark(first); from.records() < saved.records();) {
      const auto take = [&](std::vector<format::RecordHead> more, const Mark& to) {
        remember(from, more);
        for (format::RecordHead& head : more) {
          if (head.header.index >= first) heads.push_back(std::move(head));
        }
        from = to;
      };
      try {
        session->read(from.records(),
                      [&](LogReader& reader) { reader.read_heads(from, saved, take); });
      } catch (const format::Unanswered&) {
        if (from.records() > 0 && has_another_record_at(*session, from)) fail_for_lost_records();
        throw;
      }
    }
    give_back(std::move(session));
    return heads;
  }

  std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                        uint64_t expected) override {
    const uint64_t start = locate(index, offset, bytes);
    std::string part;
    if (bytes == 0) return part;
    std::unique_ptr<Session> session = borrow();
    session->read(index, [&](LogReader& reader) {
      reader.read_range(start, bytes, expected, [&](std::string data) { part = std::move(data); });
    });
    give_back(std::move(session));
    return part;
  }

  uint64_t records_seen() {
    const std::lock_guard lock(mutex_);
    return places_.size();
  }

 private:
  struct Place {
    Mark after;
    uint64_t body_bytes;
  };

  [[noreturn]] void fail_for_lost_records() const {
    throw Error(
        "the stores no longer hold all that was read of run {}: they lost their disks or were "
        "restored; open it anew for what they have",
        run_);
  }

  // A log that was restored may since have grown past a reader's place.
  bool has_another_record_at(Session& session, const Mark& mark) const {
    const uint64_t offset = mark.bytes() - mark.last_bytes();
    std::optional<format::RecordHeader> header;
    const auto take = [&](std::string& bytes) {
      header = format::read_header(bytes);
      return true;
    };
    session.read(mark.records(), [&](LogReader& reader) {
      reader.fetcher().fetch(read_request(run_, Read::RANGE, offset, offset + sizeof *header),
                             take);
    });
    return !header || header->self != mark.chain();
  }

  // Each thread reads through a session of its own. One that has thrown is not given back.
  std::unique_ptr<Session> borrow() {
    const std::lock_guard lock(mutex_);
    leave_parents_sessions();
    if (idle_.empty()) {
      if (std::exchange(has_read_, true)) follow_cluster_file();
      idle_.push_back(std::make_unique<Session>(options_, directory_, run_));
      idle_.back()->reader().fetcher().prefer(good_store_);
    }
    std::unique_ptr<Session> session = std::move(idle_.back());
    idle_.pop_back();
    return session;
  }

  // A forked child shares their sockets with its parent, so it may not even close them down.
  void leave_parents_sessions() {
    if (const pid_t own = getpid(); std::exchange(process_, own) == own) return;
    for (std::unique_ptr<Session>& session : idle_) std::ignore = session.release();
    idle_.clear();
  }

  // All three stores may have been replaced since this reader last heard from one.
  void follow_cluster_file() {
    std::error_code unreadable;
    if (!std::filesystem::exists(cluster_file_, unreadable)) return;
    const net::Cluster now = net::read_cluster_file(cluster_file_);
    if (now.stores.size() == kStores && now.stores != directory_.configured())
      directory_ = Directory(now.stores);
  }

  void give_back(std::unique_ptr<Session> session) {
    const std::lock_guard lock(mutex_);
    for (uint32_t store = 0; store < kStores; ++store) {
      directory_.learn(store, session->reader().directory().member(store));
    }
    good_store_ = session->reader().fetcher().source();
    idle_.push_back(std::move(session));
  }

  // The mark after the first `records` records, or after as many as have been seen.
  Mark known_mark(uint64_t records) {
    const std::lock_guard lock(mutex_);
    records = std::min<uint64_t>(records, places_.size());
    return records == 0 ? Mark() : places_[records - 1].after;
  }

  void remember(Mark mark, const std::vector<format::RecordHead>& heads) {
    const std::lock_guard lock(mutex_);
    for (const format::RecordHead& head : heads) {
      mark = mark_after(mark, head.header);
      if (head.header.index == places_.size()) places_.push_back({mark, head.header.body_bytes});
    }
  }

  // Where in the log part of a body starts.
  uint64_t locate(uint64_t index, uint64_t offset, uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    if (index >= places_.size()) throw Error("run {} has no record {}", run_, index);
    const auto& [after, body_bytes] = places_[index];
    if (offset > body_bytes || bytes > body_bytes - offset) {
      throw Error("the manifest of record {} of run {} points outside its body", index, run_);
    }
    return after.bytes() - body_bytes + offset;
  }

  const net::LoopOptions options_;
  const std::string run_;
  const std::filesystem::path cluster_file_;
  std::mutex mutex_;
  bool has_read_ = false;
  Directory directory_;
  uint32_t good_store_ = 0;  // So that each new session need not wait for a dead one.
  std::vector<std::unique_ptr<Session>> idle_;
  pid_t process_ = getpid();  // Whose sessions those are.
  std::vector<Place> places_;
};

// A run's own stores exit once its trace is written, and the trace has the same records.
class LogThenFile : public format::LogSource {
 public:
  LogThenFile(const net::Cluster& cluster, const std::string& run)
      : live_(cluster, run), cluster_(cluster), run_(run) {}

  std::vector<format::RecordHead> heads(uint64_t first) override {
    look_for_file(/*stores_fail=*/false);
    return read([&](LogSource& log) { return log.heads(first); });
  }

  std::string read_body(uint64_t index, uint64_t offset, uint64_t bytes,
                        uint64_t expected) override {
    return read([&](LogSource& log) { return log.read_body(index, offset, bytes, expected); });
  }

 private:
  template <typename Read>
  std::invoke_result_t<Read, LogSource&> read(Read from) {
    try {
      if (!file()) return from(live_);
    } catch (const Error&) {
      look_for_file(/*stores_fail=*/true);
      if (!file()) throw;
    }
    return from(*file());
  }

  LogSource* file() {
    const std::lock_guard lock(mutex_);
    return file_.get();
  }

  // Another job may have taken the trace's name. A file that `close` has ended may come from a
  // backup, so it must neither hide live stores nor take back what was read from them.
  void look_for_file(bool stores_fail) {
    const std::lock_guard lock(mutex_);
    if (file_) return;
    format::take_name(cluster_.trace_file, [&](const std::filesystem::path& path) {
      if (!format::has_appeared(path)) return true;
      const bool is_new = tried_.insert(path).second;
      if (!(is_new || stores_fail) || !is_trace_of(path, run_, cluster_.run_identity)) return false;
      std::unique_ptr<LogSource> log = format::open_file_log(path);
      const format::RecordHead last = log->heads(0).back();
      if (manifest_of(last, run_).end().how() == format::End::CLOSED &&
          (!stores_fail || last.header.index < live_.records_seen())) {
        return false;
      }
      file_ = std::move(log);
      return true;
    });
  }

  LiveLog live_;
  const net::Cluster cluster_;
  const std::string run_;
  std::mutex mutex_;
  std::set<std::filesystem::path> tried_;
  std::unique_ptr<LogSource> file_;
};

}  // namespace

bool is_trace_of(const std::filesystem::path& path, const std::string& run,
                 const std::string& identity) {
  if (!format::has_appeared(path)) return false;
  try {
    const std::vector<format::RecordHead> heads = format::open_file_log(path)->heads(0);
    format::Manifest first;
    return !heads.empty() && first.ParseFromString(heads.front().manifest) &&
           first.header().run() == run && first.header().identity() == identity;
  } catch (const Error&) {
    return false;
  }
}

std::unique_ptr<format::LogSource> open_live_log(const net::Cluster& cluster,
                                                 const std::string& run) {
  if (!cluster.trace_file.empty()) return std::make_unique<LogThenFile>(cluster, run);
  return std::make_unique<LiveLog>(cluster, run);
}

void save_trace_file(const net::Cluster& cluster, const std::string& run,
                     const std::filesystem::path& path) {
  format::NewFile file(path);
  Session session(cluster, run);
  const Mark saved = session.find_saved();
  if (saved.records() == 0) throw Error("the stores hold nothing of run {}", run);
  session.read_records(saved, [&](std::string_view records) { file.append(records); });
  file.finish_durably();
}

}  // namespace laggard::store
