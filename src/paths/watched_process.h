// Follows one process through its path file, and names its meters. One thread at a time.
#pragma once

#include <filesystem>

#include "paths/work_profile.h"

namespace laggard::paths {

// A process needs more samples, and its rows wait for them, while this share of its time is in
// doubt.
inline constexpr double kLeastDoubt = 0.03;

// What the processes of a host share.
struct Host {
  int epoll;  // See SampleCollector.
  Programs programs{};
  Names names{};
  Stretches stretches{};
  int64_t thin_period_ns = 0;  // That of a process in no doubt.
  double least_change = 0;     // A stretch that gains or loses less of the time has not changed.
};

class WatchedProcess {
 public:
  // Throws Error if the file is missing or damaged.
  WatchedProcess(const std::filesystem::path& path, Host& host);

  // Call these in turn, each for all processes before the next, so that each gains from the others'
  // samples and has their regions. The last returns null if there is nothing new.
  void look(const SharedList& own_regions, bool ended);
  void name_meters();
  std::shared_ptr<const Naming> take_naming();

  // The share of its time that its own samples would help to name.
  double doubt() const { return doubt_; }
  bool sleeps() const;
  // Later rows may yet get better names.
  int64_t named_through_ns() const { return named_through_ns_; }
  void sample_every(int64_t period_ns);
  SampleCollector& collector() { return collector_; }
  // How long its next look can wait.
  int64_t patience_ns() const;

 private:
  using Mapped = std::unique_ptr<PathFile, void (*)(PathFile*)>;
  using Use = WorkProfile::Use;

  // What a meter's present split was made from.
  struct Named {
    int version = -1;
    int64_t begin_ns = 0;
    double samples = 0;
    double doubt = 0;
  };

  static Mapped map(const std::filesystem::path& path);

  void find_stretches();
  void note_idleness();
  Name* name_of(const Purpose& purpose, double ns);
  Name* enclosing(Purpose purpose, const ByName& shares);
  // Gives unexplained time to the function that enclosed it.
  SharedSplit split_of(ByName shares, const Purpose& purpose);
  SharedSplit name_spell(const Use& use, const Spell& spell, double& doubt);
  void name_earlier();
  void offer_names();

  const Mapped file_;
  const int pid_;  // Zero if the process is out of reach.
  const int thread_;
  ThreadTimesFile thread_times_;
  Host& host_;
  Names& names_;
  VisitLog log_;
  CallPaths paths_;
  SampleCollector collector_;
  Idleness idleness_;
  WorkProfile profile_;

  SharedList own_regions_ = std::make_shared<std::vector<Region>>();
  bool ended_ = false;
  bool all_are_due_ = false;
  bool has_more_stacks_ = false;
  bool has_news_ = false;
  int64_t looked_ns_;
  double period_ns_ = 0;  // Since the look before.
  int64_t reviewed_ns_ = 0;
  double doubt_ = 0;
  int64_t named_through_ns_ = 0;
  std::vector<Named> named_;
  Naming naming_;
};

}  // namespace laggard::paths
