#include "codec/decode/frozen/offsets.h"

#include <cmath>

namespace laggard::codec {
namespace {

// This much of a wait's offset only makes up for an error in the clock before it.
constexpr float kClockShare = 0.375F;

}  // namespace

void OffsetCoder::code(const Place& place) {
  const Frame& frame = pass_.tile.frame;
  Channel& channel = pass_.channel;
  offsets_.reshape(1, pass_.ranks());
  const Line offsets = offsets_[0];
  std::ranges::fill(offsets, 0);
  bool any = false;
  for (const WindowSet& era : pass_.factors.eras()) {
    std::vector<size_t> windows;
    for (const size_t window : frame.region(place.region).live_windows) {
      if (era.has(window)) windows.push_back(window);
    }
    if (windows.size() < 2) continue;
    Offsets coded = pass_.choices.offsets(place, windows, offsets);
    if (any) {
      coded.carry = channel.number(carry_, coded.carry, kMaxOffsetCarry);
      fill(offsets, [=, kept = coded.carried()](size_t i) { return offsets[i] * kept; });
    }
    coder_.code(pass_.ranks(), coded.symbols,
                [&](Hints& hints) { describe(windows[0], place, hints); });
    if (!coded.symbols.empty()) {
      any = true;
      coded.step = channel.number(step_, coded.step, kMaxOffsetStep);
    }
    if (!any) continue;
    for (const auto [at, value] : coded.symbols) offsets[at] += coded.step_units() * value;
    for (const size_t window : windows) {
      add_scaled(pass_.planes.predicted[window], frame.scale_ns(window, place.region), offsets);
      if (place.ends_phase) {
        add_scaled(pass_.planes.clocks[window], -kClockShare * frame.scale_ns(window, place.region),
                   offsets);
      }
    }
  }
}

void OffsetCoder::describe(size_t window, const Place& place, Hints& hints) const {
  const ConstLine predicted = pass_.planes.predicted[window];
  const ConstLine corrected = pass_.planes.corrected[window];
  const ConstLine carried = offsets_[0];
  const float per_unit = 1 / pass_.tile.frame.scale_ns(window, place.region);
  const float per_mean = 1 / (pass_.tile.mean_ns(window, place.region) + 1);
  place.mark_edges(hints.add());
  hints.add([=](size_t i) { return between(predicted[i] * per_unit, 0, 1); });
  hints.add([=](size_t i) { return between(predicted[i] * per_mean, 0, kMostMeans); });
  hints.add([=](size_t i) { return lesser(std::abs(carried[i]), 1); });
  hints.add([=](size_t i) { return lesser(corrected[i], 1); });
  hints.lean([=](size_t i) { return carried[i] * 2; });
  hints.echoes = place.echoes;
}

}  // namespace laggard::codec
