// Follows the meters of one process from look to look, cuts their time into spells, and credits
// each sample to the spell in which it fell. One thread at a time.
#pragma once

#include <deque>

#include "paths/idleness.h"
#include "paths/sample_collector.h"
#include "paths/stretch.h"

namespace laggard::paths {

class WorkProfile {
 public:
  struct Use {
    Purpose purpose;
    double ns = 0;  // These two are totals.
    double visits = 0;
    double recent_ns = 0;  // Since the look before, but for long visits.
    double recent_visits = 0;
    Stretch* stretch = nullptr;
    Spell present{};
    Spell past{};

    bool is_call() const { return purpose.activity == Activity::kCall; }
  };

  WorkProfile(const PathFile& file, const VisitLog& log, SampleCollector& collector,
              const Idleness& idleness)
      : file_(file), log_(log), collector_(collector), idleness_(idleness) {}

  // Call both at each look, and give each use its stretch between them. The first says whether all
  // is as it was, give or take `least_ns`. `weight` is the period of the samples over that of thin
  // sampling.
  bool read_meters(double least_ns);
  void credit_samples(double weight);

  // Ends all spells at the look before, and leaves them their stretches.
  void note_replaced_code();

  std::vector<Use>& uses() { return uses_; }
  // Spells that have ended but not settled, and a long visit that goes on.
  const std::deque<Spell>& unsettled() const { return unsettled_; }

 private:
  bool is_long(const Span& visit) const;
  double pace_of(const Use& use) const;
  Evidence gather(const Span& span, double ns, double visits);
  void add_long_visit(Span visit);
  void begin_spell(Use& use, int64_t at_ns);
  void credit_usual_visits(uint16_t meter, std::span<const Span> logged);

  const PathFile& file_;
  const VisitLog& log_;
  SampleCollector& collector_;
  const Idleness& idleness_;

  std::vector<Use> uses_;
  std::deque<Spell> unsettled_;
  bool last_goes_on_ = false;
  // The first visit that has not been credited, and a time before its beginning.
  uint64_t next_visit_ = 0;
  int64_t credited_ns_ = file_.opened_ns;
  // These are of the present look.
  std::bitset<kMaxRegions> changed_;  // The meters whose visits are worth reading.
  double least_ns_ = 0;
  double weight_ = 1;
  double worked_ns_ = 0;
  double usual_ns_ = 0;  // What that work takes the host's processes.
};

}  // namespace laggard::paths
