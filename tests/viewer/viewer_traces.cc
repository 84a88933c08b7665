// viewer_traces FOLDER: writes the traces that the viewer's browser tests open. Their numbers are
// repeated in the tests.
#include <algorithm>
#include <array>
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
      .add_steps(regions(), make_steps(64, tiling.ranks),
                 {.window_steps = 8, .region_error_ppm = 0, .step_lists = false})
      .end()
      .write(path);
}

// 1,000 steps in which every eighth rank of the ocean takes twice as long in a region with a long
// name. The regions nest, and the last 64 ranks are another component. `slowdown` is that factor.
query::TraceBuilder build_coupled(double slowdown) {
  constexpr uint32_t kOceanRanks = 192;
  const std::vector<Region> nested = {
      {"step"},
      {.name = "Halden::Mesh::Advection<double, 3>::compute_upwind_fluxes_on_refined_faces",
       .parent = "step",
       .source = "advect.cc:120"},
      {.name = "mixing", .parent = "step"},
      {"MPI_Allreduce", RegionKind::kWait, "step"},
      {"sea_ice"}};
  std::mt19937 random(2);
  std::uniform_real_distribution<double> noise(0.97, 1.03);
  Grid grid(1000, nested.size(), {0, 256});
  std::vector<int64_t> wall_ns;
  for (size_t step = 0; step < grid.windows(); ++step) {
    std::vector<int64_t> work(grid.ranks().count);
    for (uint32_t rank = 0; rank < work.size(); ++rank) {
      const bool ocean = rank < kOceanRanks;
      const std::array ms = {2.0, ocean ? 50 * (rank % 8 == 3 ? slowdown : 1) : 0, ocean ? 20.0 : 0,
                             0.0, ocean ? 0 : 60.0};
      for (size_t region = 0; region < ms.size(); ++region) {
        work[rank] += grid.line(step, region)[rank] =
            static_cast<int64_t>(1e6 * ms[region] * noise(random));
      }
    }
    wall_ns.push_back(std::ranges::max(work) + 1'000'000);
    for (uint32_t rank = 0; rank < work.size(); ++rank)
      grid.line(step, 3)[rank] = wall_ns.back() - work[rank];
  }
  query::TraceBuilder builder({.ranks = 256, .tile_ranks = 128});
  builder.set_groups({{"ocean", {{0, kOceanRanks}}}, {"ice", {{kOceanRanks, 64}}}})
      .add_steps(nested, grid, {.wall_ns = wall_ns})
      .end();
  return builder;
}

// Cut by the clock. It ends in a gap, and with one rank dead.
void write_crashed(const std::filesystem::path& path) {
  query::TraceBuilder({.ranks = 16})
      .add_steps(regions(), make_steps(20, 16), {.tick_ns = 1'000'000'000})
      .add_gap(5, format::Gap::PROCESS_DIED, {2, 1})
      .end(format::End::INTERRUPTED,
           {{{{0, 2}, {3, 13}}, 15, Whereabouts::State::kRunning, "halo", true},
            {{{2, 1}}, 1, Whereabouts::State::kDead, "dynamics"}})
      .write(path);
}

// In 200 ticks, and then 20 that are twice as long. Rank 5 stalls for ten of them. The second
// region runs in one, and rank 9 does most of it.
void write_ticked(const std::filesystem::path& path) {
  Grid grid = make_steps(200, 64);
  for (size_t tick = 100; tick < 110; ++tick) grid.line(tick, 0)[5] += 500'000'000;
  for (size_t tick = 0; tick < grid.windows(); ++tick) {
    for (int64_t& ns : grid.line(tick, 1)) ns = tick == 150 ? ns / 100 : 0;
  }
  grid.line(150, 1)[9] = 50'000'000;
  Grid later(20, grid.regions(), grid.ranks());
  for (size_t tick = 0; tick < later.windows(); ++tick) {
    for (size_t region = 0; region < later.regions(); ++region) {
      std::ranges::transform(grid.line(tick, region), later.line(tick, region).begin(),
                             [](int64_t ns) { return 2 * ns; });
    }
  }
  query::TraceBuilder({.ranks = 64})
      .add_steps(regions(), grid, {.tick_ns = 1'280'000'000})
      .add_steps(regions(), later, {.tick_ns = 2'560'000'000})
      .end()
      .write(path);
}

void write_samples(const std::filesystem::path& folder) {
  write_eventful(folder / "eventful.lag");
  build_coupled(2).write(folder / "coupled.lag");
  build_coupled(1).write(folder / "balanced.lag");
  write_crashed(folder / "crashed.lag");
  write_ticked(folder / "ticked.lag");
  const Tiling one_rank{.ranks = 1};
  query::TraceBuilder(one_rank)
      .add_steps(regions(), make_steps(1, 1))
      .end()
      .write(folder / "tiny.lag");
  query::TraceBuilder(one_rank).add_gap(10).end().write(folder / "all_gap.lag");
  query::TraceBuilder(one_rank).end().write(folder / "empty.lag");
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
