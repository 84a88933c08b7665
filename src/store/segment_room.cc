#include "store/segment_room.h"

#include <algorithm>

#include "format/trace.pb.h"
#include "model/error.h"
#include "store/run_files.h"

namespace laggard::store {
namespace {

// More than any disk has, and the sum over all runs still fits.
constexpr uint64_t kMostOwedBytes = uint64_t{1} << 48;
// The last seconds of a run with a tiny budget must still fit.
constexpr uint64_t kLeastCapBytes = 32'000'000;
// A run without a record would get this one from `close`.
constexpr uint64_t kDefaultBudgetBytes = 1'000'000'000;

// Zero while the first record is damaged.
uint64_t read_budget(Disk& disk, const std::string& run, const Mark& committed) try {
  const std::string record = RunFiles(disk, run).read_records(0, committed.bytes(), 1);
  std::string_view rest = record;
  const std::optional<format::RecordHead> head = take_head(rest);
  format::Manifest manifest;
  return head && manifest.ParseFromString(head->manifest) ? manifest.header().budget_bytes() : 0;
} catch (const Error&) {
  return 0;
}

}  // namespace

// A disk that is far too small for the budgets counts on runs that stay far below them. Their logs
// keep half of it.
uint64_t room_for_segments(uint64_t room_bytes, uint64_t owed_bytes) {
  return room_bytes >= owed_bytes ? room_bytes - owed_bytes
                                  : std::min(room_bytes / 2, owed_bytes - room_bytes);
}

uint64_t cap_on_segments(uint64_t budget_bytes) {
  return std::max(budget_bytes == 0 ? kDefaultBudgetBytes : budget_bytes, kLeastCapBytes);
}

uint64_t SegmentRoom::budget_of(const std::string& run, const Mark& committed) {
  Budget& budget = budgets_[run];
  if (committed.records() > 0 && (budget.bytes == 0 || budget.origin != committed.origin()))
    budget = {committed.origin(), read_budget(disk_, run, committed)};
  return budget.bytes;
}

void SegmentRoom::require_within_cap(const std::string& run, uint64_t bytes, const Logs& logs) {
  if (bytes <= kLeastCapBytes) return;
  const std::scoped_lock lock(mutex_);
  const uint64_t cap = cap_on_segments(logs.contains(run) ? budget_of(run, logs.at(run)) : 0);
  if (bytes > cap)
    throw Error("the sealed rows of run {} have reached their cap of {} bytes", run, cap);
}

uint64_t SegmentRoom::owed_to(const Logs& logs) {
  std::erase_if(budgets_, [&](const auto& entry) { return !logs.contains(entry.first); });
  uint64_t owed = 0;
  for (const auto& [run, committed] : logs) {
    if (committed.records() == 0 || committed.ended()) continue;
    const uint64_t budget = budget_of(run, committed);
    owed += std::min(budget - std::min(budget, committed.bytes()), kMostOwedBytes);
  }
  return owed;
}

uint64_t SegmentRoom::held_bytes() const {
  uint64_t held = 0;
  for (const std::string& file : disk_.list(kSegmentsFolder))
    held += disk_.size(fmt::format("{}/{}", kSegmentsFolder, file));
  return held;
}

// A quota may not show in the free bytes. The logs must be left what they are owed, or as much as
// the segments take. It tries for half as much again as it holds, so that it seldom has to.
void SegmentRoom::try_room(const std::string& path, uint64_t bytes, uint64_t owed_bytes) {
  const uint64_t held = held_bytes();
  for (tried_bytes_ = std::max(bytes, held / 2); tried_bytes_ >= bytes;
       tried_bytes_ = tried_bytes_ > bytes ? std::max(bytes, tried_bytes_ / 4) : 0) {
    if (disk_.has_room(path, tried_bytes_ + std::min(owed_bytes, held + tried_bytes_))) return;
  }
  throw Error("no room for a segment of {} bytes: the logs may need the rest of the quota", bytes);
}

void SegmentRoom::write(const std::string& path, std::string_view bytes, const Logs& logs) {
  const std::scoped_lock lock(mutex_);
  const uint64_t free = disk_.free_bytes(), owed = owed_to(logs);
  if (free < owed + bytes.size()) {
    const uint64_t held = held_bytes();
    if (held + bytes.size() > room_for_segments(free + held, owed)) {
      throw Error("no room for a segment of {} bytes: {} are free, and the logs may need {}",
                  bytes.size(), free, owed);
    }
  }
  if (owed > 0 && tried_bytes_ < bytes.size()) try_room(path, bytes.size(), owed);
  tried_bytes_ -= std::min<uint64_t>(tried_bytes_, bytes.size());
  disk_.write(path, 0, bytes);
}

}  // namespace laggard::store
