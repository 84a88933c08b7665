#include "codec/decode/v2/stepwise/packed/forecast.h"

LAGGARD_PACKED_BEGIN
namespace {

// The weights to start from. The past model's inputs are a span, the pattern's unit, and the lines
// `level`, `last`, `usual` and `pace_`. The level itself is added apart from them.
constexpr std::array kPastOfWork = {0.1F, -0.1F, -0.2F, 0.1F, 0.25F, 0.2F};
constexpr std::array kPastOfWait = {0.0F, 0.0F, -0.2F, 0.1F, 0.25F, 0.0F};
constexpr std::array kPastStiffness = {16.0F, 16.0F, 16.0F, 16.0F, 16.0F, 16.0F};
constexpr std::array kNeighbours = {0.17F, 0.06F, -0.05F};
constexpr std::array kNeighbourStiffness = {32.0F, 64.0F, 64.0F};

// An origin this many cells from the top one moves there, so that no value can lie above its cell.
constexpr float kSnap = 0.12F;

// A value in its origin's cell is estimated at its prediction, within this many cells of the
// middle.
constexpr float kInCell = 0.33F;

// A region's `rise` starts at one of these, and each nudge scales it and moves the origins.
constexpr float kRiseOfWork = 0.4F;
constexpr float kRiseOfWait = 1;
constexpr float kLeastRise = 0.1F;
constexpr float kMostRise = 3;
constexpr float kNudgeOfRise = 1.2F;
constexpr float kNudge = 0.02F;

// A value teaches only as far as it might have left its cell: the root of its curvature starts at
// the first of these, and rises by the second times that chance, up to 1.
constexpr int kLeastRoot = 0.3 * kWhole;
constexpr int kRootOfChance = 8;
constexpr int kMostPull = 3 * kSpan / 2;  // So that a spike teaches little.

// The rates of the running means, and limits in units of the pattern.
constexpr float kUsualRate = 0.25F;
constexpr float kPaceRate = 0.05F;
constexpr int kMostPace = 1;
constexpr float kMostLast = 7.9F;

// A difference is cut off here, so that it can grow by kHeadroom bits before it is scaled down.
constexpr int kHeadroom = 4;
constexpr int kMostMissed = kWhole >> kHeadroom;
constexpr int kHalf = 1 << 14;  // The gain that brings lines with these limits within kMostInput.

constexpr size_t kLinesOfRegion = 3;
constexpr size_t kSharedLines = 6;

// The pass's own place in `missed_`.
size_t start_of(const Layout& layout, size_t pass) {
  return kLanes + pass * (layout.pass + kLanes);
}

// The fraction that turns a line of the pattern into `weight` spans for each unit.
Shorts from_pattern(float weight) { return fraction(weight * kSpan / kPatternUnit); }

}  // namespace

Forecast::Forecast(const Tile& tile, const Layout& layout, const LevelCoder& levels)
    : layout_(layout), surprises_(tile.frame.regions(), layout) {
  const size_t count = tile.frame.regions();
  thread_local Lines memory;
  Shelf shelf(memory, kLinesOfRegion * count + kSharedLines, start_of(layout, kPasses));
  for (int16_t** line : {&pace_, &missed_, &near_, &far_, &gap_, &estimate_}) *line = shelf.next();
  const int16_t* const from_0 = missed_ + start_of(layout, 0);
  const int16_t* const from_2 = missed_ + start_of(layout, 1);
  const int16_t* const from_1 = missed_ + start_of(layout, 2);
  known_ = {{{from_0, from_0 + 1, from_0 - 1, from_0 + 2},
             {from_0, from_2, from_2 - 1, from_0 + 1},
             {from_2, from_0 + 1, from_1, from_1 + 1}}};
  regions_.reserve(count);
  for (size_t region = 0; region < count; ++region) {
    const bool work = tile.shape.regions[region].kind == RegionKind::kWork;
    int16_t* const level = shelf.next();
    layout.deal(levels.pattern(region), kPatternUnit, kWhole, estimate_, level);
    int largest = 2 * kMostInput;
    for (size_t i = 0; i < layout.length; ++i) largest = std::max(largest, std::abs(level[i]));
    regions_.push_back({level, shelf.next(), shelf.next(), (kMostInput << 15) / largest,
                        PastModel(work ? kPastOfWork : kPastOfWait, kPastStiffness),
                        NeighbourModel(kNeighbours, kNeighbourStiffness),
                        work ? kRiseOfWork : kRiseOfWait});
  }
}

void Forecast::begin(const LineInHand& line) {
  surprises_.predict(line);
  const Region& own = regions_[line.region];
  const auto weight = [&](size_t input) { return own.past.weights[input]; };
  of_near_ = fraction(own.neighbours.weights[0]);
  of_far_ = fraction(own.neighbours.weights[1]);
  of_gap_ = fraction(own.neighbours.weights[2]);
  snap_ = greater(line.top - times(line.cell_size, fraction(kSnap)), line.reach);
  in_cell_ = times(line.cell_size, fraction(kInCell));
  const Shorts base = all(to_short((line.mean + weight(0) + weight(1) * line.scale) * kSpan));
  const Shorts of_level = from_pattern((1 + weight(2)) * line.scale);
  const Shorts of_last = from_pattern(weight(3) * line.scale);
  const Shorts of_usual = from_pattern(weight(4) * line.scale);
  const Shorts of_pace = from_pattern(weight(5) * line.scale);
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    store(line.expected + i, load(line.expected + i) + base + times(of_level, load(own.level + i)) +
                                 times(of_last, load(own.last + i)) +
                                 times(of_usual, load(own.usual + i)) +
                                 times(of_pace, load(pace_ + i)));
  }
}

// A cell that hung over zero or the ceiling would be wasted in part. But a value that is predicted
// near zero should decode near zero, so it moves up no further than to twice its prediction.
inline void Forecast::lay_cells(const LineInHand& line, size_t i, Shorts predicted) const {
  const Shorts above_zero = greater(predicted, Shorts{});
  const Shorts origin =
      predicted > snap_ ? line.top : greater(above_zero, lesser(above_zero * 2, line.reach));
  store(line.predicted + i, predicted);
  store(line.origin + i, origin);
}

void Forecast::predict(const LineInHand& line, size_t pass) {
  if (pass == 0) {
    for (size_t i = 0; i < layout_.pass; i += kShorts) lay_cells(line, i, load(line.shifted + i));
    return;
  }
  const auto [left, right, far_left, far_right] = known_[pass - 1];
  for (size_t j = 0, i = pass * layout_.pass; j < layout_.pass; j += kShorts, i += kShorts) {
    const Shorts near = load(left + j) + load(right + j);
    const Shorts far = load(far_left + j) + load(far_right + j);
    const Shorts gap = magnitude(load(left + j) - load(right + j));
    lay_cells(
        line, i,
        load(line.shifted + i) + times(of_near_, near) + times(of_far_, far) + times(of_gap_, gap));
    store(gap_ + i, gap);
    store(near_ + i, near);
    store(far_ + i, far);
    store(line.jitter + i, greater(magnitude(near), gap));
  }
}

// A listed value is taken to be at the ceiling.
void Forecast::observe(const LineInHand& line, size_t pass) {
  int16_t* const missed = missed_ + start_of(layout_, pass);
  for (size_t j = 0, i = pass * layout_.pass; j < layout_.pass; j += kShorts, i += kShorts) {
    const Shorts cell = load(line.cell + i);
    const Shorts real = load(line.real + i);
    const Shorts open = load(line.open + i);
    const Shorts listed = line.ceiling & real & ~open;
    const Shorts middle = ((load(line.origin + i) + cell * line.cell_size) & open) | listed;
    const Shorts inward = within(load(line.predicted + i) - middle, in_cell_) & open;
    const Shorts estimate = between(cell == 0 ? middle + inward : middle, Shorts{}, line.ceiling);
    const Shorts off = within(estimate - load(line.shifted + i), all(kMostMissed));
    store(line.middle + i, middle);
    store(estimate_ + i, estimate);
    store(missed + j, off & real);
  }
}

// The aim is not the mean, but the place where a cell holds the most. With a long tail upward that
// is where fewer values fall below the cell than above.
void Forecast::learn(const LineInHand& line, int nudge) {
  Region& own = regions_[line.region];
  if (nudge != 0) {
    own.rise = between(nudge > 0 ? own.rise * kNudgeOfRise : own.rise / kNudgeOfRise, kLeastRise,
                       kMostRise);
    own.past.weights[0] += kNudge * nudge;
  }
  constexpr int kFiner = kLessonOne / kSpan;
  const Shorts rise = fraction(own.rise / kFiner);
  const Shorts most_miss = all((kWhole - kLeastRoot) / kRootOfChance);
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    const Shorts real = load(line.real + i);
    const Shorts pull =
        (within(load(estimate_ + i) - load(line.predicted + i), all(kMostPull)) & real) * kFiner;
    store(line.pull + i, pull > 0 ? times(pull * kFiner, rise) : pull);
    store(line.root + i,
          (lesser(load(line.miss + i), most_miss) * kRootOfChance + kLeastRoot) & real);
  }
  const float unit = line.scale / kPatternUnit;
  const float curvature = own.past.learn({1, line.scale},
                                         {{{own.level, own.level_gain, unit},
                                           {own.last, kHalf, unit},
                                           {own.usual, kHalf, unit},
                                           {pace_, kHalf, unit}}},
                                         {line.pull, line.root, 0, layout_.length});
  own.neighbours.learn(
      {},
      {{{near_, kHalf, 1.0F / kSpan}, {far_, kHalf, 1.0F / kSpan}, {gap_, kHalf, 1.0F / kSpan}}},
      {line.pull, line.root, layout_.pass, layout_.length});
  surprises_.learn(line, curvature);
}

// What a whole line was off by is no part of a rank's pattern.
void Forecast::remember(const LineInHand& line) {
  const Region& own = regions_[line.region];
  Ints estimates = {};
  Ints expectations = {};
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    estimates += pair_sums(load(estimate_ + i));
    expectations -= pair_products(load(line.expected + i), load(line.real + i));
  }
  const FourInts sums = totals(estimates, expectations);
  const float per_rank = 1.0F / layout_.ranks;
  const Shorts mean = all(to_short(sums[0] * per_rank));
  const Shorts mean_surprise = all(to_short((sums[0] - sums[1]) * per_rank));
  const Shorts of_level = from_pattern(line.scale);
  const Shorts to_pattern = fraction(kPatternUnit / ((kSpan << kHeadroom) * line.scale));
  const auto limit = [&](float units) {
    return to_short(lesser(units * kSpan * line.scale, kMostMissed));
  };
  const Shorts most_last = all(limit(kMostLast));
  const Shorts most_surprise = all(limit(kMostSurprise));
  const Shorts usual_rate = fraction(kUsualRate);
  const Shorts pace_rate = fraction(line.work ? kPaceRate : 0);
  int16_t* const surprises = surprises_.line_of(line.region);
  Ints energy = {};
  for (size_t i = 0; i < layout_.length; i += kShorts) {
    const Shorts factor = to_pattern & load(line.real + i);
    const Shorts estimate = load(estimate_ + i);
    const Shorts off = estimate - mean - times(of_level, load(own.level + i));
    const Shorts now = times(within(off, most_last) * (1 << kHeadroom), factor);
    const Shorts usual = load(own.usual + i);
    const Shorts pace = load(pace_ + i);
    store(own.last + i, now);
    store(own.usual + i, usual + times(usual_rate, now - usual));
    store(pace_ + i, pace + times(pace_rate, within(now, all(kMostPace * kPatternUnit)) - pace));
    const Shorts surprise =
        times(within(estimate - mean_surprise - load(line.expected + i), most_surprise) *
                  (1 << kHeadroom),
              factor);
    store(surprises + i, surprise);
    energy += pair_products(surprise, surprise) >> kHeadroom;
  }
  surprises_.note(line.region,
                  total(energy) * (1.0F * (1 << kHeadroom) / (kPatternUnit * kPatternUnit)));
}

LAGGARD_PACKED_END
