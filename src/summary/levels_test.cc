#include "summary/levels.h"

#include <gtest/gtest.h>

namespace laggard {
namespace {

// Levels rise with values, so two codes agree everywhere if they do on both sides of each edge.
TEST(Levels, NarrowValuesHaveThoseOfWideOnes) {
  for (int shift = 0; shift <= 22; ++shift) {
    for (uint64_t leading = 1; leading <= 1024; ++leading) {
      for (const uint64_t ns : {(leading << shift) - 1, leading << shift}) {
        if (ns > UINT32_MAX) continue;
        ASSERT_EQ(rough_level_of(static_cast<uint32_t>(ns)),
                  rough_level_of(static_cast<int64_t>(ns)))
            << ns;
      }
    }
  }
}

}  // namespace
}  // namespace laggard
