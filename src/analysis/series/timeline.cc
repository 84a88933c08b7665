#include "analysis/series/timeline.h"

#include <algorithm>
#include <map>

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

// That of the moments which hold most steps. Wider ones hide more of the imbalance, so only those
// of one width can be compared.
uint64_t usual_width(const Series& series) {
  std::map<uint64_t, uint64_t> steps;
  for (const Moment& moment : series.moments) steps[moment.steps.count] += moment.steps.count;
  return std::ranges::max_element(steps, {}, [](const auto& of) { return of.second; })->first;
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
  if (series.moments.empty()) return std::nullopt;
  const uint64_t width = usual_width(series);
  const std::vector<size_t> places = filtered(indexes(series.moments.size()), [&](size_t i) {
    return series.moments[i].steps.count == width;
  });
  const auto moment = [&](size_t i) -> const Moment& { return series.moments[places[i]]; };
  if (places.size() < 2 * kLeastMoments) return std::nullopt;
  const std::vector<double> raw =
      mapped(places, [&](size_t of) { return over_mean(series, series.moments[of]); });
  const std::vector<double> values = despiked(raw, 1);
  auto [part, explained] = stretch_above(values, best_split(values));
  if (explained < kLeastExplained) return std::nullopt;
  const bool falls = part.first == 0;
  if (falls) part = {part.count, places.size() - part.count};

  const double most = 2 * std::ranges::max(values);
  for (const bool with_spikes : {true, false}) {
    Change change = {moment(part.first).steps.first, {}, {}, {}, {}, width};
    if (part.end() < places.size()) change.until = moment(part.end() - 1).steps.end();
    for (size_t i = 0; i < places.size(); ++i) {
      if (with_spikes || raw[i] <= most) {
        (part.contains(i) ? change.after : change.before) += moment(i).work;
      } else {
        change.spikes.push_back(moment(i).steps);
      }
    }
    const Load& low = falls ? change.after : change.before;
    const Load& high = falls ? change.before : change.after;
    if (high.over_mean() > kLeastFactor * low.over_mean() + kLeastSaving) return change;
  }
  return std::nullopt;
}

}  // namespace laggard::analysis
