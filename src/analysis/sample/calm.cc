#include "analysis/sample/calm.h"

#include <algorithm>

#include "analysis/patterns/pattern.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

// With the one that follows each stop, in which the others may still wait for the stopped rank.
std::vector<bool> stopped_moments(const query::Trace& trace, const Series& series) {
  std::vector<bool> stopped(series.moments.size());
  for (const size_t block : blocks_of(trace, series)) {
    for (const Interference& of : trace.block(block).interference) {
      if (of.stopped_ns == 0 || !of.steps.overlaps(series.steps)) continue;
      const size_t end = std::min(series.moment_from(of.steps.end()) + 1, stopped.size());
      for (size_t i = series.moment_from(of.steps.first); i < end; ++i) stopped[i] = true;
    }
  }
  return stopped;
}

void replace(Series& series, size_t moment, size_t other) {
  Moment& own = series.moments[moment];
  const Moment& usual = series.moments[other];
  const double factor = 1.0 * own.steps.count / usual.steps.count;
  const auto scaled = [&](const Load& of) { return Load{factor * of.max_ns, factor * of.mean_ns}; };
  own.work = scaled(usual.work);
  own.recorded_ns = factor * usual.recorded_ns;
  own.wall_ns = factor * usual.wall_ns;
  for (const size_t column : indexes(series.regions.size()))
    series.loads[moment * series.regions.size() + column] =
        RoughLoad(scaled(series.load_of(other, column)));
}

}  // namespace

std::optional<Calm> without_stops(const Input& input) {
  const Sample& sample = input.sample;
  const std::vector<bool> stopped = stopped_moments(input.trace, input.series);
  const auto spared = filtered(all_but({}, sample.planes()),
                               [&](size_t of) { return !stopped[sample.moment_of(of)]; });
  if (spared.size() < kFewPlanes) return std::nullopt;
  Calm calm = {input.series, sample};
  for (size_t moment = 0, next = 0; moment < stopped.size(); ++moment) {
    const size_t plane = sample.plane_for(moment);
    // The planes that follow a stop stand in for it, one after another.
    if (!stopped[moment]) {
      next = std::ranges::upper_bound(spared, plane) - spared.begin();
      continue;
    }
    const size_t usual = spared[next++ % spared.size()];
    replace(calm.series, moment, sample.moment_of(usual));
    if (sample.moment_of(plane) == moment) calm.sample.replace(plane, usual);
  }
  calm.series = calm.series.slice({0, stopped.size()});
  return calm;
}

}  // namespace laggard::analysis
