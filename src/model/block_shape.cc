#include "model/block_shape.h"

#include <algorithm>

namespace laggard {
namespace {

// Rounds down, and a little further for huge values, so that a check in doubles agrees.
int64_t share(int64_t maximum, uint32_t ppm) {
  int64_t product = 0;
  const bool wide = __builtin_mul_overflow(maximum, ppm, &product);  // Then division is slow.
  const int64_t exact =
      wide ? static_cast<int64_t>(__int128{maximum} * ppm / 1'000'000) : product / 1'000'000;
  return exact - (exact >> 40);
}

}  // namespace

int64_t ErrorBounds::tolerance(size_t region, int64_t window_max, int64_t region_max) const {
  const int64_t by_window = share(window_max, window_ppm);
  const std::optional<uint32_t> ppm = ppm_of(region);
  return ppm ? std::min(by_window, share(region_max, *ppm)) : by_window;
}

int64_t ErrorBounds::count_tolerance(int64_t count_max) const {
  return share(count_max, window_ppm);
}

std::vector<Layer> BlockShape::layers() const {
  if (work_steps) return {Layer::kWindows, Layer::kWorkSteps};
  return {Layer::kWindows};
}

ErrorBounds BlockShape::step_bounds() const {
  return {std::max(bounds.window_ppm, step_ppm), bounds.region_ppm, bounds.own_ppm};
}

size_t BlockShape::saved_steps() const {
  size_t steps = 0;
  for (const StepRange& window : windows) steps += window.count;
  return steps;
}

std::vector<StepRange> BlockShape::single_steps() const {
  std::vector<StepRange> steps;
  for (const StepRange& window : windows) {
    for (uint64_t step = window.first; step < window.end(); ++step) steps.push_back({step, 1});
  }
  return steps;
}

}  // namespace laggard
