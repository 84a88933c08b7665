#include "codec/decode/v2/stepwise/line_coder.h"

#include <optional>

#include "codec/decode/v2/stepwise/packed/chances.h"
#include "codec/decode/v2/stepwise/packed/far_cells.h"
#include "codec/decode/v2/stepwise/packed/forecast.h"
#include "codec/decode/v2/stepwise/packed/shifts.h"
#include "codec/decode/v2/stepwise/packed/sign_coder.h"

LAGGARD_PACKED_BEGIN
namespace {

// A model learns from each of a region's first lines, and then from one in so many.
struct Schedule {
  int first;
  int period;

  bool due(int count) const { return count < first || count % period == 0; }
};
constexpr Schedule kForecastLessons = {16, 9};
constexpr Schedule kChanceLessons = {12, 13};

// A writer judges a nudge by the values this close to an edge, and asks for it if the square of its
// gain is this many variances.
constexpr float kEdgeWidth = 0.15F;
constexpr float kSureVariances = 2;
constexpr float kBitsOfAFartherCell = 2;

constexpr size_t kOwnLines = 14;

// For a writer, who alone sees where in its cell a value lies: the bits that higher origins would
// save, judging by the values near the edges of cells. The second sum is the variance of that.
struct GainOfRising {
  void add(size_t i, Floats* sums) const {
    const Floats off = (load(truth_ns + i) - load(line.origin_ns + i)) * line.per_ns;
    const Floats up = load(line.up + i);
    const Floats down = load(line.down + i);
    const Floats chance = off > 0 ? up : down;
    const Floats size = magnitude(off);
    const Floats bits = size < 1
                            ? (log_bits(1 - up - down, 1) - log_bits(chance, 1)) * (1 / kOctave)
                            : all(kBitsOfAFartherCell);
    const Floats closeness =
        greater(1 - magnitude(magnitude(size - 1) - 0.5F) * (1 / kEdgeWidth), 0);
    const Floats gain = chance > 0 ? closeness * bits : all(0);
    sums[0] += off > 0 ? gain : -gain;
    sums[1] += gain * gain;
  }

  const LineInHand& line;
  const float* truth_ns;
};

class PackedLineCoder final : public LineCoder {
 public:
  PackedLineCoder(const Tile& tile, const Scales& scales, const LevelCoder& levels,
                  Channel& channel, std::string_view signs)
      : tile_(tile),
        scales_(scales),
        levels_(levels),
        channel_(channel),
        layout_(tile.ranks.count),
        forecast_(tile, layout_, levels),
        shifts_(channel, tile.frame.regions(), layout_),
        chances_(tile.frame.regions(), layout_),
        far_cells_(channel, tile.frame.regions(), layout_),
        counts_(tile.frame.regions()) {
    if (!channel.writing()) reader_.emplace(signs, layout_.pass);
    thread_local Lines memory;
    Shelf shelf(memory, kOwnLines + tile.frame.regions(), layout_.length + 1);
    for (float** line : {&line_.open, &line_.expected, &line_.shifts, &line_.predicted,
                         &line_.unrest, &line_.origin_ns, &line_.up, &line_.down, &line_.cell,
                         &line_.pull, &line_.curvature, &truth_ns_, &middles_ns_, &in_order_}) {
      *line = shelf.next();
    }
    for (size_t region = 0; region < tile.frame.regions(); ++region) {
      layout_.deal(levels.presence(region).data(), reals_.emplace_back(shelf.next()));
    }
  }

  Line code(size_t window, size_t region, ConstLine truth) override {
    const Cells cells(tile_.frame.line(window, region));
    const float mean_ns = tile_.mean_ns(window, region);
    const float scale_ns = scales_.ns(window, region);
    if (cells.one()) {
      forecast_.skip(region);
      const float* pattern = levels_.pattern(region).data();
      const float* presence = levels_.presence(region).data();
      for (size_t i = 0; i < layout_.ranks; i += kPack) {
        store(in_order_ + i,
              between(mean_ns + scale_ns * load(pattern + i), cells.top_ns, cells.reach_ns) *
                  load(presence + i));
      }
    } else {
      line_.region = region;
      line_.real = reals_[region];
      line_.work = tile_.shape.regions[region].kind == RegionKind::kWork;
      line_.count = counts_[region]++;
      line_.cells = cells;
      line_.per_ns = 1 / cells.width_ns;
      line_.mean = mean_ns * line_.per_ns;
      line_.ceiling = cells.ceiling_ns * line_.per_ns;
      line_.scale = scale_ns * line_.per_ns;
      if (!reader_) layout_.deal(truth.data(), truth_ns_);
      code_cells(window);
      layout_.gather(middles_ns_, in_order_);
    }
    return {in_order_, layout_.ranks};
  }

  std::string finish() override {
    if (!reader_) return writer_.finish();
    reader_->finish();
    return {};
  }

 private:
  void code_cells(size_t window) {
    std::copy_n(line_.real, layout_.length, line_.open);
    for (const RankValue& entry : tile_.tallies.at(window, line_.region).slowest()) {
      // A rank of another tile goes to a place past the line, which saves a branch.
      const uint32_t rank = entry.rank - tile_.ranks.first;
      line_.open[rank < layout_.ranks ? layout_.place_of(rank) : layout_.length] = 0;
    }
    forecast_.begin(line_);
    shifts_.code(line_, truth_ns_);
    chances_.begin(line_);
    for (size_t pass = 0; pass < kPasses; ++pass) {
      forecast_.predict(line_, pass);
      chances_.weigh(line_, pass);
      code_signs(pass);
      far_cells_.code(line_, pass);
      forecast_.observe(line_, pass, middles_ns_);
    }
    if (kForecastLessons.due(line_.count)) forecast_.learn(line_, code_nudge());
    if (kChanceLessons.due(line_.count)) chances_.learn(line_);
    forecast_.remember(line_);
    chances_.remember(line_);
  }

  void code_signs(size_t pass) {
    const size_t first = pass * layout_.pass;
    const SignChances chances{line_.up + first, line_.down + first, layout_.pass};
    if (reader_) return reader_->read(chances, line_.cell + first);
    const LineInHand line = line_;
    for (size_t i = first; i < first + layout_.pass; i += kPack) {
      const Floats origin_ns = load(line.origin_ns + i);
      const Floats cell = nearest((load(truth_ns_ + i) - origin_ns) * line.per_ns);
      // Rounding can put a value just past the room. A correction will fetch it.
      const Floats room = line.room(cell, origin_ns);
      const Floats most =
          (to_floats(to_ints(between(room, 0, kMostCells))) + 1) * load(line.open + i);
      store(line.cell + i, room > 0 ? lesser(greater(cell, -most), most) : all(0));
    }
    writer_.write(chances, line_.cell + first);
  }

  int code_nudge() {
    float gain = 0;
    if (!reader_) {
      const Sums<2> sums(layout_.length, GainOfRising{line_, truth_ns_});
      if (sums[0] * sums[0] > kSureVariances * sums[1]) gain = sums[0];
    }
    if (!channel_.bit(nudged_, gain != 0)) return 0;
    return channel_.bit(raised_, gain > 0) ? 1 : -1;
  }

  const Tile& tile_;
  const Scales& scales_;
  const LevelCoder& levels_;
  Channel& channel_;
  const Layout layout_;
  Forecast forecast_;
  Shifts shifts_;
  Chances chances_;
  FarCells far_cells_;
  SignWriter writer_;
  std::optional<SignReader> reader_;
  Flag nudged_, raised_;
  std::vector<int> counts_;
  std::vector<float*> reals_;
  LineInHand line_{};
  float *truth_ns_, *middles_ns_, *in_order_;
};

}  // namespace

std::unique_ptr<LineCoder> make_line_coder(const Tile& tile, const Scales& scales,
                                           const LevelCoder& levels, Channel& channel,
                                           std::string_view signs) {
  return std::make_unique<PackedLineCoder>(tile, scales, levels, channel, signs);
}

LAGGARD_PACKED_END
