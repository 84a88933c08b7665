// Follows the meters of one process from look to look, and credits its samples to the spells and
// long visits in which they fell. One thread at a time.
#pragma once

#include "paths/sample_collector.h"
#include "paths/stretch.h"

namespace laggard::paths {

// Rows wait for the end of a visit that has lasted this long. It may prove longer than usual.
inline constexpr int64_t kLastingNs = 250'000'000;

class WorkProfile {
 public:
  struct Use {
    Purpose purpose;
    double ns = 0;  // These two are totals.
    double visits = 0;
    double recent_ns = 0;  // Since the look before, but for long visits.
    double recent_visits = 0;
    Stretch* stretch = nullptr;  // Null for a call.
    OwnStretch own;
  };

  // A visit that took far longer than usual, or a part of it. It says nothing of the usual ones.
  struct LongVisit {
    Span span;
    Evidence evidence{};
    bool is_open = false;
  };

  // What the scheduler says of the time since the look before.
  struct Scheduling {
    double share_unqueued;
    double asleep_ns;
  };

  WorkProfile(const PathFile& file, const VisitLog& log, CallPaths& paths,
              SampleCollector& collector, Names& names, Stretches& stretches);

  // Whether the process is still making calls, no stretch has gained or lost that share of the time
  // since this was last asked, and few visits and samples have gathered.
  bool is_steady(double least_change);

  // Call both at each look. `weight` is the period of its samples over that of thin sampling.
  void read_meters(bool sites_changed);
  void credit_samples(const Scheduling& scheduling, double weight);

  const std::vector<Use>& uses() const { return uses_; }
  // Those that have not settled, in order.
  const std::deque<LongVisit>& long_visits() const { return long_visits_; }

 private:
  // A meter as is_steady() last saw it.
  struct Glance {
    double ns;
    double visits;
    double usual_visit_ns;  // Negative for a call.
  };

  bool is_long(const Span& visit) const;
  double pace_of(uint16_t meter) const;
  Evidence gather(const Span& span, double ns, double visits);
  void add_long_visit(Span visit, bool is_open);
  void credit_usual_visits(uint16_t meter, std::span<const Span> logged, double least_ns,
                           double weight);

  const PathFile& file_;
  const VisitLog& log_;
  CallPaths& paths_;
  SampleCollector& collector_;
  Names& names_;
  Stretches& stretches_;

  std::vector<Use> uses_;
  std::vector<Glance> glances_;
  int64_t glanced_ns_ = 0;
  std::deque<LongVisit> long_visits_;
  Scheduling scheduling_{};
  // The first visit that has not been credited, and a time before its beginning.
  uint64_t next_visit_ = 0;
  int64_t credited_ns_;
  int64_t looked_ns_;
};

}  // namespace laggard::paths
