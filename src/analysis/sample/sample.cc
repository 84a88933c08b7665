#include "analysis/sample/sample.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <numeric>

#include "analysis/patterns/statistics.h"
#include "model/error.h"
#include "query/block_reader.h"
#include "query/parallel.h"
#include "query/step_shares.h"

namespace laggard::analysis {
namespace {

// Enough tasks to keep the workers evenly busy, and few enough to cost nothing.
constexpr size_t kTasksPerWorker = 4;

// Turns a line of a widened window into that of one of its steps.
void share_out(const query::StepShares& shares, const Tiling& tiling, uint64_t step,
               std::span<float> line) {
  std::vector<int64_t> step_ns;
  for (uint32_t tile = 0; tile < tiling.tiles(); ++tile) {
    const RankRange ranks = tiling.ranks_of({0, tile});
    const std::span<float> own = line.subspan(ranks.first, ranks.count);
    step_ns.resize(ranks.count);
    shares.share_out(step, ranks, std::vector<int64_t>(own.begin(), own.end()), step_ns);
    std::ranges::copy(step_ns, own.begin());
  }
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
  const query::Window& window = trace.windows(moment.steps).front();
  for (size_t column = 0; window.steps != moment.steps && column < sample.columns(); ++column) {
    share_out(query::StepShares(reader, window, column), trace.tiling(), moment.steps.first,
              sample.line(plane, column));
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
    query::TileSelection part{std::vector<size_t>(columns_), {}};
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
