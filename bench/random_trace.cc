// random_trace STEPS RANKS REGIONS OUT: writes a trace of any shape, with uneven ranks and 3%
// noise, for bench/viewer.py. The last region is a wait.
#include <algorithm>
#include <cstdio>
#include <random>
#include <string>

#include "support/trace_builder.h"

namespace laggard {
namespace {

void write_trace(size_t steps, uint32_t ranks, size_t region_count, const char* path) {
  std::minstd_rand random(std::random_device{}());
  std::uniform_real_distribution<float> load(0.8F, 1.3F);
  std::uniform_real_distribution<float> noise(0.97F, 1.03F);
  std::vector<Region> regions(region_count);
  for (size_t i = 0; i < region_count; ++i) regions[i].name = "region_" + std::to_string(i);
  regions.back().kind = RegionKind::kWait;
  std::vector<float> loads(ranks);
  std::ranges::generate(loads, [&] { return load(random); });

  query::TraceBuilder builder(choose_tiling(ranks, 0, 0));
  Grid block;
  for (size_t first = 0; first < steps; first += kBlockSteps) {
    block.reshape(std::min<size_t>(kBlockSteps, steps - first), region_count, {0, ranks});
    for (size_t line = 0; line < block.windows() * region_count; ++line) {
      const size_t region = line % region_count;
      const auto usual_ns = static_cast<float>(100'000 * (1 + region % 7));
      std::ranges::transform(
          loads, block.line(line / region_count, region).begin(),
          [&](float own) { return static_cast<int64_t>(usual_ns * own * noise(random)); });
    }
    builder.add_steps(regions, block);
  }
  builder.end().write(path);
}

}  // namespace
}  // namespace laggard

int main(int argc, char** argv) {
  try {
    if (argc != 5) throw std::runtime_error("usage: random_trace STEPS RANKS REGIONS OUT");
    laggard::write_trace(std::stoul(argv[1]), std::stoul(argv[2]), std::stoul(argv[3]), argv[4]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
