// What each work region costs for each unit of the counts, among ranks that do the same job.
// Fitting uses all workers.
#pragma once

#include <string>
#include <vector>

#include "analysis/costs/count_sample.h"

namespace laggard::analysis {

// Numbers within this ratio are even: it is more than twice what decoding can change.
inline constexpr double kEvenRatio = 1.1;

// A rank's time in one step is the fixed part, and so much for each unit of each count.
struct Cost {
  double fixed_ns = 0;
  std::vector<double> unit_ns = {};  // By count.
  // By count: the time of a mean step that may be its own or fixed, since the count is too even to
  // show which. It is in `unit_ns` if no other count could own it, and else in `fixed_ns`.
  std::vector<double> unsure_ns = std::vector<double>(unit_ns.size());
  double miss_ns = 0;  // By which the middle rank's time differs from the model's.
};

// The planes with counts, but for an end that most peers have no part in, such as a final output.
std::span<const size_t> common_planes(const CountSample& counts, const Peers& peers);

// By column. A wait costs nothing.
std::vector<Cost> fit_costs(const CountSample& counts, const Peers& peers);

// Hosts that were given work by their speed take equally long, which hides what a unit costs. So if
// no count has any time, one in which whole hosts differ gets it all, as unsure.
void allow_for_balanced_hosts(const CountSample& counts, const Peers& peers, std::span<Cost> costs);

// That of some columns together.
Cost cost_of(std::span<const Cost> costs, std::span<const size_t> columns);

// What each of the ranks should take in its mean step of some planes.
std::vector<double> expected_ns(const CountSample& counts, const Cost& cost,
                                std::span<const size_t> planes, std::span<const uint32_t> ranks);

// The text of `export --format costs`. Throws Error if the selected steps have no counts.
std::string costs_as_json(const query::Trace& trace, const query::Selection& selection);

}  // namespace laggard::analysis
