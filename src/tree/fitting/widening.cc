#include "tree/fitting/widening.h"

#include <cmath>
#include <utility>

#include "tree/fitting/noise.h"

namespace laggard::tree {
namespace {

// A wide window also blurs when things happened, so its errors count for more: by this power of
// its steps. Without it, pure noise would as soon get one wide window as many narrow ones.
constexpr double kBlurPower = 0.5;
// Steps that are just alike still lose a little, so that their windows widen evenly.
constexpr double kLeastUnlikeness = 1e-9;

// The squared distances between a window's steps, over their number, are their spread.
double loss_of(const wire::Noise& noise, size_t first, size_t width) {
  double distances = 0;
  for (size_t later = first; later < first + width; ++later) {
    for (size_t step = first; step < later; ++step)
      distances += noise.unlikeness(pair_of(step, later)) + kLeastUnlikeness;
  }
  return distances * std::pow(width, kBlurPower - 1);
}

}  // namespace

std::vector<Widths> widenings_of(const BlockShape& shape, const wire::Noise& noise) {
  struct Best {
    double loss = INFINITY;
    uint32_t last_width = 0;
  };
  // By the number of steps from the first, and then of the windows that cover them.
  const size_t steps = shape.windows.size();
  std::vector best(steps + 1, std::vector<Best>(steps + 1));
  best[0][0].loss = 0;
  for (size_t end = 1; end <= steps; ++end) {
    for (size_t first = earliest_beside(end - 1); first < end; ++first) {
      const auto width = static_cast<uint32_t>(end - first);
      if (shape.windows[first].first + width != shape.windows[end - 1].end()) continue;
      const double loss = loss_of(noise, first, width);
      for (size_t count = 0; count <= first; ++count) {
        Best& longer = best[end][count + 1];
        if (best[first][count].loss + loss < longer.loss)
          longer = {best[first][count].loss + loss, width};
      }
    }
  }
  std::vector<Widths> all;
  for (size_t count = steps; best[steps][count].last_width != 0; --count) {
    Widths& widths = all.emplace_back(count);
    for (size_t end = steps, left = count; left > 0; end -= widths[--left])
      widths[left - 1] = best[end][left].last_width;
  }
  return all;
}

}  // namespace laggard::tree
