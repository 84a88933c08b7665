#include "codec/counts/fits.h"

#include "codec/decode/frozen/algebra.h"
#include "model/sequences.h"

namespace laggard::codec::counts {
namespace {

// For its region's number and its weight.
constexpr double kBitsOfAGuide = 20;
// A miss of less than this share of a step, as a standard deviation, needs next to no corrections.
constexpr double kHarmlessMiss = 0.15;

double product_of(const Numbers& a, const Numbers& b) {
  double sum = 0;
#pragma omp simd reduction(+ : sum)
  for (size_t i = 0; i < a.size(); ++i) sum += a[i] * b[i];
  return sum;
}

// Least squares for any choice among some columns.
class Regression {
 public:
  Regression(std::span<const Numbers> columns, const Numbers& target)
      : columns_(columns),
        products_(mapped(columns, [&](const Numbers& of) { return product_of(of, target); })),
        gram_(columns.size() * columns.size(), NAN),
        energy_(product_of(target, target)) {}

  std::vector<float> weights(const std::vector<size_t>& chosen) {
    SquareMatrix gram(chosen.size());
    for (size_t row = 0; row < chosen.size(); ++row) {
      for (size_t column = 0; column < chosen.size(); ++column)
        gram(row, column) = static_cast<float>(gram_at(chosen[row], chosen[column]));
    }
    return solve(std::move(gram),
                 mapped(chosen, [&](size_t of) { return static_cast<float>(products_[of]); }));
  }

  double squared_misses(const std::vector<size_t>& chosen) {
    double left = energy_;
    for (size_t k = 0; const float weight : weights(chosen))
      left -= weight * products_[chosen[k++]];
    return std::max(left, 0.0);
  }

 private:
  double gram_at(size_t a, size_t b) {
    double& known = gram_[std::min(a, b) * columns_.size() + std::max(a, b)];
    if (std::isnan(known)) known = product_of(columns_[a], columns_[b]);
    return known;
  }

  std::span<const Numbers> columns_;
  std::vector<double> products_;
  std::vector<double> gram_;
  double energy_;
};

int64_t in_units(double weight, double unit) {
  if (!std::isfinite(weight)) return 0;
  return std::llround(std::clamp<double>(weight / unit, -kMostWeight, kMostWeight));
}

}  // namespace

std::vector<Guide> fit_guides(std::span<const TrueLine> lines, std::span<const Guide> candidates,
                              const GuideLines& times) {
  Numbers target;
  std::vector<Numbers> columns(candidates.size());
  double harmless = 0;
  for (const TrueLine& line : lines) {
    const double mean = mean_of(line.shares);
    for (const double share : line.shares) target.push_back(share - mean);
    harmless += static_cast<double>(line.shares.size()) * std::pow(kHarmlessMiss * line.step, 2);
    for (size_t k = 0; k < columns.size(); ++k)
      append(columns[k], times.line(line.window, candidates[k].region));
  }
  Regression regression(columns, target);
  const auto bits_with = [&](const std::vector<size_t>& chosen) {
    return 0.5 * static_cast<double>(target.size()) *
               std::log2(regression.squared_misses(chosen) + harmless) +
           kBitsOfAGuide * static_cast<double>(chosen.size());
  };
  std::vector<size_t> best;
  double fewest_bits = bits_with(best);
  for (size_t size = 0; size == best.size() && size < Outline::kMostGuides; ++size) {
    std::vector<size_t> tried = best;
    for (tried.push_back(0); tried.back() < columns.size(); ++tried.back()) {
      if (const double bits = bits_with(tried); bits < fewest_bits) {
        fewest_bits = bits;
        best = tried;
      }
    }
  }
  std::vector<Guide> guides;
  for (size_t k = 0; const float weight : regression.weights(best))
    guides.push_back({candidates[best[k++]].region, in_units(weight, Guide::kUnit)});
  std::erase_if(guides, [](const Guide& guide) { return guide.weight == 0; });
  return guides;
}

Forecast fit_forecast(const TrueLine& line, const Forecast::Terms& terms) {
  Forecast forecast{.offset = in_units(mean_of(line.shares) - 1, Forecast::kOffsetUnit)};
  const auto to_units = [](float weight) { return in_units(weight, Forecast::kUnit); };
  std::ranges::transform(Regression(terms, line.shares).weights({0, 1, 2}), forecast.terms.begin(),
                         to_units);
  // A reader knows its neighbours' misses only to the nearest step.
  Numbers target;
  std::array<Numbers, 2> known;
  Misses misses;
  for (size_t i = 0; i < line.shares.size(); ++i) {
    for (size_t k = 0; k < known.size(); ++k) known[k].push_back(misses.both()[k]);
    target.push_back(line.shares[i] - forecast.of(terms, i));
    misses.note(std::round(target.back() / line.step) * line.step);
  }
  std::ranges::transform(Regression(known, target).weights({0, 1}), forecast.misses.begin(),
                         to_units);
  return forecast;
}

}  // namespace laggard::codec::counts
