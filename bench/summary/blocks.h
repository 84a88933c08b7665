// Summarises a pattern or a file of timings block by block, as the tree would, on one thread.
#pragma once

#include <boost/algorithm/string/split.hpp>

#include <ctime>
#include <filesystem>
#include <string>
#include <vector>

#include "import/replay.h"
#include "simulate/pattern.h"
#include "summary/summary.h"

namespace laggard::bench {

template <typename Work>
double cpu_seconds_of(Work work) {
  const std::clock_t start = std::clock();
  work();
  return static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

struct Blocks {
  std::vector<std::pair<BlockShape, Summary>> blocks;
  double steps = 0;
  double values_a_second = 0;
};

// `input` is a pattern's name, for 32,768 ranks and 128 steps, or FILE or FILE:WAIT_REGIONS.
inline std::unique_ptr<Source> open_source(const std::string& input) {
  const size_t colon = input.find(':');
  if (!std::filesystem::exists(input.substr(0, colon))) {
    return simulate::make_pattern(input, simulate::HostLayout(32'768, 1'024, false), 128, 1);
  }
  importer::ReplayOptions options;
  const auto is_comma = [](char c) { return c == ','; };
  if (colon != std::string::npos)
    boost::split(options.wait_regions, input.substr(colon + 1), is_comma);
  return importer::open_timings(input.substr(0, colon), options);
}

inline void read_tile(const Source& source, const BlockShape& shape, uint32_t tile, Grid& grid) {
  grid.reshape(shape.windows.size(), shape.regions.size(), shape.tiling.ranks_of({0, tile}));
  std::vector<int64_t> rows(grid.regions() * grid.ranks().count);
  for (size_t row = 0; row < grid.windows(); ++row) {
    source.read(shape.windows[row].first, grid.ranks(), rows);
    for (size_t i = 0; i < rows.size(); ++i)
      grid.line(row, i % grid.regions())[i / grid.regions()] = rows[i];
  }
}

inline Blocks summarize_blocks(const std::string& input) {
  const std::unique_ptr<Source> source = open_source(input);
  Blocks result = {.blocks = {}, .steps = static_cast<double>(source->steps())};
  Grid grid;
  double seconds = 0;
  for (uint64_t first = 0; first < source->steps(); first += kBlockSteps) {
    auto& block = result.blocks.emplace_back();
    BlockShape& shape = block.first;
    shape.tiling.ranks = source->ranks();
    shape.regions = source->regions();
    for (uint64_t step = first; step < std::min(first + kBlockSteps, source->steps()); ++step)
      shape.windows.push_back({step, 1});
    for (uint32_t tile = 0; tile < shape.tiling.tiles(); ++tile) {
      read_tile(*source, shape, tile, grid);
      seconds += cpu_seconds_of([&] {
        const Summary part = summarize_tile(shape, grid);
        tile == 0 ? void(block.second = part) : merge_summary(block.first, block.second, part);
      });
    }
  }
  result.values_a_second = result.steps * source->ranks() * source->regions().size() / seconds;
  return result;
}

}  // namespace laggard::bench
