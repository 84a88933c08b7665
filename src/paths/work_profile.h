// What samples say of one process: which functions share the time of each meter, and whether more
// samples are needed. One thread at a time.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <span>
#include <string>

#include "paths/names.h"

namespace laggard::paths {

// The samples of one or more visits.
struct SampledTime {
  std::map<Name*, double> ns;  // The time that the samples stand for.
  double expected_ns = 0;      // What they would stand for if the code had run all the time.

  void add(const SampledTime& other);
  // They add up to 1. Time that no sample shows, asleep or in the kernel, goes to `rest`.
  std::map<Name*, double> shares(Name* rest) const;
  // The chance that two moments lie in different functions.
  double mix() const;
};

// A visit that took far longer than usual, such as one that wrote a checkpoint. It is split by its
// own samples, and says nothing of other visits.
struct LongVisit {
  uint16_t meter;
  int64_t begin_ns;  // On CLOCK_MONOTONIC.
  int64_t end_ns;
  SampledTime sampled;
};

class WorkProfile {
 public:
  // A visit of `ns` that has ended, of which `watched_ns` were sampled.
  void add_visit(uint16_t meter, int64_t end_ns, int64_t ns, int64_t watched_ns,
                 const SampledTime& sampled);
  bool is_unusual(uint16_t meter, int64_t visit_ns) const;

  // Call both at each look: what each meter took since the last one, and how long ago that was.
  void note_use(uint16_t meter, double ns, double visits);
  void note_time(double ns);

  // Whether sampling should go on or, if it has stopped, begin again.
  bool wants_samples(bool sampling);

  const SampledTime& sampled(uint16_t meter) const { return meters_[meter].sampled; }
  const std::deque<LongVisit>& long_visits() const { return long_visits_; }

  // For the agent that follows this one.
  std::string save() const;
  void load(const std::string& bytes, Names& names);

 private:
  struct Meter {
    SampledTime sampled;
    double watched_ns = 0;
    double watched_visits = 0;
    double recent_ns = 0;
    double recent_visits = 0;
  };

  Meter& meter_at(uint16_t number);
  double enough_ns();
  std::span<Meter> used_meters() { return {meters_.data(), meters_used_}; }

  std::array<Meter, kMaxRegions> meters_;
  size_t meters_used_ = 0;
  double recent_ns_ = 0;
  std::deque<LongVisit> long_visits_;
};

}  // namespace laggard::paths
