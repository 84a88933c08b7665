#include "codec/decode/frozen/algebra.h"

namespace laggard::codec {
namespace {

// A column adds nothing once elimination has left only this much of it.
constexpr float kLeastShare = 1e-4F;
constexpr float kLeastPivot = 1e-12F;

}  // namespace

std::vector<float> solve(SquareMatrix gram, std::vector<float> products) {
  const size_t size = gram.size();
  std::vector<float> least(size);
  for (size_t i = 0; i < size; ++i) least[i] = gram(i, i) * kLeastShare + kLeastPivot;
  for (size_t pivot = 0; pivot < size; ++pivot) {
    if (!(gram(pivot, pivot) > least[pivot])) continue;
    for (size_t row = 0; row < size; ++row) {
      if (row == pivot) continue;
      const float factor = gram(row, pivot) / gram(pivot, pivot);
      for (size_t i = 0; i < size; ++i) gram(row, i) -= factor * gram(pivot, i);
      products[row] -= factor * products[pivot];
    }
  }
  for (size_t i = 0; i < size; ++i) {
    products[i] = gram(i, i) > least[i] ? products[i] / gram(i, i) : 0;
  }
  return products;
}

}  // namespace laggard::codec
