#include "analysis/wording/figures.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace laggard::analysis {

std::string percent_text(double fraction) {
  return fmt::format("{:.{}f}%", 100 * fraction, std::abs(fraction) < 0.0995 ? 1 : 0);
}

std::string cut_text(size_t shown, size_t all) {
  return shown < all ? fmt::format(" ({} of {})", count_text(shown), count_text(all)) : "";
}

std::string steps_text(StepRange steps) {
  return fmt::format("step{} {}", steps.count == 1 ? "" : "s", to_text(steps));
}

std::string ranks_text(std::span<const uint32_t> ranks, size_t most_ranges) {
  const std::vector<RankRange> all = merged(mapped(ranks, [](uint32_t of) {
    return RankRange{of, 1};
  }));
  std::vector<RankRange> shown;
  size_t named = 0;
  for (size_t i = 0; i < ranks.size() && shown.size() < std::min(most_ranges, all.size()); ++i) {
    const RankRange range = *std::ranges::upper_bound(all, ranks[i], {}, &RankRange::end);
    if (std::ranges::find(shown, range) != shown.end()) continue;
    shown.push_back(range);
    named += range.count;
  }
  const std::string more =
      named < ranks.size() ? fmt::format(" and {} more", ranks.size() - named) : "";
  return list_text(merged(shown), ", ") + more;
}

}  // namespace laggard::analysis
