// How each rank's level in one region changes from step to step, and how much of that is ordinary:
// what the tile's ranks do together, and how widely they scatter. One object belongs to one thread.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "summary/levels.h"

namespace laggard {

// The smallest change that can start or end a stall: 20%.
inline constexpr int kLeastJump = 135;

// Steps whose common level differs by more than this (2.8 times) are of another kind, and say
// little about each other.
inline constexpr int kUnlikeSteps = 3 * kLevelsPerDoubling / 2;

// Fewer jumps than this show no scatter.
inline constexpr size_t kLeastSample = 8;

inline constexpr Level kNoJump = INT16_MAX;  // Above every real one, so that counts leave it out.
inline constexpr int kLargestJump = 16'383;

inline Level size_of_jump(Level jump) { return std::max(jump, static_cast<Level>(-jump)); }

class Jumps {
 public:
  // What is ordinary between a step and the last of its kind, in levels.
  struct Step {
    uint32_t before = 0;  // That step, or else the one right before.
    int together = 0;     // The change that three quarters of the ranks share.
    int common = 0;       // The sum of those changes up to here.
    int scatter = 0;      // The standard deviation around it.
    // After a regrid, the scatter is far above that of other steps, or load changed hands. This is
    // the largest jump that such a reshuffle explains, and zero if there was none.
    int reshuffle = 0;
    Level least_outlier = 0;  // Its scatter does not explain a jump of this size.
    bool sampled = false;     // Enough ranks ran the region to show a scatter.
  };

  // `levels` holds a line of `ranks` for each step. A zero means that the rank did not run the
  // region, and its next jump is from when it last did. Without `peers`, nothing counts as shared.
  void measure(std::span<const Level> levels, size_t ranks, bool peers);

  const std::vector<Step>& steps() const { return steps_; }
  // That of a calm step.
  int usual_scatter() const { return usual_scatter_; }
  // In most steps one rank in a hundred jumps this far, as by the tick of a coarse timer.
  int routine_jump() const;
  // Less what the ranks share.
  std::span<const Level> of_step(size_t step) const { return {&jumps_[step * ranks_], ranks_}; }

 private:
  std::span<Level> line(size_t step) { return {&jumps_[step * ranks_], ranks_}; }
  void find_bystanders(std::span<const Level> levels);
  std::span<const Level> votes(size_t step);
  size_t measure_step(size_t step, bool peers);
  size_t measure_against_like_step(std::span<const Level> levels, size_t step, bool peers);
  void measure_scatter(std::span<const Level> levels, bool peers);
  void find_partial_reshuffles();

  size_t ranks_ = 0;
  int usual_scatter_ = 0;
  std::vector<Level> jumps_;
  std::vector<Level> latest_;
  std::vector<uint32_t> bystanders_;
  std::vector<Level> votes_;
  std::vector<Level> lasting_;
  std::vector<Step> steps_;
};

}  // namespace laggard
