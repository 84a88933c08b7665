// Samples one process for as long as its profile needs it, and credits each sample to the visit in
// which it fell. One thread at a time.
#pragma once

#include <deque>
#include <optional>

#include "paths/call_paths.h"
#include "paths/work_profile.h"

namespace laggard::paths {

class SampleCollector {
 public:
  SampleCollector(PathFile& file, CallPaths& paths, Names& names, WorkProfile& profile);

  // Call it at each look. `steady_since_ns` is since when the process has neither begun nor ended a
  // call. `may_sample` false ends sampling.
  void collect(int64_t now_ns, int64_t steady_since_ns, double share_on_core, bool may_sample);

  // Sampling that collect() has prepared begins with start(), so that the samples of all processes
  // can come at the same moments.
  bool awaits_start() const { return sampling_ && sampler_ != nullptr && !started_; }
  void start();

  bool is_sampling() const { return sampling_; }
  // The visit that is under way, if it has lasted since the last look and has been sampled.
  const std::optional<LongVisit>& open_visit() const { return open_visit_; }

 private:
  struct Sample {
    int64_t at_ns;
    double ns;      // The time that it stands for.
    Name* name;     // Python's come with one.
    CpuSample cpu;  // Otherwise this.
  };

  void prepare(int64_t now_ns);
  void stop();
  void take_samples(int64_t now_ns);
  void take_python_samples();
  SampledTime sampled_up_to(int64_t begin_ns, int64_t end_ns, double share_on_core);

  PathFile& file_;
  CallPaths& paths_;
  Names& names_;
  WorkProfile& profile_;

  bool sampling_ = false;
  bool started_ = false;
  bool refused_ = false;
  std::unique_ptr<CpuSampler> sampler_;
  int64_t started_ns_ = 0;
  int64_t watched_from_ns_ = 0;  // Later time has all its samples, and has not been credited.
  std::deque<Sample> samples_;
  uint64_t visits_read_ = 0;
  uint64_t python_samples_read_ = 0;
  int64_t last_python_sample_ns_ = 0;
  std::optional<LongVisit> open_visit_;
};

}  // namespace laggard::paths
