#include "codec/decode/v2/stepwise/packed/shifts.h"

#include "codec/decode/v2/stepwise/packed/sums.h"

LAGGARD_PACKED_BEGIN
namespace {

constexpr float kStep = 0.25F;
constexpr int kMostChange = 1 << 16;
// A writer changes the shift if it is off by most of a step, and by seven standard errors.
constexpr float kLeastChange = 0.75F * kStep;
constexpr float kSureVariances = 49;

// A group has kLanes places in each pass.
struct GroupSums {
  void add(size_t member, Floats* sums) const {
    const size_t i = member / kLanes * pass + first + member % kLanes;
    const Floats off =
        (load(truth_ns + i) * line.per_ns - load(line.expected + i)) * load(line.real + i);
    sums[0] += load(line.real + i);
    sums[1] += off;
    sums[2] += off * off;
  }

  const LineInHand& line;
  const float* truth_ns;
  size_t pass;
  size_t first;
};

}  // namespace

// What all groups are off by is meant: it places the cells.
bool Shifts::choose_changes(const LineInHand& line, const float* truth_ns) {
  float ranks = kTrace;
  float total = 0;
  for (size_t k = 0; k < groups_.size(); ++k) {
    const Sums<3> sums(kPasses * kLanes, GroupSums{line, truth_ns, layout_.pass, k * kLanes});
    const float per_rank = 1 / (sums[0] + kTrace);
    const float mean = sums[1] * per_rank;
    groups_[k] = {sums[0], mean, sums[2] * per_rank - mean * mean};
    ranks += sums[0];
    total += sums[1];
  }
  float shift = total / ranks;
  bool any = false;
  for (size_t k = 0; k < groups_.size(); ++k) {
    const float off = groups_[k].mean - shift;
    const bool sure = off * off * groups_[k].ranks > kSureVariances * groups_[k].variance;
    const float steps = sure && std::abs(off) > kLeastChange ? off / kStep : 0;
    changes_[k] = static_cast<int>(codec::nearest(between(steps, -kMostChange, kMostChange)));
    shift += changes_[k] * kStep;
    any |= changes_[k] != 0;
  }
  return any;
}

void Shifts::code(const LineInHand& line, const float* truth_ns) {
  if (changes_.size() == 1) return;
  Region& own = regions_[line.region];
  const bool wanted = channel_.writing() && choose_changes(line, truth_ns);
  own.was_shifted = channel_.bit(own.shifted[own.was_shifted], wanted);
  int steps = 0;
  for (size_t k = 0; k < changes_.size(); ++k) {
    NumberModel& model = k == 0 ? first_ : later_[std::clamp(steps, -1, 1) + 1];
    if (own.was_shifted) steps += channel_.signed_number(model, changes_[k], kMostChange);
    line.shifts[k] = steps * kStep;
  }
}

LAGGARD_PACKED_END
