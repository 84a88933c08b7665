// What a step of a pattern costs on one core: for all ranks of a run, and for one host's alone.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <vector>

#include "simulate/pattern.h"

namespace laggard::simulate {
namespace {

constexpr uint32_t kSliceRanks = 2048;

void compute_steps(benchmark::State& state, const char* name) {
  const auto ranks = static_cast<uint32_t>(state.range(0));
  const auto played = static_cast<uint32_t>(state.range(1));
  const auto pattern = make_pattern(name, HostLayout(ranks, 1, false), UINT64_MAX, 1);
  const size_t regions = pattern->regions().size();
  const uint32_t slice = std::min(played, kSliceRanks);
  std::vector<int64_t> rows(slice * regions);
  uint64_t step = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    for (uint32_t first = 0; first < played; first += slice) {
      pattern->read(step, {first, slice}, rows);
    }
    benchmark::DoNotOptimize(rows.data());
    ++step;
  }
  state.SetItemsProcessed(static_cast<int64_t>(step * played * regions));
}

void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"ranks", "played"})->Unit(benchmark::kMillisecond);
  benchmark->Args({32768, 32768})
      ->Args({32768, 33})
      ->Args({1 << 20, 1 << 20})
      ->Args({1 << 20, 105});
}

BENCHMARK_CAPTURE(compute_steps, tidewater, "tidewater")->Apply(sizes);
BENCHMARK_CAPTURE(compute_steps, knapsack, "knapsack")->Apply(sizes);

}  // namespace
}  // namespace laggard::simulate
