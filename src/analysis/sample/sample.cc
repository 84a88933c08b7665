#include "analysis/sample/sample.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <numeric>

#include "analysis/common/statistics.h"
#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Enough tasks to keep the workers evenly busy, and few enough to cost nothing.
constexpr size_t kTasksPerWorker = 4;

// A rank runs a region if it takes this share of what the upper ranks do, judged from so many.
constexpr float kLeastShareOfRunning = 0.03F;
constexpr double kUpperRanks = 0.9;
constexpr size_t kRanksForLevel = 256;

// How far the upper ranks lie over the mean, leaving out those that are listed anyway.
double upper_spread(const Tally& tally, uint32_t ranks) {
  if (ranks <= tally.listed) return 0;
  auto rest_ns = static_cast<double>(tally.sum_ns);
  for (const RankValue& entry : tally.slowest()) rest_ns -= entry.ns;
  return tally.slowest().back().ns - rest_ns / (ranks - tally.listed);
}

// One step's values from those of its widened window. What the lists give for any of the window's
// steps is exact. The rest keep their distance from the mean, most of it in the steps whose ranks
// lay furthest apart.
void share_out(const Tallies& steps, size_t region, Range<size_t> rows, size_t row,
               std::span<float> line) {
  // Those that skip the region, as other groups do, are no part of its means.
  const float least_ns =
      kLeastShareOfRunning * quantile(thinned<float>(line, kRanksForLevel), kUpperRanks);
  const size_t ranks = std::ranges::count_if(line, [&](float ns) { return ns >= least_ns; });
  std::vector<uint8_t> skips(line.size());
  std::ranges::transform(line, skips.begin(), [&](float ns) { return ns < least_ns; });
  const auto rest_mean = [&](const Tally& tally) {
    return tally.slowest().back().ns - upper_spread(tally, ranks);
  };
  double all_means = 0;
  double all_spreads = 0;
  for (size_t i = rows.first; i < rows.end(); ++i) {
    const Tally& tally = steps.at(i, region);
    all_means += rest_mean(tally);
    all_spreads += upper_spread(tally, ranks);
  }
  std::vector<float> unlisted_spreads(line.size(), all_spreads);
  for (size_t i = rows.first; i < rows.end(); ++i) {
    const Tally& tally = steps.at(i, region);
    for (const RankValue& entry : tally.slowest()) {
      line[entry.rank] -= entry.ns - rest_mean(tally);
      unlisted_spreads[entry.rank] -= upper_spread(tally, ranks);
    }
  }
  const Tally& own = steps.at(row, region);
  const float own_mean = rest_mean(own);
  const float own_spread = upper_spread(own, ranks);
  const float tenth = own.slowest().back().ns;
  for (size_t rank = 0; rank < line.size(); ++rank) {
    const float share = own_spread / std::max({unlisted_spreads[rank], own_spread, 1.0F});
    line[rank] = std::clamp<float>(
        skips[rank] != 0 ? line[rank] / rows.count : own_mean + share * (line[rank] - all_means), 0,
        tenth);
  }
  for (const RankValue& entry : own.slowest()) line[entry.rank] = entry.ns;
}

// The errors of a rank's regions add up, but the largest totals are known exactly.
void match_total_work(const query::Trace& trace, const Moment& moment, size_t plane,
                      Sample& sample) {
  std::vector<size_t> work;
  for (size_t column = 0; column < sample.columns(); ++column) {
    if (!is_wait(trace, column)) work.push_back(column);
  }
  std::vector<float> totals(sample.ranks());
  sample.add_up(plane, work, totals);
  std::vector<float> factors(sample.ranks());
  const float tenth = moment.slowest().back().ns;
  for (size_t rank = 0; rank < totals.size(); ++rank)
    factors[rank] = totals[rank] > tenth ? tenth / totals[rank] : 1;
  for (const RankValue& entry : moment.slowest())
    factors[entry.rank] = entry.ns / std::max(totals[entry.rank], 1.0F);
  for (const size_t column : work) {
    const std::span<float> line = sample.line(plane, column);
    std::ranges::transform(line, factors, line.begin(), std::multiplies{});
  }
}

// Turns the values of a moment's window into those of one of its steps.
void refine(const query::Trace& trace, const query::BlockReader& reader, const Moment& moment,
            size_t plane, Sample& sample) {
  const query::Block& block = reader.block();
  const StepRange window = block.shape.windows[moment.window_row];
  if (window != moment.steps) {
    const size_t first_row = moment.tally_row - (moment.steps.first - window.first);
    for (size_t region = 0; region < block.columns.size(); ++region) {
      share_out(reader.summary().steps, region, {first_row, window.count}, moment.tally_row,
                sample.line(plane, block.columns[region]));
    }
  }
  match_total_work(trace, moment, plane, sample);
  for (size_t column = 0; moment.steps.count > 1 && column < sample.columns(); ++column) {
    for (float& ns : sample.line(plane, column)) ns /= moment.steps.count;
  }
}

void leave_out(Series& series, const Unreadable& part) {
  const auto before = [&](const Moment& of) { return of.steps.first < part.steps.first; };
  const auto within = [&](const Moment& of) { return of.steps.first < part.steps.end(); };
  const size_t first =
      std::ranges::partition_point(series.moments, before) - series.moments.begin();
  const size_t end = std::ranges::partition_point(series.moments, within) - series.moments.begin();
  const size_t columns = series.regions.size();
  if (first < end) series.block_loads.erase(series.moments[first].block);
  series.moments.erase(series.moments.begin() + first, series.moments.begin() + end);
  series.loads.erase(series.loads.begin() + first * columns, series.loads.begin() + end * columns);
  series.unreadable.push_back(part);
  series.add_up();
}

}  // namespace

Sample::Sample(const query::Trace& trace, Series& series, const Effort& effort)
    : ranks_(trace.ranks()), columns_(series.regions.size()) {
  for (;;) {
    choice_ = choose_moments(trace, series, effort);
    values_.reset();
    values_ = std::make_unique_for_overwrite<float[]>(planes() * columns_ * ranks_);
    const std::vector<Unreadable> damaged = decode(trace, series);
    if (damaged.empty()) break;
    for (const Unreadable& part : damaged) leave_out(series, part);
  }
  weights_.resize(planes());
  for (size_t i = 0; i < series.moments.size(); ++i)
    weights_[plane_for(i)] += series.moments[i].steps.count;
}

std::vector<Unreadable> Sample::decode(const query::Trace& trace, const Series& series) {
  std::vector<Range<size_t>> blocks;  // The planes of each.
  const auto moment = [&](size_t plane) -> const Moment& {
    return series.moments[moment_of(plane)];
  };
  for (size_t plane = 0; plane < planes(); ++plane) {
    if (plane == 0 || moment(plane).block != moment(plane - 1).block) blocks.push_back({plane, 0});
    ++blocks.back().count;
  }
  std::vector<std::string> complaints(blocks.size());
  const auto decode_block = [&](size_t index) {
    const Range<size_t> own = blocks[index];
    const query::BlockReader reader(trace, moment(own.first).block);
    query::TilePart part{std::vector<size_t>(columns_), {}};
    std::iota(part.columns.begin(), part.columns.end(), 0);
    std::array<std::vector<size_t>, kBlockSteps> planes_of_row;
    for (size_t plane = own.first; plane < own.end(); ++plane) {
      part.planes.set(moment(plane).window_row);
      planes_of_row[moment(plane).window_row].push_back(plane);
    }
    query::parallel_for(trace.tiling().tiles(), [&](size_t tile) {
      const size_t first_rank = tile * trace.tiling().tile_ranks;
      reader.decode_lines(tile, part, [&](size_t row, size_t column, std::span<const int64_t> ns) {
        for (const size_t plane : planes_of_row[row])
          std::ranges::copy(ns, line(plane, column).begin() + first_rank);
      });
    });
    query::parallel_for(own.count, [&](size_t i) {
      refine(trace, reader, moment(own.first + i), own.first + i, *this);
    });
  };
  query::parallel_for(blocks.size(), [&](size_t index) {
    try {
      decode_block(index);
    } catch (const Error& error) {
      complaints[index] = error.what();
    }
  });

  std::vector<Unreadable> damaged;
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (!complaints[i].empty())
      damaged.push_back({trace.block(moment(blocks[i].first).block).steps(), complaints[i]});
  }
  return damaged;
}

void Sample::add_up(size_t plane, std::span<const size_t> columns, std::span<float> sums) const {
  std::ranges::fill(sums, 0.0F);
  for (const size_t column : columns)
    std::ranges::transform(sums, line(plane, column), sums.begin(), std::plus{});
}

std::vector<float> gather(std::span<const float> line, std::span<const uint32_t> ranks) {
  std::vector<float> values(ranks.size());
  std::ranges::transform(ranks, values.begin(), [&](uint32_t rank) { return line[rank]; });
  return values;
}

void for_each_plane(size_t planes, const std::function<void(size_t)>& visit) {
  const size_t tasks = std::min(planes, kTasksPerWorker * query::worker_count());
  query::parallel_for(tasks, [&](size_t task) {
    for (size_t plane = task * planes / tasks; plane < (task + 1) * planes / tasks; ++plane)
      visit(plane);
  });
}

}  // namespace laggard::analysis
