// One run's two files in a data folder: its log, and the state that says how much of it is final.
// load() and save() are for one thread at a time; the rest may be called from any.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "store/disk.h"
#include "store/protocol.h"
#include "store/slot_file.h"

namespace laggard::store {

// The names of the runs in a data folder.
std::set<std::string> list_runs(Disk& disk);
// A process that was killed may have left writes that are not yet synced. Returns the runs that
// have a file which this process may not open, or has long failed to, each with the reason.
std::map<std::string, std::string> sync_runs(Disk& disk, Unreadable unreadable);

struct LoadedRun {
  RunState state;
  std::string vote_record;
  bool salvaged = false;   // The files had lost something.
  bool is_unread = false;  // It has no record, but only because its files cannot be read.
};

class RunFiles {
 public:
  RunFiles(Disk& disk, const std::string& run);

  // Claims no more than the files hold: a torn vote is dropped, and if the state is lost or the log
  // is not the one that it describes, the commit mark is worked out from the log.
  LoadedRun load(Unreadable unreadable = Unreadable::kThrows);
  // Syncs `records` at `offset`, if there are any, and then `state`.
  void save(const RunState& state, uint64_t offset, std::string_view records);
  void repair(uint64_t offset, std::string_view record) const;
  // Gives the log, which ends at `mark`, a name that no store looks at. Returns that.
  std::string set_aside(const Mark& mark) const;

  // Syncs `state`, which has a removal, and then deletes the log, which ends at `mark`. A log of
  // another origin is only set aside. It may be repeated.
  void remove(const RunState& state, const Mark& mark);

  // Up to about `most_bytes` of what `read` asks for, unchecked. It must lie in the committed part.
  Data read(const Read& read, uint64_t most_bytes) const;
  // The whole records that start in [offset, end), unchecked: about `most_bytes`, and at least one.
  std::string read_records(uint64_t offset, uint64_t end, uint64_t most_bytes) const;
  // Whether the record that ends at `mark` is that one, as far as can be read.
  bool ends_at(const Mark& mark) const;
  // Whether the log has a sound header of another record in the place of the last one of `mark`.
  // Damage proves nothing. The committed part must have at least as many records as `mark`.
  bool contradicts(const Mark& mark) const;
  struct Damage {
    std::string bytes;
    Mark after;  // Only what follows() needs.
  };
  // What lies between `from` and the next sound header of a later record, if one comes before
  // `end`.
  std::optional<Damage> damage_after(const Mark& from, const Mark& end) const;
  std::optional<format::RecordHeader> header_at(uint64_t offset) const;
  // The run's, unless the first record cannot tell.
  std::optional<std::string> identity() const;
  void evict(uint64_t offset, uint64_t bytes) const { disk_.evict(log_, offset, bytes); }
  uint64_t log_bytes() const { return disk_.size(log_); }
  bool state_is_whole() const { return state_.is_whole(); }

 private:
  struct Salvage {
    Mark intact;
    Mark final;  // The last intact record may be a vote.
    bool is_cut_by_fault = false;
  };

  std::optional<format::RecordHeader> header_if_readable(uint64_t offset) const;
  bool holds(uint64_t offset, std::string_view record) const;
  std::string read_to_load(uint64_t offset, uint64_t bytes, Unreadable unreadable) const;
  Salvage salvage(uint64_t log_bytes, Unreadable unreadable) const;
  bool was_never_replaced(const Mark& last) const;
  void note_rewrite(uint64_t offset, std::string_view records);
  uint64_t span_of_records(uint64_t offset, uint64_t end, uint64_t most_bytes) const;
  std::string read_up_to_fault(uint64_t offset, uint64_t end) const;
  std::string read_heads(uint64_t offset, uint64_t end, uint64_t most_bytes) const;

  Disk& disk_;
  std::string log_;
  SlotFile state_;
  uint64_t written_bytes_ = 0;  // The log has never been longer.
  uint64_t written_once_from_ = 0;
  google::protobuf::RepeatedPtrField<RunState::Rewrite> rewrites_;
};

}  // namespace laggard::store
