// All the segments that can be had of one run, and the best copy of each rank among them. What
// could not be read is remembered, since it is not absent. These calls block. One thread at a time.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/range.h"
#include "model/schedule.h"
#include "salvage/own_copies.h"
#include "segment/spill.h"

namespace laggard::salvage {

struct HostFiles {
  std::vector<std::filesystem::path> hosts;
  std::vector<std::string> unread;  // Why there may be more.
};
// What hosts have kept in those folders, of which any may be absent: a segment each or, until
// release 1.3, a folder. Another user's rows may be given, but not slipped in beside one's own.
HostFiles list_hosts(std::vector<std::filesystem::path> folders);
inline std::vector<std::filesystem::path> hosts_in(std::vector<std::filesystem::path> folders) {
  return list_hosts(std::move(folders)).hosts;
}

class KeptRows {
 public:
  using Process = KeptProcess;

  KeptRows() = default;
  // Throws Error if they are of different runs.
  explicit KeptRows(const std::vector<std::filesystem::path>& folders);

  // Throws Error if the rows so far are another run's.
  void belong_to(const std::string& run, const std::string& identity);
  // Stores may hold the segments of a namesake, which are left out.
  void keep_to(const JobMarks& job);
  // The user's word, as in JobMarks. keep_to() leaves it as it is.
  void take_word(bool takes_earlier_rows, std::vector<tree::wire::Gone> gone_hosts);
  const JobMarks& job() const { return job_; }
  // That of `log`, with the user's word.
  JobMarks job_in(const store::LogWriter& log) const { return with_word(JobMarks::of(log, run_)); }
  // `where` it was found, for people. Throws Error if it is another run's.
  void add(const segment::Segment::Shared& segment, const std::string& where,
           const std::string& doubt = {});
  void add_from_store(const std::function<segment::Segment::Shared()>& open,
                      const std::string& where);
  // For a segment that is no file.
  segment::Segment::Shared hold(std::string bytes) { return spill_.hold(std::move(bytes)); }
  void note_unread(std::string why) { unread_.push_back(std::move(why)); }

  const std::map<uint32_t, Process>& processes() const;  // By rank.
  // The heard segments with some rank for which no host's own copy is better.
  std::vector<segment::Segment::Shared> heard_segments() const;
  // Without the other copies, and so without their word of what the rings have freed since.
  KeptRows only_best() const;
  size_t rings() const { return processes().size(); }
  uint32_t ranks() const;  // Of the launch.
  // Whether some were given, and the log shows each of them to be of another launch.
  bool has_only_strangers_given() const;
  // By their hosts' own segments, like the next.
  bool are_of_all_ranks() const;
  // Whether each of those ranks has its end here, and is beyond doubt.
  bool has_ends_of(RankRange ranks) const;
  // That of the first process that has any.
  std::string doubt() const;
  // Names what could not be read, and why. Empty if all could.
  std::string unread() const;

  const std::string& run() const { return run_; }
  const std::string& identity() const;
  const std::vector<std::string>& settings() const { return settings_; }

  // A ring frees only what the stores hold, so it is a witness of how much they saved.
  bool have_freed_anything() const { return freed().has_value(); }
  // Whether that reaches past the beginning of the trace's `step`.
  bool have_freed_past(const Schedule& schedule, uint64_t step) const;

 private:
  void add_copies(Process copy, const std::string& where);
  JobMarks with_word(JobMarks job) const;
  std::optional<Mark> freed() const;

  std::vector<Process> copies_;
  mutable std::optional<std::map<uint32_t, Process>> chosen_;
  JobMarks job_;
  std::string run_;
  std::string identified_by_;
  std::vector<std::string> settings_;
  std::vector<std::string> unread_;

  segment::Spill spill_{uint64_t{1} << 30};
};

}  // namespace laggard::salvage
