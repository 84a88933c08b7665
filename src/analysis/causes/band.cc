#include "analysis/causes/band.h"

#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Load lingers, rather than being noise, if neighbouring windows are correlated this much.
constexpr double kLingers = 0.4;

// The planes of a sample lie far apart, but the exact series shows how high the load stood nearby.
double usual_top_ns(const Series& series, size_t moment, Where where, size_t reach) {
  std::vector<double> tops;
  for (size_t i = moment - std::min(moment, reach);
       i <= moment + reach && i < series.moments.size(); ++i) {
    if (const Load load = series.load_of(i, where); load.max_ns > 0)
      tops.push_back(load.imbalance_ns() / series.moments[i].steps.count);
  }
  return series.load_of(moment, where).mean_ns / series.moments[moment].steps.count + median(tops);
}

}  // namespace

Band::Band(const Replay& replay, const Peers& peers, Where where, size_t stall_steps,
           std::span<const uint32_t> at_rest)
    : replay(replay), peers(peers), where(where), stall_steps_(stall_steps) {
  planes_ = replay.planes_with(where);
  excess_.resize(planes_.size());
  tops_.resize(planes_.size());
  for_each_plane(planes_.size(), [&](size_t place) {
    const size_t plane = planes_[place];
    const auto yardstick_ns = static_cast<float>(replay.yardstick_ns(plane, where, peers));
    excess_[place] = replay.read(plane, where, peers.ranks);
    for (float& ns : excess_[place]) ns -= yardstick_ns;
    tops_[place] =
        replay.sample.whole()
            ? largest(excess_[place])
            : usual_top_ns(replay.series, replay.sample.moment_of(plane), where, stall_steps) -
                  yardstick_ns;
  });
  if (replay.sample.whole()) tops_ = despiked(tops_, stall_steps);
  std::vector<uint32_t> places = filtered(all_but({}, planes_.size()), [&](uint32_t place) {
    return std::ranges::binary_search(at_rest, planes_[place]);
  });
  places = thinned<uint32_t>(places.empty() ? all_but({}, planes_.size()) : places, kFewPlanes);
  auto lines = query::parallel_map(places.size(), [&](size_t i) { return low(places[i]); });
  if (!lines.empty()) lasting_ = medians_across(lines, kRestQuantile);
  for (float& ns : lasting_) ns = std::max(ns, 0.0F);
}

std::vector<float> Band::low(size_t place) const {
  if (!replay.sample.whole())
    return mapped(excess_[place], [&](float ns) { return std::min<float>(ns, tops_[place]); });
  const size_t width = std::min(2 * stall_steps_ + 1, excess_.size());
  const auto first =
      excess_.begin() + std::min(place - std::min(place, stall_steps_), excess_.size() - width);
  std::vector lines(first, first + width);
  return medians_across(lines);
}

std::vector<float> Band::moving(size_t place) const {
  std::vector<float> line = low(place);
  for (size_t i = 0; i < line.size(); ++i) line[i] = std::max(line[i] - lasting_[i], 0.0F);
  return line;
}

// The low band alone would round off its peaks and edges, and leave those to pass for stalls.
std::vector<float> Band::field(size_t place) const {
  std::vector<float> line = moving(place);
  // Where every step has a stall, the top is theirs and not the load's.
  float low_ns = 0;
  for (size_t i = 0; i < line.size(); ++i) low_ns = std::max(low_ns, line[i] + lasting_[i]);
  const auto top_ns = std::min(static_cast<float>(tops_[place]), 2 * low_ns);
  const auto is_high = [&](size_t i) {
    return i < line.size() && 4 * (excess_[place][i] - lasting_[i]) > top_ns;
  };
  for (size_t i = 0; i < line.size(); ++i) {
    const float ns = std::min(excess_[place][i], 1.5F * top_ns) - lasting_[i];
    // A rank that stands alone, in time and among its neighbours, has a stall.
    const bool is_load = 8 * line[i] > top_ns || is_high(i - 1) || is_high(i + 1);
    if (is_load && 4 * std::max(ns, line[i]) > top_ns) line[i] = std::max(ns, 0.0F);
  }
  return line;
}

std::vector<float> Band::load(size_t place) const {
  std::vector<float> line = low(place);
  const std::vector<float> over = field(place);
  for (size_t i = 0; i < line.size(); ++i) line[i] = std::min(line[i], lasting_[i]) + over[i];
  return line;
}

bool Band::lingers() const {
  const auto places = filtered(indexes(1, planes_.size()), [&](size_t place) {
    const Moment& a = replay.moment(planes_[place - 1]);
    const Moment& b = replay.moment(planes_[place]);
    return replay.sample.whole() ? a.block != b.block || a.window_row != b.window_row
                                 : a.block == b.block && a.window_row + 1 == b.window_row;
  });
  double agreed_ns = 0;
  double all_ns = 0;
  for (const size_t place : thinned<size_t>(places, kFewPlanes)) {
    std::array pair = {excess_[place - 1], excess_[place]};
    for (std::vector<float>& line : pair)
      std::ranges::transform(line, lasting_, line.begin(), std::minus{});
    const double ns = std::min(largest(pair[0]), largest(pair[1]));
    agreed_ns += ns * correlation(pair[0], pair[1]);
    all_ns += ns;
  }
  return agreed_ns > kLingers * all_ns;
}

}  // namespace laggard::analysis
