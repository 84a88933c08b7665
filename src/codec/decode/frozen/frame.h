// What the exact tallies say about a block's lines before any coded byte is read. A line is one
// region in one window. Immutable once built.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "model/block_shape.h"
#include "model/quantile.h"
#include "summary/summary.h"

namespace laggard::codec {

struct LineFacts {
  int64_t tolerance_ns = 0;
  int64_t max_ns = 0;
  int64_t ceiling_ns = 0;  // Tenth place, or 0 if all ranks are listed. No other value is larger.
  int64_t mean_ns = 0;     // Over all ranks, with the listed values lowered to the ceiling.
  float gain = 0;          // How strongly the region's usual pattern shows in this window.

  // Whether the lists leave anything to code.
  bool live() const { return ceiling_ns > 0; }
};

struct RegionFacts {
  std::vector<uint8_t> live_windows;
  float unit_ns = 1;           // A typical tolerance.
  int64_t coarse_step_ns = 1;  // The quantiser step of the coarse band.
};

// Total work counts as one more region, after the last.
class Frame {
 public:
  // Throws Error if the tallies do not fit the shape.
  Frame(const BlockShape& shape, const Tallies& tallies);

  size_t windows() const { return windows_; }
  size_t regions() const { return regions_.size() - 1; }
  size_t total_work() const { return regions(); }
  const LineFacts& line(size_t window, size_t region) const {
    return lines_[region * windows_ + window];
  }
  const RegionFacts& region(size_t region) const { return regions_[region]; }
  // Nanoseconds for each unit of the region's pattern in this window.
  float scale_ns(size_t window, size_t region) const {
    return line(window, region).gain * regions_[region].unit_ns;
  }
  // A change in a group's mean smaller than this is not worth a coarse coefficient.
  int64_t coarse_slack_ns(size_t window, size_t region) const;

 private:
  void describe_region(size_t region, bool scales);

  size_t windows_;
  std::vector<LineFacts> lines_;
  std::vector<RegionFacts> regions_;
};

}  // namespace laggard::codec
