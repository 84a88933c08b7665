#include "codec/decode/frozen/regions.h"

#include <cmath>

namespace laggard::codec {
namespace {

constexpr int64_t kMaxLoading = 1 << 22;
constexpr float kLoadingStep = 3.0F / 64;  // In the region's units, at the factor's typical size.

}  // namespace

RegionCoder::RegionCoder(const Pass& pass, LoadingsOf loadings_of, Output* out)
    : pass_(pass),
      frame_(pass.tile.frame),
      loadings_of_(std::move(loadings_of)),
      corrections_(pass_, out) {
  Planes& planes = pass_.planes;
  for (Lines* lines : {&planes.predicted, &planes.clocks, &planes.corrected}) {
    lines->assign(frame_.windows(), pass_.ranks(), 0);
  }
  pattern_.reshape(1, pass_.ranks());
}

void RegionCoder::code_from_factors(size_t region, bool on_clock) {
  if (corrections_.has_put_out_all()) return;
  const Factors& factors = pass_.factors;
  const std::vector<float> loadings = loadings_of_(region);
  const Line pattern = pattern_[0];
  size_t span = kMaxBlockWindows;
  for (const size_t window : frame_.region(region).live_windows) {
    if (std::exchange(span, factors.span_of(window)) != factors.span_of(window)) {
      mix_factors(
          loadings, [&](size_t k) { return factors.line(window, k); }, pattern);
    }
    const float mean_ns = pass_.tile.mean_ns(window, region);
    const float scale_ns = frame_.scale_ns(window, region);
    fill(pass_.planes.predicted[window], [=](size_t i) { return mean_ns + scale_ns * pattern[i]; });
  }
  refine({.region = region, .on_clock = on_clock});
}

void RegionCoder::code_others(std::span<const Phase> phases) {
  std::vector<bool> placed(frame_.regions());
  for (const Phase& phase : phases) {
    for (const size_t region : phase.members) placed[region] = true;
    placed[phase.wait] = true;
  }
  for (size_t region = 0; region < frame_.regions(); ++region) {
    if (!placed[region]) code_from_factors(region, false);
  }
}

Grain RegionCoder::code_grain(size_t region) {
  const BlockShape& shape = pass_.tile.shape;
  Channel& channel = pass_.channel;
  if (frame_.region(region).live_windows.empty()) return {};
  const int64_t tick_ns = pass_.choices.tick_ns(region);
  if (channel.bit(ticks_, tick_ns != 0)) {
    if (channel.bit(new_tick_, tick_ns != tick_ns_)) {
      tick_ns_ = channel.number(tick_, tick_ns, kMaxSymbol);
    }
    return {.tick_ns = tick_ns_};
  }
  // Only work is blamed, and a region that gave up its own bound has no bytes to spare.
  if (shape.regions[region].kind != RegionKind::kWork || !shape.bounds.ppm_of(region)) return {};
  const int guard = pass_.choices.guard(region);
  const int coarser = channel.number(guard_, kMaxGuard - guard, kMaxGuard);
  return {.guard = kMaxGuard - coarser};
}

void RegionCoder::refine(Place place) {
  place.grain = code_grain(place.region);
  offsets_.code(place);
  corrections_.code(place);
}

std::vector<float> LoadingCoder::code(size_t region) {
  const Factors& factors = pass_.factors;
  std::vector<float> loadings(factors.count());
  if (pass_.tile.frame.region(region).live_windows.empty()) return loadings;
  pass_.choices.loadings(region, loadings);
  for (size_t k = 0; k < factors.count(); ++k) {
    const float step = kLoadingStep / factors.size(k);
    const auto wanted = std::lround(between(loadings[k] / step, -kMaxLoading, kMaxLoading));
    loadings[k] = step * pass_.channel.signed_number(models_[k > 0], wanted, kMaxLoading);
  }
  return loadings;
}

}  // namespace laggard::codec
