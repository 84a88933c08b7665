// Finds regions that the ranks run one after another.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// The time of the moments in which a region runs, less what their other work usually takes.
double span_ns(const Series& series, std::span<const size_t> columns, size_t column) {
  std::array<double, 2> walls_ns{};
  std::array<double, 2> others_ns{};
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const bool runs = series.load_of(i, column).max_ns > 0;
    walls_ns[runs] += series.moments[i].recorded_ns;
    for (const size_t other : columns)
      others_ns[runs] += other == column ? 0 : series.load_of(i, other).max_ns;
  }
  return walls_ns[1] - others_ns[1] * (others_ns[0] > 0 ? walls_ns[0] / others_ns[0] : 1);
}

// Whether every rank has its part in the region's first run, and waits for those of the others. A
// run is a step or some ticks in a row, and the last wait may end in the next.
bool all_take_part(const Replay& replay, size_t column, std::span<const uint32_t> planes) {
  std::vector<float> own(replay.sample.ranks());
  std::vector<float> waits(own.size());
  const auto add = [&](size_t plane, size_t of, std::vector<float>& sums) {
    std::ranges::transform(sums, replay.sample.line(plane, of), sums.begin(), std::plus{});
  };
  size_t count = 1;
  while (replay.series.in_ticks() && count < planes.size() && planes[count] == planes[0] + count)
    ++count;
  for (const size_t plane : planes.first(count)) add(plane, column, own);
  for (size_t plane = planes[0]; plane <= planes[0] + count && plane < replay.planes(); ++plane) {
    for (const size_t wait : replay.phases.slack) add(plane, wait, waits);
  }
  return 3 * quantile(own, kRestQuantile) > largest(own) &&
         2 * std::ranges::min(waits) > mean(own) * (own.size() - 1);
}

}  // namespace

// The time that such a region fills is that of all ranks there, added up. Any other amount may be
// communication, or ranks that ran ahead and now meet again.
void take_turns(Replay& replay, std::vector<Cause>& causes) {
  const Series& series = replay.series;
  const uint32_t ranks = replay.sample.ranks();
  for (const size_t column : replay.phases.pace_columns()) {
    const double own_ns = series.regions[column].mean_ns;
    const std::vector<uint32_t> planes = replay.planes_with(column);
    // Waiting in every step could be for anything, unless the steps hold nothing else.
    if (ranks == 1 || planes.empty() || own_ns * ranks < kLeastExcess * series.recorded_ns ||
        (4 * planes.size() > 3 * replay.planes() &&
         (own_ns < kNearlyWhole * series.work.mean_ns || ranks < 2 * kMostCauses)) ||
        std::abs(span_ns(series, replay.phases.pace_columns(), column) - own_ns * ranks) >
            kLargeLoss * own_ns * (ranks - 1) ||
        !all_take_part(replay, column, planes))
      continue;
    Cause cause = {{.kind = Finding::Kind::kTurns, .column = column},
                   {{all_but({}, ranks), {}, {column}}}};
    replay.date({When::Shape::kScattered, planes}, cause.removals[0], cause.finding);
    const double before_ns = replay.play_ns();
    replay.take_away(cause.removals[0], [](size_t, size_t, std::span<float> values) {
      std::ranges::fill(values, 0.0F);
    });
    // Pricing adds what the replay shows of it.
    cause.finding.lost_ns = own_ns * (ranks - 1) - (before_ns - replay.play_ns());
    causes.push_back(std::move(cause));
  }
}

}  // namespace laggard::analysis
