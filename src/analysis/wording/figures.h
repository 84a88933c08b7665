// How reports spell their figures. Pure functions.
#pragma once

#include <fmt/ranges.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "model/range.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::analysis {

// "4.2%", "57%"
std::string percent_text(double fraction);
// " (3 of 27)", or nothing if a list is shown whole.
std::string cut_text(size_t shown, size_t all);
// "step 7", "steps 7-26"
std::string steps_text(StepRange steps);
// "0-15,32"
std::string list_text(const auto& ranges, std::string_view between = ",") {
  return fmt::format("{}", fmt::join(mapped(ranges, [](auto of) { return to_text(of); }), between));
}
// "3, 8-11 and 20 more". A few ranges are shown, those of the first ranks for choice.
std::string ranks_text(std::span<const uint32_t> ranks, size_t most_ranges = 4);

}  // namespace laggard::analysis
