#include "codec/decode/v2/stepwise/packed/forecast.h"

LAGGARD_PACKED_BEGIN
namespace {

// The weights to start from. The past model's inputs are a cell, the pattern's unit, and the lines
// `level`, `last`, `usual` and `pace_`. The level itself is added apart from them.
constexpr std::array kPastOfWork = {0.1F, 0.0F, -0.1F, 0.1F, 0.3F, 0.1F};
constexpr std::array kPastOfWait = {0.0F, 0.0F, -0.1F, 0.1F, 0.3F, 0.0F};
constexpr std::array kNeighbours = {0.17F, 0.08F, 0.0F};
constexpr float kStiffness = 24;

// An origin this close to the top one moves there, so that no value can lie above its cell.
constexpr float kSnap = 0.12F;

// A value in its origin's cell is estimated at its prediction, within kInCell of the middle, and
// leans to the side that was likelier. One in another cell is taken to be a little short of its
// middle.
constexpr float kInCell = 0.4F;
constexpr float kLean = 0.17F;
constexpr float kPulledBack = 0.1F;

// A region's `rise` starts at one of these, and each nudge scales it and moves the origins.
constexpr float kRiseOfWork = 0.4F;
constexpr float kRiseOfWait = 1;
constexpr float kLeastRise = 0.1F;
constexpr float kMostRise = 3;
constexpr float kNudgeOfRise = 1.2F;
constexpr float kNudge = 0.02F;

// A value teaches only as far as it might have left its cell, and a spike no more than this.
constexpr float kCurvatureOfChance = 8;
constexpr float kLeastCurvature = 0.01F;
constexpr float kMostPull = 1.5F;

// The rates of the running means, and a limit in units of the pattern.
constexpr float kUsualRate = 0.25F;
constexpr float kPaceRate = 0.05F;
constexpr float kMostPace = 1;

constexpr size_t kLinesOfRegion = 3;
constexpr size_t kSharedLines = 6;

// The pass's own place in `missed_`.
size_t start_of(const Layout& layout, size_t pass) {
  return kLanes + pass * (layout.pass + kLanes);
}

struct Means {
  void add(size_t i, Floats* sums) const {
    sums[0] += load(estimate + i);
    sums[1] += load(expected + i) * load(real + i);
  }

  const float* estimate;
  const float* expected;
  const float* real;
};

}  // namespace

Forecast::Forecast(const Tile& tile, const Layout& layout, const LevelCoder& levels)
    : layout_(layout), surprises_(tile.frame.regions(), layout) {
  const size_t count = tile.frame.regions();
  thread_local Lines memory;
  Shelf shelf(memory, kLinesOfRegion * count + kSharedLines, start_of(layout, kPasses));
  for (float** line : {&pace_, &missed_, &near_, &far_, &gap_, &estimate_}) *line = shelf.next();
  for (size_t region = 0; region < count; ++region) {
    const bool work = tile.shape.regions[region].kind == RegionKind::kWork;
    const NeighbourModel neighbours(kNeighbours, kStiffness);
    regions_.push_back({shelf.next(),
                        shelf.next(),
                        shelf.next(),
                        PastModel(work ? kPastOfWork : kPastOfWait, kStiffness),
                        {neighbours, neighbours, neighbours},
                        work ? kRiseOfWork : kRiseOfWait});
    layout.deal(levels.pattern(region).data(), regions_.back().level);
  }
}

Forecast::PastModel::Row Forecast::factors_of(const LineInHand& line) {
  return {1, line.scale, line.scale, line.scale, line.scale, line.scale};
}

void Forecast::begin(const LineInHand& line) {
  surprises_.predict(line, line.expected);
  const Region& own = regions_[line.region];
  const PastModel::Row past = own.past.times(factors_of(line));
  const float base = line.mean + past[0] + past[1];
  const float of_level = line.scale + past[2];
  for (size_t i = 0; i < layout_.length; i += kPack) {
    store(
        line.expected + i,
        (base + of_level * load(own.level + i) + past[3] * load(own.last + i)) +
            (load(line.expected + i) + past[4] * load(own.usual + i) + past[5] * load(pace_ + i)));
  }
}

// A cell that hung over zero or the ceiling would be wasted in part. But a value that is predicted
// near zero should decode near zero, so it moves up no further than to twice its prediction.
void Forecast::predict(const LineInHand& in_hand, size_t pass) {
  const LineInHand line = in_hand;
  const float* const from_0 = missed_ + start_of(layout_, 0);
  const float* const from_2 = missed_ + start_of(layout_, 1);
  const float* const from_1 = missed_ + start_of(layout_, 2);
  // The nearest two ranks that are known, and the next two.
  const std::array<const float*, 4> known[kPasses] = {{},
                                                      {from_0, from_0 + 1, from_0 - 1, from_0 + 2},
                                                      {from_0, from_2, from_2 - 1, from_0 + 1},
                                                      {from_2, from_0 + 1, from_1, from_1 + 1}};
  const auto [left, right, far_left, far_right] = known[pass];
  const auto weights =
      pass > 0 ? regions_[line.region].neighbours[pass - 1].weights : NeighbourModel::Row{};
  const Cells& cells = line.cells;
  const float snap_ns = greater(cells.top_ns - kSnap * cells.width_ns, cells.reach_ns);
  for (size_t j = 0, i = pass * layout_.pass; j < layout_.pass; j += kPack, i += kPack) {
    Floats predicted = load(line.expected + i) + line.shifts[j / kLanes];
    if (pass > 0) {
      const Floats near = load(left + j) + load(right + j);
      const Floats far = load(far_left + j) + load(far_right + j);
      const Floats gap = magnitude(load(left + j) - load(right + j));
      predicted += weights[0] * near + weights[1] * far + weights[2] * gap;
      store(gap_ + i, gap);
      store(near_ + i, near);
      store(far_ + i, far);
      store(line.unrest + i, magnitude(load(left + j)) + magnitude(load(right + j)));
    }
    const Floats ns = predicted * cells.width_ns;
    store(line.predicted + i, predicted);
    store(line.origin_ns + i, ns > snap_ns
                                  ? all(cells.top_ns)
                                  : nearest(greater(ns, between(ns + ns, 0, cells.reach_ns))));
  }
}

void Forecast::observe(const LineInHand& in_hand, size_t pass, float* middles_ns) {
  const LineInHand line = in_hand;
  float* const missed = missed_ + start_of(layout_, pass);
  for (size_t j = 0, i = pass * layout_.pass; j < layout_.pass; j += kPack, i += kPack) {
    const Floats cell = load(line.cell + i);
    const Floats real = load(line.real + i);
    const Floats origin = load(line.origin_ns + i) * line.per_ns;
    const Floats stayed = origin + between(load(line.predicted + i) - origin, -kInCell, kInCell) +
                          kLean * (load(line.up + i) - load(line.down + i));
    const Floats moved = origin + cell - kPulledBack * between(cell, -1, 1);
    const Floats estimate = load(line.open + i) > 0
                                ? between(cell == 0 ? stayed : moved, 0, line.ceiling)
                                : line.ceiling * real;
    const Floats middle_ns = load(line.origin_ns + i) + cell * line.cells.width_ns;
    store(middles_ns + i, load(line.open + i) > 0 ? middle_ns : line.cells.ceiling_ns * real);
    store(estimate_ + i, estimate);
    store(missed + j, estimate - (load(line.expected + i) + line.shifts[j / kLanes]) * real);
  }
}

// The aim is not the mean, but the place where a cell holds the most. With a long tail upward that
// is where fewer values fall below the cell than above.
void Forecast::learn(const LineInHand& in_hand, int nudge) {
  const LineInHand line = in_hand;
  Region& own = regions_[line.region];
  if (nudge != 0) {
    own.rise = between(nudge > 0 ? own.rise * kNudgeOfRise : own.rise / kNudgeOfRise, kLeastRise,
                       kMostRise);
    own.past.weights[0] += kNudge * nudge;
  }
  const float rise = own.rise;
  for (size_t i = 0; i < layout_.length; i += kPack) {
    const Floats up = load(line.up + i);
    const Floats down = load(line.down + i);
    const Floats real = load(line.real + i);
    const Floats lean = load(line.cell + i) == 0 ? kLean * (up - down) : all(0);
    const Floats pull =
        between(load(estimate_ + i) - load(line.predicted + i) - lean, -kMostPull, kMostPull) *
        real;
    store(line.pull + i, pull > 0 ? pull * rise : pull);
    store(line.curvature + i, lesser(kCurvatureOfChance * (up + down) + kLeastCurvature, 1) * real);
  }
  const float curvature = own.past.learn(factors_of(line), {own.level, own.last, own.usual, pace_},
                                         {line.pull, line.curvature, layout_.length});
  for (size_t pass = 1; pass < kPasses; ++pass) {
    const size_t first = pass * layout_.pass;
    own.neighbours[pass - 1].learn({1, 1, 1}, {near_ + first, far_ + first, gap_ + first},
                                   {line.pull + first, line.curvature + first, layout_.pass});
  }
  surprises_.learn(line, curvature);
}

// What a whole line was off by is no part of a rank's pattern.
void Forecast::remember(const LineInHand& in_hand) {
  const LineInHand line = in_hand;
  const Region& own = regions_[line.region];
  const Sums<2> sums(layout_.length, Means{estimate_, line.expected, line.real});
  const float mean_estimate = sums[0] / layout_.ranks;
  const float mean_expected = sums[1] / layout_.ranks;
  const float per_scale = 1 / line.scale;
  const float pace_rate = line.work ? kPaceRate : 0;
  for (size_t i = 0; i < layout_.length; i += kPack) {
    const Floats to_pattern = load(line.real + i) * per_scale;
    const Floats above = load(estimate_ + i) - mean_estimate;
    const Floats now = above * to_pattern - load(own.level + i) * load(line.real + i);
    const Floats usual = load(own.usual + i);
    const Floats pace = load(pace_ + i);
    store(own.last + i, now);
    store(own.usual + i, usual + kUsualRate * (now - usual) + kTrace);
    store(pace_ + i, pace + pace_rate * (between(now, -kMostPace, kMostPace) - pace) + kTrace);
    store(line.expected + i, (above - (load(line.expected + i) - mean_expected)) * to_pattern);
  }
  surprises_.note(line.region, line.expected);
}

LAGGARD_PACKED_END
