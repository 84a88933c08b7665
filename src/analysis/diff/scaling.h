// How each region scaled between two runs of different sizes. Plain data and pure functions.
#pragma once

#include "analysis/diff/comparison.h"

namespace laggard::analysis {

// It is always from the smaller run to the larger, whichever of them is A.
struct Scaling {
  // The whole problem is the same in both runs, or else each process's part is.
  enum class Kind : uint8_t { kStrong, kWeak };
  // The mean process's times, for as many steps as the larger run has.
  struct Row {
    std::string name;
    double small_ns = 0;
    double large_ns = 0;
    double ideal_ns = 0;
    bool is_lone = false;  // Only one of the runs has it.

    double lost_ns() const { return large_ns - ideal_ns; }
  };

  // Without a `given` kind, it is strong if the work, or a large region's, is nearer to that.
  Scaling(const Comparison& comparison, std::optional<Kind> given);

  Kind kind = Kind::kStrong;
  bool is_inferred;
  std::array<uint32_t, 2> ranks = {};  // The fewer first.
  Row total;
  std::vector<Row> regions;  // That which lost most first.
};

Section to_section(const Scaling& scaling, size_t rows);
nlohmann::ordered_json to_json(const Scaling& scaling);

}  // namespace laggard::analysis
