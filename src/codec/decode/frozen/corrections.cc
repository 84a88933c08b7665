#include "codec/decode/frozen/corrections.h"

namespace laggard::codec {
namespace {

// Where corrections are rare, most corrected values only just passed their bound. A wait's small
// error is as likely to lie in the clock before it, so it moves the clock even less.
constexpr float kHeldBackOfWork = 0.22F;
constexpr float kHeldBackOfWait = 0.8F;
constexpr float kReleasedWhenAllCorrected = 0.93F;
// With more corrections than this in a line, the marks of earlier regions fade.
constexpr size_t kFewCorrections = 8;

}  // namespace

void CorrectionCoder::code(const Place& place) {
  coder_.loosen();
  history_.clear(pass_.ranks());
  for (size_t window = 0; window < pass_.tile.frame.windows(); ++window) {
    corrections_.clear();
    if (pass_.tile.frame.line(window, place.region).live()) {
      pass_.choices.corrections(place, window, corrections_);
      coder_.code(pass_.ranks(), corrections_,
                  [&](Hints& hints) { describe(window, place, hints); });
      history_.note(corrections_);
      mark_corrected(window);
    } else {
      std::ranges::fill(pass_.planes.predicted[window], 0);
    }
    if (place.on_clock) advance_clock(window, place);
    if (out_ == nullptr) continue;
    write_line(pass_.tile, window, place.region, place.grain, pass_.planes.predicted[window],
               corrections_, *out_);
  }
}

void CorrectionCoder::describe(size_t window, const Place& place, Hints& hints) const {
  const ConstLine predicted = pass_.planes.predicted[window];
  const ConstLine corrected = pass_.planes.corrected[window];
  const float per_stride = 0.5F / (pass_.tile.frame.line(window, place.region).tolerance_ns + 1);
  const float per_mean = 1 / (pass_.tile.mean_ns(window, place.region) + 1);
  const auto leaning = history_.leaning();
  place.mark_edges(hints.add());
  hints.add([=](size_t i) { return between(predicted[i] * per_stride, 0, 1); });
  hints.add([=](size_t i) { return between(predicted[i] * per_mean, 0, kMostMeans); });
  hints.add(history_.activity());
  hints.add([=](size_t i) { return std::abs(leaning(i)); });
  hints.add([=](size_t i) { return lesser(corrected[i], 1); });
  hints.echoes = place.echoes;
  if (place.grain.tick_ns == 0) return hints.lean(leaning);
  // A prediction halfway between two points is as likely to round to either.
  const Lattice lattice(pass_.tile.frame.line(window, place.region), place.grain);
  const auto past = [=, per_length = 1.0F / lattice.length_ns()](size_t i) {
    return between((predicted[i] - lattice.rough_origin(predicted[i])) * per_length, -0.5F, 0.5F);
  };
  hints.add([=](size_t i) { return 4 * std::abs(past(i)); });
  hints.lean([=](size_t i) { return 8 * past(i); });
}

void CorrectionCoder::mark_corrected(size_t window) {
  const Line corrected = pass_.planes.corrected[window];
  if (corrections_.size() > kFewCorrections) {
    fill(corrected, [=](size_t i) { return corrected[i] * 0.5F + kTrace; });
  }
  for (const Symbol& correction : corrections_) corrected[correction.at] += 0.5F;
}

void CorrectionCoder::advance_clock(size_t window, const Place& place) {
  const Lattice lattice(pass_.tile.frame.line(window, place.region), place.grain);
  const ConstLine predicted = pass_.planes.predicted[window];
  const Line clock = pass_.planes.clocks[window];
  for_lanes(clock.size(), [=](size_t i) { clock[i] += greater(predicted[i], 0); });
  const float rarity =
      greater(1 - kReleasedWhenAllCorrected * corrections_.size() / pass_.ranks(), 0);
  const float held_back = (place.ends_phase ? kHeldBackOfWait : kHeldBackOfWork) * rarity;
  for (const auto [at, strides] : corrections_) {
    const int64_t from_ns = lattice.origin(predicted[at]);
    const auto moved_ns = static_cast<float>(lattice.stride(from_ns, strides) - from_ns);
    clock[at] += moved_ns * (1 - held_back / static_cast<float>(std::abs(strides)));
  }
  const RankRange ranks = pass_.tile.ranks;
  for (const auto [rank, ns] : pass_.tile.tallies.at(window, place.region).slowest()) {
    if (!ranks.contains(rank)) continue;
    clock[rank - ranks.first] += ns - greater(predicted[rank - ranks.first], 0);
  }
}

void write_line(const Tile& tile, size_t window, size_t region, Grain grain, ConstLine predicted,
                const Symbols& corrections, Output& out) {
  if (!out.wants(window, region)) return;
  const LineFacts line = tile.frame.line(window, region);
  const Lattice lattice(line, grain);
  const RankRange ranks = out.ranks();
  const RankRange places = {ranks.first - tile.ranks.first, ranks.count};
  const std::span ns = out.line(window, region);
  predicted = predicted.subspan(places.first, places.count);
  if (grain.tick_ns == 0 && line.ceiling_ns < 1 << 30) {
    // The same as below in narrow integers, which vectorise everywhere.
    const auto ceiling_ns = static_cast<int32_t>(line.ceiling_ns);
    const auto rounded_ns = static_cast<float>(ceiling_ns);
    for_lanes(ns.size(), [=](size_t i) {
      const auto value = static_cast<int32_t>(between(predicted[i], 0, rounded_ns));
      ns[i] = value < ceiling_ns ? value : ceiling_ns;
    });
  } else {
    for_lanes(ns.size(), [=](size_t i) {
      ns[i] = std::clamp<int64_t>(lattice.origin(predicted[i]), 0, line.ceiling_ns);
    });
  }
  for (const auto [at, strides] : corrections) {
    if (!places.contains(at)) continue;
    ns[at - places.first] = lattice.stride(lattice.origin(predicted[at - places.first]), strides);
  }
  for (const RankValue& exact : tile.tallies.at(window, region).slowest()) {
    if (ranks.contains(exact.rank)) ns[exact.rank - ranks.first] = exact.ns;
  }
  out.hand_over(window, region);
}

}  // namespace laggard::codec
