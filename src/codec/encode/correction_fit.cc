#include "codec/encode/correction_fit.h"

namespace laggard::codec {
namespace {

constexpr float kFloatError = 0x1p-20F;  // Relative, and ample for the few operations below.

}  // namespace

// Floats clear nearly all values, with a margin for their rounding. Integers decide the rest.
void find_corrections(const Tile& tile, const TileSource& source, size_t window, size_t region,
                      Grain grain, ConstLine predicted, Symbols& corrections) {
  const LineFacts& line = tile.frame.line(window, region);
  const ConstLine values = source.capped(window, region);
  const auto ceiling_ns = static_cast<float>(line.ceiling_ns);
  const Lattice lattice(line, grain);
  const Allowance allowance = lattice.allowance();
  const float margin_ns = (ceiling_ns + allowance.tolerance_ns) * kFloatError + 2;
  const auto listed = tile.tallies.at(window, region).slowest();
  const auto decide = [&](uint32_t at) {
    const uint32_t rank = tile.ranks.first + at;
    if (values[at] == ceiling_ns && std::ranges::count(listed, rank, &RankValue::rank) > 0) return;
    const int64_t value_ns =
        std::clamp<int64_t>(source.exact(window, region, at), 0, line.ceiling_ns);
    const int64_t strides = lattice.strides_to(lattice.origin(predicted[at]), value_ns);
    if (strides != 0) corrections.push_back({at, strides});
  };
  const auto doubtful = [=](size_t i) {
    return std::abs(values[i] - lattice.rough_origin(predicted[i])) >
           allowance(values[i]) - margin_ns;
  };
  for_lanes_where(values.size(), doubtful, decide);
}

void find_level_corrections(ConstLine level, ConstLine predicted, float step_ns,
                            Symbols& corrections) {
  const auto steps = [=](size_t i) { return nearest((level[i] - predicted[i]) / step_ns); };
  for_lanes_where(
      level.size(), [=](size_t i) { return steps(i) != 0; },
      [&](uint32_t at) {
        corrections.push_back({at, static_cast<int64_t>(steps(at))});
      });
}

}  // namespace laggard::codec
