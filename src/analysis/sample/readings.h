// Some ranks beside their peers in the course of a run, and what such a series shows. The searches
// read the planes of a sample, and the last pass reads the run itself. Pure functions.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {

// The means of one rank in one step.
struct Reading {
  uint32_t place = 0;  // A plane of the sample, or in the last pass a moment of the series.
  double steps = 1;    // That it stands for.
  double ns = 0;
  double peers_ns = 0;
  double unit = 1;  // See unit_of().

  double excess_ns() const { return ns - peers_ns; }
};
using Readings = std::vector<Reading>;

double mean_of(std::span<const Reading> readings, auto figure) {
  const std::vector<double> steps = mapped(readings, &Reading::steps);
  return readings.empty() ? 0 : dot(steps, mapped(readings, figure)) / sum(steps);
}

inline double excess_of(std::span<const Reading> readings) {
  return mean_of(readings, &Reading::excess_ns);
}

// Fewer than four if there are fewer readings.
std::vector<double> excess_by_quarter(std::span<const Reading> readings);

// Whether each quarter has a good part of the excess.
bool is_steady(std::span<const Reading> readings);

// Whether the ranks are no slower at all in a good part of the steps in which their region ran,
// beyond what noise does. Ticks cannot show that, since one may lie anywhere in a step.
bool has_holes(std::span<const Reading> readings);

// Whether each quarter lies above the last, and no one step up makes most of the climb.
bool climbs(std::span<const Reading> readings);

}  // namespace laggard::analysis
