#include "codec/encode/basis_fit.h"

#include <cmath>

namespace laggard::codec {
namespace {

constexpr float kLeastVariance = 0.6F;  // A factor that varies less cannot pay for its bits.
constexpr int kPowerRounds = 16;
// Windows that are enough to find the factors, and a region's loadings.
constexpr size_t kCovarianceSamples = 8;
constexpr size_t kLoadingSamples = 10;
constexpr size_t kSteadyTenths = 9;  // Of the windows, in which a region of the basis is present.
// How much of an error in a phase's sum shows in each later wait.
constexpr float kShareOfLaterWaits = 0.28F;
constexpr float kMostWeightOfAWait = 1e4F;

// The unit eigenvectors of a covariance whose variance passes `least`, largest first.
// Power iteration with deflation. Axes of nearly equal variance may stay mixed, which costs
// nothing.
std::vector<std::vector<float>> principal_axes(SquareMatrix covariance, float least, size_t most) {
  const size_t size = covariance.size();
  std::vector<std::vector<float>> axes;
  while (axes.size() < std::min(most, size)) {
    size_t widest = 0;
    for (size_t i = 0; i < size; ++i) {
      if (covariance(i, i) > covariance(widest, widest)) widest = i;
    }
    std::vector<float> axis(size);
    std::vector<float> image(size);
    axis[widest] = 1;
    float variance = 0;
    for (int round = 0; round < kPowerRounds; ++round) {
      for (size_t i = 0; i < size; ++i) image[i] = dot(covariance.row(i), axis);
      for (const auto& earlier : axes) add_scaled(image, -dot(image, earlier), earlier);
      double squares = 0;
      for (const double value : image) squares += value * value;
      variance = static_cast<float>(std::sqrt(squares));
      if (!std::isnormal(variance)) return axes;
      for (size_t i = 0; i < size; ++i) axis[i] = image[i] / variance;
    }
    if (variance < least) break;
    for (size_t i = 0; i < size; ++i) add_scaled(covariance.row(i), -variance * axis[i], axis);
    axes.push_back(std::move(axis));
  }
  return axes;
}

// The regions that are present nearly whenever any is.
std::vector<size_t> steady_regions(const Frame& frame) {
  size_t most = 1;
  for (size_t region = 0; region < frame.regions(); ++region) {
    most = std::max(most, frame.region(region).live_windows.size());
  }
  std::vector<size_t> regions;
  for (size_t region = 0; region < frame.regions(); ++region) {
    if (frame.region(region).live_windows.size() * 10 >= most * kSteadyTenths)
      regions.push_back(region);
  }
  return regions;
}

size_t position_near(const Frame& frame, size_t region, size_t window) {
  const auto& live = frame.region(region).live_windows;
  return std::min<size_t>(std::ranges::lower_bound(live, window) - live.begin(), live.size() - 1);
}

// A weighted sum of regions whose error has a price.
struct Target {
  std::vector<std::pair<size_t, float>> terms;  // Positions in the basis, and their weights.
  Price price;
};

// Each region is a target. So is each phase's sum, whose error shows in its wait and somewhat
// in all later waits.
std::vector<Target> targets_of(const Tile& tile, const TileSource& source,
                               std::span<const size_t> regions, std::span<const Phase> phases) {
  std::vector<Target> targets;
  for (size_t a = 0; a < regions.size(); ++a) {
    targets.push_back({{{a, 1}}, price_of(source.noise(regions[a]))});
  }
  for (size_t p = 0; p < phases.size(); ++p) {
    Target& target = targets.emplace_back();
    const float unit_ns = tile.frame.region(phases[p].wait).unit_ns;
    for (size_t a = 0; a < regions.size(); ++a) {
      if (std::ranges::count(phases[p].members, regions[a]) == 0) continue;
      target.terms.emplace_back(a, tile.frame.region(regions[a]).unit_ns / unit_ns);
    }
    for (size_t later = p; later < phases.size(); ++later) {
      const Price price = price_of(source.noise(phases[later].wait));
      const float ratio = unit_ns / tile.frame.region(phases[later].wait).unit_ns;
      const float share =
          (later == p ? 1 : kShareOfLaterWaits) * lesser(ratio * ratio, kMostWeightOfAWait);
      target.price.per_window += share * price.per_window;
      target.price.per_era += share * price.per_era * 2;
    }
  }
  return targets;
}

SquareMatrix covariance_of(const Tile& tile, const TileSource& source,
                           std::span<const size_t> regions, std::span<const Target> targets) {
  thread_local Lines lines;
  lines.reshape(targets.size(), tile.ranks.count);
  SquareMatrix covariance(targets.size());
  const auto samples = spread(tile.frame.windows(), kCovarianceSamples);
  for (const size_t window : samples) {
    for (size_t a = 0; a < targets.size(); ++a) {
      if (a < regions.size()) {
        source.pattern(tile, regions[a], position_near(tile.frame, regions[a], window), lines[a]);
      } else {
        std::ranges::fill(lines[a], 0);
        for (const auto& [term, weight] : targets[a].terms) {
          add_scaled(lines[a], weight, lines[term]);
        }
      }
      for (size_t b = 0; b <= a; ++b) covariance(a, b) += dot(lines[a], lines[b]);
    }
  }
  for (size_t a = 0; a < targets.size(); ++a) {
    for (size_t b = 0; b <= a; ++b) {
      const float weight = std::sqrt(targets[a].price.typical() * targets[b].price.typical());
      covariance(b, a) = covariance(a, b) *= weight / (samples.size() * tile.ranks.count);
    }
  }
  return covariance;
}

}  // namespace

// The principal components of the targets, scaled so that a squared error of one costs one bit.
Basis fit_basis(const Tile& tile, const TileSource& source, std::span<const Phase> phases) {
  Basis basis{steady_regions(tile.frame), {}, {}};
  for (const Phase& phase : phases) std::erase(basis.regions, phase.wait);
  const std::vector<Target> targets = targets_of(tile, source, basis.regions, phases);
  const SquareMatrix covariance = covariance_of(tile, source, basis.regions, targets);
  for (const auto& axis : principal_axes(covariance, kLeastVariance, kMaxFactors)) {
    Price& price = basis.prices.emplace_back();
    auto& weights = basis.weights.emplace_back(basis.regions.size());
    for (size_t a = 0; a < targets.size(); ++a) {
      const float typical = targets[a].price.typical();
      price.per_window += axis[a] * axis[a] * targets[a].price.per_window / typical;
      price.per_era += axis[a] * axis[a] * targets[a].price.per_era / typical;
      for (const auto& [term, weight] : targets[a].terms) {
        weights[term] += axis[a] * std::sqrt(typical) * weight;
      }
    }
  }
  return basis;
}

// A few regions through a few windows at a time. Then their patterns stay in the nearest cache, and
// the lines that three windows' patterns share stay in the next.
void project(const Tile& tile, const TileSource& source, const Basis& basis, Lines& lines) {
  constexpr size_t kRegions = 4;
  constexpr size_t kWindows = 8;
  const size_t count = basis.weights.size();
  const size_t windows = tile.frame.windows();
  lines.reshape(windows * count + kRegions, tile.ranks.count);
  const auto add_regions = [&](size_t window, size_t first) {
    std::array<ScaledLine, kRegions> terms;
    const size_t used = std::min(kRegions, basis.regions.size() - first);
    for (size_t a = 0; a < used; ++a) {
      const size_t region = basis.regions[first + a];
      const Line pattern = lines[windows * count + a];
      source.pattern(tile, region, position_near(tile.frame, region, window), pattern);
      terms[a].line = pattern;
    }
    for (size_t k = 0; k < count; ++k) {
      for (size_t a = 0; a < used; ++a) terms[a].factor = basis.weights[k][first + a];
      if (first == 0) std::ranges::fill(lines[window * count + k], 0);
      add_terms(lines[window * count + k], std::span(terms).first(used));
    }
  };
  for (size_t start = 0; start < windows && count > 0; start += kWindows) {
    for (size_t first = 0; first < basis.regions.size(); first += kRegions) {
      for (size_t window = start; window < std::min(start + kWindows, windows); ++window)
        add_regions(window, first);
    }
  }
}

std::vector<float> LoadingFit::loadings(size_t region) {
  const auto& live = tile_.frame.region(region).live_windows;
  const size_t count = factors_.count();
  thread_local Lines pattern;
  pattern.reshape(1, tile_.ranks.count);
  SquareMatrix gram(count);
  std::vector<float> products(count);
  for (const size_t position : spread(live.size(), kLoadingSamples)) {
    source_.pattern(tile_, region, position, pattern[0]);
    const size_t span = factors_.span_of(live[position]);
    const auto [own, is_new] = grams_.try_emplace(span, count);
    for (size_t a = 0; a < count; ++a) {
      const ConstLine line = factors_.line(span, a);
      products[a] += dot(line, pattern[0]);
      for (size_t b = 0; b <= a; ++b) {
        if (is_new) own->second(a, b) = dot(line, factors_.line(span, b));
        gram(b, a) = gram(a, b) += own->second(a, b);
      }
    }
  }
  return solve(std::move(gram), std::move(products));
}

}  // namespace laggard::codec
