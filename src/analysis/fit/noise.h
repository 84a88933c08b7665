// How much a rank's time varies for no reason, at each scale of time. Measured noise lingers, so a
// mean over many steps is far less sure than single steps suggest, and an edge is surer. The scales
// are those of Haar wavelets. Plain data and pure functions.
#pragma once

#include <span>
#include <vector>

namespace laggard::analysis {

// What naming one more number costs, in natural logarithms.
inline constexpr double kCostOfNumber = 2;
// No fitted size is true to better than this share of itself.
inline constexpr double kDoubt = 0.05;
// A fit by turns is repeated no more often than this.
inline constexpr size_t kMostRepeats = 2;
// Two levels are apart if this many deviations lie between them.
inline constexpr double kDeviationsApart = 5;

// The weights that best tell how much of a shape a series holds, and the error of their sum.
struct Contrast {
  std::vector<double> weights;
  double error = 0;
};

// All figures are standard deviations, as shares of the usual time.
struct Noise {
  std::vector<double> scales;  // Between neighbouring steps, between pairs of them, and so on.
  double level = 0;            // Of the ranks' means over the whole run.

  double of_one_step() const;
  Noise times(double factor) const;
  Noise at_least(double least) const;

  // How unlikely it is that the changes of a series are noise, in natural logarithms.
  double misfit(std::span<const double> series) const;
  // Unless the heights are all alike, it is blind to a series' level.
  Contrast contrast(std::span<const double> heights) const;
};

// The same at every scale.
Noise white_noise(size_t steps, double deviation);

// A search must see past causes that it has yet to find. A verdict must count them as noise.
enum class Outliers : bool { kIgnored, kCounted };

// Each line is one rank's series, less what all have in common.
Noise measure_noise(std::span<const std::vector<double>> lines, Outliers outliers);

// How unlikely a value so many deviations off is, in natural logarithms. Its tails are heavy.
double surprise(double deviations);

// The deviations that the highest of so many normal values stays under, with a margin.
double chance_deviations(double count);

}  // namespace laggard::analysis
