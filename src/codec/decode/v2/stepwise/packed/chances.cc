#include "codec/decode/v2/stepwise/packed/chances.h"

LAGGARD_PACKED_BEGIN
namespace {

// The weights to start from, for logits to base 2. The inputs are 1, the line's scale, the region's
// share of misses, and then the hints.
constexpr std::array kUpWeights = {-4.0F, 0.7F, 0.2F, 0.7F, 0.4F, 0.7F, 0.5F, 0.7F, 0.8F};
constexpr std::array kDownWeights = {-4.5F, 0.7F, 0.2F, 0.7F, 0.4F, 0.7F, 0.5F, 0.7F, 0.8F};
constexpr float kStiffness = 3;
constexpr float kCurvature = 0.35F;  // Half the natural logarithm of 2.
// These keep every chance within what the sign coder takes.
constexpr float kLeastLogit = -10;
constexpr float kMostLogit = 3;

// Before its logarithm is taken, each hint is cut off at its most and raised by its least.
constexpr float kLeastMisses = 0.05F;
constexpr float kLeastShare = 0.01F;
constexpr float kLeastRoom = 0.02F;
constexpr float kLeastUnrest = 0.1F;
constexpr float kMostUnrest = 16;
constexpr float kLeastHeight = 0.2F;  // A prediction over the line's mean,
constexpr float kMostHeight = 8;
constexpr float kLeastMean = 0.01F;  // which is raised likewise.

// The running means of misses: where they start, their rates, and the most that one value counts.
constexpr float kUsualMisses = 0.1F;
constexpr float kOwnRate = 0.12F;
constexpr float kAllRate = 0.05F;
constexpr float kShareRate = 0.1F;
constexpr float kMostMiss = 2;

constexpr size_t kSharedLines = 8;

struct Update {
  void add(size_t i, Floats* sums) const {
    const Floats size = magnitude(load(cell + i));
    const Floats miss = lesser(size, kMostMiss) + (load(real + i) - load(open + i)) + kTrace;
    store(own + i, load(own + i) + own_rate * (miss - load(own + i)));
    store(shared + i, load(shared + i) + shared_rate * (miss - load(shared + i)));
    sums[0] += lesser(size, 1);
  }

  const float *cell, *real, *open;
  float *own, *shared;
  float own_rate, shared_rate;
};

// 2 to the power of a logit that is given in a float's bits, or zero if there is no room.
Floats odds_of(Floats bits, Floats room) {
  const Floats bounded = between(bits, (127 + kLeastLogit) * kOctave, (127 + kMostLogit) * kOctave);
  return room > 0 ? Floats(to_ints(bounded)) : all(0);
}

}  // namespace

Chances::Chances(size_t regions, const Layout& layout) : layout_(layout) {
  thread_local Lines memory;
  Shelf shelf(memory, regions + kSharedLines, layout.length);
  for (float** line : {&misses_, &own_misses_, &all_misses_, &room_[kUp], &room_[kDown], &unrest_,
                       &height_, &alone_}) {
    *line = shelf.next();
  }
  std::fill_n(alone_, layout.pass, kOctave);
  for (size_t region = 0; region < regions; ++region) {
    regions_.push_back({shelf.next(kUsualMisses),
                        kUsualMisses,
                        {Model(kUpWeights, kStiffness), Model(kDownWeights, kStiffness)}});
  }
}

void Chances::begin(const LineInHand& line) {
  const Region& own = regions_[line.region];
  factors_.fill(1 / kOctave);
  factors_[0] = 1;
  factors_[1] = rough_log(line.scale);
  factors_[2] = rough_log((own.share + kLeastShare) / kUsualMisses);
  for (const Side side : {kUp, kDown}) {
    const Model::Row terms = own.sides[side].times(factors_);
    weights_[side] = own.sides[side].weights;
    weights_[side][0] = (terms[0] + terms[1] + terms[2] + 127) * kOctave;
  }
}

void Chances::weigh(const LineInHand& in_hand, size_t pass) {
  const LineInHand line = in_hand;
  const Model::Row up = weights_[kUp];
  const Model::Row down = weights_[kDown];
  const float up_base = up[0] + (pass == 0 ? up[8] * kOctave : 0);
  const float down_base = down[0] + (pass == 0 ? down[8] * kOctave : 0);
  const float* const misses = regions_[line.region].misses;
  const float per_mean = 1 / (line.mean + kLeastMean);
  for (size_t i = pass * layout_.pass; i < (pass + 1) * layout_.pass; i += kPack) {
    const Floats above = (line.cells.top_ns - load(line.origin_ns + i)) * line.per_ns;
    const Floats below = (load(line.origin_ns + i) - line.cells.reach_ns) * line.per_ns;
    const Floats own = log_bits(load(misses + i) + kLeastMisses, kUsualMisses + kLeastMisses);
    const Floats shared = log_bits(load(misses_ + i) + kLeastMisses, kUsualMisses + kLeastMisses);
    const Floats room_up = log_bits(between(above, 0, 1) + kLeastRoom, 1);
    const Floats room_down = log_bits(between(below, 0, 1) + kLeastRoom, 1);
    const Floats unrest =
        log_bits(lesser(load(line.unrest + i), kMostUnrest) + kLeastUnrest, kLeastUnrest);
    const Floats height =
        log_bits(between(load(line.predicted + i) * per_mean, 0, kMostHeight) + kLeastHeight, 1);
    store(own_misses_ + i, own);
    store(all_misses_ + i, shared);
    store(room_[kUp] + i, room_up);
    store(room_[kDown] + i, room_down);
    store(unrest_ + i, unrest);
    store(height_ + i, height);
    const Floats odds_up = odds_of((up_base + up[3] * own + up[4] * shared) +
                                       (up[5] * room_up + up[6] * unrest + up[7] * height),
                                   above);
    const Floats odds_down =
        odds_of((down_base + down[3] * own + down[4] * shared) +
                    (down[5] * room_down + down[6] * unrest + down[7] * height),
                below);
    const Floats share = load(line.open + i) / (1 + odds_up + odds_down);
    store(line.up + i, odds_up * share);
    store(line.down + i, odds_down * share);
  }
}

// The curvature is between the expected and the observed, which keeps a bad start from
// overshooting.
void Chances::learn(const LineInHand& in_hand) {
  const LineInHand line = in_hand;
  for (const Side side : {kUp, kDown}) {
    const float* const chances = side == kUp ? line.up : line.down;
    const float sign = side == kUp ? 1 : -1;
    for (size_t i = 0; i < layout_.length; i += kPack) {
      const Floats chance = load(chances + i);
      const Floats error = between(load(line.cell + i) * sign, 0, 1) - chance;
      store(line.pull + i, error);
      store(line.curvature + i, kCurvature * (chance * (1 - chance) + error * error));
    }
    regions_[line.region].sides[side].learn(
        factors_, {own_misses_, all_misses_, room_[side], unrest_, height_, alone_},
        {line.pull, line.curvature, layout_.length});
  }
}

// Each running mean starts as a plain mean.
void Chances::remember(const LineInHand& line) {
  Region& own = regions_[line.region];
  const Update update{line.cell,
                      line.real,
                      line.open,
                      own.misses,
                      misses_,
                      greater(kOwnRate, 1.0F / (line.count + 3)),
                      greater(kAllRate, 1.0F / ++lines_)};
  const float share = Sums<1>(layout_.length, update)[0] / layout_.ranks;
  own.share += greater(kShareRate, 1 / (line.count + 1.5F)) * (share - own.share);
}

LAGGARD_PACKED_END
