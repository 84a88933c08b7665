// viewer_traces FOLDER: writes the traces that the viewer's browser tests open. Their numbers are
// repeated in the tests.
#include <algorithm>
#include <array>
#include <cstdio>
#include <filesystem>
#include <fstream>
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

// In 200 ticks, and then 20 that are twice as long. Rank 5 holds all up for ten of them. The second
// region runs in one, and rank 9 does most of it.
void write_ticked(const std::filesystem::path& path) {
  Grid grid = make_steps(200, 64);
  for (size_t tick = 100; tick < 110; ++tick) {
    std::ranges::fill(grid.line(tick, 0), 0);
    std::ranges::fill(grid.line(tick, 2), 1'280'000'000);
    std::swap(grid.line(tick, 0)[5], grid.line(tick, 2)[5]);
  }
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

// Every rung of the budget and both kinds of gap, in two groups, with so much noise that no share
// of a window is near a step's time. The true values go beside it, by step, region and rank.
void write_rungs(const std::filesystem::path& path, uint32_t ranks, bool in_ticks) {
  const std::vector<Region> names = {{"flow"}, {"ice"}, {"halo", RegionKind::kWait}};
  const std::vector<query::BlockOptions> blocks = {
      {.gaps = {{20, 5}}},
      {.region_error_ppm = 0},
      {.window_steps = 4},
      {.window_steps = 8, .gaps = {{208, 8}}},
      {.window_steps = 8, .work_steps = true},
      {.window_steps = 8, .region_error_ppm = 0, .step_lists = false},
      {.window_steps = 128, .region_error_ppm = 0, .step_lists = false}};
  const uint32_t ocean = ranks * 3 / 4;
  query::TraceBuilder builder({.ranks = ranks, .tile_ranks = 128});
  builder.set_groups({{"ocean", {{0, ocean}}}, {"ice", {{ocean, ranks - ocean}}}});
  std::ofstream truth(std::filesystem::path(path).replace_extension("truth"), std::ios::binary);
  std::mt19937 random(3);
  std::uniform_real_distribution<double> noise(0.6, 1.4);
  int64_t length_ns = 40'000'000;
  for (query::BlockOptions options : blocks) {
    if (in_ticks) options.tick_ns = length_ns *= 2;
    Grid grid(std::max(options.window_steps, kBlockSteps), names.size(), {0, ranks});
    for (size_t line = 0; line < grid.windows() * names.size(); ++line) {
      const size_t region = line % names.size();
      const std::span<int64_t> ns = grid.line(line / names.size(), region);
      for (uint32_t rank = 0; rank < ranks; ++rank) {
        const double share = region == 1 && rank < ocean ? 0 : 0.1 + 0.01 * (rank % 7);
        const double stall = random() % 2000 == 0 ? 3 : 1;
        ns[rank] = static_cast<int64_t>(length_ns * share * stall * noise(random));
      }
      truth.write(reinterpret_cast<const char*>(ns.data()), std::ssize(ns) * 8);
    }
    builder.add_steps(names, grid, options);
  }
  builder.end().write(path);
}

// Of 64 ranks, four neighbours take three times as long, and which they are moves from the first to
// the last. In `stalling` nothing moves, but now and then some rank stalls in the last of 40
// regions.
void write_moving(const std::filesystem::path& path, bool stalling) {
  std::vector<Region> names(stalling ? 40 : 2);
  for (size_t i = 0; i < names.size(); ++i) names[i].name = "part" + std::to_string(i);
  names.push_back({"barrier", RegionKind::kWait});
  const size_t last = names.size() - 2;
  std::mt19937 random(4);
  std::uniform_real_distribution<double> noise(0.99, 1.01);
  Grid grid(480, names.size(), {0, 64});
  std::vector<int64_t> wall_ns;
  for (size_t step = 0; step < grid.windows(); ++step) {
    std::array<int64_t, 64> work{};
    for (size_t region = 0; region <= last; ++region) {
      for (uint32_t rank = 0; rank < work.size(); ++rank) {
        const bool heavy = stalling ? step % 40 == 7 + step / 80 && rank == step * 7 % 64
                                    : rank >= step / 8 && rank < step / 8 + 4;
        const double uneven = stalling && region < last ? 1 + 0.0004 * rank : 1;
        const double load = heavy && region == last ? (stalling ? 40 : 3) : uneven;
        work[rank] += grid.line(step, region)[rank] =
            static_cast<int64_t>(1e7 * load * noise(random));
      }
    }
    wall_ns.push_back(std::ranges::max(work));
    std::ranges::transform(work, grid.line(step, last + 1).begin(),
                           [&](int64_t ns) { return wall_ns.back() - ns; });
  }
  query::TraceBuilder({.ranks = 64}).add_steps(names, grid, {.wall_ns = wall_ns}).end().write(path);
}

// Rank 1 is stopped for 100 ticks while it advects, and the others wait for it.
void write_stopped(const std::filesystem::path& path) {
  constexpr int64_t kTickNs = 80'000'000;
  constexpr StepRange kStop{80, 100};
  const std::vector<Region> names = {{"mix"}, {"advect"}, {"sum", RegionKind::kWait}};
  std::mt19937 random(5);
  Grid grid(256, names.size(), {0, 4});
  query::BlockOptions options{.tick_ns = kTickNs};
  for (size_t tick = 0; tick < grid.windows(); ++tick) {
    for (uint32_t rank = 0; rank < grid.ranks().count; ++rank) {
      const auto some_ns = static_cast<int64_t>(38'000'000 + random() % 1'000'000);
      const bool stop = kStop.contains(tick);
      const int64_t mix_ns = grid.line(tick, 0)[rank] = stop ? 0 : some_ns;
      const int64_t advect_ns = grid.line(tick, 1)[rank] = stop && rank == 1 ? kTickNs : mix_ns;
      grid.line(tick, 2)[rank] = kTickNs - mix_ns - advect_ns;
    }
  }
  for (const StepRange steps : {kStop.within({64, 64}), kStop.within({128, 64})}) {
    options.interference.push_back(
        {{{1, 1}}, steps, 0, static_cast<int64_t>(steps.count) * kTickNs});
  }
  query::TraceBuilder({.ranks = 4}).add_steps(names, grid, options).end().write(path);
}

// 24 even ranks, in a region that is timed and one that is sampled. The last 12 finish after step
// 99, and rank 3 dies in step 150.
void write_ending(const std::filesystem::path& path) {
  const std::vector<Region> names = {{"solve"}, {.name = "pair", .sampling_error_ns = 1'000'000}};
  std::mt19937 random(6);
  Grid grid(200, names.size(), {0, 24});
  for (size_t step = 0; step < grid.windows(); ++step) {
    for (uint32_t rank = 0; rank < (step < 100 ? 24 : 12); ++rank) {
      for (size_t region = 0; region < names.size() && (rank != 3 || step < 150); ++region)
        grid.line(step, region)[rank] = static_cast<int64_t>(10'000'000 + random() % 200'000);
    }
  }
  const Death death{{{3, 1}}, 150'500'000'000, 150'500'000'000, "solve"};
  query::TraceBuilder({.ranks = 24})
      .depart({{{12, 12}}, 100})
      .depart({{{3, 1}}, 151, ProcessState::kDied}, {.deaths = {death}})
      .add_steps(names, grid, {.gaps = {{150, 1}}})
      .end()
      .write(path);
}

// Rank 1 dies in its output after step 7, and the others wait for it for ever.
void write_hung(const std::filesystem::path& path) {
  const Death death{{{1, 1}}, 8'500'000'000, 8'500'000'000, "output"};
  const Tail output{"output", false, 500'000'000, {{1, 500'000'000}}};
  format::Alert alert;
  alert.add_ranks(1);
  alert.add_ranks(1);
  alert.set_count(1);
  alert.set_host("<b>n1</b>");
  query::TraceBuilder({.ranks = 3})
      .add_alert(alert)
      .depart({{{1, 1}}, 8, ProcessState::kDied}, {.deaths = {death}, .tails = {output}})
      .note_hang({{"halo", true, 80'000'000'000, {{0, 40'000'000'000}, {2, 40'000'000'000}}}})
      .add_steps({{"output"}}, Grid(8, 1, {0, 3}))
      .end(format::End::CLOSED)
      .write(path);
}

// Rank 1, the quickest, loops after step 7. The hang is noted after 9 s, and ended after 20.
void write_looped(const std::filesystem::path& path) {
  constexpr int64_t kSecondNs = 1'000'000'000;
  const auto tails = [](int64_t ns) -> std::vector<Tail> {
    return {{"halo", true, 2 * ns, {{0, ns}, {2, ns}}}, {"solve", false, ns, {{1, ns}}}};
  };
  Grid grid(8, 2, {0, 3});
  for (size_t step = 0; step < grid.windows(); ++step) {
    std::ranges::fill(grid.line(step, 0), kSecondNs);
    grid.line(step, 0)[1] = grid.line(step, 1)[1] = kSecondNs / 2;
  }
  const Death death{{{0, 3}}, 28 * kSecondNs, 28 * kSecondNs};
  constexpr auto kDead = Whereabouts::State::kDead;
  query::TraceBuilder({.ranks = 3})
      .depart({{{0, 3}}, 8, ProcessState::kDied},
              {.deaths = {death}, .tails = tails(20 * kSecondNs)})
      .note_hang(tails(9 * kSecondNs))
      .add_steps({{"solve"}, {"halo", RegionKind::kWait}}, grid)
      .end(format::End::INTERRUPTED, {{{{0, 1}, {2, 1}}, 2, kDead, "halo", true, 20'000, 20'000},
                                      {{{1, 1}}, 1, kDead, "solve", false, 20'000, 20'000}})
      .write(path);
}

// Samples left rank 1's extra time with `main`, and some time is neither work nor waiting for sure.
void write_unplaced(const std::filesystem::path& path) {
  Grid grid(8, 3, {0, 3});
  for (size_t step = 0; step < grid.windows(); ++step) {
    grid.line(step, 0)[1] = 10'000'000;
    std::ranges::fill(grid.line(step, 1), 100'000'000);
    std::ranges::fill(grid.line(step, 2), 5'000'000);
  }
  const Region main = {.name = "main", .sampling_error_ns = 90'000'000};
  query::TraceBuilder({.ranks = 3})
      .add_steps({main, {.name = "solve", .parent = "main"}, undecided_region("poll")}, grid)
      .end()
      .write(path);
}

void write_samples(const std::filesystem::path& folder) {
  write_eventful(folder / "eventful.lag");
  build_coupled(2).write(folder / "coupled.lag");
  build_coupled(1).write(folder / "balanced.lag");
  write_crashed(folder / "crashed.lag");
  write_ticked(folder / "ticked.lag");
  write_rungs(folder / "rungs.lag", 200, false);
  write_rungs(folder / "rungs_in_ticks.lag", 200, true);
  write_rungs(folder / "rungs_of_few.lag", 8, false);
  write_ending(folder / "ending.lag");
  write_hung(folder / "hung.lag");
  write_unplaced(folder / "unplaced.lag");
  write_looped(folder / "looped.lag");
  write_stopped(folder / "stopped.lag");
  write_moving(folder / "moving.lag", false);
  write_moving(folder / "stalling.lag", true);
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
