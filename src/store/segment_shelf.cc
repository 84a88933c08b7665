#include "store/segment_shelf.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "format/trace.pb.h"
#include "model/error.h"
#include "store/close.h"
#include "store/continued_log.h"
#include "store/remains.h"
#include "store/run_files.h"

namespace laggard::store {
namespace {

// No run's name has this character, and none begins like a draft.
constexpr char kAfterRun = '@';
constexpr char kDraftMark = '.';
// Thousands of hosts may seal at once, and must leave the disk's threads to the logs.
constexpr uint32_t kMostRunningJobs = 2;
// A request that finds so much waiting is dropped, and comes again.
constexpr size_t kMostWaitingBytes = size_t{256} << 20;

std::string draft_path(const std::string& run, const std::string& name) {
  return segment_path(kDraftMark + run, name);
}

// One file that cannot be read must not keep a store from starting.
uint64_t size_on(Disk& disk, const std::string& run, const std::string& name) try {
  return disk.size(segment_path(run, name));
} catch (const Error&) {
  return 0;
}

// A store that was killed may have named a segment, and not yet synced that name. A backup that was
// just restored may have synced nothing.
void sync_segments(Disk& disk, const std::map<std::string, std::set<std::string>>& segments) {
  std::vector<std::string> paths;
  for (const auto& [run, names] : segments) {
    for (const std::string& name : names) paths.push_back(segment_path(run, name));
  }
  disk.for_all(paths, [&](const std::string& path) {
    try {
      disk.sync(path);
    } catch (const Error& error) {
      spdlog::warn("a segment may not outlast a power loss: {}", error.what());
    }
  });
  if (!paths.empty()) disk.sync(kSegmentsFolder);
}

format::RecordHead head_at(const RunFiles& files, uint64_t offset, uint64_t end) {
  const std::string record = files.read_records(offset, end, 1);
  std::string_view rest = record;
  std::optional<format::RecordHead> head = take_head(rest);
  if (!head) throw Error("a record is damaged");
  return *std::move(head);
}

// Those of `names` whose rows the run has, now that it has ended.
std::vector<std::string> settled_by_end(const Context& context, const std::string& run,
                                        const Mark& end, const std::set<std::string>& names) {
  const RunFiles files(context.disk, run);
  if (wants_later_rows(
          manifest_of(head_at(files, end.bytes() - end.last_bytes(), end.bytes()), run).end()))
    return {};
  // The last record no longer says when the launch's rings were opened.
  ContinuedLog log;
  for (uint64_t offset = 0; offset < end.bytes();) {
    const format::RecordHead head = head_at(files, offset, end.bytes());
    log.note(head);
    if (manifest_of(head, run).ledger().has_last_opened_ms()) break;
    offset += head.header.record_bytes();
  }
  std::vector<std::string> settled;
  for (const std::string& name : names) {
    const auto& is_strangers = context.options.is_strangers;
    try {
      if (!is_strangers || !is_strangers(context.disk, segment_path(run, name), log))
        settled.push_back(name);
    } catch (const Error& error) {
      spdlog::warn("segment {} of run {} stays: {}", name, run, error.what());
    }
  }
  return settled;
}

}  // namespace

std::string segment_path(const std::string& run, const std::string& name) {
  return fmt::format("{}/{}{}{}", kSegmentsFolder, run, kAfterRun, name);
}

std::map<std::string, std::set<std::string>> list_segments(Disk& disk) {
  std::map<std::string, std::set<std::string>> segments;
  for (const std::string& file : disk.list(kSegmentsFolder)) {
    const size_t mark = file.find(kAfterRun);
    if (mark != std::string::npos && SegmentName::parse(file.substr(mark + 1)))
      segments[file.substr(0, mark)].insert(file.substr(mark + 1));
  }
  return segments;
}

SegmentShelf::SegmentShelf(Context& context, const Membership& membership, const Replicas& replicas)
    : context_(context),
      membership_(membership),
      replicas_(replicas),
      room_(std::make_shared<SegmentRoom>(context.disk)),
      held_(list_segments(context.disk)),
      own_age_(context.io) {
  sync_segments(context_.disk, held_);
  for (const auto& [run, names] : std::map(held_)) {
    for (const std::string& name : names) note_size(run, name, size_on(context_.disk, run, name));
    if (run.starts_with(kDraftMark)) drop_all(run);
  }
}

void SegmentShelf::note_size(const std::string& run, const std::string& name, uint64_t bytes) {
  const std::string path = segment_path(run, name);
  run_bytes_[run] += bytes - std::exchange(sizes_[path], bytes);
  if (bytes == 0) sizes_.erase(path);
  if (run_bytes_[run] == 0) run_bytes_.erase(run);
}

bool SegmentShelf::holds(const std::string& run, const std::string& name) const {
  return has_file(run, name) && !damaged_.contains(segment_path(run, name));
}

bool SegmentShelf::has_file(const std::string& run, const std::string& name) const {
  const auto found = held_.find(run);
  return found != held_.end() && found->second.contains(name);
}

bool SegmentShelf::is_removed(const std::string& run) const {
  const Replica* replica = replicas_.find(run);
  return replica && replica->state().has_removal();
}

void SegmentShelf::on_message(const net::Address& from, SegmentMessage message) {
  const SegmentMessage::Kind kind = message.kind();
  if (kind == SegmentMessage::LIST) return answer_list(from, message);
  if (kind == SegmentMessage::BROWSE) return answer_browse(from, message);
  // Until its peers have confirmed it, this store may be one that was replaced long ago.
  if (kind == SegmentMessage::PUT && !membership_.joined()) return;
  const auto reply_with = [&](SegmentMessage::Kind reply) {
    answer(from, segment_message(reply, message.run(), message.name()));
  };
  if (kind == SegmentMessage::PUT && is_removed(message.run())) {
    SegmentMessage refusal =
        segment_message(SegmentMessage::REFUSED, message.run(), message.name());
    refusal.set_problem("the run was removed");
    return answer(from, std::move(refusal));
  }
  if (kind == SegmentMessage::PUT && holds(message.run(), message.name()))
    return reply_with(SegmentMessage::HELD);
  const bool is_held = has_file(message.run(), message.name());
  if (kind == SegmentMessage::GET && !is_held) return reply_with(SegmentMessage::CONTENT);
  const bool has_work =
      kind == SegmentMessage::PUT
          ? SegmentName::parse(message.name()) && waiting_bytes_ < kMostWaitingBytes
          : is_held && (kind == SegmentMessage::GET || kind == SegmentMessage::DROP);
  if (has_work) add_job({from, std::move(message)});
}

bool SegmentShelf::keep(SegmentMessage copy, std::function<void(bool)> done) {
  copy.set_kind(SegmentMessage::PUT);
  return SegmentName::parse(copy.name()) && add_job({{}, std::move(copy), std::move(done)});
}

bool SegmentShelf::add_job(Job job) {
  if (!busy_.insert(segment_path(job.message.run(), job.message.name())).second) return false;
  waiting_bytes_ += job.message.bytes().size();
  waiting_.push_back(std::move(job));
  start_jobs();
  return true;
}

void SegmentShelf::answer_browse(const net::Address& from, const SegmentMessage& question) {
  SegmentMessage page = segment_message(SegmentMessage::PAGE, question.run());
  page.set_serial(question.serial());
  for (auto run = held_.lower_bound(question.run()); run != held_.end() && page.names().empty();
       ++run) {
    const std::set<std::string>& names = run->second;
    page.set_run(run->first);
    page.set_run_bytes(run_bytes_.contains(run->first) ? run_bytes_.at(run->first) : 0);
    for (auto name = run->first == question.run() ? names.upper_bound(question.name())
                                                  : names.begin();
         name != names.end() && std::cmp_less(page.names_size(), context_.options.runs_in_a_page);
         ++name)
      page.add_names(*name);
  }
  answer(from, std::move(page));
}

void SegmentShelf::answer(const net::Address& to, SegmentMessage message) {
  message.set_index(context_.options.index);
  *message.mutable_members() = membership_.synced().members();
  send(context_.io, to, message);
}

void SegmentShelf::answer_list(const net::Address& from, const SegmentMessage& question) {
  SegmentMessage listing = segment_message(SegmentMessage::LISTING, question.run());
  listing.set_is_partial(!is_refilled_);
  listing.set_first_rank(question.first_rank());
  listing.set_last_rank(question.last_rank());
  if (const auto run = held_.find(question.run()); run != held_.end()) {
    for (const std::string& name : run->second) {
      if (!SegmentName::parse(name).value().overlaps(question.first_rank(), question.last_rank()))
        continue;
      if (!holds(run->first, name)) {
        listing.add_damaged_names(name);
        continue;
      }
      const auto age = ages_.find(segment_path(run->first, name));
      listing.add_names(name);
      listing.add_held_ms((age == ages_.end() ? own_age_ : age->second).elapsed() /
                          std::chrono::milliseconds(1));
    }
  }
  answer(from, std::move(listing));
}

void SegmentShelf::sweep(const std::function<Mark(const std::string& run)>& committed) {
  std::vector<std::string> removed;
  for (const auto& entry : held_) {
    const std::string& run = entry.first;
    if (is_removed(run)) removed.push_back(run);
    const Mark end = committed(run);
    if (!end.ended() || !swept_.insert(run).second) continue;
    const auto settled = std::make_shared<std::vector<std::string>>();
    context_.read(
        [=, this, names = entry.second] { *settled = settled_by_end(context_, run, end, names); },
        [=, this](bool) {
          for (const std::string& name : *settled)
            on_message({}, segment_message(SegmentMessage::DROP, run, name));
        });
  }
  for (const std::string& run : removed) drop_all(run);
}

void SegmentShelf::drop_all(const std::string& run) {
  const auto found = held_.find(run);
  if (found == held_.end()) return;
  for (const std::string& name : std::set(found->second))
    on_message({}, segment_message(SegmentMessage::DROP, run, name));
}

void SegmentShelf::start_jobs() {
  while (running_ < kMostRunningJobs && !waiting_.empty()) {
    const auto job = std::make_shared<Job>(std::move(waiting_.front()));
    waiting_.pop_front();
    waiting_bytes_ -= job->message.bytes().size();
    ++running_;
    if (job->message.kind() == SegmentMessage::PUT) {
      put(job);
    } else if (job->message.kind() == SegmentMessage::GET) {
      get(job);
    } else {
      drop(job);
    }
  }
}

// A run without a root may have been given up long ago, unless it has segments to settle.
SegmentRoom::Logs SegmentShelf::growing_logs(const std::string& run) const {
  SegmentRoom::Logs logs;
  const auto add = [&](const Replica* replica) {
    if (replica) logs[replica->name()] = replica->state().committed();
  };
  for (const auto& [name, replica] : replicas_.those(Replicas::kWithLeader)) add(replica);
  for (const auto& [name, segments] : held_) add(replicas_.find(name));
  add(replicas_.find(run));
  return logs;
}

// A failure is no problem of the store's: a segment may be too large for a disk that takes records.
// A peer's copy may have been confirmed, so it is refused neither for the logs' sake nor for its
// run's cap.
void SegmentShelf::put(const std::shared_ptr<Job>& job) {
  const SegmentMessage& message = job->message;
  note_size(message.run(), message.name(), message.bytes().size());
  const auto write = [job, &message, &disk = context_.disk, room = room_,
                      run_bytes =
                          job->done || message.is_only_copy() ? 0 : run_bytes_[message.run()],
                      logs = job->done ? SegmentRoom::Logs() : growing_logs(message.run())] {
    if (!is_called(message.bytes(), message.name())) throw Error("it is misnamed");
    room->require_within_cap(message.run(), run_bytes, logs);
    const std::string draft = draft_path(message.run(), message.name());
    try {
      room->write(draft, message.bytes(), logs);
      disk.sync(draft);
    } catch (const Error&) {
      disk.remove(draft);
      throw;
    }
    disk.rename(draft, segment_path(message.run(), message.name()));
    disk.sync(kSegmentsFolder);
  };
  context_.try_to_write(write, [this, job, &message](const std::string& failure) {
    const bool is_synced = failure.empty();
    if (std::exchange(problem_, failure).empty() && !is_synced)
      spdlog::warn("store {} refuses segments: {}", context_.options.index, failure);
    if (is_synced) {
      damaged_.erase(segment_path(message.run(), message.name()));
      if (held_[message.run()].insert(message.name()).second)
        ages_.try_emplace(segment_path(message.run(), message.name()), context_.io);
      swept_.erase(message.run());
    } else if (!has_file(message.run(), message.name())) {
      note_size(message.run(), message.name(), 0);
    }
    if (job->done) {
      job->done(is_synced);
    } else {
      SegmentMessage reply =
          segment_message(is_synced ? SegmentMessage::HELD : SegmentMessage::REFUSED, message.run(),
                          message.name());
      reply.set_problem(failure);
      answer(job->from, std::move(reply));
    }
    finish(*job);
  });
}

// A damaged copy is listed apart, so that whoever has a sound one sends that.
void SegmentShelf::get(const std::shared_ptr<Job>& job) {
  SegmentMessage& message = job->message;
  const auto read = [job, &message, &disk = context_.disk] {
    const std::string path = segment_path(message.run(), message.name());
    // A file is gone only if the rest of the folder is there. Otherwise this throws.
    if (disk.size(path) == 0) disk.list(kRunsFolder);
    const uint64_t size = std::min<uint64_t>(disk.size(path), kMaxSegmentBytes);
    std::string bytes = size == 0 ? "" : disk.read(path, 0, size);
    const bool is_sound = is_called(bytes, message.name());
    *(is_sound ? message.mutable_bytes() : message.mutable_damaged_bytes()) = std::move(bytes);
  };
  context_.offload(read, [this, job, &message](const std::string& failure) {
    if (!message.damaged_bytes().empty()) {
      damaged_.insert(segment_path(message.run(), message.name()));
    } else if (failure.empty() && message.bytes().empty()) {
      forget(message);
    }
    message.set_problem(failure);
    message.set_kind(SegmentMessage::CONTENT);
    answer(job->from, message);
    finish(*job);
  });
}

// It needs no sync: one that comes back is dropped again.
void SegmentShelf::drop(const std::shared_ptr<Job>& job) {
  forget(job->message);
  context_.read([path = segment_path(job->message.run(), job->message.name()),
                 &disk = context_.disk] { disk.remove(path); },
                [this, job](bool) { finish(*job); });
}

void SegmentShelf::forget(const SegmentMessage& message) {
  damaged_.erase(segment_path(message.run(), message.name()));
  note_size(message.run(), message.name(), 0);
  ages_.erase(segment_path(message.run(), message.name()));
  held_[message.run()].erase(message.name());
  if (!held_[message.run()].empty()) return;
  held_.erase(message.run());
  swept_.erase(message.run());
}

void SegmentShelf::finish(const Job& job) {
  --running_;
  busy_.erase(segment_path(job.message.run(), job.message.name()));
  start_jobs();
}

}  // namespace laggard::store
