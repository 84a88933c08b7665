// An adaptive-mesh program for the benchmark of alerts, with a set-up, regrids, checkpoints,
// stragglers and noise. A seed draws all of it. One thread.
#pragma once

#include <deque>
#include <random>
#include <string>

#include "support/watched_job.h"

namespace laggard::tree {

// Each measured rank's work in each step, over the step's mean and over the rank's own median.
struct MeasuredNoise {
  // That median is of the steps within `reach`. A short reach leaves out the changes of load, and
  // the slow spells that are real slowdowns. Throws Error if the file cannot be replayed.
  MeasuredNoise(const std::string& file, const std::vector<std::string>& wait_regions,
                size_t reach);

  std::vector<std::vector<float>> factors;  // By rank, and then by step.
  net::Time step_time{};
};

struct Conditions {
  WatchedJob::Shape shape;
  const MeasuredNoise* measured = nullptr;
  // Standard deviations: of a rank's work in a step if no noise was measured, and of its load.
  float noise = 0.015F;
  float spread = 0.01F;
  uint32_t victims = 0;  // So many neighbours turn slow. If zero, one rank does or else one host.
};

class Program {
 public:
  Program(const Conditions& conditions, uint64_t seed);

  void set_up();
  void step();
  void checkpoint();
  // One rank stays in a region that is drawn by its share of the time, or is stopped there, or
  // makes the wrong call. Returns the rank, `length` later.
  uint32_t hang(net::Time length);
  // The victims are one rank in `solve`, or one host in all regions.
  RankRange victims() const { return victims_; }
  // Either their work grows by that share, or so much that the job's steps do.
  void slow_victims(float share) { slowness_ = share; }
  void slow_job(float share);

  // Its pace, its regrids and how long it has run.
  std::string description() const;

  WatchedJob job;
  double uniform(double from, double to) {
    return from + (to - from) * static_cast<double>(random_() >> 11) * 0x1p-53;
  }

 private:
  void draw_noise();
  void regrid(float kept);
  void pause(WatchedJob::Place place);
  void meet(WatchedJob::Place work, WatchedJob::Place wait, float share, float victims_factor);
  // By which the victims' two regions grow.
  std::pair<float, float> factors_for(float slowness) const;

  const Conditions conditions_;
  std::mt19937_64 random_;
  float step_seconds_;
  uint64_t regrid_every_;
  RankRange victims_;
  float slowness_ = 0;
  uint64_t steps_ = 0;
  std::vector<float> loads_, noise_, work_, seconds_;  // By rank.
  std::vector<std::span<const float>> borrowed_;       // What is left of a measured rank's noise.
  net::Time noise_due_at_{};
  // Of each step so far: the most work of any rank, and of any victim.
  std::deque<std::pair<float, float>> history_;
};

}  // namespace laggard::tree
