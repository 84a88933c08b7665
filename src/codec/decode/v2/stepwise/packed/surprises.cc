#include "codec/decode/v2/stepwise/packed/surprises.h"

#include "codec/decode/v2/stepwise/packed/regression.h"

LAGGARD_PACKED_BEGIN
namespace {

// Pulls lose this many bits, so that no sum of products over 8,192 ranks overflows.
constexpr int kPullBits = 5;
constexpr float kPullOne = kLessonOne >> kPullBits;

// A region is left out while it adds less than this to a prediction's mean square.
constexpr float kLeastEffect = 0.0003F;
constexpr float kStiffness = 36;
// Surprising ranks have more curvature than the mean, which is all that the steps are told.
constexpr float kCurvatureOfSurprises = 1.5F;
constexpr float kMostExplained = 3;  // Times what there is to explain, before steps shrink.
constexpr float kMostShare = 2;

constexpr size_t kWidestPack = 16;

// The lines that count for a prediction.
struct Terms {
  template <size_t kPacks>
  void add_up(const int16_t* lines, int16_t* to) const {
    Shorts sums[kPacks] = {};
    for (size_t term = 0; term < count; ++term) {
      const auto share = Shorts(shares[term] + Ints{});
      const int16_t* const line = lines + starts[term];
#pragma GCC unroll 16
      for (size_t k = 0; k < kPacks; ++k) sums[k] += times(share, load(line + k * kShorts));
    }
#pragma GCC unroll 16
    for (size_t k = 0; k < kPacks; ++k) store(to + k * kShorts, sums[k]);
  }

  int32_t starts[kMaxRegions + kWidestPack];
  int32_t shares[kMaxRegions + kWidestPack];  // Fractions, in both halves.
  size_t count;
};

}  // namespace

Surprises::Surprises(size_t regions, const Layout& layout)
    : layout_(layout),
      regions_(regions),
      row_((regions + kPack - 1) / kPack * kPack),
      energies_(row_),
      weights_(regions * row_),
      curvatures_(regions * row_) {
  thread_local Lines memory;
  lines_ = Shelf(memory, 1, (regions + 1) * layout.length).next();
}

void Surprises::predict(const LineInHand& line) {
  const size_t length = layout_.length;
  const float least = kLeastEffect * layout_.ranks / (line.scale * line.scale);
  const float to_share = line.scale * (0x1p15F * kSpan / kPatternUnit);
  Terms terms;
  int32_t* starts = terms.starts;
  int32_t* shares = terms.shares;
  for (size_t first = 0; first < row_; first += kPack) {
    const Floats weight = load(&weights_[line.region * row_ + first]);
    const Ints counts = weight * weight * load(&energies_[first]) > least;
    const Ints share = to_ints(within(weight * to_share, kWhole));
    keep(counts, counting_from(first) * static_cast<int32_t>(length), starts);
    keep(counts, Ints(narrowed({share, share})), shares);
  }
  terms.count = starts - terms.starts;
  // As many sums as stay in registers, and then the fewest that a line has.
  constexpr size_t kMany = 12;
  size_t done = 0;
  for (; done + kMany * kShorts <= length; done += kMany * kShorts) {
    terms.add_up<kMany>(lines_ + done, line.expected + done);
  }
  for (; done < length; done += kPasses * kShorts) {
    terms.add_up<kPasses>(lines_ + done, line.expected + done);
  }
}

// Surprises have little in common, so each weight takes a step of its own. Where they do, they seem
// to explain more than there is, and all steps shrink.
void Surprises::learn(const LineInHand& line, float curvature) {
  int16_t* const pull = line_of(regions_);
  Ints squares = {};
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    const Shorts value = times(load(line.pull + i), all(1 << (15 - kPullBits)));
    store(pull + i, value);
    squares += pair_products(value, value);
  }
  const float to_explain = total(squares) * (1 / (kPullOne * kPullOne));
  forget(line.region);
  constexpr size_t kTogether = 8;
  int32_t others[kMaxRegions + kWidestPack];
  int32_t* end = others;
  float slopes[kMaxRegions];
  for (size_t first = 0; first < row_; first += kPack) {
    keep(load(&energies_[first]) > 0, counting_from(first), end);
    store(slopes + first, Floats{});
  }
  if (end == others) return;
  std::fill_n(end, kTogether, others[0]);
  for (const int32_t* next = others; next < end; next += kTogether) {
    const int16_t* lines[kTogether];
    float sums[kTogether] = {};
    for (size_t k = 0; k < kTogether; ++k) lines[k] = line_of(next[k]);
    add_products<kTogether>(pull, lines, layout_.length, sums);
    for (size_t k = 0; k < kTogether; ++k)
      slopes[next[k]] = sums[k] * (1 / (kPullOne * kPatternUnit));
  }

  float parts[kMaxRegions];
  for (size_t k = 0; k < row_; k += kPack) {
    store(parts + k, load(slopes + k) * load(slopes + k) / (load(&energies_[k]) + kTrace));
  }
  const float explained = sum({parts, regions_}) + kTrace;
  const float rate = line.scale * lesser(kMostExplained * to_explain / explained, 1);
  const float each = kCurvatureOfSurprises * curvature / layout_.ranks * line.scale * line.scale;
  for (size_t k = 0, at = line.region * row_; k < row_; k += kPack, at += kPack) {
    const Floats known = load(&curvatures_[at]) * kKept + each * load(&energies_[k]);
    const Floats weight = load(&weights_[at]) + rate * load(slopes + k) / (known + kStiffness);
    store(&curvatures_[at], known);
    store(&weights_[at], within(weight, kMostShare));
  }
}

LAGGARD_PACKED_END
