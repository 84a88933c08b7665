// All the segments that can be had of one run, and the best copy of each rank among them. These
// calls block. One thread at a time.
#pragma once

#include <cstdio>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/range.h"
#include "model/schedule.h"
#include "segment/segment.h"

namespace laggard::salvage {

// What hosts have kept in those folders, of which any may be absent: a segment each or, until
// release 1.3, a folder. Another user's rows may be given, but not slipped in beside one's own.
std::vector<std::filesystem::path> hosts_in(std::vector<std::filesystem::path> folders);

class KeptRows {
 public:
  struct Process {
    segment::Segment::Shared segment;
    size_t place = 0;
    // Why it is not to be trusted in full, if so. A sound copy may yet come.
    std::string doubt;

    const segment::stored::Process& stored() const {
      return segment->head().processes(static_cast<int>(place));
    }
  };

  KeptRows() = default;
  // What is cut short or unreadable counts as absent. Throws Error if they are of different runs.
  explicit KeptRows(const std::vector<std::filesystem::path>& folders);

  // Throws Error if the rows so far are another run's.
  void belong_to(const std::string& run, const std::string& identity);
  // `where` it was found, for people. Throws Error if it is another run's.
  void add(const segment::Segment::Shared& segment, const std::string& where,
           const std::string& doubt = {});
  // Stores may hold those of a namesake, which are left out. So are damaged ones.
  void add_from_store(const segment::Segment::Shared& segment, const std::string& where);
  // For a segment that is no file.
  segment::Segment::Shared hold(std::string bytes);

  const std::map<uint32_t, Process>& processes() const { return processes_; }  // By rank.
  size_t rings() const { return processes_.size(); }
  uint32_t ranks() const { return ranks_; }  // Of the launch.
  bool are_of_all_ranks() const { return rings() > 0 && rings() >= ranks_; }
  // Whether each of those ranks has its end here, and is beyond doubt.
  bool has_ends_of(RankRange ranks) const;
  // That of the first process that has any.
  std::string doubt() const;

  const std::string& run() const { return run_; }
  const std::string& identity() const { return identity_; }
  const std::vector<std::string>& settings() const { return settings_; }

  // A ring frees only what the stores hold, so it is a witness of how much they saved.
  bool have_freed_anything() const { return freed_.has_value(); }
  // Whether that reaches past the beginning of the trace's `step`.
  bool have_freed_past(const Schedule& schedule, uint64_t step) const;

 private:
  std::map<uint32_t, Process> processes_;
  uint32_t ranks_ = 0;
  std::string run_;
  std::string identity_;
  std::string identified_by_;
  std::vector<std::string> settings_;
  std::optional<Mark> freed_;

  uint64_t held_bytes_ = 0;
  std::shared_ptr<FILE> spill_;
};

}  // namespace laggard::salvage
