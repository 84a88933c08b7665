#include "tree/fitting/widening.h"

#include <cmath>

#include "tree/fitting/noise.h"

namespace laggard::tree {
namespace {

// A wide window also blurs when things happened, so its errors count for more: by this power of
// its steps. Without it, pure noise would as soon get one wide window as many narrow ones.
constexpr double kBlurPower = 0.25;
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
  std::vector<Widths> all;
  for (Widths widths(shape.windows.size(), 1);;) {
    all.push_back(widths);
    size_t best = 0;
    double least = INFINITY;
    for (size_t i = 1, first = 0; i < widths.size(); first += widths[i - 1], ++i) {
      const size_t middle = first + widths[i - 1];
      const double more = loss_of(noise, first, widths[i - 1] + widths[i]) -
                          loss_of(noise, first, widths[i - 1]) - loss_of(noise, middle, widths[i]);
      if (more < least && shape.windows[middle - 1].end() == shape.windows[middle].first)
        best = i, least = more;
    }
    if (best == 0) return all;
    widths[best - 1] += widths[best];
    widths.erase(widths.begin() + static_cast<ptrdiff_t>(best));
  }
}

}  // namespace laggard::tree
