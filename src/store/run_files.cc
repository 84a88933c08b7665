#include "store/run_files.h"

#include <algorithm>
#include <utility>

#include "model/error.h"

namespace laggard::store {
namespace {

// Bounds the time that one read holds a worker when records are tiny.
constexpr int kMostRecordsPerRead = 4096;
// A store that catches up syncs once for each read, so a read spans several pieces.
constexpr uint64_t kPiecesPerRead = 8;

}  // namespace

std::set<std::string> list_runs(Disk& disk) {
  std::set<std::string> runs;
  for (const std::filesystem::path file : disk.list(kRunsFolder)) {
    const bool ours = file.extension() == ".log" || file.extension() == ".state";
    if (ours && is_run_name(file.stem().string())) runs.insert(file.stem());
  }
  return runs;
}

RunFiles::RunFiles(Disk& disk, const std::string& run)
    : disk_(disk),
      log_(std::string(kRunsFolder) + "/" + run + ".log"),
      state_(disk, kRunsFolder, run + ".state") {}

LoadedRun RunFiles::load() {
  LoadedRun run;
  RunState& state = run.state;
  const bool has_state = state_.load(state);
  const uint64_t log_bytes = disk_.size(log_);
  if (!has_state || log_bytes < state.committed().bytes()) {
    *state.mutable_committed() = salvage(log_bytes, has_state);
    state.clear_vote();
    run.salvaged = has_state || log_bytes > 0;
  }
  const Mark& voted = state.vote().mark();
  if (state.has_vote() && voted.bytes() <= log_bytes && voted.last_bytes() <= kMaxRecordBytes) {
    run.vote_record = disk_.read(log_, state.committed().bytes(), voted.last_bytes());
  }
  if (extend(state.committed(), run.vote_record) != voted) {
    state.clear_vote();
    run.vote_record.clear();
  }
  return run;
}

// A store writes a record only once it knows the one before to be final.
Mark RunFiles::salvage(uint64_t log_bytes, bool last_is_committed) const {
  Mark before_last;
  Mark last;
  if (log_bytes > 0) evict(0, log_bytes);
  while (last.bytes() < log_bytes) {
    const Mark next = extend(last, read_records(last.bytes(), log_bytes, 0));
    if (next == last) break;
    before_last = std::exchange(last, next);
  }
  return last_is_committed ? last : before_last;
}

void RunFiles::sync() {
  for (const std::string& path : {log_, state_.path()}) {
    if (disk_.size(path) > 0) disk_.sync(path);
  }
}

void RunFiles::save(const RunState& state, uint64_t offset, std::string_view records) {
  if (!records.empty()) {
    disk_.write(log_, offset, records);
    // A longer record that lost its vote may lie beyond the end.
    if (state.committed().ended() || state.vote().mark().ended()) {
      disk_.truncate(log_, offset + records.size());
    }
    disk_.sync(log_);
    if (offset == 0) disk_.sync(kRunsFolder);
  }
  state_.save(state);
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
  const auto header = format::read_header(disk_.read(log_, offset, sizeof(format::RecordHeader)));
  return header && header->record_bytes() <= kMaxRecordBytes ? header : std::nullopt;
}

uint64_t RunFiles::span_of_records(uint64_t offset, uint64_t end, uint64_t most_bytes) const {
  uint64_t span = 0;
  for (int count = 0; count < kMostRecordsPerRead && offset + span < end; ++count) {
    const auto header = header_at(offset + span);
    if (!header || (span > 0 && span + header->record_bytes() > most_bytes)) break;
    span += header->record_bytes();
  }
  return span;
}

std::string RunFiles::read_records(uint64_t offset, uint64_t end, uint64_t most_bytes) const {
  return disk_.read(log_, offset, span_of_records(offset, end, most_bytes));
}

std::string RunFiles::read_heads(uint64_t offset, uint64_t end, uint64_t most_bytes) const {
  std::string heads;
  for (int count = 0; count < kMostRecordsPerRead && offset < end; ++count) {
    const auto header = header_at(offset);
    if (!header) break;
    const uint64_t head_bytes = sizeof *header + header->manifest_bytes;
    if (count > 0 && heads.size() + head_bytes > most_bytes) break;
    heads += disk_.read(log_, offset, head_bytes);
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
