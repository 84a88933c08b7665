#include "tree/fitting/widening.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "tree/fitting/noise.h"

namespace laggard::tree {
namespace {

// A wide window also blurs when things happened, so its errors count for more: by this power of
// its steps. Without it, pure noise would as soon get one wide window as many narrow ones.
constexpr double kBlurPower = 0.25;
// Steps that are just alike still lose a little, and later ones a little more, so that no two
// choices tie and windows widen one at a time.
constexpr double kLeastUnlikeness = 1e-9;
constexpr double kMoreForEachStep = 1e-3;
// Of a byte. A smaller gain is rounding.
constexpr double kLeastGain = 1e-3;

class Widener {
 public:
  Widener(const BlockShape& shape, const wire::Noise& noise,
          const std::function<double(uint32_t)>& bytes_of)
      : losses_(shape.windows.size()) {
    std::vector<double> blurs;
    for (uint32_t width = 1; width <= losses_.size(); ++width) {
      bytes_.push_back(bytes_of(width));
      blurs.push_back(std::pow(width, kBlurPower));
    }
    // By a window's first step, its pairs' squared distances. Over its steps, that is their spread.
    std::vector<double> distances;
    for (size_t last = 0; last < losses_.size(); ++last) {
      if (last > 0 && shape.windows[last - 1].end() != shape.windows[last].first) distances.clear();
      distances.insert(distances.begin(), 0);
      double to_last = 0;
      for (size_t before = 0; before < distances.size(); ++before) {
        if (before > 0) {
          to_last += noise.unlikeness(pair_of(last - before, last)) +
                     kLeastUnlikeness * (1 + kMoreForEachStep * last);
        }
        distances[before] += to_last;
        losses_[last].push_back(distances[before] / (before + 1) * blurs[before]);
      }
    }
  }

  std::vector<Widening> all() const {
    std::vector<Widening> found = {best(0, 1)};
    std::vector<Widening> coarser = {best(1, 0)};
    // Between two that are best, any other is best where those two are equally good.
    while (!coarser.empty()) {
      const Widening &fine = found.back(), &coarse = coarser.back();
      if (coarse.bytes > fine.bytes - kLeastGain) {
        coarser.pop_back();
        continue;
      }
      Widening between = best(coarse.loss - fine.loss, fine.bytes - coarse.bytes);
      if (between.bytes < fine.bytes - kLeastGain && between.bytes > coarse.bytes + kLeastGain) {
        coarser.push_back(std::move(between));
      } else {
        found.push_back(coarse);
      }
    }
    return found;
  }

 private:
  // The windows with the least weighted sum of bytes and loss.
  Widening best(double per_byte, double per_loss) const {
    std::vector<double> least(losses_.size() + 1, std::numeric_limits<double>::infinity());
    std::vector<uint32_t> last_width(least.size(), 1);
    least[0] = 0;
    for (size_t end = 1; end < least.size(); ++end) {
      for (uint32_t width = 1; width <= losses_[end - 1].size(); ++width) {
        const double sum = least[end - width] + per_byte * bytes_[width - 1] +
                           per_loss * losses_[end - 1][width - 1];
        if (sum < least[end]) least[end] = sum, last_width[end] = width;
      }
    }
    Widening widening;
    for (size_t end = losses_.size(); end > 0; end -= last_width[end]) {
      widening.widths.push_back(last_width[end]);
      widening.bytes += bytes_[last_width[end] - 1];
      widening.loss += losses_[end - 1][last_width[end] - 1];
    }
    std::ranges::reverse(widening.widths);
    return widening;
  }

  std::vector<double> bytes_;                // By a window's steps, from one.
  std::vector<std::vector<double>> losses_;  // By its last step, and then likewise.
};

}  // namespace

std::vector<Widening> widenings_of(const BlockShape& shape, const wire::Noise& noise,
                                   const std::function<double(uint32_t)>& bytes_of) {
  return Widener(shape, noise, bytes_of).all();
}

}  // namespace laggard::tree
