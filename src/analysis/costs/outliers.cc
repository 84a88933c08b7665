#include "analysis/costs/outliers.h"

#include "analysis/causes/causes.h"
#include "analysis/costs/cost_model.h"

namespace laggard::analysis {
namespace {

// Noise that lingers lifts many members by degrees, so an outlier must have so many times the
// excess of the next.
constexpr double kGap = 3;
// It must also last for so many lines, and for a tenth of all.
constexpr size_t kLeastLines = 6;

struct Stretch {
  uint32_t member = 0;
  Range<size_t> lines = {};
  double excess = 0;  // The sum of its ratios beyond an even one.
};

// A spike counts for no more than a doubling, so that a stall makes no stretch.
Stretch best_stretch(std::span<const std::vector<float>> ratios, uint32_t member) {
  Stretch best = {member};
  Stretch open = best;
  for (const size_t line : indexes(ratios.size())) {
    ++open.lines.count;
    open.excess += std::min(ratios[line][member], 2.0F) - kEvenRatio;
    if (open.excess <= 0) open = {member, {line + 1, 0}};
    if (open.excess > best.excess) best = open;
  }
  return best;
}

}  // namespace

std::vector<Outlier> find_outliers(std::vector<std::vector<float>> lines, size_t most) {
  for (std::vector<float>& line : lines) {
    const auto usual = static_cast<float>(median(thinned<float>(line, kFewRanks)));
    for (float& figure : line) figure = usual > 0 ? figure / usual : 1;
  }
  auto stretches =
      mapped(all_but({}, lines[0].size()), [&](uint32_t of) { return best_stretch(lines, of); });
  const auto even = std::stable_partition(stretches.begin(), stretches.end(),
                                          [](const Stretch& of) { return of.excess > 0; });
  std::ranges::stable_sort(stretches.begin(), even, std::greater{}, &Stretch::excess);
  size_t count = most;
  const auto is_plain = [&](const Stretch& of) {
    return of.lines.count >= std::max<double>(kLeastLines, kLargeLoss * lines.size()) &&
           of.excess >= kLeastExcess * of.lines.count;
  };
  while (count > 0 && (!is_plain(stretches[count - 1]) ||
                       stretches[count - 1].excess <= kGap * stretches[count].excess))
    --count;
  std::vector<Outlier> found;
  for (const Stretch& stretch : filtered(std::span(stretches).first(count), is_plain)) {
    const Range<size_t> own = stretch.lines;
    const double ratio = median(mapped(std::span(lines).subspan(own.first, own.count),
                                       [&](const auto& of) { return of[stretch.member]; }));
    if (ratio < kEvenRatio) continue;
    const auto like = std::ranges::find_if(found, [&](const Outlier& of) {
      return own.within(of.lines).count >= kNearlyAll * std::max(own.count, of.lines.count) &&
             std::max(ratio / of.ratio, of.ratio / ratio) < kEvenRatio;
    });
    (like != found.end() ? *like : found.emplace_back(Outlier{{}, own, ratio}))
        .members.push_back(stretch.member);
    if (found.size() > kMostCauses) return {};
  }
  return found;
}

}  // namespace laggard::analysis
