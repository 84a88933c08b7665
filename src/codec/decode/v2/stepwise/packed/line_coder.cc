#include "codec/decode/v2/stepwise/line_coder.h"

#include <optional>

#include "codec/decode/v2/stepwise/packed/chances.h"
#include "codec/decode/v2/stepwise/packed/far_cells.h"
#include "codec/decode/v2/stepwise/packed/forecast.h"
#include "codec/decode/v2/stepwise/packed/shifts.h"
#include "codec/decode/v2/stepwise/packed/side_coder.h"

LAGGARD_PACKED_BEGIN
namespace {

// A bit for each of a region's coded lines that its models learn from. Each gap is a quarter of the
// lines so far, and the last few lines could teach nobody.
constexpr uint64_t kLessons = [] {
  uint64_t bits = 0;
  for (size_t line = 0; line < kBlockSteps * 7 / 8; line += 1 + line / 4)
    bits |= uint64_t{1} << line;
  return bits;
}();
// A long block goes on with a lesson after each so many lines.
constexpr size_t kLinesOfALaterLesson = 16;

bool is_lesson(size_t line) {
  return line < kBlockSteps ? (kLessons >> line & 1) != 0 : line % kLinesOfALaterLesson == 0;
}

// A span is doubled until the ceiling and the pattern's unit are at most so many spans.
constexpr float kMostCeiling = 60;
constexpr float kMostScale = 2;
// A middle in nanoseconds is rounded down later. These make that the nearest whole number, and the
// lower one in a tie, so that the lowest cell holds zero.
constexpr float kNearlyOne = 1 - 0x1p-22F;
constexpr float kNearlyHalf = 0.498F;

// A writer judges a nudge by the values this close to an edge, and asks for it if the square of its
// gain is this many variances.
constexpr int kEdgeWidth = 0.15 * kSpan;
constexpr float kSureVariances = 4;
constexpr int kBitsOfAFartherCell = 2;

constexpr size_t kOwnLines = 15;

// For a writer, who alone sees where in its cell a value lies: whether higher origins would surely
// save bits or cost them, judging by the values near the edges of cells.
int choose_nudge(const LineInHand& line, const int16_t* truth, size_t length) {
  if (line.cell_bits < kSpanBits) return 0;
  Ints gains = {};
  Ints squares = {};
  for (size_t i = 0; i < length; i += kShorts) {
    const Shorts off = load(truth + i) - load(line.origin + i);
    const Shorts odds = off > 0 ? load(line.odds[kUp] + i) : load(line.odds[kDown] + i);
    const Shorts size = magnitude(off);
    const Shorts bits = size < kSpan ? kEvenOdds - odds : all(kBitsOfAFartherCell * kOctave);
    const Shorts closeness =
        greater(kEdgeWidth - magnitude(magnitude(size - kSpan) - kSpan / 2), Shorts{});
    const Shorts gain = odds > 0 ? times(closeness * kSpan, bits) : 0;
    gains += pair_sums(off > 0 ? gain : -gain);
    squares += pair_products(gain, gain);
  }
  const FourInts sums = totals(gains, squares);
  if (1.0F * sums[0] * sums[0] <= kSureVariances * sums[1]) return 0;
  return sums[0] > 0 ? 1 : -1;
}

class alignas(64) PackedLineCoder final : public LineCoder {
 public:
  PackedLineCoder(const Tile& tile, const Scales& scales, const LevelCoder& levels,
                  Channel& channel, std::string_view sides)
      : tile_(tile),
        scales_(scales),
        levels_(levels),
        channel_(channel),
        layout_(tile.ranks.count),
        shelf_(memory_, kOwnLines + tile.frame.regions(), layout_.length + kLanes),
        forecast_(tile, layout_, levels),
        shifts_(channel, tile.frame.regions(), layout_, shelf_.next()),
        chances_(tile.frame.regions(), layout_),
        far_cells_(channel, tile.frame.regions(), layout_),
        counts_(tile.frame.regions()) {
    if (!channel.writing()) reader_.emplace(sides, layout_);
    for (int16_t** line :
         {&line_.open, &line_.expected, &line_.predicted, &line_.jitter, &line_.origin, &line_.cell,
          &line_.middle, &line_.miss, &line_.pull, &line_.root, &truth_}) {
      *line = shelf_.next();
    }
    for (int16_t*& line : line_.odds) line = shelf_.next();
    for (size_t region = 0; region < tile.frame.regions(); ++region) {
      layout_.deal(levels.presence(region), -1, 1, line_.pull, reals_.emplace_back(shelf_.next()));
    }
    middles_ns_.reshape(1, layout_.length);
  }

  Line code(size_t window, size_t region, ConstLine truth) override {
    const Cells cells(tile_.frame.line(window, region));
    float* const middles_ns = middles_ns_[0].data();
    if (cells.one()) {
      forecast_.skip(region);
      const float mean_ns = tile_.mean_ns(window, region);
      const float scale_ns = scales_.ns(window, region);
      const float* pattern = levels_.pattern(region).data();
      const float* presence = levels_.presence(region).data();
#pragma omp simd
      for (size_t i = 0; i < (layout_.ranks + kPack - 1) / kPack * kPack; ++i) {
        middles_ns[i] =
            between(mean_ns + scale_ns * pattern[i], cells.top_ns, cells.reach_ns) * presence[i];
      }
    } else {
      const float unit_ns = take_up(window, region, cells);
      if (!reader_) layout_.deal(truth, 1 / unit_ns, line_.ceiling[0], line_.pull, truth_);
      code_cells();
      int16_t* const in_order = line_.pull;
      layout_.gather(line_.middle, in_order);
#pragma omp simd
      for (size_t i = 0; i < layout_.length; ++i)
        middles_ns[i] = in_order[i] * (unit_ns * kNearlyOne) + kNearlyHalf;
    }
    return {middles_ns, layout_.ranks};
  }

  std::string finish() override {
    if (!reader_) return writer_.finish(layout_);
    reader_->finish();
    return {};
  }

 private:
  // Returns what the line's integer 1 stands for. Where cells would be narrower than two of those,
  // they stay wider than the bound allows, and corrections do the rest.
  float take_up(size_t window, size_t region, const Cells& cells) {
    const float scale_ns = scales_.ns(window, region);
    float span_ns = cells.width_ns;
    line_.cell_bits = kSpanBits;
    for (; cells.ceiling_ns > kMostCeiling * span_ns || scale_ns > kMostScale * span_ns;
         span_ns *= 2) {
      line_.cell_bits = std::max(line_.cell_bits - 1, 1);
    }
    const float per_ns = 1 / span_ns;
    line_.region = region;
    line_.real = reals_[region];
    line_.work = tile_.shape.regions[region].kind == RegionKind::kWork;
    line_.count = counts_[region]++;
    line_.cell_size = all(1 << line_.cell_bits);
    line_.reach = line_.cell_size >> 1;
    line_.ceiling = all(static_cast<int>(cells.ceiling_ns * per_ns * kSpan));
    line_.top = greater(line_.ceiling + 1 - line_.reach, line_.reach);
    line_.mean = tile_.mean_ns(window, region) * per_ns;
    line_.scale = scale_ns * per_ns;
    for (size_t i = 0; i < layout_.length; i += kShorts)
      store(line_.open + i, load(line_.real + i));
    for (const RankValue& entry : tile_.tallies.at(window, region).slowest()) {
      // A rank of another tile goes to a place past the line, which saves a branch.
      const uint32_t rank = entry.rank - tile_.ranks.first;
      line_.open[rank < layout_.ranks ? layout_.place_of(rank) : layout_.length] = 0;
    }
    return span_ns / kSpan;
  }

  void code_cells() {
    forecast_.begin(line_);
    line_.shifted = shifts_.code(line_, truth_);
    chances_.begin(line_);
    for (size_t pass = 0; pass < kPasses; ++pass) {
      forecast_.predict(line_, pass);
      chances_.weigh(line_, pass);
      code_sides(pass * layout_.pass);
      far_cells_.code(line_, pass);
      forecast_.observe(line_, pass);
    }
    if (is_lesson(line_.count)) {
      chances_.learn(line_);
      forecast_.learn(line_, code_nudge());
    }
    forecast_.remember(line_);
    chances_.remember(line_);
  }

  void code_sides(size_t first) {
    if (reader_) return reader_->read(line_, first, layout_.pass);
    for (size_t i = first; i < first + layout_.pass; i += kShorts) {
      const Shorts cell =
          (load(truth_ + i) - load(line_.origin + i) + line_.reach) >> line_.cell_bits;
      store(line_.cell + i, cell & load(line_.open + i));
    }
    writer_.write(line_, first, layout_.pass);
  }

  int code_nudge() {
    const int wanted = reader_ ? 0 : choose_nudge(line_, truth_, layout_.length);
    if (!channel_.bit(nudged_, wanted != 0)) return 0;
    return channel_.bit(raised_, wanted > 0) ? 1 : -1;
  }

  static inline thread_local Lines memory_;

  const Tile& tile_;
  const Scales& scales_;
  const LevelCoder& levels_;
  Channel& channel_;
  const Layout layout_;
  Shelf shelf_;
  Forecast forecast_;
  Shifts shifts_;
  Chances chances_;
  FarCells far_cells_;
  SideWriter writer_;
  std::optional<SideReader> reader_;
  Flag nudged_, raised_;
  std::vector<int> counts_;
  std::vector<int16_t*> reals_;
  LineInHand line_{};
  int16_t* truth_;
  Lines middles_ns_;
};

}  // namespace

std::unique_ptr<LineCoder> make_line_coder(const Tile& tile, const Scales& scales,
                                           const LevelCoder& levels, Channel& channel,
                                           std::string_view sides) {
  return std::make_unique<PackedLineCoder>(tile, scales, levels, channel, sides);
}

LAGGARD_PACKED_END
