// Writes small traces of every kind into a folder, for the end-to-end tests and as the fuzzer's
// seeds. Beside each NAME.lag, NAME.truth holds its true values: int64 by step, region and rank.
#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "support/grids.h"
#include "support/trace_builder.h"

namespace laggard::query {
namespace {

using testing::uneven_grid;

class Sample {
 public:
  Sample(const std::filesystem::path& stem, Tiling tiling, std::vector<Region> regions)
      : builder(tiling, 8),
        stem_(stem),
        ranks_(tiling.ranks),
        regions_(std::move(regions)),
        truth_(stem_ + ".truth", std::ios::binary) {}

  // Only the first `regions` are in these blocks' tables.
  void add(size_t steps, size_t regions, const BlockOptions& options = {}) {
    Grid grid = uneven_grid(steps, regions, ranks_, ++seed_);
    for (size_t step = 0; step < steps; ++step, ++steps_) {
      for (size_t region = 0; steps_ >= finish_step_ && region < regions; ++region)
        std::ranges::fill(grid.line(step, region).subspan(finished_.first, finished_.count), 0);
    }
    builder.add_steps({regions_.begin(), regions_.begin() + regions}, grid, options);
    const std::vector<int64_t> zeros(ranks_);
    for (size_t step = 0; step < steps; ++step) {
      for (size_t region = 0; region < regions_.size(); ++region) {
        const auto line = region < regions ? grid.line(step, region) : std::span(zeros);
        truth_.write(reinterpret_cast<const char*>(line.data()), line.size_bytes());
      }
    }
  }

  void let_finish(RankRange ranks, uint64_t step) {
    builder.depart({{ranks}, step});
    finished_ = ranks;
    finish_step_ = step;
  }

  void finish(format::End::How how = format::End::FINISHED) {
    builder.end(how).write(stem_ + ".lag");
  }

  TraceBuilder builder;

 private:
  std::string stem_;
  uint32_t ranks_;
  std::vector<Region> regions_;
  std::ofstream truth_;
  uint64_t seed_ = 0;
  uint64_t steps_ = 0;
  RankRange finished_;
  uint64_t finish_step_ = 0;
};

void write_samples(const std::filesystem::path& folder) {
  const std::vector<Region> regions = {{"advect"}, {"halo", RegionKind::kWait}, {"ice"}};

  Sample plain(folder / "plain", {.ranks = 40}, regions);
  plain.add(70, 3);
  plain.finish();

  Sample widened(folder / "widened", {.ranks = 25}, regions);
  widened.add(10, 3, {.window_steps = 4, .region_error_ppm = 250'000, .gaps = {}});
  widened.add(17, 3, {.window_steps = 8, .region_error_ppm = 0, .step_lists = false, .gaps = {}});
  widened.finish();

  Sample gaps(folder / "gaps", {.ranks = 20}, regions);
  gaps.add(8, 2, {.gaps = {{0, 1}, {3, 2}}});
  gaps.add(4, 3);
  gaps.builder.add_gap(500, format::Gap::PROCESS_DIED, {4, 2}).exhaust(30);
  gaps.finish(format::End::INTERRUPTED);

  Sample levels(folder / "levels", {.ranks = 333, .tile_ranks = 80, .fan_in = 2}, regions);
  levels.add(9, 3);
  levels.finish();

  Sample names(folder / "names", {.ranks = 1},
               {{"=1+2"}, {"a,\"b\";@c"}, {"line\nbreak\x1b[31m"}, {"caf\xe9"}, {"café"}, {"<i>"}});
  names.add(2, 6);
  names.finish();

  Sample coupled(folder / "coupled", {.ranks = 60, .tile_ranks = 32},
                 {{"step"},
                  {"halo", RegionKind::kWait, "solve"},
                  {"solve", RegionKind::kWork, "step", "cg.c:7", true}});
  coupled.builder.set_groups({{"ocean", {{0, 20}, {40, 20}}}, {"ice", {{20, 20}}}});
  coupled.add(4, 3);
  coupled.let_finish({36, 4}, 9);
  coupled.add(
      6, 3,
      {.gaps = {{6, 2}}, .tick_ns = 100'000'000, .interference = {{{{19, 2}}, {8, 2}, 5000}}});
  coupled.add(200, 3, {.window_steps = 128, .step_lists = false});
  coupled.builder
      .end(format::End::INTERRUPTED,
           {{{{0, 1}, {2, 18}, {40, 20}}, 39, Whereabouts::State::kRunning, "halo", true},
            {{{1, 1}}, 1, Whereabouts::State::kRunning, "solve", false, 90'000, 90'000}})
      .write(folder / "coupled.lag");

  // Each count equals one region's time.
  Sample counted(folder / "counted", {.ranks = 150, .tile_ranks = 128}, regions);
  counted.add(6, 3, {.count_names = {"cells", "<b>", "ice"}, .counts = uneven_grid(6, 3, 150, 1)});
  counted.finish();

  Sample empty(folder / "empty", {.ranks = 3}, {});
  empty.finish();
}

}  // namespace
}  // namespace laggard::query

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("usage: sample_traces FOLDER");
  laggard::query::write_samples(argv[1]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
