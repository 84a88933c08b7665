#include "codec/decode/v2/stepwise/packed/chances.h"

#include "codec/decode/v2/stepwise/packed/side_coder.h"

LAGGARD_PACKED_BEGIN
namespace {

// The weights to start from, for logits to base 2, and their stiffness. The inputs are 1, the
// logarithm of the line's scale in cells, and then the lines.
constexpr std::array kMissWeights = {-8.0F, 1.4F, 3.0F, 3.0F, 1.0F, 2.5F};
constexpr std::array kMissStiffness = {0.5F, 4.0F, 1.0F, 1.0F, 8.0F, 1.0F};
constexpr std::array kSideLogits = {0.0F, -0.5F, -4.0F};
constexpr std::array kSideStiffness = {3.0F, 4.0F};
// A little over half the natural logarithm of 2, which damps the steps, and its root.
constexpr float kCurvature = 0.42F;
constexpr float kRootOfCurvature = 0.65F;

// Jitter counts up to two spans, and the first pass, which has no neighbours, is given one.
constexpr int kMostJitter = 2 * kSpan;
constexpr int kJitterAlone = kSpan;
constexpr float kMostHeight = 2;  // In the line's means.
// The odds of a side rise by this many octaves over its first half cell of room.
constexpr int kOctavesOfRoom = 3;
constexpr float kMostBase = 64;

// The running means of misses: where they start, and their rates.
constexpr float kUsualMisses = 0.1F;
constexpr float kOwnRate = 0.12F;
constexpr float kAllRate = 0.05F;

constexpr size_t kSharedLines = 3;

// Of a fraction. A float's bits are nearly its logarithm, so halving them takes the root.
Shorts rough_root(Shorts value) {
  constexpr int32_t kBias = (127 + 15) << 22;
  Ints roots[2];
  for (int half = 0; half < 2; ++half) {
    roots[half] = to_ints(Floats((Ints(to_floats(widened(value, half))) >> 1) + kBias));
  }
  return narrowed(roots);
}

Shorts odds_of(Shorts logit) {
  return between(logit, all(kEvenOdds + kLeastLogit * kOctave),
                 all(kEvenOdds + kMostLogit * kOctave));
}

}  // namespace

Chances::Chances(size_t regions, const Layout& layout) : layout_(layout) {
  thread_local Lines memory;
  Shelf shelf(memory, regions + kSharedLines, layout.length);
  const int usual = to_short(kUsualMisses * kWhole);
  misses_ = shelf.next(usual);
  jitter_ = shelf.next();
  height_ = shelf.next();
  const auto side = [](Side which) { return SideModel({kSideLogits[which], 0}, kSideStiffness); };
  regions_.reserve(regions);
  for (size_t region = 0; region < regions; ++region) {
    regions_.push_back({shelf.next(usual),
                        MissModel(kMissWeights, kMissStiffness),
                        {side(kUp), side(kDown), side(kFar)}});
  }
}

void Chances::begin(const LineInHand& line) {
  const Region& own = regions_[line.region];
  numbers_ = {1, rough_log(line.scale) + (kSpanBits - line.cell_bits)};
  const MissModel::Row& miss = own.miss.weights;
  for (size_t side = 0; side < kSides; ++side) {
    const SideModel::Row& weights = own.sides[side].weights;
    const float logit = (miss[0] + weights[0]) + (miss[1] + weights[1]) * numbers_[1];
    bases_[side] = all(kEvenOdds + to_short(between(logit, -kMostBase, kMostBase) * kOctave));
  }
  bases_[kFar] -= bases_[kUp];
  of_own_ = all(to_short(miss[2] * kOctave));
  of_all_ = all(to_short(miss[3] * kOctave));
  of_jitter_ = fraction(miss[4] * kOctave / kSpan);
  of_height_ = all(to_short(miss[5] * kOctave));
  const int step = kWhole / std::max(to_short(kMostHeight * kSpan * line.mean), 1);
  height_step_ = all(step);
  most_height_ = all(kWhole / step);
  of_room_ = all(kOctavesOfRoom << (kSpanBits - line.cell_bits));
}

void Chances::weigh(const LineInHand& line, size_t pass) {
  const int16_t* const misses = regions_[line.region].misses;
  for (size_t i = pass * layout_.pass; i < (pass + 1) * layout_.pass; i += kShorts) {
    const Shorts origin = load(line.origin + i);
    const Shorts jitter =
        pass == 0 ? all(kJitterAlone) : lesser(load(line.jitter + i), all(kMostJitter));
    const Shorts height = lesser(origin, most_height_) * height_step_;
    const Shorts logit = times(of_own_, load(misses + i)) + times(of_all_, load(misses_ + i)) +
                         times(of_jitter_, jitter) + times(of_height_, height);
    const Shorts open = load(line.open + i);
    const Shorts above = (line.top - origin) & open;
    const Shorts below = (origin - line.reach) & open;
    const Shorts up = odds_of(bases_[kUp] + logit + lesser(above, line.reach) * of_room_);
    const Shorts down = odds_of(bases_[kDown] + logit + lesser(below, line.reach) * of_room_);
    const Shorts far = greater(above > line.cell_size ? up : 0, below > line.cell_size ? down : 0);
    store(jitter_ + i, jitter);
    store(height_ + i, height);
    store(line.odds[kUp] + i, above > 0 ? up : 0);
    store(line.odds[kDown] + i, below > 0 ? down : 0);
    store(line.odds[kFar] + i, far > 0 ? odds_of(far + bases_[kFar]) : 0);
  }
}

// The curvature is the size of the error. That is between the expected and the observed curvature,
// which keeps a bad start from overshooting.
void Chances::learn(const LineInHand& line) {
  Ints expected[kSides] = {};
  Shorts seen[kSides] = {};
  const Shorts root_curvature = fraction(kRootOfCurvature);
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    Ints miss[2];
#pragma GCC unroll 2
    for (int half = 0; half < 2; ++half) {
      const Cuts cuts(Bounds(line.odds, i, half), all(0x1p15F));
      miss[half] = cuts.down;
      expected[kFar] += cuts.far;
      expected[kUp] += cuts.up;
      expected[kDown] += cuts.down;
    }
    const Shorts cell = load(line.cell + i);
    seen[kUp] -= cell == 1;
    seen[kDown] -= cell == -1;
    seen[kFar] -= magnitude(cell) > 1;
    const Shorts error = ((cell != 0) & kWhole) - narrowed(miss);
    store(line.miss + i, narrowed(miss));
    store(line.root + i, times(rough_root(magnitude(error)), root_curvature));
    store(line.pull + i, times(error, all(kLessonOne)));
  }
  Region& own = regions_[line.region];
  own.miss.learn(numbers_,
                 {{{own.misses, kLessonOne, 0x1p-15F},
                   {misses_, kLessonOne, 0x1p-15F},
                   {jitter_, kWhole, 1.0F / kSpan},
                   {height_, kLessonOne, 0x1p-15F}}},
                 {line.pull, line.root, 0, layout_.length});

  // The first model answers for the number of misses, so each side is due only its share of them.
  const FourInts counts =
      totals(pair_sums(seen[kUp]), pair_sums(seen[kDown]), pair_sums(seen[kFar]));
  const FourInts chances =
      totals(expected[kUp] - expected[kFar], expected[kDown] - expected[kUp], expected[kFar]);
  const float per_chance = 1.0F * (counts[kUp] + counts[kDown] + counts[kFar]) /
                           (chances[kUp] + chances[kDown] + chances[kFar] + 1);
  for (size_t side = 0; side < kSides; ++side) {
    const float due = chances[side] * per_chance;
    own.sides[side].learn(numbers_, counts[side] - due, (counts[side] + due) * kCurvature);
  }
}

// Each running mean starts as a plain mean.
void Chances::remember(const LineInHand& line) {
  int16_t* const misses = regions_[line.region].misses;
  const Shorts own_rate = fraction(greater(kOwnRate, 1.0F / (line.count + 3)));
  const Shorts all_rate = fraction(greater(kAllRate, 1.0F / (++lines_ + 1)));
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    const Shorts miss =
        (load(line.cell + i) == 0 ? load(line.open + i) ^ load(line.real + i) : -1) & kWhole;
    store(misses + i, load(misses + i) + times(own_rate, miss - load(misses + i)));
    store(misses_ + i, load(misses_ + i) + times(all_rate, miss - load(misses_ + i)));
  }
}

LAGGARD_PACKED_END
