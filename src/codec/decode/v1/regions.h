// The regions of a tile, one after another: each is predicted from the factors or the clocks, and
// then refined by offsets and corrections. For the thread of their pass.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "codec/decode/v1/pass.h"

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
  std::array<Term, kMaxFactors> terms;
  size_t used = 0;
  for (size_t k = 0; k < loadings.size(); ++k) {
    if (loadings[k] != 0) terms[used++] = {loadings[k], factor_line(k)};
  }
  std::ranges::fill(pattern, 0);
  add_terms(pattern, std::span(terms).first(used));
}

// Asked once for each region that is not a phase's wait, just before that region.
using LoadingsOf = std::function<std::vector<float>(size_t region)>;

// A reader's finished values go to `out`.
void code_regions(const Pass& pass, std::span<const Phase> phases, const LoadingsOf& loadings_of,
                  Grid* out);

}  // namespace laggard::codec
