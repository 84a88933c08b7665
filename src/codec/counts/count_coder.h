// The format of one count in one tile. Writing and reading are the same code, so the writer knows
// exactly what a reader gets. One coder belongs to one thread, which must have PlainFloats.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "codec/counts/guides.h"
#include "entropy/number_coder.h"

namespace laggard::codec::counts {

inline void require_valid(bool valid) {
  if (!valid) throw Error("a tile's counts are malformed");
}

// No weight or offset is larger, so that every prediction is finite.
inline constexpr int64_t kMostWeight = 4096;

template <typename Coder>
int64_t code_weight(Coder& coder, SignedModel& model, int64_t weight, int64_t expected = 0) {
  weight = static_cast<int64_t>(expected + code_difference(coder, model, weight - expected));
  require_valid(weight >= -kMostWeight && weight <= kMostWeight);
  return weight;
}

template <typename Coder>
void code_outline(Coder& coder, const BlockShape& shape, Outline& outline) {
  BitModel fresh;
  NumberModel guides;
  SignedModel weights;
  for (size_t window = 0; window < shape.windows.size(); ++window)
    outline.fresh[window] = coder.bit(fresh, outline.fresh[window]);
  const uint64_t count = code_number(coder, guides, outline.guides.size());
  require_valid(count <= std::min(Outline::kMostGuides, shape.regions.size()));
  outline.guides.resize(count);
  for (Guide& guide : outline.guides) {
    guide.region = coder.bits(guide.region, width_of(shape.regions.size() - 1));
    require_valid(guide.region < shape.regions.size());
    guide.weight = code_weight(coder, weights, guide.weight);
  }
}

// How a fresh line is predicted, as a share of the count's mean over all ranks.
struct Forecast {
  static constexpr double kUnit = 1.0 / 16;
  static constexpr double kOffsetUnit = 1.0 / 128;
  // The line before, the hint, and the hint of the last fresh line.
  using Terms = std::array<Numbers, 3>;

  double of(const Terms& known, size_t i) const {
    double share = 1 + static_cast<double>(offset) * kOffsetUnit;
    for (size_t k = 0; k < terms.size(); ++k)
      share += static_cast<double>(terms[k]) * kUnit * known[k][i];
    return share;
  }

  int64_t offset = 0;
  std::array<int64_t, 3> terms{};
  std::array<int64_t, 2> misses{};  // The weights of those of Misses.
};

// By how much Forecast::of() fell short for the rank before, and for the last several.
class Misses {
 public:
  const std::array<double, 2>& both() const { return both_; }
  void note(double miss) { both_ = {miss, both_[1] + kFading * (miss - both_[1])}; }

 private:
  static constexpr double kFading = 0.125;

  std::array<double, 2> both_{};
};

template <typename Coder>
class CountCoder {
 public:
  CountCoder(Coder& coder, const BlockShape& shape, const Tallies& tallies, size_t count,
             RankRange ranks)
      : coder_(coder),
        shape_(shape),
        tallies_(tallies),
        count_(count),
        ranks_(ranks),
        line_(ranks.count),
        is_listed_(ranks.count) {
    terms_.fill(Numbers(ranks.count));
  }

  // Each window takes one of these two, in order. A reader's `truth` is empty.
  // The line before goes on, or in the first window the mean.
  void code_resting(size_t window, std::span<const int64_t> truth) {
    const Tally& tally = tallies_.at(window, count_);
    if (window == 0)
      std::ranges::fill(line_, static_cast<int64_t>(tally.sum_ns / shape_.tiling.ranks));
    const uint64_t steps = shape_.windows[window].count;
    const uint64_t steps_before = shape_.windows[window - (window > 0 ? 1 : 0)].count;
    if (window == 0 || steps != steps_before || tally != tallies_.at(window - 1, count_)) {
      const int64_t tenth = tally.slowest().back().ns;
      for (int64_t& value : line_)
        value =
            static_cast<int64_t>(std::min<__int128>(__int128{value} * steps / steps_before, tenth));
      take_tally(tally);
    }
    bool is_off = false;
    for (size_t i = 0; i < truth.size(); ++i) is_off |= std::abs(truth[i] - line_[i]) > tolerance_;
    if (!coder_.bit(mended_, is_off)) return;
    for (size_t i = 0; i < line_.size(); ++i) correct(resting_, i, line_[i], truth);
  }

  // `choose(terms)` gives the writer's Forecast.
  template <typename Choose>
  void code_fresh(size_t window, std::span<const int64_t> truth, Numbers hint, Choose choose) {
    if (window > 0)
      terms_[0] = deviations(line_, tallies_.at(window - 1, count_), shape_.tiling.ranks);
    terms_[2] = std::exchange(terms_[1], std::move(hint));
    code_forecast(choose(terms_));
    const Tally& tally = tallies_.at(window, count_);
    take_tally(tally);
    const double mean = static_cast<double>(tally.sum_ns) / shape_.tiling.ranks;
    require_valid(mean > 0);
    Misses misses;
    for (size_t i = 0; i < line_.size(); ++i) {
      const double plain = forecast_.of(terms_, i);
      double share = plain;
      for (size_t k = 0; k < forecast_.misses.size(); ++k)
        share += static_cast<double>(forecast_.misses[k]) * Forecast::kUnit * misses.both()[k];
      const double expected = std::clamp(share * mean + 0.5, 0.0, static_cast<double>(tenth_));
      correct(fresh_, i, std::min(static_cast<int64_t>(expected), tenth_), truth);
      misses.note(static_cast<double>(line_[i]) / mean - plain);
    }
  }

  std::span<const int64_t> line() const { return line_; }

 private:
  struct Corrections {
    std::array<SignedModel, 3> by_last_sign;
    Scale scale;
    size_t last_sign = 0;
  };

  void take_tally(const Tally& tally) {
    tolerance_ = shape_.bounds.count_tolerance(tally.max_ns());
    tenth_ = tally.slowest().back().ns;
    std::ranges::fill(is_listed_, 0);
    for (const auto [rank, value] : tally.slowest()) {
      if (!ranks_.contains(rank)) continue;
      is_listed_[rank - ranks_.first] = 1;
      line_[rank - ranks_.first] = value;
    }
  }

  void code_forecast(const Forecast& next) {
    const auto code = [&](int64_t& weight, int64_t wanted) {
      weight = code_weight(coder_, weights_, wanted, weight);
    };
    code(forecast_.offset, next.offset);
    for (size_t k = 0; k < next.terms.size(); ++k) code(forecast_.terms[k], next.terms[k]);
    for (size_t k = 0; k < next.misses.size(); ++k) code(forecast_.misses[k], next.misses[k]);
  }

  // Moves `expected` by whole steps until it is within the tolerance.
  void correct(Corrections& models, size_t i, int64_t expected, std::span<const int64_t> truth) {
    if (is_listed_[i] != 0) return;
    const int64_t step = 2 * tolerance_ + 1;
    const int64_t off = Coder::kWrites ? truth[i] - expected : 0;
    const auto steps = static_cast<int64_t>(
        code_difference(coder_, models.by_last_sign[models.last_sign],
                        (off + (off < 0 ? -tolerance_ : tolerance_)) / step, models.scale.shift()));
    models.scale.update(size_of(steps));
    models.last_sign = steps == 0 ? 0 : steps > 0 ? 1 : 2;
    line_[i] =
        static_cast<int64_t>(std::clamp<__int128>(expected + __int128{steps} * step, 0, tenth_));
  }

  Coder& coder_;
  const BlockShape& shape_;
  const Tallies& tallies_;
  size_t count_;
  RankRange ranks_;

  std::vector<int64_t> line_;
  std::vector<uint8_t> is_listed_;
  int64_t tolerance_ = 0;
  int64_t tenth_ = 0;  // No rank outside the list has more.
  Forecast::Terms terms_;
  Forecast forecast_;

  BitModel mended_;
  SignedModel weights_;
  Corrections resting_, fresh_;
};

}  // namespace laggard::codec::counts
