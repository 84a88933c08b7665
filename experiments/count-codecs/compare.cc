// Codes the tidewater pattern's cells in three ways, and prints their bytes a step and their time.
// Link it like a unit test of src/simulate. See journal/counts.md.
#include <fmt/format.h>

#include <ctime>
#include <map>

#include "codec/counts.h"
#include "simulate/pattern.h"
#include "support/whole_block.h"

namespace laggard {
namespace {

constexpr uint32_t kRanks = 32'768;
constexpr uint64_t kSteps = uint64_t{5} * kBlockSteps;

struct Cost {
  size_t bytes = 0;
  std::clock_t time = 0;
};
std::map<std::string, Cost> costs;

void charge(const std::string& way, const std::function<size_t()>& code) {
  const std::clock_t start = std::clock();
  costs[way].bytes += code();
  costs[way].time += std::clock() - start;
}

size_t as_a_region(BlockShape shape, std::span<const Grid> cells) {
  shape.regions = {Region{"cells"}};
  const auto sections =
      codec::encode_block(shape, codec::summarize_block(shape, cells).windows, cells);
  size_t bytes = 0;
  for (const auto* part : {&sections.tiles, &sections.inner}) {
    for (const std::string& section : *part) bytes += section.size();
  }
  return bytes;
}

void code_block(const Source& source, uint64_t first) {
  BlockShape shape{
      .tiling = {.ranks = kRanks}, .regions = source.regions(), .windows = {}, .bounds = {}};
  for (uint64_t step = 0; step < kBlockSteps; ++step) shape.windows.push_back({first + step, 1});
  const auto cells_of = [&](RankRange ranks) {
    Grid grid(kBlockSteps, 1, ranks);
    for (uint64_t step = 0; step < kBlockSteps; ++step)
      source.read_count(0, first + step, ranks, grid.line(step, 0));
    return grid;
  };
  std::vector<Grid> times, cells;
  for (uint32_t tile = 0; tile < shape.tiling.tiles(); ++tile) {
    const RankRange ranks = shape.tiling.ranks_of({0, tile});
    cells.push_back(cells_of(ranks));
    times.emplace_back(kBlockSteps, shape.regions.size(), ranks);
    for (uint64_t step = 0; step < kBlockSteps; ++step) {
      source.read_lines(first + step, ranks, [&](size_t region, auto ns) {
        std::ranges::copy(ns, times.back().line(step, region).begin());
      });
    }
  }
  charge("cells as a region", [&] { return as_a_region(shape, cells); });
  Summary summary = codec::summarize_block(shape, times);
  shape.counts = {"cells"};
  summary.counts.windows = tally_counts(cells_of({0, kRanks}));
  for (uint32_t tile = 0; tile < times.size(); ++tile) {
    codec::Coded coded;
    charge("times", [&] {
      return (coded = codec::encode_tile(shape, summary.windows, times[tile])).stored.size();
    });
    const auto beside = [&](const Grid& truth) {
      return codec::encode_counts(shape, summary, cells[tile], truth,
                                  codec::decoder_of_own(shape, summary.windows, tile, coded))
          .size();
    };
    const Grid zeros(kBlockSteps, shape.regions.size(), times[tile].ranks());
    charge("cells without guides", [&] { return beside(zeros); });
    charge("cells with guides", [&] { return beside(times[tile]); });
  }
}

}  // namespace
}  // namespace laggard

int main() {
  using namespace laggard;
  const auto source = simulate::make_pattern("tidewater", {kRanks, 64, false}, kSteps, 1);
  for (uint64_t first = 0; first < kSteps; first += kBlockSteps) code_block(*source, first);
  for (const auto& [way, cost] : costs)
    fmt::print("{}: {} bytes a step, {:.2f} s\n", way, cost.bytes / kSteps,
               1.0 * cost.time / CLOCKS_PER_SEC);
}
