// The regions of a tile, one after another: each is predicted, and then refined by offsets and
// corrections. For the thread of their pass.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "codec/decode/frozen/corrections.h"
#include "codec/decode/frozen/offsets.h"
#include "codec/decode/frozen/pass.h"

namespace laggard::codec {

// A region's loadings say how much of each factor is in its pattern.
class LoadingCoder {
 public:
  explicit LoadingCoder(const Pass& pass) : pass_(pass) {}

  std::vector<float> code(size_t region);

 private:
  const Pass& pass_;
  NumberModel models_[2];
};

template <typename FactorLine>
void mix_factors(std::span<const float> loadings, FactorLine factor_line, Line pattern) {
  std::array<ScaledLine, kMaxFactors> terms;
  size_t used = 0;
  for (size_t k = 0; k < loadings.size(); ++k) {
    if (loadings[k] != 0) terms[used++] = {loadings[k], factor_line(k)};
  }
  std::ranges::fill(pattern, 0);
  add_terms(pattern, std::span(terms).first(used));
}

// Asked once for each region that is not a phase's wait, just before that region.
using LoadingsOf = std::function<std::vector<float>(size_t region)>;

// Predicts each region, then hands it to the coders of its offsets and its corrections.
class RegionCoder {
 public:
  // A reader's finished values go to `out`.
  RegionCoder(const Pass& pass, LoadingsOf loadings_of, Output* out);

  void code_from_factors(size_t region, bool on_clock);
  // The regions that are in none of the phases.
  void code_others(std::span<const Phase> phases);
  Grain code_grain(size_t region);
  // Codes the grain, offsets and corrections of a region whose prediction is in the planes.
  void refine(Place place);

 private:
  const Pass& pass_;
  const Frame& frame_;
  LoadingsOf loadings_of_;
  OffsetCoder offsets_{pass_};
  CorrectionCoder corrections_;
  NumberModel guard_, tick_;
  Flag ticks_, new_tick_;
  int64_t tick_ns_ = 0;  // Of the last region that had one.
  Lines pattern_;
};

}  // namespace laggard::codec
