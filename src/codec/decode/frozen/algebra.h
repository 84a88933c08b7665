// Small dense matrices. Readers call `solve` too, so its order of operations is part of the format.
// Pure functions.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace laggard::codec {

class SquareMatrix {
 public:
  explicit SquareMatrix(size_t size) : size_(size), cells_(size * size) {}

  size_t size() const { return size_; }
  float& operator()(size_t row, size_t column) { return cells_[row * size_ + column]; }
  std::span<float> row(size_t index) { return {cells_.data() + index * size_, size_}; }

 private:
  size_t size_;
  std::vector<float> cells_;
};

// Least squares from the normal equations. A column that adds nothing gets a weight of zero.
std::vector<float> solve(SquareMatrix gram, std::vector<float> products);

}  // namespace laggard::codec
