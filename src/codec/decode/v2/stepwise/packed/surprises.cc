#include "codec/decode/v2/stepwise/packed/surprises.h"

#include "codec/decode/v2/stepwise/packed/regression.h"

LAGGARD_PACKED_BEGIN
namespace {

// The integers that stand for 1, and their limits. No sum of products over 8,192 ranks overflows.
constexpr float kSurpriseOne = 512;
constexpr float kMostSurprise = 3;
constexpr float kPullOne = 32;
constexpr float kMostPull = 4.5F;
constexpr float kShareOne = 0x1p14F;
constexpr float kMostShare = 1.99F;
constexpr float kProductOne = kSurpriseOne * kShareOne / 0x1p15F;

// A region is left out while it adds less than this to a prediction's mean square.
constexpr float kLeastEffect = 0.00005F;
constexpr float kStiffness = 24;
// Surprising ranks have more curvature than the mean, which is all that the steps are told.
constexpr float kCurvatureOfSurprises = 1.5F;
constexpr float kMostExplained = 3;  // Times what there is to explain, before steps shrink.

constexpr size_t kShorts = 2 * kPack;
using FewShorts = int16_t __attribute__((vector_size(2 * kPack)));

// Returns the sum of the squares of `from`.
float to_shorts(const float* from, size_t length, float most, float one, int16_t* to) {
  struct Convert {
    void add(size_t i, Floats* sums) const {
      const Floats value = between(load(from + i), -most, most);
      const auto shorts = __builtin_convertvector(to_ints(nearest(value * one)), FewShorts);
      std::memcpy(to + i, &shorts, sizeof shorts);
      sums[0] += value * value;
    }

    const float* from;
    float most, one;
    int16_t* to;
  };
  return Sums<1>(length, Convert{from, most, one, to})[0];
}

void dot_four(const int16_t* line, const int16_t* lines, const int32_t* others, size_t length,
              float* products) {
  Ints sums[4] = {};
  for (size_t i = 0; i < length; i += kShorts) {
#pragma GCC unroll 4
    for (size_t k = 0; k < 4; ++k) {
      sums[k] +=
          pair_products(load<Shorts>(line + i), load<Shorts>(lines + others[k] * length + i));
    }
  }
#pragma GCC unroll 4
  for (size_t k = 0; k < 4; ++k)
    products[others[k]] = total(sums[k]) * (1 / (kPullOne * kSurpriseOne));
}

// The lines that count for a prediction.
struct Terms {
  // For kCount packs. The sums wrap around, which only a prediction of over a hundred units would
  // need.
  template <size_t kCount>
  void add_up(const int16_t* lines, int16_t* to) const {
    UnsignedShorts sums[kCount] = {};
    for (size_t term = 0; term < count; ++term) {
      const auto share = Shorts(shares[term] + Ints{});
#pragma GCC unroll 4
      for (size_t k = 0; k < kCount; ++k) {
        sums[k] += UnsignedShorts(
            rounded_product(share, load<Shorts>(lines + starts[term] + k * kShorts)));
      }
    }
    std::memcpy(to, sums, sizeof sums);
  }

  int32_t starts[kMaxRegions + kLanes];
  int32_t shares[kMaxRegions + kLanes];  // In both halves.
  size_t count;
};

struct Explained {
  void add(size_t i, Floats* sums) const {
    sums[0] += load(slopes + i) * load(slopes + i) / (load(energies + i) + kTrace);
  }

  const float* slopes;
  const float* energies;
};

}  // namespace

Surprises::Surprises(size_t regions, const Layout& layout)
    : layout_(layout),
      regions_(regions),
      row_((regions + kLanes - 1) / kLanes * kLanes),
      energies_(row_),
      weights_(regions * row_),
      curvatures_(regions * row_) {
  struct alignas(64) Chunk {
    int16_t values[32];
  };
  thread_local std::vector<Chunk> memory;
  memory.resize(std::max(memory.size(), (regions + 1) * layout.length / 32));
  lines_ = reinterpret_cast<int16_t*>(memory.data());
}

void Surprises::predict(const LineInHand& line, float* cells) {
  const size_t length = layout_.length;
  const float least = kLeastEffect * layout_.ranks / (line.scale * line.scale);
  Terms terms;
  int32_t* starts = terms.starts;
  int32_t* shares = terms.shares;
  for (size_t first = 0; first < row_; first += kPack) {
    const Floats weight = load(&weights_[line.region * row_ + first]);
    const Ints counts = weight * weight * load(&energies_[first]) > least;
    const auto share = Words(to_ints(weight * kShareOne)) << 16;
    keep(counts, counting_from(first) * static_cast<int32_t>(length), starts);
    keep(counts, Ints(share | share >> 16), shares);
  }
  terms.count = starts - terms.starts;
  int16_t* const sum = line_of(regions_);
  size_t done = 0;
  for (; done + 4 * kShorts <= length; done += 4 * kShorts)
    terms.add_up<4>(lines_ + done, sum + done);
  if (done < length) terms.add_up<2>(lines_ + done, sum + done);
  const float factor = line.scale / kProductOne;
  for (size_t i = 0; i < length; i += kPack) {
    store(cells + i, factor * to_floats(widened(sum + i)));
  }
}

// Surprises have little in common, so each weight takes a step of its own. Where they do, they seem
// to explain more than there is, and all steps shrink.
void Surprises::learn(const LineInHand& line, float curvature) {
  int16_t* const pull = line_of(regions_);
  const float to_explain = to_shorts(line.pull, layout_.length, kMostPull, kPullOne, pull);
  forget(line.region);
  int32_t others[kMaxRegions + kLanes];
  int32_t* end = others;
  float slopes[kMaxRegions + kLanes];
  for (size_t first = 0; first < row_; first += kPack) {
    keep(load(&energies_[first]) > 0, counting_from(first), end);
    store(slopes + first, all(0));
  }
  if (end == others) return;
  std::fill_n(end, 3, others[0]);
  for (const int32_t* next = others; next < end; next += 4)
    dot_four(pull, lines_, next, layout_.length, slopes);

  const float explained = Sums<1>(row_, Explained{slopes, energies_.data()})[0] + kTrace;
  const float rate = line.scale * lesser(kMostExplained * to_explain / explained, 1);
  const float each = kCurvatureOfSurprises * curvature / layout_.ranks * line.scale * line.scale;
  for (size_t k = 0, at = line.region * row_; k < row_; k += kPack, at += kPack) {
    const Floats known = load(&curvatures_[at]) * kKept + each * load(&energies_[k]);
    const Floats weight = load(&weights_[at]) + rate * load(slopes + k) / (known + kStiffness);
    store(&curvatures_[at], known);
    store(&weights_[at], between(weight, -kMostShare, kMostShare));
  }
}

void Surprises::note(size_t region, const float* surprises) {
  energies_[region] =
      to_shorts(surprises, layout_.length, kMostSurprise, kSurpriseOne, line_of(region));
}

LAGGARD_PACKED_END
