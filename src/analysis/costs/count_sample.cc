#include "analysis/costs/count_sample.h"

#include <map>

#include "analysis/patterns/statistics.h"
#include "query/attempts.h"
#include "query/block_reader.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A block's counts take as long to decode as its times. So many values take about two seconds of
// one core, but even the largest run gets a few blocks, from all over it.
constexpr size_t kMostValues = 400'000'000;
constexpr size_t kLeastBlocks = 3;
// More blocks than this add nothing to a mean.
constexpr size_t kMostBlocks = 16;

// A plane may stand for one step, or for a whole window.
std::vector<double> mean_line(const Sample& sample, std::span<const size_t> planes, size_t size,
                              const auto& line_of) {
  std::vector<double> means(size);
  const double steps = sum_of(planes, [&](size_t of) { return sample.weight(of); });
  for (const size_t plane : planes) {
    const std::vector<float> line = line_of(plane);
    for (size_t i = 0; i < size; ++i) means[i] += line[i] * sample.weight(plane) / steps;
  }
  return means;
}

}  // namespace

CountSample::CountSample(const Input& input)
    : input(input), lines_(input.sample.planes() * counts()) {
  const query::Trace& trace = input.trace;
  const auto moment = [&](size_t plane) -> const Moment& {
    return input.series.moments[input.sample.moment_of(plane)];
  };
  std::map<size_t, std::vector<size_t>> by_block;
  for (const size_t plane : indexes(input.sample.planes())) {
    if (!trace.block(moment(plane).block).counts.empty())
      by_block[moment(plane).block].push_back(plane);
  }
  // Blocks that had no room for all counts may have chosen others than the last.
  if (!by_block.empty()) {
    const std::vector<uint32_t>& wanted = trace.block(by_block.rbegin()->first).counts;
    std::erase_if(by_block, [&](const auto& of) {
      return std::ranges::any_of(
          wanted, [&](size_t count) { return trace.block(of.first).may_lack_count(count); });
    });
  }
  const auto blocks = mapped(by_block, [](const auto& of) { return of.first; });
  const size_t most = affordable_blocks(trace, input.series, kMostValues, kLeastBlocks);
  for (const size_t block : thinned<size_t>(blocks, std::min(most, kMostBlocks))) {
    const std::vector<size_t>& planes = by_block[block];
    for (const size_t plane : planes) {
      for (const size_t count : indexes(counts()))
        lines_[plane * counts() + count].units.resize(trace.ranks());
    }
    const auto decode = [&] {
      const query::BlockReader reader(trace, block);
      query::parallel_for(trace.tiling().tiles(), [&](size_t tile) {
        const Grid grid = reader.decode_counts(tile);
        for (const size_t plane : planes) {
          const size_t row = moment(plane).window_row;
          const auto steps = static_cast<float>(reader.block().shape.windows[row].count);
          for (const size_t count : indexes(counts()))
            std::ranges::transform(
                grid.line(row, count), &lines_[plane * counts() + count].units[grid.ranks().first],
                [=](int64_t units) { return static_cast<float>(units) / steps; });
        }
      });
      for (const size_t plane : planes) {
        const size_t row = moment(plane).window_row;
        const auto steps = static_cast<float>(reader.block().shape.windows[row].count);
        for (const size_t count : indexes(counts())) {
          const Tally& tally = reader.count_tally(reader.summary().counts.windows, row, count);
          Line& line = lines_[plane * counts() + count];
          line.error = static_cast<float>(reader.count_tolerance(row, count)) / steps;
          line.tenth = trace.ranks() <= kSlowest
                           ? -1
                           : static_cast<float>(tally.slowest().back().ns) / steps;
          line.shortage = static_cast<float>(
              (static_cast<double>(tally.sum_ns) / steps - sum(line.units)) / trace.ranks());
        }
      }
    };
    // Damaged counts cost only their own block.
    query::Attempts attempts;
    if (attempts.run(decode, block)) append(planes_, planes);
    if (damage_.empty()) damage_ = attempts.problem();
  }
}

std::vector<double> CountSample::units(size_t count, std::span<const size_t> planes,
                                       std::span<const uint32_t> ranks) const {
  return mean_line(input.sample, planes, ranks.size(),
                   [&](size_t plane) { return gather(line(plane, count), ranks); });
}

std::vector<double> CountSample::errors(size_t count, std::span<const size_t> planes,
                                        std::span<const uint32_t> ranks) const {
  return mean_line(input.sample, planes, ranks.size(), [&](size_t plane) {
    const Line& line = lines_[plane * counts() + count];
    return mapped(ranks, [&](uint32_t of) { return line.units[of] > line.tenth ? 0 : line.error; });
  });
}

double CountSample::usual_units(size_t count, std::span<const size_t> planes,
                                std::span<const uint32_t> ranks) const {
  return middle(units(count, planes, ranks)) + mean_line(input.sample, planes, 1, [&](size_t of) {
           return std::vector{lines_[of * counts() + count].shortage};
         })[0];
}

std::vector<double> CountSample::ns(std::span<const size_t> columns, std::span<const size_t> planes,
                                    std::span<const uint32_t> ranks) const {
  return mean_line(input.sample, planes, ranks.size(),
                   [&](size_t plane) { return input.sample.totals(plane, columns, ranks); });
}

std::vector<uint32_t> CountSample::staying(std::span<const size_t> planes,
                                           std::span<const uint32_t> ranks) const {
  const Moment& last = input.series.moments[input.sample.moment_of(planes.back())];
  return filtered(ranks, [&](uint32_t rank) { return fills(input.trace, last, rank); });
}

}  // namespace laggard::analysis
