#include "codec/encode/correction_fit.h"
#include "model/check.h"

namespace laggard::codec {
namespace {

constexpr float kFloatError = 0x1p-20F;  // Relative, and ample for the few operations below.

}  // namespace

CorrectionFit::CorrectionFit(const Tile& tile, const TileSource& source, size_t window,
                             size_t region, const Lattice& lattice)
    : tile_(tile),
      source_(source),
      lattice_(lattice),
      window_(window),
      region_(region),
      ceiling_ns_(static_cast<float>(tile.frame.line(window, region).ceiling_ns)),
      tolerance_ns_(lattice.allowance().tolerance_ns),
      margin_ns_((ceiling_ns_ + tolerance_ns_) * kFloatError + 2),
      even_(lattice.even()) {}

int64_t CorrectionFit::exact_strides(uint32_t at, float value_ns, float predicted_ns) const {
  const auto listed = tile_.tallies.at(window_, region_).slowest();
  if (value_ns == ceiling_ns_ &&
      std::ranges::count(listed, tile_.ranks.first + at, &RankValue::rank) > 0) {
    return 0;
  }
  const int64_t ns = std::clamp<int64_t>(source_.exact(window_, region_, at), 0,
                                         tile_.frame.line(window_, region_).ceiling_ns);
  return lattice_.strides_to(lattice_.origin(predicted_ns), ns);
}

// Floats clear nearly all values, with a margin for their rounding.
void find_corrections(const Tile& tile, const TileSource& source, size_t window, size_t region,
                      Grain grain, ConstLine predicted, Symbols& corrections) {
  LAGGARD_CHECK(tile.frame.line(window, region).live() && corrections.empty());
  const ConstLine values = source.capped(window, region);
  const Lattice lattice(tile.frame.line(window, region), grain);
  const CorrectionFit fit(tile, source, window, region, lattice);
  const auto doubtful = [=, allowance = lattice.allowance(),
                         margin_ns = fit.margin_ns()](size_t i) {
    return std::abs(values[i] - lattice.rough_origin(predicted[i])) >
           allowance(values[i]) - margin_ns;
  };
  for_lanes_where(values.size(), doubtful, [&](uint32_t at) {
    const int64_t strides = fit.strides(at, values[at], predicted[at]);
    if (strides != 0) corrections.push_back({at, strides});
  });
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
