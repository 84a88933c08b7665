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
// Ticks are added up to so many spans, which is few enough for each to hold several steps.
constexpr size_t kSpansOfTicks = 16;
// The two halves of a pipeline are correlated less than this over those spans by noise alone.
constexpr double kHalvesAgree = 0.6;
// Decoding moves a span's time by up to this share.
constexpr double kLeastSwing = 0.02;
// A region with less of the work than this is no layer, and ticks cut it too unevenly to judge.
constexpr double kLeastLayer = 0.07;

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

// A tick holds no whole batch, so ticks are added up to so many spans.
size_t planes_of_span(const Replay& replay) {
  return replay.series.in_ticks() ? std::max<size_t>(replay.planes() / kSpansOfTicks, 1) : 1;
}

// How far pipelines differ from each other from span to span, in both halves of their stages alike,
// as a share of the region's time. Zero unless the halves are correlated by more than `least`.
double swing_in_ticks(const Replay& replay, std::span<const std::vector<uint32_t>> pipelines,
                      size_t column, double least) {
  const size_t span = planes_of_span(replay);
  std::array<std::vector<double>, 2> changes;
  for (const size_t half : indexes(2)) {
    const auto shares = [&](size_t first) {
      std::vector<double> ns =
          mapped(thinned(pipelines, kFewestRanks), [&](std::span<const uint32_t> of) {
            return middle(replay.sample.totals(
                first, {&column, 1}, of.subspan(half * of.size() / 2, of.size() / 2), span));
          });
      for (const double mean_ns = mean(ns) + 1; double& of : ns) of /= mean_ns;
      return ns;
    };
    for (size_t first = span; first + span <= replay.planes(); first += span)
      std::ranges::transform(shares(first), shares(first - span),
                             std::back_inserter(changes.at(half)), std::minus{});
  }
  return correlation(changes[0], changes[1]) > least
             ? std::sqrt(covariation(changes[0], changes[1]) / changes[0].size())
             : 0;
}

// The ends of a span cut a slow pipeline at another point of its step, so there every region swings
// a little. That of the whole of a span is far larger.
std::vector<size_t> uneven_in_ticks(const Replay& replay,
                                    std::span<const std::vector<uint32_t>> pipelines,
                                    std::span<const size_t> columns) {
  const auto layers = filtered(columns, [&](size_t of) {
    return replay.series.regions[of].mean_ns > kLeastLayer * replay.series.work.mean_ns &&
           std::ranges::count(replay.trades, of, &Trade::column) == 0;
  });
  const auto swings =
      mapped(layers, [&](size_t of) { return swing_in_ticks(replay, pipelines, of, 0); });
  return filtered(layers, [&](size_t of) {
    return swing_in_ticks(replay, pipelines, of, kHalvesAgree) >
           std::max(2 * std::ranges::min(swings), kLeastSwing);
  });
}

}  // namespace

Causes find_uneven_batches(const Replay& replay) {
  const std::optional<Pipeline> pipeline = replay.model().pipeline();
  // Ticks show batches so faintly that the wrong stages make up some.
  if (!pipeline || replay.groups.size() > 1 ||
      (replay.series.in_ticks() && !replay.reproduces_waits()))
    return {};
  const auto pipelines = ranks_by_pipeline(*pipeline, replay.sample.ranks());
  std::vector<size_t> columns = filtered(replay.phases.pace_columns(), [&](size_t of) {
    return pipelines.size() > 1 && !is_wait(replay.trace, of);
  });
  columns = replay.series.in_ticks() ? uneven_in_ticks(replay, pipelines, columns)
                                     : filtered(columns, [&](size_t of) {
                                         return replay.series.regions[of].imbalance_ns() >
                                                    kLeastSaving / 2 * replay.series.recorded_ns &&
                                                move_together(replay, pipelines, of);
                                       });
  if (columns.empty()) return {};
  Cause cause = new_cause(replay, {Kind::kUnevenBatches}, replay.groups.data(),
                          {all_but({}, replay.sample.ranks()), {}, columns});
  const size_t span = planes_of_span(replay);
  const auto levels_ns = [&](size_t plane, size_t column) {
    const size_t first = std::min(plane / span * span, replay.planes() - span);
    return mapped(pipelines, [&](const auto& of) {
      return quantile(replay.sample.totals(first, {&column, 1}, of, span), kBorneOut) + 1;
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
  // Noise or other causes may hide what even batches save, but they vary beyond doubt.
  cause.excess_ns = sum(cause.by_column(replay.sample.columns()));
  // Batches even each other out within a span, which may hold as many steps as it has ticks.
  cause.finding.excess_ns = cause.excess_ns * std::sqrt(span) / replay.counted_steps();
  cause.plain =
      replay.series.in_ticks() || cause.excess_ns > kLeastSaving * replay.series.recorded_ns;
  return {cause};
}

}  // namespace laggard::analysis
