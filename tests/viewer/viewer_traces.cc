// viewer_traces FOLDER: writes the traces that the viewer's browser tests open. Their numbers are
// repeated in the tests.
#include <cstdio>
#include <filesystem>
#include <random>

#include "support/trace_builder.h"

namespace laggard {
namespace {

constexpr uint32_t kLightRank = 1500;

std::vector<Region> regions() {
  return {{"dynamics"}, {"<img src=x onerror=alert(1)>\xff"}, {"halo", RegionKind::kWait}};
}

// Fixed uneven loads with some noise. Rank 0 has the most work, and kLightRank the least.
Grid make_steps(size_t steps, uint32_t ranks) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> load(1, 4);
  std::uniform_real_distribution<double> noise(0.99, 1.01);
  Grid grid(steps, regions().size(), {0, ranks});
  for (uint32_t rank = 0; rank < ranks; ++rank) {
    double own = load(random);
    if (rank == 0) own = 5;
    if (rank == kLightRank) own = 1;
    for (size_t step = 0; step < steps; ++step) {
      grid.line(step, 0)[rank] = static_cast<int64_t>(1e8 * own * noise(random));
      grid.line(step, 1)[rank] = static_cast<int64_t>(2e7 * own * noise(random));
      grid.line(step, 2)[rank] = static_cast<int64_t>(1.2e8 * (5.1 - own) * noise(random));
    }
  }
  return grid;
}

// Too many tiles to decode for the first picture, with a stall, a gap and widened windows.
void write_eventful(const std::filesystem::path& path) {
  const Tiling tiling{.ranks = 2048, .tile_ranks = 128};
  Grid first = make_steps(640, tiling.ranks);
  first.line(300, 0)[kLightRank] *= 3;
  query::TraceBuilder(tiling)
      .add_steps(regions(), first)
      .add_gap(60, format::Gap::RING_FULL, {32, 32})
      .add_steps(regions(), make_steps(128, tiling.ranks), {.window_steps = 4})
      .add_steps(regions(), make_steps(64, tiling.ranks), {.window_steps = 8, .step_lists = false})
      .end()
      .write(path);
}

void write_samples(const std::filesystem::path& folder) {
  write_eventful(folder / "eventful.lag");
  const Tiling one_rank{.ranks = 1};
  query::TraceBuilder(one_rank)
      .add_steps(regions(), make_steps(1, 1))
      .end()
      .write(folder / "tiny.lag");
  query::TraceBuilder(one_rank).add_gap(10).end().write(folder / "all_gap.lag");
  query::TraceBuilder(one_rank).write(folder / "empty.lag");
}

}  // namespace
}  // namespace laggard

int main(int argc, char** argv) {
  try {
    if (argc != 2) throw std::runtime_error("usage: viewer_traces FOLDER");
    laggard::write_samples(argv[1]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
