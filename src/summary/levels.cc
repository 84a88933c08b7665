#include "summary/levels.h"

#include "model/vectorised.h"

namespace laggard {

LAGGARD_VECTORISED void lower_to(const Level* __restrict line, std::span<Level> levels) {
  for (size_t i = 0; i < levels.size(); ++i) levels[i] = std::min(levels[i], line[i]);
}

LAGGARD_VECTORISED void raise_to(const Level* __restrict line, std::span<Level> levels) {
  for (size_t i = 0; i < levels.size(); ++i) levels[i] = std::max(levels[i], line[i]);
}

}  // namespace laggard
