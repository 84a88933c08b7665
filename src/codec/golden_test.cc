// Stored bytes must decode to the same values forever, with every compiler and instruction set.
#include <gtest/gtest.h>

#include <cfenv>
#include <fstream>

#include "codec/lanes.h"
#include "codec/plain_floats.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

constexpr const char* kPath = LAGGARD_SOURCE_DIR "/src/codec/golden.bin";
constexpr uint64_t kChecksums[] = {1597738651898267055U, 661277534259884224U, 3309026834631906847U,
                                   8112086766140058249U};

constexpr const char* kStepwisePath = LAGGARD_SOURCE_DIR "/src/codec/golden_stepwise.bin";
constexpr uint64_t kStepwiseChecksums[] = {4141571358669271848U, 6708196855670142591U,
                                           422089272186684518U,  5246162576007899640U,
                                           2052057683512099435U, 6521741476860801655U};

constexpr const char* kLongPath = LAGGARD_SOURCE_DIR "/src/codec/golden_long.bin";
constexpr uint64_t kLongChecksums[] = {334073901440312704U, 7628565821803070211U,
                                       5219161212636549696U};

// Six work regions and two waits, each of which takes another way through the codec.
int64_t medley(size_t window, size_t region, uint32_t rank) {
  const int64_t load = 1000 + draw(900, window / 9, rank / 3);
  const auto first = [&](uint32_t of) {
    return (1000 + draw(900, window / 9, of / 3)) * 50'000 + draw(4'000'000, window, of);
  };
  int64_t latest = 0;
  for (uint32_t other = rank / 10 * 10; other < rank / 10 * 10 + 10; ++other) {
    latest = std::max(latest, first(other));
  }
  const int64_t values[] = {
      first(rank),
      (load * 9000 + draw(4'000'000, window, rank, 1)) / 4'000'000 * 4'000'000,  // A coarse timer.
      window % 3 == 0 ? load * 700 : 0,
      rank % 50 == 7 ? 9000 * (1 + (window == 5) * 2) : load * 400,  // Light ranks.
      draw(7, window, rank),                                         // No tolerance.
      window == 11 ? draw(kMaxStepNs, rank) : load,
      latest - first(rank),  // For a team of ten.
      draw(30'000'000, window, rank / 2)};
  return values[region];
}

std::vector<TestBlock> golden_blocks(std::optional<Mode> mode) {
  std::vector<TestBlock> blocks;
  blocks.emplace_back(shape_of({333, 256, 2}, 30, Stencil::kRegions, Stencil::kWaits),
                      Stencil(333, 30, 7, 40'000), mode);
  blocks.emplace_back(shape_of({200, 75, 2}, 20, 8, 2), medley, mode);
  blocks.emplace_back(
      shape_of({101, 1024, 2}, 6, 2),
      [](size_t window, size_t region, uint32_t rank) {
        return (region + 1) * (rank + 20 * window) * (rank + 9) * (rank + 3) + 17;  // Smooth.
      },
      mode);
  blocks.emplace_back(shape_of({13, 2, 3}, 3, 8, 2), medley, mode);
  return blocks;
}

std::vector<TestBlock> stepwise_blocks() {
  std::vector<TestBlock> blocks = golden_blocks(Mode::kStepwise);
  blocks.emplace_back(shape_of({150, 1024, 2}, 64, 7, 2), shared_machines, Mode::kStepwise);
  // Such leaps overflow the models' floats.
  const auto leaps = [](size_t window, size_t region, uint32_t rank) {
    return draw(draw(2, window) ? kMaxStepNs : 9, window, region, rank);
  };
  blocks.emplace_back(shape_of({30, 1024, 2}, 20, 3, 1), leaps, Mode::kStepwise);
  return blocks;
}

std::vector<TestBlock> long_blocks() {
  std::vector<TestBlock> blocks;
  blocks.emplace_back(
      shape_of({100, 1024, 2}, kMaxBlockWindows, Stencil::kRegions, Stencil::kWaits),
      Stencil(100, kMaxBlockWindows, 7, 5'000), Mode::kWavelet);
  // One era, whose ranks wait for their team.
  const auto steady = [](size_t window, size_t region, uint32_t rank) {
    const auto work = [&](uint32_t of) {
      return 50'000'000 + draw(9'000'000, of) + draw(900'000, window, of);
    };
    return region == 0 ? work(rank) : std::max(work(rank), work(rank ^ 1)) - work(rank);
  };
  blocks.emplace_back(shape_of({60, 1024, 2}, kMaxBlockWindows, 2, 1), steady, Mode::kWavelet);
  blocks.emplace_back(shape_of({40, 1024, 2}, 200, 3, 1), shared_machines, Mode::kStepwise);
  return blocks;
}

// A file holds every section of every block, each after its length and a space.
template <typename Visit>
void for_each_section(std::vector<TestBlock>& blocks, Visit visit) {
  for (TestBlock& block : blocks) {
    std::ranges::for_each(block.sections.tiles, visit);
    std::ranges::for_each(block.sections.inner, visit);
  }
}

uint64_t checksum(const std::vector<Grid>& tiles) {
  uint64_t sum = 0;
  for (const Grid& tile : tiles) {
    for (size_t line = 0; line < tile.windows() * tile.regions(); ++line) {
      for (const int64_t ns : tile.line(line / tile.regions(), line % tile.regions())) {
        sum = draw(INT64_MAX, sum, ns);
      }
    }
  }
  return sum;
}

template <typename Check>
void with_each_instruction_set(Check check) {
  for (const auto set :
       {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    if (set > best_instruction_set()) break;
    instruction_set = set;
    check();
  }
}

void expect_stored_values(std::vector<TestBlock> blocks, const char* path,
                          std::span<const uint64_t> checksums) {
  std::ifstream in(path, std::ios::binary);
  for_each_section(blocks, [&](std::string& bytes) {
    size_t size = 0;
    (in >> size).ignore();
    bytes.resize(size);
    in.read(bytes.data(), size);
  });
  ASSERT_TRUE(in.good());
  with_each_instruction_set([&] {
    for (size_t i = 0; i < blocks.size(); ++i) {
      const std::vector<Grid> decoded = blocks[i].decode();
      EXPECT_EQ(checksum(decoded), checksums[i]);
      EXPECT_EQ(
          find_broken_promise(blocks[i].shape, blocks[i].tallies, blocks[i].tiles[0], decoded[0]),
          "");
    }
  });
}

TEST(Golden, StoredBytesDecodeToTheSameValues) {
  std::vector<TestBlock> blocks = golden_blocks(Mode::kWavelet);
  for (TestBlock& block : blocks) block.shape.codec_version = 1;
  expect_stored_values(std::move(blocks), kPath, kChecksums);
}

TEST(Golden, StepwiseBytesDecodeToTheSameValues) {
  expect_stored_values(stepwise_blocks(), kStepwisePath, kStepwiseChecksums);
}

TEST(Golden, LongBlocksDecodeToTheSameValues) {
  expect_stored_values(long_blocks(), kLongPath, kLongChecksums);
}

TEST(Golden, TheCallersRoundingChangesNothing) {
  const std::vector<TestBlock> blocks = golden_blocks(std::nullopt);
  const PlainFloats restores_the_rounding;
  for (const TestBlock& block : blocks) {
    const std::vector<Grid> decoded = block.decode();
    std::fesetround(FE_UPWARD);
    EXPECT_TRUE(block.decode() == decoded);
    EXPECT_TRUE(encode_block(block.shape, block.tallies, block.tiles).tiles ==
                block.sections.tiles);
    EXPECT_EQ(std::fegetround(), FE_UPWARD);
    std::fesetround(FE_TONEAREST);
  }
}

// So a tile that moves to another machine is coded the same again.
TEST(Golden, EveryInstructionSetWritesTheSameBytes) {
  const auto write = [] {
    std::vector<TestBlock> blocks = stepwise_blocks();
    std::ranges::move(golden_blocks(Mode::kWavelet), std::back_inserter(blocks));
    std::ranges::move(golden_blocks(std::nullopt), std::back_inserter(blocks));
    return blocks;
  };
  const std::vector<TestBlock> best = write();
  with_each_instruction_set([&] {
    const std::vector<TestBlock> again = write();
    for (size_t i = 0; i < best.size(); ++i) {
      EXPECT_TRUE(again[i].sections.tiles == best[i].sections.tiles);
      EXPECT_TRUE(again[i].sections.inner == best[i].sections.inner);
    }
  });
}

}  // namespace
}  // namespace laggard::codec
