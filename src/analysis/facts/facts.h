// The facts of each kind of finding: what must be read to test them, and the test. A test gives the
// finding the figures that were measured, and takes away the words that the values do not bear out.
// It fails if nothing true is left to say.
#pragma once

#include "analysis/causes/finding.h"
#include "analysis/facts/reread.h"

namespace laggard::analysis {

// The run of which the findings speak.
struct Run {
  const query::Trace& trace;
  const Series& series;
  bool was_searched_whole = true;     // Or else the searches saw only some of its steps.
  std::vector<StepRange> stops = {};  // In which ranks were stopped. They show nobody's usual pace.
  std::vector<uint32_t> unnamed = {};  // The ranks that no finding holds against their peers.

  bool has_a_stop(const Reading& reading) const {
    const StepRange own = series.moments[reading.place].steps;
    return std::ranges::any_of(stops, [&](StepRange stop) { return stop.overlaps(own); });
  }
  std::vector<StepRange> steps_of(std::span<const Reading> readings) const {
    return merged(
        mapped(readings, [&](const Reading& of) { return series.moments[of.place].steps; }));
  }
};

// "These ranks took so much longer than those, in this region, at these times."
Question question_of_comparison(const Run& run, const Finding& finding);
bool check_comparison(const Run& run, const Evidence& evidence, Finding& finding);

// "All processes took so long then." The exact series has that. But ranks that are slow for a
// reason of their own may distort the mean, so the others are asked too if there are such.
std::vector<Question> questions_of_slowdown(const Run& run, const Finding& finding);
bool check_slowdown(const Run& run, std::span<const Evidence> evidence, Finding& finding);

// "They lost so much at a time, in so many steps." `peers` all do the same job.
Question question_of_stalls(const Run& run, const Finding& finding,
                            std::span<const uint32_t> peers);
bool check_stalls(const Run& run, const Evidence& evidence, Finding& finding);

// "The load moves, and these ranks are heavy then." Each stop of its path has a question, and the
// last is of all its steps.
std::vector<Question> questions_of_load(const Run& run, const Finding& finding,
                                        std::span<const uint32_t> peers);
void check_load(const Run& run, std::span<const Evidence> evidence, std::span<const uint32_t> peers,
                Finding& finding);

// The tests that several kinds share.

// Whether a series over the readings' moments is raised in the steps that a period names. In ticks
// it may keep to it only roughly, which the finding then notes.
bool keeps_its_period(const Run& run, Finding& finding, std::span<const Reading> readings);

// The regions in which a question must compare the two sides, for "most of all" and "some of the
// loss is in".
std::vector<size_t> rival_columns(const query::Trace& trace, const Finding& finding);
// `loss_ns` has a figure for each of those.
void check_regions(const query::Trace& trace, std::span<const double> loss_ns, Finding& finding);
// The mean leads of some readings of the evidence.
std::vector<double> leads_in(const Evidence& evidence, std::span<const Reading> readings);

}  // namespace laggard::analysis
