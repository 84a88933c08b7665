// Finds regions whose cost differs from batch to batch. A batch passes through all stages of its
// pipeline, so those rise and fall together, as noise and stalls do not.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Noise moves two stages the same way in half of the steps, and stalls of whole hosts in a few
// more.
constexpr double kMoveTogether = 0.75;

// By pipeline, and then by stage.
std::vector<std::vector<uint32_t>> ranks_by_pipeline(const Pipeline& pipeline, uint32_t ranks) {
  std::vector<std::vector<uint32_t>> all(ranks / pipeline.stages / pipeline.team_size);
  for (uint32_t rank = 0; rank < ranks; ++rank) {
    const uint32_t place =
        rank / pipeline.stride / pipeline.stages * pipeline.stride + rank % pipeline.stride;
    all[place / pipeline.team_size].push_back(rank);
  }
  return all;
}

// Whether the first half of the stages changes as the second does, from one window to the next.
bool move_together(const Replay& replay, std::span<const std::vector<uint32_t>> pipelines,
                   size_t column) {
  const auto starts_window = [&](uint32_t of) {
    return steps_behind(replay, of).first == replay.steps()[of];
  };
  const std::vector<uint32_t> planes = filtered(replay.all_planes(), starts_window);
  std::vector<double> agreements;
  for (const std::span<const uint32_t> ranks : thinned(pipelines, kFewestRanks)) {
    const auto change_ns = [&](size_t i, std::span<const uint32_t> half) {
      return middle(replay.read(planes[i], column, half)) -
             middle(replay.read(planes[i - 1], column, half));
    };
    for (const size_t i : indexes(1, planes.size())) {
      const double front_ns = change_ns(i, ranks.first(ranks.size() / 2));
      const double back_ns = change_ns(i, ranks.last(ranks.size() / 2));
      // Decoding moves neighbours together too, by less than its bound.
      const bool shows =
          kMostCauses * std::abs(front_ns + back_ns) > replay.sample.error_ns(planes[i], column);
      agreements.push_back(!shows ? 0.5 : front_ns * back_ns > 0 ? 1 : 0);
    }
  }
  return agreements.size() >= kFewPlanes && mean(agreements) > kMoveTogether;
}

}  // namespace

Causes find_uneven_batches(const Replay& replay) {
  const std::optional<Pipeline> pipeline = replay.model().pipeline();
  if (!pipeline || replay.groups.size() > 1 || replay.series.in_ticks()) return {};
  const auto pipelines = ranks_by_pipeline(*pipeline, replay.sample.ranks());
  const auto columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
    return pipelines.size() > 1 && !is_wait(replay.trace, of) &&
           replay.series.regions[of].imbalance_ns() >
               kLeastSaving / 2 * replay.series.recorded_ns &&
           move_together(replay, pipelines, of);
  });
  if (columns.empty()) return {};
  Cause cause = new_cause(replay, {Kind::kUnevenBatches}, replay.groups.data(),
                          {all_but({}, replay.sample.ranks()), {}, columns});
  const auto levels_ns = [&](size_t plane, size_t column) {
    return mapped(pipelines, [&](const auto& of) {
      return quantile(replay.read(plane, column, of), kBorneOut) + 1;
    });
  };
  // What a pipeline has all the time is another cause.
  std::map<size_t, std::vector<float>> usual_ns;
  for (const size_t column : columns) {
    auto lines =
        query::parallel_map(replay.planes(), [&](size_t of) { return levels_ns(of, column); });
    usual_ns[column] = medians_across(lines, kYardstickQuantile);
  }
  replay.measure(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    std::vector<float> costs = levels_ns(plane, column);
    std::ranges::transform(costs, usual_ns.at(column), costs.begin(), std::divides{});
    const auto even = static_cast<float>(mean(costs));
    for (size_t i = 0; i < costs.size(); ++i) {
      for (const uint32_t rank : pipelines[i]) values[rank] *= even / costs[i];
    }
  });
  name_region(replay.trace, cause.by_column(replay.sample.columns()), cause.finding);
  cause.sharers = replay.rank_count();
  cause.must_be_shared = true;
  return {cause};
}

}  // namespace laggard::analysis
