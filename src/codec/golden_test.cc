// Stored bytes must decode to the same values forever, with every compiler and instruction set.
#include <gtest/gtest.h>

#include <fstream>

#include "codec/lanes.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

constexpr const char* kPath = LAGGARD_SOURCE_DIR "/src/codec/golden.bin";
constexpr uint64_t kChecksums[] = {1597738651898267055U, 661277534259884224U, 3309026834631906847U,
                                   8112086766140058249U};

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

std::vector<TestBlock> golden_blocks() {
  std::vector<TestBlock> blocks;
  blocks.emplace_back(shape_of({333, 256, 2}, 30, Stencil::kRegions, Stencil::kWaits),
                      Stencil(333, 30, 7, 40'000));
  blocks.emplace_back(shape_of({200, 75, 2}, 20, 8, 2), medley);
  blocks.emplace_back(
      shape_of({101, 1024, 2}, 6, 2), [](size_t window, size_t region, uint32_t rank) {
        return (region + 1) * (rank + 20 * window) * (rank + 9) * (rank + 3) + 17;  // Smooth.
      });
  blocks.emplace_back(shape_of({13, 2, 3}, 3, 8, 2), medley);
  return blocks;
}

// The file holds every section of every block, each after its length and a space.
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

TEST(Golden, StoredBytesDecodeToTheSameValues) {
  std::vector<TestBlock> blocks = golden_blocks();
  for (TestBlock& block : blocks) block.shape.codec_version = 1;
  std::ifstream in(kPath, std::ios::binary);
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
      EXPECT_EQ(checksum(decoded), kChecksums[i]);
      EXPECT_EQ(
          find_broken_promise(blocks[i].shape, blocks[i].tallies, blocks[i].tiles[0], decoded[0]),
          "");
    }
  });
}

// So a tile that moves to another machine is coded the same again.
TEST(Golden, EveryInstructionSetWritesTheSameBytes) {
  const std::vector<TestBlock> best = golden_blocks();
  with_each_instruction_set([&] {
    const std::vector<TestBlock> again = golden_blocks();
    for (size_t i = 0; i < best.size(); ++i) {
      EXPECT_TRUE(again[i].sections.tiles == best[i].sections.tiles);
      EXPECT_TRUE(again[i].sections.inner == best[i].sections.inner);
    }
  });
}

}  // namespace
}  // namespace laggard::codec
