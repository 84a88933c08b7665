#include "codec/decode/v2/stepwise/small_values.h"

#include <cmath>

#include "codec/decode/frozen/corrections.h"

namespace laggard::codec {

SmallValueCoder::SmallValueCoder(const Tile& tile, Channel& channel, StepwiseChoices& choices)
    : tile_(tile), choices_(choices), coder_(channel) {
  held_.reshape(tile.frame.regions(), tile.ranks.count);
  NumberModel guards;
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    grains_.push_back({static_cast<int>(channel.number(guards, choices.guard(region), kMaxGuard))});
  }
}

// A small value stays as it was while its cell allows that, so a light rank is corrected once.
void SmallValueCoder::code(size_t window, size_t region, Line middles, Output* out) {
  const LineFacts& line = tile_.frame.line(window, region);
  const Lattice lattice(line, grains_[region]);
  const bool guarded = grains_[region].guard > 0 && line.live();
  const Line held = held_[region];
  const float scale_ns = tile_.frame.scale_ns(window, region);
  if (guarded) {
    const auto reach_ns = static_cast<float>(line.tolerance_ns);
    for_lanes(held.size(), [=, per_scale = 1 / scale_ns](size_t i) {
      const float before = held[i] * scale_ns;
      const float middle = middles[i];
      const bool stays =
          (before < kSmallTolerances * reach_ns) & (std::abs(before - middle) <= reach_ns);
      middles[i] = stays ? before : middle;
      held[i] = middles[i] * per_scale;
    });
  }
  corrections_.clear();
  if (line.live()) {
    choices_.corrections(window, region, grains_[region], middles, corrections_);
    coder_.code(middles.size(), corrections_, [](Hints&) {});
  }
  for (const auto [at, strides] : guarded ? std::span(corrections_) : std::span<Symbol>()) {
    held[at] = lattice.stride(lattice.origin(middles[at]), strides) / scale_ns;
  }
  if (out) write_line(tile_, window, region, grains_[region], middles, corrections_, *out);
}

}  // namespace laggard::codec
