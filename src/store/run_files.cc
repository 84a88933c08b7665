#include "store/run_files.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "format/file.h"
#include "format/trace.pb.h"
#include "model/error.h"

namespace laggard::store {
namespace {

// A store that catches up syncs once for each read, so a read spans several pieces.
constexpr uint64_t kPiecesPerRead = 8;

std::optional<format::RecordHeader> header_in(std::string_view bytes) {
  const auto header = format::read_header(bytes);
  return header && header->record_bytes() <= kMaxRecordBytes ? header : std::nullopt;
}

bool is_of_a_run(const std::filesystem::path& file) {
  return (file.extension() == ".log" || file.extension() == ".state") &&
         is_run_name(file.stem().string());
}

bool opens(Disk& disk, const std::string& path) try {
  disk.read(path, 0, 0);
  return true;
} catch (const format::DiskFault&) {
  return false;
}

// Reads heads along a log. Each call of the disk may take milliseconds, as on a network file
// system, so it reads ahead, and is spent after a number that bounds the time of one answer.
class HeadWalk {
 public:
  HeadWalk(Disk& disk, const std::string& log) : disk_(disk), log_(log) {}

  std::string_view read(uint64_t offset, uint64_t bytes) {
    if (offset < start_ || offset + bytes > start_ + ahead_.size()) {
      ++calls_;
      start_ = offset;
      ahead_ = disk_.read(log_, offset, std::max(bytes, kAheadBytes));
    }
    return std::string_view(ahead_).substr(offset - start_, bytes);
  }
  std::optional<format::RecordHeader> header_at(uint64_t offset) {
    return header_in(read(offset, sizeof(format::RecordHeader)));
  }
  bool is_spent() const { return calls_ >= kMostCalls; }

 private:
  static constexpr uint64_t kAheadBytes = 16 << 10;
  static constexpr int kMostCalls = 64;

  Disk& disk_;
  const std::string& log_;
  uint64_t start_ = 0;
  std::string ahead_;
  int calls_ = 0;
};

}  // namespace

std::set<std::string> list_runs(Disk& disk) {
  std::set<std::string> runs;
  for (const std::filesystem::path file : disk.list(kRunsFolder)) {
    if (is_of_a_run(file)) runs.insert(file.stem());
  }
  return runs;
}

std::map<std::string, std::string> sync_runs(Disk& disk, Unreadable unreadable) {
  std::vector<std::string> paths;
  for (const std::string& file : disk.list(kRunsFolder)) {
    if (is_of_a_run(file)) paths.push_back(std::string(kRunsFolder) + "/" + file);
  }
  std::map<std::string, std::string> denials;
  std::mutex mutex;
  disk.for_all(paths, [&](const std::string& path) {
    const auto leave_unread = [&](const Error& why) {
      const std::lock_guard lock(mutex);
      denials[std::filesystem::path(path).stem()] = why.what();
    };
    try {
      disk.sync(path);
    } catch (const format::Denied& denial) {
      leave_unread(denial);
    } catch (const format::DiskFault& fault) {
      if (unreadable == Unreadable::kThrows || opens(disk, path)) throw;
      leave_unread(fault);
    }
  });
  if (!paths.empty()) disk.sync(kRunsFolder);
  return denials;
}

RunFiles::RunFiles(Disk& disk, const std::string& run)
    : disk_(disk),
      log_(std::string(kRunsFolder) + "/" + run + ".log"),
      state_(disk, kRunsFolder, run + ".state") {}

LoadedRun RunFiles::load(Unreadable unreadable) {
  LoadedRun run;
  RunState& state = run.state;
  const bool has_state = state_.load(state, unreadable);
  const uint64_t log_bytes = disk_.size(log_);
  written_bytes_ = log_bytes;
  const bool knows_rewrites = state.has_written_once_from();
  written_once_from_ = knows_rewrites ? state.written_once_from() : log_bytes;
  state.clear_written_once_from();
  rewrites_ = std::exchange(*state.mutable_rewrites(), {});
  Mark& committed = *state.mutable_committed();
  const bool fits = has_state && log_bytes >= committed.bytes();
  if (!fits || !ends_at(committed)) {
    const Salvage found = salvage(log_bytes, unreadable);
    // Damage is the scrubber's to mend, but not sound records that the mark is not of.
    if (!fits || found.intact.bytes() > committed.bytes() - committed.last_bytes()) {
      // A log that was copied before its state. A lost vote would have been written over since.
      const bool is_early = !fits && knows_rewrites && was_never_replaced(found.intact) &&
                            found.intact.origin() == committed.origin();
      committed = is_early ? found.intact : found.final;
      state.clear_vote();
      run.salvaged = has_state || log_bytes > 0;
      run.is_unread = found.is_cut_by_fault && committed.records() == 0;
    }
  }
  if (committed.records() > 0 && committed.origin() == 0) {
    const auto first = header_if_readable(0);
    if (first && first->index == 0) committed.set_origin(first->self);
  }
  const Mark& voted = state.vote().mark();
  if (state.has_vote() && voted.bytes() <= log_bytes && voted.last_bytes() <= kMaxRecordBytes) {
    run.vote_record = read_to_load(committed.bytes(), voted.last_bytes(), unreadable);
  }
  const Mark with_vote = extend(committed, run.vote_record);
  if (with_vote != voted) {
    state.clear_vote();
    run.vote_record.clear();
  } else if (state.has_vote()) {
    *state.mutable_vote()->mutable_mark() = with_vote;
  }
  return run;
}

// Of the last record of a log that is older than its state.
bool RunFiles::was_never_replaced(const Mark& last) const {
  const uint64_t offset = last.bytes() - last.last_bytes();
  for (auto rewrite = rewrites_.rbegin(); rewrite != rewrites_.rend(); ++rewrite) {
    if (rewrite->offset() == offset) return rewrite->chain() == last.chain();
  }
  return offset >= (rewrites_.empty() ? written_once_from_ : rewrites_[0].written_once_from());
}

// Only the last record of a log can be a vote that is lost, so only the first of these replaces
// one.
void RunFiles::note_rewrite(uint64_t offset, std::string_view records) {
  constexpr int kMostRewrites = 16;
  if (rewrites_.size() == kMostRewrites) rewrites_.erase(rewrites_.begin());
  RunState::Rewrite& rewrite = *rewrites_.Add();
  rewrite.set_offset(offset);
  rewrite.set_chain(header_in(records).value_or(format::RecordHeader{}).self);
  rewrite.set_written_once_from(written_once_from_);
  written_once_from_ = std::max(written_once_from_, written_bytes_);
}

// A backup may have the two files as they were at different times, with a lost vote in the log.
bool RunFiles::ends_at(const Mark& mark) const {
  if (mark.records() == 0) return true;
  try {
    const auto last = header_at(mark.bytes() - mark.last_bytes());
    return last && last->self == mark.chain();
  } catch (const format::DiskFault&) {
    return true;
  }
}

bool RunFiles::contradicts(const Mark& mark) const {
  if (ends_at(mark)) return false;
  uint64_t offset = 0;
  while (const auto header = header_at(offset)) {
    if (header->index + 1 == mark.records()) return header->self != mark.chain();
    offset += header->record_bytes();
  }
  return false;
}

std::optional<format::RecordHeader> RunFiles::header_if_readable(uint64_t offset) const {
  try {
    return header_at(offset);
  } catch (const format::DiskFault&) {
    return std::nullopt;
  }
}

// Bytes that are given up count as damaged ones.
std::string RunFiles::read_to_load(uint64_t offset, uint64_t bytes, Unreadable unreadable) const {
  try {
    return disk_.read(log_, offset, bytes);
  } catch (const format::DiskFault&) {
    if (unreadable == Unreadable::kThrows) throw;
    return {};
  }
}

// A store begins to write a record only once it knows the one before to be final.
RunFiles::Salvage RunFiles::salvage(uint64_t log_bytes, Unreadable unreadable) const {
  Salvage found;
  if (log_bytes > 0) evict(0, log_bytes);
  try {
    while (found.intact.bytes() < log_bytes) {
      const auto header = header_at(found.intact.bytes());
      if (!header || !follows(found.intact, *header)) break;
      found.final = found.intact;
      found.intact =
          extend(found.final, disk_.read(log_, found.final.bytes(), header->record_bytes()));
      if (found.intact == found.final) break;
    }
  } catch (const format::DiskFault&) {
    if (unreadable == Unreadable::kThrows) throw;
    found.is_cut_by_fault = true;
  }
  return found;
}

std::string RunFiles::set_aside(const Mark& mark) const {
  std::string path = std::filesystem::path(log_).replace_extension(
      fmt::format("{:016x}-{}.aside", mark.origin(), mark.records()));
  if (disk_.size(log_) > 0) disk_.rename(log_, path);
  disk_.sync(kRunsFolder);
  return path;
}

// Both slots get the state, so that damage to one cannot bring the earlier state back.
void RunFiles::remove(const RunState& state, const Mark& mark) {
  Mark removed;
  removed.set_origin(state.removal().origin());
  if (are_of_different_logs(mark, removed)) set_aside(mark);
  const bool was_here = disk_.size(state_.path()) > 0;  // A refill would list the folder for each.
  for (int slot = 0; slot < 2; ++slot) state_.save(state, kLayoutWithRemoval);
  const std::string fork =
      fmt::format("{}.{:016x}-", std::filesystem::path(log_).stem().string(), removed.origin());
  for (const std::string& file : was_here ? disk_.list(kRunsFolder) : std::vector<std::string>()) {
    if (file.starts_with(fork) && file.ends_with(".aside"))
      disk_.remove(fmt::format("{}/{}", kRunsFolder, file));
  }
  disk_.remove(log_);
  disk_.sync(kRunsFolder);
}

void RunFiles::save(const RunState& state, uint64_t offset, std::string_view records) {
  if (!records.empty()) {
    if (offset < written_bytes_) note_rewrite(offset, records);
    written_bytes_ = std::max(written_bytes_, offset + records.size());
    disk_.write(log_, offset, records);
    // A longer record that lost its vote may lie beyond the end.
    if (state.committed().ended() || state.vote().mark().ended()) {
      disk_.truncate(log_, offset + records.size());
    }
    disk_.sync(log_);
    if (offset == 0) disk_.sync(kRunsFolder);
  }
  RunState on_disk = state;
  on_disk.set_written_once_from(written_once_from_);
  *on_disk.mutable_rewrites() = rewrites_;
  state_.save(on_disk);
}

// A read may fail once and work again, and writing over a good record could tear it.
void RunFiles::repair(uint64_t offset, std::string_view record) const {
  if (!holds(offset, record)) disk_.write(log_, offset, record);
  disk_.sync(log_);
  if (offset == 0) disk_.sync(kRunsFolder);
}

bool RunFiles::holds(uint64_t offset, std::string_view record) const {
  try {
    return disk_.read(log_, offset, record.size()) == record;
  } catch (const Error&) {
    return false;
  }
}

std::optional<format::RecordHeader> RunFiles::header_at(uint64_t offset) const {
  return header_in(disk_.read(log_, offset, sizeof(format::RecordHeader)));
}

std::optional<std::string> RunFiles::identity() const {
  try {
    const std::string bytes = read_heads(0, 1, 0);
    std::string_view rest = bytes;
    format::Manifest first;
    const auto head = take_head(rest);
    if (head && first.ParseFromString(head->manifest)) return first.header().identity();
  } catch (const Error&) {  // Another copy may do.
  }
  return std::nullopt;
}

uint64_t RunFiles::span_of_records(uint64_t offset, uint64_t end, uint64_t most_bytes) const {
  uint64_t span = 0;
  for (HeadWalk walk(disk_, log_); !walk.is_spent() && offset + span < end;) {
    const auto header = walk.header_at(offset + span);
    if (!header || (span > 0 && span + header->record_bytes() > most_bytes)) break;
    span += header->record_bytes();
  }
  return span;
}

std::string RunFiles::read_records(uint64_t offset, uint64_t end, uint64_t most_bytes) const {
  try {
    return disk_.read(log_, offset, span_of_records(offset, end, most_bytes));
  } catch (const format::DiskFault&) {
    return read_up_to_fault(offset, std::min(end, offset + std::max<uint64_t>(most_bytes, 1)));
  }
}

// So that a bad sector costs only the record that lies on it.
std::string RunFiles::read_up_to_fault(uint64_t offset, uint64_t end) const {
  std::string records;
  try {
    for (uint64_t at = offset; at < end;) {
      const auto header = header_at(at);
      if (!header) break;
      records += disk_.read(log_, at, header->record_bytes());
      at += header->record_bytes();
    }
  } catch (const format::DiskFault&) {
    if (records.empty()) throw;
  }
  return records;
}

std::optional<RunFiles::Damage> RunFiles::damage_after(const Mark& from, const Mark& end) const {
  constexpr uint64_t kSearchBytes = uint64_t{1} << 20;
  const auto read = [this](uint64_t offset, uint64_t bytes) {
    return disk_.read(log_, offset, bytes);
  };
  std::string bytes;
  for (size_t at = 0; from.bytes() + at < end.bytes(); ++at) {
    if (const uint64_t offset = from.bytes() + bytes.size();
        bytes.size() < at + sizeof(format::RecordHeader)) {
      if (offset >= end.bytes()) break;
      const uint64_t wanted = std::min(kSearchBytes, end.bytes() - offset);
      bytes += format::read_around_faults(
          read, [&] { return end.bytes(); }, offset, wanted);
      bytes.resize(offset - from.bytes() + wanted);
    }
    const auto header = header_in(std::string_view(bytes).substr(at));
    if (!header || header->index <= from.records()) continue;
    bytes.resize(at);
    Mark after = from;
    after.set_records(header->index);
    after.set_bytes(from.bytes() + at);
    after.set_chain(header->previous);
    return Damage{std::move(bytes), after};
  }
  return std::nullopt;
}

std::string RunFiles::read_heads(uint64_t offset, uint64_t end, uint64_t most_bytes) const {
  std::string heads;
  for (HeadWalk walk(disk_, log_); !walk.is_spent() && offset < end;) {
    const auto header = walk.header_at(offset);
    if (!header) break;
    const uint64_t head_bytes = sizeof *header + header->manifest_bytes;
    if (!heads.empty() && heads.size() + head_bytes > most_bytes) break;
    heads += walk.read(offset, head_bytes);
    offset += header->record_bytes();
  }
  return heads;
}

Data RunFiles::read(const Read& read, uint64_t most_bytes) const {
  Data data;
  if (read.kind() == Read::HEADS) {
    data.set_data(read_heads(read.offset(), read.end(), most_bytes));
    data.set_total(data.data().size());
    return data;
  }
  data.set_total(read.kind() == Read::RECORDS
                     ? span_of_records(read.offset(), read.end(), kPiecesPerRead * most_bytes)
                     : read.end() - read.offset());
  data.set_data(disk_.read(log_, read.offset(), std::min(data.total(), most_bytes)));
  return data;
}

}  // namespace laggard::store
