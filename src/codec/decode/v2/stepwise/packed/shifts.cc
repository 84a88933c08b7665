#include "codec/decode/v2/stepwise/packed/shifts.h"

#include "codec/decode/v2/stepwise/packed/sums.h"

LAGGARD_PACKED_BEGIN
namespace {

constexpr int kStep = kSpan / 4;
constexpr int kMostChange = 1 << 8;
// A writer changes the shift if it is off by most of a step, and by seven standard errors.
constexpr float kLeastChange = 0.75F * kStep;
constexpr float kSureVariances = 49;
constexpr int kMostOff = 5000;  // So that a group's squares add up to less than 2^31.

}  // namespace

void Shifts::measure_groups(const LineInHand& line, const int16_t* truth) {
  constexpr size_t kFours = kGroupPlaces / 2 / 4;
  for (size_t first = 0; first < layout_.pass; first += kLanes) {
    Ints parts[3][kLanes / kShorts] = {};
    for (size_t k = 0; k < kLanes / kShorts; ++k) {
#pragma GCC unroll 4
      for (size_t pass = 0; pass < kPasses; ++pass) {
        const size_t i = pass * layout_.pass + first + k * kShorts;
        const Shorts real = load(line.real + i);
        const Shorts off = within(load(truth + i) - load(line.expected + i), all(kMostOff)) & real;
        parts[0][k] -= pair_sums(real);
        parts[1][k] += pair_sums(off);
        parts[2][k] += pair_products(off, off);
      }
    }
    FourInts fours[3][kLanes / kGroupPlaces][kFours];
    std::memcpy(fours, parts, sizeof fours);
    for (size_t k = 0; k < kLanes / kGroupPlaces; ++k) {
      const auto sum_of = [&](size_t index) {
        const FourInts four = fours[index][k][0] + fours[index][k][1];
        return static_cast<float>(four[0] + four[1] + four[2] + four[3]);
      };
      groups_[first / kGroupPlaces + k] = {sum_of(0), sum_of(1), sum_of(2)};
    }
  }
}

// What all groups are off by is meant: it places the cells.
bool Shifts::choose_changes() {
  float ranks = kTrace;
  float total = 0;
  for (const Group& group : groups_) {
    ranks += group.ranks;
    total += group.sum;
  }
  float shift = total / ranks;
  bool any = false;
  for (size_t k = 0; k < changes_.size(); ++k) {
    const Group& group = groups_[k];
    const float per_rank = 1 / (group.ranks + kTrace);
    const float mean = group.sum * per_rank;
    const float off = mean - shift;
    const bool sure =
        off * off * group.ranks > kSureVariances * (group.squares * per_rank - mean * mean);
    changes_[k] = 0;
    if (!(sure & (std::abs(off) > kLeastChange))) continue;
    changes_[k] = static_cast<int>(nearest(between(off / kStep, -kMostChange, kMostChange)));
    shift += changes_[k] * kStep;
    any = true;
  }
  return any;
}

const int16_t* Shifts::code(const LineInHand& line, const int16_t* truth) {
  if (changes_.size() == 1) return line.expected;
  Region& own = regions_[line.region];
  if (channel_.writing()) measure_groups(line, truth);
  own.was_shifted =
      channel_.bit(own.shifted[own.was_shifted], channel_.writing() && choose_changes());
  if (!own.was_shifted) return line.expected;
  int steps = 0;
  for (size_t k = 0; k < changes_.size(); ++k) {
    NumberModel& model = k == 0 ? first_ : later_[std::clamp(steps, -1, 1) + 1];
    steps += channel_.signed_number(model, changes_[k], kMostChange);
    for (size_t first = k * kGroupPlaces; first < layout_.length; first += layout_.pass) {
      const int16_t* const from = line.expected + first;
      int16_t* const to = shifted_ + first;
#pragma omp simd
      for (size_t i = 0; i < kGroupPlaces; ++i)
        to[i] = static_cast<int16_t>(from[i] + steps * kStep);
    }
  }
  return shifted_;
}

LAGGARD_PACKED_END
