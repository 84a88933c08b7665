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

// The errors of a rank's regions add up, but the largest totals are known exactly.
void match_total_work(const query::Trace& trace, const Moment& moment, size_t plane,
                      Sample& sample) {
  const std::vector<size_t> work = work_columns(trace);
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

// Turns a moment's values into those of one of its steps.
void refine(const query::Trace& trace, const Moment& moment, size_t plane, Sample& sample) {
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
  weigh(series.moments);
}

Sample::Sample(const Sample& whole, const Series& series, Range<size_t> moments)
    : ranks_(whole.ranks_), columns_(whole.columns_) {
  const std::vector<uint32_t>& all = whole.choice_.moments;
  const size_t first = std::ranges::lower_bound(all, moments.first) - all.begin();
  const size_t end = std::ranges::lower_bound(all, moments.end()) - all.begin();
  if (first == end) return;
  for (size_t plane = first; plane < end; ++plane)
    choice_.moments.push_back(all[plane] - moments.first);
  for (size_t moment = moments.first; moment < moments.end(); ++moment)
    choice_.stand_ins.push_back(std::clamp(whole.plane_for(moment), first, end - 1) - first);
  values_ = {whole.values_, &whole.values_[first * columns_ * ranks_]};
  weigh(std::span(series.moments).subspan(moments.first, moments.count));
}

void Sample::weigh(std::span<const Moment> moments) {
  weights_.resize(planes());
  for (size_t i = 0; i < moments.size(); ++i) weights_[plane_for(i)] += moments[i].steps.count;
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
    std::array<size_t, kBlockSteps> plane_of_row{};
    for (size_t plane = own.first; plane < own.end(); ++plane) {
      part.planes.set(moment(plane).tally_row);
      plane_of_row.at(moment(plane).tally_row) = plane;
    }
    query::parallel_for(trace.tiling().tiles(), [&](size_t tile) {
      const size_t first_rank = tile * trace.tiling().tile_ranks;
      query::decode_finest(
          reader, tile, part, [&](size_t row, size_t column, std::span<const int64_t> ns) {
            std::ranges::copy(ns, line(plane_of_row[row], column).begin() + first_rank);
          });
    });
    query::parallel_for(
        own.count, [&](size_t i) { refine(trace, moment(own.first + i), own.first + i, *this); });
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
    std::transform(sums.begin(), sums.end(), line(plane, column).begin(), sums.begin(),
                   std::plus{});
}

bool are_consecutive(std::span<const uint32_t> ranks) {
  uint32_t skips = 0;
  for (size_t i = 1; i < ranks.size(); ++i) skips |= ranks[i] - ranks[i - 1] - 1;
  return !ranks.empty() && skips == 0;
}

std::vector<float> gather(std::span<const float> line, std::span<const uint32_t> ranks) {
  if (are_consecutive(ranks)) return {&line[ranks.front()], &line[ranks.back()] + 1};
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
