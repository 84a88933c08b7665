// Follows one process through its path file, and names its meters. One thread at a time.
#pragma once

#include <filesystem>

#include "paths/idleness.h"
#include "paths/naming.h"
#include "paths/work_profile.h"

namespace laggard::paths {

// What the processes of a host share.
struct Host {
  int epoll;  // See SampleCollector.
  Programs programs{};
  Names names{};
  Stretches stretches{};
};

class WatchedProcess {
 public:
  // Throws Error if the file is missing or damaged.
  WatchedProcess(const std::filesystem::path& path, Host& host);

  // Whether its last names still hold, so that it needs no look at this beat. This reads little but
  // its meters, where a look has all else to fetch from memory. `least_change` is a share of a
  // beat.
  bool is_steady(const OwnRegions& own_regions, double least_change);

  // Call these in turn, each for all processes before the next, so that each gains from the others'
  // samples and has their regions. `thin_period_ns` is that of a process that is in no doubt.
  void look(const OwnRegions& own_regions, bool ended, int64_t thin_period_ns);
  void name_meters();
  Naming naming();

  // The share of its time that its own samples would help to name.
  double doubt() const { return doubt_; }
  bool sleeps() const;
  int threads() const { return threads_; }
  // Later rows may yet get better names.
  int64_t named_through_ns() const { return named_through_ns_; }
  void sample_every(int64_t period_ns);
  SampleCollector& collector() { return collector_; }
  // How soon the process needs another look, if that is before the next beat.
  std::optional<int64_t> urgent_look_ns() const;

 private:
  using Mapped = std::unique_ptr<PathFile, void (*)(PathFile*)>;

  struct Named {
    Name* own = nullptr;  // That of the stretch or the call, without samples.
    ByName shares;        // The latest.
    double doubt = 0;
    int64_t at_ns = 0;
    double offered_ns = 0;  // The meter's time when its names were last offered.
    double named_visits = 0;
  };

  static Mapped map(const std::filesystem::path& path);

  void note_idleness();
  Name* name_of_call(const Purpose& purpose);
  Name* name_of_work(const Purpose& purpose, double ns);
  Name* enclosing(Purpose purpose, double ns, const ByName& shares);
  // Gives unexplained time to the function that enclosed it, and naps to their call.
  ByName completed(ByName shares, const Purpose& purpose, double ns);
  // Whether something that was done then is stale, in a spell or process that began then.
  bool is_time_for(int64_t done_ns, int64_t begin_ns) const;
  bool is_due(size_t meter) const;
  void offer_names();
  Split split_of(const ByName& shares);
  void name_long_visits();

  const Mapped file_;
  const int pid_;  // Zero if the process is out of reach.
  const int thread_;
  ThreadTimesFile thread_times_;
  Names& names_;
  VisitLog log_;
  CallPaths paths_;
  SampleCollector collector_;
  WorkProfile profile_;
  Idleness idleness_;

  OwnRegions own_regions_ = std::make_shared<std::vector<Region>>();
  bool ended_ = false;
  bool all_are_due_ = false;
  bool has_more_stacks_ = false;
  size_t regions_known_ = 0;
  int64_t looked_ns_;
  double period_ns_ = 0;  // Since the look before.
  int64_t offered_ns_;
  double doubt_ = 0;
  int threads_ = 1;
  int64_t named_through_ns_ = 0;
  int64_t steady_until_ns_ = 0;
  std::vector<Named> named_;
  Naming naming_;
};

}  // namespace laggard::paths
