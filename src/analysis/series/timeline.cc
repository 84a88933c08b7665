#include "analysis/series/timeline.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "model/text.h"

namespace laggard::analysis {
namespace {

constexpr uint64_t kBars = 240;
// A step of less than this share of the mean is all noise, and costs nothing.
constexpr double kLeastShareOfStep = 0.1;
// A part needs this many moments. The worse one's imbalance must be this many times the other's.
constexpr size_t kLeastMoments = 4;
constexpr double kLeastFactor = 1.25;
// And telling the parts apart must explain this share of the variance.
constexpr double kLeastExplained = 0.25;

// Imbalance over the mean work, where short steps count for no more than they cost.
double over_mean(const Series& series, const Moment& moment) {
  const double least_ns =
      kLeastShareOfStep * series.work.mean_ns / series.saved_steps * moment.steps.count;
  return moment.work.imbalance_ns() / std::max({moment.work.mean_ns, least_ns, 1.0});
}

// The stretch that differs most from the rest by lying above `split`, and the variance it explains.
std::pair<Range<size_t>, double> stretch_above(std::span<const double> values, double split) {
  const std::vector<uint32_t> above = best_range(evidence_for(values, 2 * split, 0)).members;
  if (above.empty()) return {};
  Range<size_t> best = {above[0], above.size()};
  if (best.first < kLeastMoments) best = {0, best.end()};
  if (best.end() + kLeastMoments > values.size()) best.count = values.size() - best.first;
  if (best.count < kLeastMoments || best.count == values.size()) return {};
  const auto inside =
      mapped(indexes(values.size()), [&](size_t i) { return best.contains(i) ? 1.0 : 0; });
  return {best, std::pow(correlation(values, inside), 2)};
}

}  // namespace

Timeline draw_up_timeline(const query::Trace& trace, const Series& series) {
  Timeline timeline = {series.steps, {}};
  const std::vector<Moment>& moments = series.moments;
  // Ticks differ in length, so their numbers would distort the picture.
  const bool in_time =
      series.source == WallSource::kClock && std::ranges::any_of(moments, &Moment::by_clock);
  const auto place_of = [&](uint64_t step) -> double {
    if (!in_time) return step;
    const size_t moment = series.moment_from(step);
    return moment < moments.size() ? trace.time_of(moments[moment].steps.first).begin_ns()
                                   : trace.time_of(moments.back().steps.end() - 1).end_ns;
  };
  const double start = place_of(series.steps.first);
  const double length = std::max(place_of(series.steps.end()) - start, 1.0);
  timeline.ends = {std::to_string(series.steps.first), std::to_string(series.steps.end() - 1)};
  if (in_time) timeline.ends = {elapsed_text(start), elapsed_text(start + length)};
  size_t next = 0;
  for (uint64_t first = series.steps.first; first < series.steps.end();) {
    const auto later = indexes(first + 1, series.steps.end());
    const auto is_near = [&](uint64_t of) {
      return place_of(of) < place_of(first) + length / kBars;
    };
    uint64_t end = *std::partition_point(later.begin(), later.end(), is_near);
    end = trace.whole_windows({end - 1, 1}).end();
    Bar& bar = timeline.bars.emplace_back();
    bar.steps = {first, end - first};
    bar.from = (place_of(first) - start) / length;
    bar.to = (place_of(end) - start) / length;
    bar.regions.resize(series.regions.size());
    for (; next < series.moments.size() && series.moments[next].steps.first < end; ++next) {
      const Moment& moment = series.moments[next];
      bar.saved_steps += moment.steps.count;
      bar.wall_ns += moment.wall_ns;
      bar.work += moment.work;
      bar.worst_over_mean = std::max(bar.worst_over_mean, over_mean(series, moment));
      for (size_t column = 0; column < bar.regions.size(); ++column)
        bar.regions[column] += series.load_of(next, column);
    }
    first = end;
  }
  return timeline;
}

std::optional<Change> find_change(const Series& series) {
  // Once nobody works any more, there is no balance to speak of.
  std::span<const Moment> moments = series.moments;
  while (!moments.empty() && moments.back().work.max_ns == 0)
    moments = moments.first(moments.size() - 1);
  if (moments.size() < 2 * kLeastMoments) return std::nullopt;
  const std::vector<double> raw =
      mapped(moments, [&](const Moment& of) { return over_mean(series, of); });
  const std::vector<double> values = despiked(raw, 1);
  const auto [stretch, explained] = stretch_above(values, best_split(values));
  if (explained < kLeastExplained) return std::nullopt;
  const bool falls = stretch.first == 0;
  const auto part = falls ? Range<size_t>{stretch.count, moments.size() - stretch.count} : stretch;

  // Windows that are twice as wide may hide twice as much of an imbalance that moves.
  const auto steps_of = [](const Moment& of) { return of.steps.count; };
  const double steps = sum_of(moments.subspan(part.first, part.count), steps_of);
  const double widening =
      steps / part.count / ((sum_of(moments, steps_of) - steps) / (moments.size() - part.count));
  const double least_factor = kLeastFactor * std::max(falls ? widening : 1 / widening, 1.0);
  const double most = 2 * std::ranges::max(values);
  const auto measure = [&](bool with_spikes) -> std::optional<Change> {
    Change change = {moments[part.first].steps.first, {}, {}, {}};
    if (part.end() < moments.size()) change.until = moments[part.end() - 1].steps.end();
    for (size_t i = 0; i < moments.size(); ++i) {
      if (with_spikes || raw[i] <= most) {
        (part.contains(i) ? change.after : change.before) += moments[i].work;
      } else {
        change.spikes.push_back(moments[i].steps);
      }
    }
    const Load& low = falls ? change.after : change.before;
    const Load& high = falls ? change.before : change.after;
    if (high.over_mean() > least_factor * low.over_mean() + kLeastSaving) return change;
    return std::nullopt;
  };
  // A few stalls can hide a change, but they are none themselves.
  const std::optional<Change> lasting = measure(false);
  return lasting ? measure(true).value_or(*lasting) : lasting;
}

}  // namespace laggard::analysis
