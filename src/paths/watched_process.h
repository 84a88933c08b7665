// Follows one process through its path file, and names its meters. All that it learns is in that
// file or beside it, so an agent that starts later gives the same names. One thread at a time.
#pragma once

#include <chrono>
#include <filesystem>
#include <unordered_map>

#include "paths/idleness.h"
#include "paths/naming.h"
#include "paths/sample_collector.h"

namespace laggard::paths {

class WatchedProcess {
 public:
  // The shortest visit that is sampled for its own sake lasts so long.
  static constexpr std::chrono::milliseconds kLongestLookPeriod{250};

  // Throws Error if the file is missing or damaged.
  WatchedProcess(const std::filesystem::path& path, Programs& programs, Names& names);

  // Gives a new Naming when one is due.
  std::optional<Naming> look(const OwnRegions& own_regions, bool ended);
  // How soon the next look should come.
  std::chrono::nanoseconds look_period() const;

  // See SampleCollector::start().
  bool awaits_sampling() const { return collector_.awaits_start(); }
  void start_sampling() { collector_.start(); }

 private:
  using Shares = std::map<Name*, double>;
  using Mapped = std::unique_ptr<PathFile, void (*)(PathFile*)>;

  struct Use {
    double ns = 0;
    double visits = 0;
    double named_ns = 0;  // As at the last Naming.
  };

  static Mapped map(const std::filesystem::path& path);

  void note_pace(int64_t now_ns);
  bool is_collecting_due(int64_t now_ns) const;
  bool is_naming_due(int64_t now_ns) const;
  void note_use(int64_t now_ns);
  Name* name_of_call(const Purpose& purpose);
  Name* name_of_work(const Purpose& purpose, double ns);
  // That of the stretch or the call, without samples. `ns` is the time that it has taken.
  Name* own_name(const Purpose& purpose, double ns = 0);
  Shares shares_of(const Purpose& purpose, const SampledTime& sampled);
  void offer_names(const std::vector<Shares>& meters, int64_t now_ns, bool ended);
  Naming name_meters(int64_t now_ns, bool ended);

  const Mapped file_;
  const std::filesystem::path profile_path_;
  const std::filesystem::path thread_folder_;  // In /proc. Empty if the process is out of reach.
  ThreadTimesFile thread_times_{thread_folder_};
  Names& names_;
  CallPaths paths_;
  WorkProfile profile_;
  SampleCollector collector_;
  Idleness idleness_;

  OwnRegions own_regions_;
  std::unordered_map<uint64_t, Name*> own_names_;  // By purpose.
  int64_t own_names_age_ns_ = 0;                   // The process's, when they were last forgotten.
  std::vector<Use> uses_;
  int64_t looked_at_ns_ = 0;
  int64_t named_at_ns_;
  size_t named_meters_ = 0;
  int64_t saved_at_ns_ = 0;
  uint64_t visits_logged_ = 0;
  bool is_behind_ = false;
  uint64_t changes_ = UINT64_MAX;
  int64_t steady_since_ns_ = 0;
};

}  // namespace laggard::paths
