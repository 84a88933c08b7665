// Ticks of the clock may be shorter than a program's own steps. Then a rank that is always a little
// slower seems far slower in a few ticks, and the others seem to take turns. A pure function.
#pragma once

#include <cstddef>

#include "analysis/sample/sample.h"

namespace laggard::analysis {

// Over how many ticks on each side values must be averaged to hold whole steps of the program. Zero
// if the clock cut nothing, or its ticks are long enough. Moments without a weight are left out.
size_t reach_of_steps(const Series& series, std::span<const double> weights);

// Averages each tick with those within `reach` of it.
void average_ticks(const Series& series, size_t reach, Sample& sample);

// How often all ranks entered their commonest wait, in the moment's block.
double waits_a_tick(const query::Trace& trace, const Moment& moment);

// The share of the run in stretches of ticks, too long to be part of a step, in which ranks
// worked, but none was over the mean there by `lead` of the time. Averaging does not change it.
// `others` is the share of the ranks that are not slow.
double share_of_lulls(const query::Trace& trace, const Series& series, std::optional<size_t> column,
                      double lead, double others);

}  // namespace laggard::analysis
