#include "analysis/sample/choice.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numbers>
#include <numeric>
#include <set>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/leaders.h"
#include "analysis/sample/peers.h"

namespace laggard::analysis {
namespace {

// Each stand-in is compared with every moment.
constexpr size_t kMostStandIns = 192;
constexpr size_t kMostComparisons = 20'000'000;
// Whatever they cost: in fewer, load that moves now and then looks as if it stayed.
constexpr size_t kLeastBlocks = 4;
// Only windows that follow each other tell load that lingers from noise.
constexpr size_t kNeighbouringPairs = 3;
// A whole run apart counts like tallies that differ by this share of a step.
constexpr float kDistanceOfTime = 0.03F;
// Moments within this many times the usual distance of a stand-in differ from it only by noise.
constexpr double kNoiseDistances = 1.5;
// Besides its columns, a plane needs room for its phases' sums and what is taken from them.
constexpr size_t kWorkingColumns = 2;
constexpr size_t kMostLoadsCompared = 7'000'000;  // Eight bytes each.

// The largest regions, as many as there is room for.
std::vector<size_t> telling_columns(const Series& series) {
  std::vector<size_t> columns = filtered(indexes(series.regions.size()), [&](size_t column) {
    return series.regions[column].max_ns >= kLeastSaving * series.recorded_ns;
  });
  const size_t most = std::max<size_t>(kMostLoadsCompared / series.moments.size(), 1);
  if (columns.size() <= most) return columns;
  std::ranges::stable_sort(columns, std::greater{},
                           [&](size_t of) { return series.regions[of].imbalance_ns(); });
  columns.resize(most);
  return columns;
}

class Chooser {
 public:
  Chooser(const query::Trace& trace, const Series& series)
      : series_(series),
        leads_(leads_of_leaders(trace, series)),
        distances_(series.moments.size(), std::numeric_limits<float>::max()),
        nearest_(series.moments.size()) {
    const std::vector<size_t> columns = telling_columns(series);
    const double time_ns = kDistanceOfTime * series.recorded_ns / series.saved_steps;
    for (size_t i = 0; i < series.moments.size(); ++i) {
      const Moment& moment = series.moments[i];
      const auto add = [&](double ns) { features_.push_back(ns / moment.steps.count); };
      for (const size_t column : columns) {
        add(series.load_of(i, column).mean_ns);
        if (!is_wait(trace, column)) add(series.load_of(i, column).imbalance_ns());
      }
      add(moment.work.imbalance_ns());
      for (const std::vector<float>& leads : leads_) features_.push_back(leads[i]);
      features_.push_back(time_ns * i / series.moments.size());
      features_.resize((features_.size() + kLanes - 1) / kLanes * kLanes);
      if (i == 0) features_.reserve(features_.size() * series.moments.size());
    }
    width_ = features_.size() / series.moments.size();
  }

  size_t count() const { return chosen_.size(); }
  size_t block_count() const { return blocks_.size(); }

  void choose(uint32_t moment) {
    if (!chosen_.insert(moment).second) return;
    blocks_.insert(series_.moments[moment].block);
    for_each_plane(distances_.size(), [&](size_t other) {
      const float found = distance(moment, other);
      if (found >= distances_[other] && other != moment) return;
      distances_[other] = found;
      nearest_[other] = moment;
    });
  }

  // Sees to it that each leader leads in some of the chosen moments, in whatever block.
  void choose_leaders() {
    for (const std::vector<float>& leads : leads_) {
      const double least_ns = typical({leads.begin(), leads.end()});
      const auto shows = [&](uint32_t of) { return 2 * leads[of] >= least_ns; };
      if (std::ranges::any_of(chosen_, shows)) continue;
      const auto moments = filtered(all_but({}, leads.size()), shows);
      choose(moments[moments.size() / 2]);
    }
  }

  // Adds the next window to some of the chosen moments: to those after which the ten slowest change
  // as much as they usually do, so that these few pairs stand for all.
  void choose_neighbours() {
    std::vector<double> turnovers;
    for (uint32_t moment = 0; moment < series_.moments.size(); ++moment) {
      if (const auto next = next_window(moment)) turnovers.push_back(turnover(moment, *next));
    }
    const double usual = median(turnovers);
    std::multimap<double, uint32_t> by_oddness;
    for (const uint32_t moment : chosen_) {
      if (const auto next = next_window(moment))
        by_oddness.emplace(std::abs(turnover(moment, *next) - usual), *next);
    }
    for (size_t taken = 0; const auto& [oddness, next] : by_oddness) {
      if (taken++ < kNeighbouringPairs) choose(next);
    }
  }

  // Draws a moment, each as likely as the time that its stand-in accounts for wrongly.
  void choose_unlike_the_others(bool in_any_block, size_t draw) {
    const double noise = kNoiseDistances * median(thinned<float>(distances_, kFewRanks));
    std::vector<double> running(distances_.size());
    double sum = 0;
    for (size_t i = 0; i < distances_.size(); ++i) {
      const Moment& moment = series_.moments[i];
      if (distances_[i] > noise && (in_any_block || blocks_.contains(moment.block)))
        sum += (distances_[i] - noise) * moment.steps.count;
      running[i] = sum;
    }
    const double share = std::fmod((draw + 1) * std::numbers::phi, 1);
    if (sum > 0) choose(std::ranges::lower_bound(running, share * sum) - running.begin());
  }

  Choice finish() const {
    const std::vector<uint32_t> moments(chosen_.begin(), chosen_.end());
    return {moments, mapped(nearest_, [&](uint32_t moment) -> uint32_t {
              return std::ranges::lower_bound(moments, moment) - moments.begin();
            })};
  }

 private:
  static constexpr size_t kLanes = 8;  // Separate sums, so that the compiler may use vectors.

  // Its first moment, if it lies in the same block.
  std::optional<uint32_t> next_window(uint32_t moment) const {
    const Moment& own = series_.moments[moment];
    for (uint32_t next = moment + 1;
         next < series_.moments.size() && series_.moments[next].block == own.block; ++next) {
      if (series_.moments[next].window_row != own.window_row) return next;
    }
    return std::nullopt;
  }

  double turnover(uint32_t from, uint32_t to) const {
    return newcomers(series_.moments[from], series_.moments[to]);
  }

  float distance(size_t a, size_t b) const {
    std::array<float, kLanes> sums{};
    for (size_t i = 0; i < width_; i += kLanes) {
      for (size_t lane = 0; lane < kLanes; ++lane)
        sums[lane] += std::abs(features_[a * width_ + i + lane] - features_[b * width_ + i + lane]);
    }
    return std::accumulate(sums.begin(), sums.end(), 0.0F);
  }

  const Series& series_;
  std::vector<std::vector<float>> leads_;
  std::vector<float> features_;
  size_t width_ = 0;
  std::vector<float> distances_;
  std::vector<uint32_t> nearest_;
  std::set<uint32_t> chosen_;
  std::set<uint32_t> blocks_;
};

// Half of the moments are spread evenly over half of the blocks, or all if they can be afforded.
void choose_evenly(const Series& series, size_t blocks, size_t count, size_t most_blocks,
                   Chooser& chooser) {
  const size_t moments = series.moments.size();
  const size_t places = std::min(count, (most_blocks + 1) / 2);
  for (size_t i = 0; i < count; ++i) {
    // Golden strides, so that no period of the program's is met always in the same phase.
    const double share = std::fmod((i + 1) * std::numbers::phi, 1);
    if (blocks <= most_blocks) {
      chooser.choose((i + share) * moments / count);
      continue;
    }
    const double place = i % places + std::fmod((i % places + 1) * std::numbers::phi, 1);
    const uint32_t block = series.moments[place * moments / places].block;
    const auto start_of = [&](uint32_t of) {
      return std::ranges::lower_bound(series.moments, of, {}, &Moment::block) -
             series.moments.begin();
    };
    chooser.choose(start_of(block) +
                   static_cast<size_t>(share * (start_of(block + 1) - start_of(block))));
  }
}

}  // namespace

Effort Effort::for_steps(const query::Trace& trace, size_t steps) {
  const size_t held = steps * trace.ranks() * (trace.regions().size() + kWorkingColumns);
  const Effort usual;
  const auto scaled = [times = 1.0 * held / usual.held_values](size_t values) {
    return static_cast<size_t>(times * values);
  };
  return {scaled(usual.decoded_values), held, scaled(usual.measured_values)};
}

Effort Effort::reading(const query::Trace& trace, size_t steps) const {
  Effort own = *this;
  own.steps_of_excerpt = steps;
  own.lists_read_whole = steps * (trace.regions().size() + kListsLikeStep);
  return own;
}

size_t affordable_blocks(const query::Trace& trace, const Series& series, size_t values,
                         size_t least_blocks) {
  size_t planes = kBlockSteps;
  for (const size_t block : blocks_of(trace, series))
    planes = std::max(planes, trace.block(block).shape.windows.size());
  return std::max(values / std::max<size_t>(planes * trace.ranks() * series.regions.size(), 1),
                  (least_blocks * kBlockSteps + planes - 1) / planes);
}

Choice choose_moments(const query::Trace& trace, const Series& series, const Effort& effort) {
  const size_t plane_values = std::max<size_t>(trace.ranks() * series.regions.size(), 1);
  const size_t most_planes = std::max<size_t>(
      effort.held_values / (plane_values + kWorkingColumns * trace.ranks()), kFewestPlanes);
  if (series.moments.size() <= std::min(most_planes, kFewValues)) {
    const std::vector<uint32_t> all = all_but({}, series.moments.size());
    return {all, all};
  }
  // Decoding a long run takes room of its own.
  const size_t count =
      std::min(std::max(most_planes * 3 / 4, kFewestPlanes),
               std::clamp(kMostComparisons / series.moments.size(), kFewPlanes, kMostStandIns));
  const size_t most_blocks = std::max(
      affordable_blocks(trace, series, effort.decoded_values, kLeastBlocks), kFewestBlocks);
  Chooser chooser(trace, series);
  choose_evenly(series, blocks_of(trace, series).size(), count / 2, most_blocks, chooser);
  chooser.choose_leaders();
  chooser.choose_neighbours();
  for (size_t draw = chooser.count(); draw < count; ++draw)
    chooser.choose_unlike_the_others(chooser.block_count() < most_blocks, draw);
  return chooser.finish();
}

}  // namespace laggard::analysis
