// All that can be had of one run from data folders and live stores, and whether that is all that
// was saved. Every trace that is not simply copied after its end is made from this. These calls
// block, and throw Error if they cannot do it. One thread at a time.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/trace.pb.h"
#include "store/run_files.h"
#include "store/session.h"

namespace laggard::store {

// Throws Error if it is invalid.
format::Manifest manifest_of(const format::RecordHead& head, const std::string& run);
// That of the run which the session has found.
std::string identity_on_stores(Session& session, const std::string& run);

class Remains {
 public:
  // The folders are not changed. Throws Error unless they are stores' folders.
  Remains(const std::vector<std::filesystem::path>& folders, InUse in_use);

  // `wanted` if the folders hold it, or their only run if that is empty. The runs that are `sealed`
  // have segments there.
  std::string choose_run(const std::string& wanted, const std::set<std::string>& sealed = {}) const;
  // Other clusters' folders, and copies of another run of that name, are left out. Without an
  // `identity`, there must be none.
  void look_in_folders(const std::string& run, const std::string& identity);
  // After that. Returns why nothing can be had from those stores, if so.
  std::string look_on_stores(const net::Cluster& cluster);

  struct Record {
    std::string_view damage_before;  // Records of which no copy is sound, as they lie in one.
    std::string_view bytes;
    format::RecordHead head;
    format::Manifest manifest;
    Mark after;
  };
  // Passes on the sound records in order. If live stores fail meanwhile, or the last records are
  // damaged in every copy, it ends early, and is no longer vouched for.
  void read(const std::function<void(Record&)>& take);
  // After that: which record was the first without a sound copy, in words. Empty if none was.
  const std::string& damage() const { return damage_; }

  const std::string& run() const { return run_; }
  const Mark& furthest() const { return furthest_; }
  // Nothing after furthest() can have been saved: it is an end, or two stores say so that were
  // current when they last wrote.
  bool is_vouched_for() const { return furthest_.ended() || (has_two_witnesses_ && !lost_disks_); }
  // Fewer than two of the folders are those that their stores wrote.
  bool has_copies() const { return copied_folders_ > 0 && disks_.size() < copied_folders_ + 2; }
  bool met_namesake() const { return met_namesake_; }

 private:
  struct Copy {
    RunFiles files;
    Mark committed;
  };

  void keep_to_one_cluster();
  bool is_wanted(const std::string& identity);
  std::string next_records(const Mark& from);
  std::optional<RunFiles::Damage> shortest_damage_after(const Mark& taken, const Mark& from) const;

  std::vector<std::unique_ptr<Disk>> disks_;
  size_t copied_folders_ = 0;
  std::string run_;
  std::string identity_;
  std::vector<Copy> copies_;
  std::unique_ptr<Session> session_;  // If live stores hold some of it.
  Mark on_stores_;
  Mark furthest_;
  std::string damage_;
  bool has_two_witnesses_ = false;
  bool lost_disks_ = false;
  bool met_namesake_ = false;
};

}  // namespace laggard::store
