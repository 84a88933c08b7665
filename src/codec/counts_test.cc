#include "codec/counts.h"

#include <gmock/gmock.h>

#include <random>

#include "model/error.h"

namespace laggard::codec {
namespace {

using Random = std::mt19937_64;

// One tile with one count, beside two regions.
struct Block {
  Block(uint32_t ranks, const std::vector<uint64_t>& widths)
      : times(widths.size(), 2, {0, ranks}), counts(widths.size(), 1, {0, ranks}) {
    shape.tiling = {.ranks = ranks};
    shape.regions = {Region{"a"}, Region{"b"}};
    shape.counts = {"cells"};
    shape.step_lists = false;
    for (uint64_t step = 0; const uint64_t width : widths)
      shape.windows.push_back({std::exchange(step, step + width), width});
  }

  // Checks every promise.
  std::string encode() {
    summary = summarize_tile(shape, times);
    summary.counts.windows = tally_counts(counts);
    EXPECT_EQ(decode_summary(shape, encode_summary(shape, summary)).counts, summary.counts);
    coded = encode_tile(shape, summary.windows, times);
    std::string stored = encode_counts(shape, summary, counts, times, decode_times());
    const Grid decoded = decode(stored);
    for (size_t window = 0; window < counts.windows(); ++window) {
      const std::span<const int64_t> truth = counts.line(window, 0), got = decoded.line(window, 0);
      const int64_t most = std::ranges::max(truth);
      EXPECT_TRUE(std::ranges::equal(truth, got, [&](int64_t a, int64_t b) {
        return b >= 0 && std::abs(a - b) <= most / 50;
      }));
      for (const auto [rank, n] : summary.counts.windows.at(window, 0).slowest())
        EXPECT_EQ(got[rank], n);
    }
    return stored;
  }
  DecodeTimes decode_times() const { return decoder_of_own(shape, summary.windows, 0, coded); }
  Grid decode(std::string_view stored) const {
    return decode_counts(shape, summary, 0, stored, decode_times());
  }

  BlockShape shape;
  Grid times, counts;
  Summary summary;
  Coded coded;
};

// A regrid every 16 steps gives each rank 1,000 to 2,000 cells.
Block regridding(bool times_follow) {
  Block block(1024, std::vector<uint64_t>(64, 1));
  for (size_t window = 0; window < 64; ++window) {
    Random mesh(window / 16);
    for (uint32_t rank = 0; rank < 1024; ++rank) {
      const auto cells = static_cast<int64_t>(1000 + mesh() % 1000),
                 others = static_cast<int64_t>(1000 + mesh() % 1000);
      block.counts.line(window, 0)[rank] = cells;
      block.times.line(window, 1)[rank] = 190 * (times_follow ? cells : others);
    }
  }
  return block;
}

TEST(CountCodec, StoresOnlyRegridsAndFarLessWhereTheTimesFollowTheCount) {
  // Each of four lines has 3.7 bits a rank.
  EXPECT_LT(regridding(false).encode().size(), 2200);
  EXPECT_LT(regridding(true).encode().size(), 450);
}

TEST(CountCodec, KeepsItsBoundOnAnyNumbers) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<uint64_t> widths(1 + random() % 12);
    for (uint64_t& width : widths) width = seed % 2 == 0 ? 1 : 1 + random() % 64;
    Block block(1 + random() % 90, widths);
    const uint64_t most = kMaxStepNs >> random() % 47;
    std::vector<uint64_t> levels(block.counts.ranks().count);
    for (size_t window = 0; window < widths.size(); ++window) {
      const uint64_t one_in = 1 << random() % 9, zeros_in_four = random() % 5;
      for (size_t i = 0; i < levels.size(); ++i) {
        if (random() % one_in == 0)
          levels[i] =
              random() % 4 < zeros_in_four ? 0 : most - random() % (most + 1) / (1 + seed % 7);
        block.counts.line(window, 0)[i] = static_cast<int64_t>(levels[i] * widths[window]);
        block.times.line(window, seed % 2)[i] =
            static_cast<int64_t>(levels[i] / 2 + random() % 1000);
      }
    }
    block.encode();
  }
}

TEST(CountCodec, MalformedBytesThrowOrStayInRange) {
  Block block = regridding(true);
  const std::string sound = block.encode();
  for (size_t place = 0; place < sound.size(); ++place) {
    std::string stored = sound;
    stored[place] ^= static_cast<char>(1 << place % 8);
    try {
      const Grid decoded = block.decode(stored);
      EXPECT_LT(std::ranges::max(decoded.line(63, 0)), 2000);
      EXPECT_GE(std::ranges::min(decoded.line(63, 0)), 0);
    } catch (const Error&) {
    }
    EXPECT_THROW(block.decode(sound.substr(0, place)), Error);
  }
}

}  // namespace
}  // namespace laggard::codec
