#include "codec/decode/frozen/wavelet.h"

namespace laggard::codec {
namespace {

constexpr float kRootHalf = 0.70710678F;
constexpr float kCdfSteps[] = {-1.58613434F, -0.05298012F, 0.88291108F, 0.44350685F};
constexpr float kCdfScale = 1.14960440F;
constexpr uint32_t kLargestFirstSubband = 32;

// Its own inverse. The last value of an odd run has no partner, and stays as it is.
void haar(Line even, Line odd) {
  for_lanes(odd.size(), [=](size_t i) {
    const float difference = even[i] - odd[i];
    even[i] = (even[i] + odd[i]) * kRootHalf;
    odd[i] = difference * kRootHalf;
  });
}

// Steps 0 and 2 add to each odd value its two neighbours, and the others to each even value. Beyond
// its ends the run is mirrored.
void lift(Line even, Line odd, int step, float weight) {
  if (step % 2 == 0) {
    for_lanes(even.size() - 1, [=](size_t i) { odd[i] += weight * (even[i] + even[i + 1]); });
    if (odd.size() == even.size()) odd.back() += weight * (even.back() + even.back());
  } else {
    even[0] += weight * (odd[0] + odd[0]);
    for_lanes(odd.size() - 1, [=](size_t i) { even[i + 1] += weight * (odd[i] + odd[i + 1]); });
    if (odd.size() < even.size()) even.back() += weight * (odd.back() + odd.back());
  }
}

void scale(Line line, float factor) {
  fill(line, [=](size_t i) { return line[i] * factor; });
}

}  // namespace

void transform(Wavelet wavelet, Line line, Line scratch) {
  if (wavelet == Wavelet::kNone) return;
  for (size_t count = line.size(); count > 1; count -= count / 2) {
    const Line even = line.first(count - count / 2);
    const Line odd = line.subspan(even.size(), count / 2);
    std::ranges::copy(line.first(count), scratch.begin());
    even.back() = scratch[count - 1];
    for_lanes(odd.size(), [=](size_t i) {
      even[i] = scratch[2 * i];
      odd[i] = scratch[2 * i + 1];
    });
    if (wavelet == Wavelet::kHaar) {
      haar(even, odd);
      continue;
    }
    for (int step = 0; step < std::ssize(kCdfSteps); ++step) lift(even, odd, step, kCdfSteps[step]);
    scale(even, kCdfScale);
    scale(odd, 1 / kCdfScale);
  }
}

void invert(Wavelet wavelet, Line line, Line scratch) {
  if (wavelet == Wavelet::kNone) return;
  for (int level = std::bit_width(line.size() - 1); level-- > 0;) {
    const size_t count = ((line.size() - 1) >> level) + 1;
    const Line even = scratch.first(count - count / 2);
    const Line odd = scratch.subspan(even.size(), count / 2);
    std::ranges::copy(line.first(count), scratch.begin());
    if (wavelet == Wavelet::kHaar) {
      haar(even, odd);
    } else {
      scale(even, 1 / kCdfScale);
      scale(odd, kCdfScale);
      for (int step = std::ssize(kCdfSteps); step-- > 0;) lift(even, odd, step, -kCdfSteps[step]);
    }
    line[count - 1] = even.back();
    for_lanes(odd.size(), [=](size_t i) {
      line[2 * i] = even[i];
      line[2 * i + 1] = odd[i];
    });
  }
}

std::vector<RankRange> subbands(uint32_t ranks) {
  std::vector<RankRange> bands;
  for (; ranks > kLargestFirstSubband; ranks -= ranks / 2)
    bands.push_back({ranks - ranks / 2, ranks / 2});
  bands.push_back({0, ranks});
  std::ranges::reverse(bands);
  return bands;
}

}  // namespace laggard::codec
