// The segments that one store holds. They never change and any copy can be checked, so the stores
// need not agree about them. For the store's own thread.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "store/membership.h"
#include "store/replicas.h"
#include "store/segment_names.h"
#include "store/segment_room.h"
#include "store/stopwatch.h"

namespace laggard::store {

// The names of the segments in a data folder, by run.
std::map<std::string, std::set<std::string>> list_segments(Disk& disk);
// Relative to a data folder.
std::string segment_path(const std::string& run, const std::string& name);

class SegmentShelf {
 public:
  SegmentShelf(Context& context, const Membership& membership, const Replicas& replicas);

  void on_message(const net::Address& from, SegmentMessage message);
  // It has all that its peers had when it started.
  void note_refilled() { is_refilled_ = true; }
  bool is_empty() const { return held_.empty(); }
  bool has_any(const std::string& run) const { return held_.contains(run); }
  // Why the last segment could not be stored. Empty if it could.
  const std::string& problem() const { return problem_; }
  // Unless that copy has been found damaged.
  bool holds(const std::string& run, const std::string& name) const;
  // Stores a peer's copy, and tells `done` whether that worked. False if it cannot begin now.
  bool keep(SegmentMessage copy, std::function<void(bool)> done);
  void drop_all(const std::string& run);
  // Drops the segments of the runs that are removed, or have ended with all their rows, in case
  // word of that did not come. `committed` gives a run's commit mark.
  void sweep(const std::function<Mark(const std::string& run)>& committed);

 private:
  struct Job {
    net::Address from;
    SegmentMessage message;
    std::function<void(bool)> done = {};  // In place of an answer.
  };

  bool is_removed(const std::string& run) const;
  bool has_file(const std::string& run, const std::string& name) const;
  SegmentRoom::Logs growing_logs(const std::string& run) const;
  bool add_job(Job job);
  void answer_browse(const net::Address& from, const SegmentMessage& question);
  void answer(const net::Address& to, SegmentMessage message);
  void answer_list(const net::Address& from, const SegmentMessage& question);
  void start_jobs();
  void put(const std::shared_ptr<Job>& job);
  void get(const std::shared_ptr<Job>& job);
  void drop(const std::shared_ptr<Job>& job);
  void note_size(const std::string& run, const std::string& name, uint64_t bytes);
  void forget(const SegmentMessage& message);
  void finish(const Job& job);

  Context& context_;
  const Membership& membership_;
  const Replicas& replicas_;
  const std::shared_ptr<SegmentRoom> room_;
  std::string problem_;
  std::map<std::string, std::set<std::string>> held_;  // Synced. By run.
  std::map<std::string, Stopwatch> ages_;              // By path, unless it was here at the start.
  // Of those that are held or being written: by path, and their sums by run.
  std::map<std::string, uint64_t> sizes_;
  std::map<std::string, uint64_t> run_bytes_;
  const Stopwatch own_age_;
  std::set<std::string> damaged_;  // The paths of some of those.
  std::set<std::string> swept_;    // Ended runs that have been looked at.
  std::deque<Job> waiting_;
  std::set<std::string> busy_;  // The paths that have a job, waiting or running.
  size_t waiting_bytes_ = 0;
  uint32_t running_ = 0;
  bool is_refilled_ = false;
};

}  // namespace laggard::store
