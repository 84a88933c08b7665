// Bytes a step of three simpler stored forms of the lists and sums, beside the one in use. They
// only encode, and leave out the stalls.
#include <fmt/format.h>
#include <zstd.h>

#include "blocks.h"
#include "entropy/number_coder.h"

namespace laggard::bench {
namespace {

size_t zstd_of_packed(const BlockShape& /*shape*/, const Summary& summary) {
  const std::string packed = pack_summary(summary);
  std::string out(ZSTD_compressBound(packed.size()), 0);
  return ZSTD_compress(out.data(), out.size(), packed.data(), packed.size(), 19);
}

struct Column {
  std::vector<uint32_t> recent;  // Ranks, the latest listed first.
  uint64_t sum = 0;
  uint64_t max = 0;
  std::array<Scale, kSlowest + 1> scales;
};

// Values as gaps down the list. Ranks in full, or by their place in the region's recent lists.
size_t gaps(const BlockShape& shape, const Summary& summary, bool recent_ranks) {
  Writer writer;
  std::array<SignedModel, kSlowest + 1> values;
  std::array<NumberModel, kSlowest> places;
  std::array<BitModel, kSlowest> known;
  std::vector<Column> columns(shape.regions.size() + 1);
  std::vector<BitModel> empty(columns.size());
  for (size_t row = 0; row < summary.windows.planes(); ++row) {
    for (size_t index = 0; index < columns.size(); ++index) {
      const Tally& tally = summary.windows.at(row, index);
      Column& column = columns[index];
      const auto put = [&](size_t slot, uint64_t difference) {
        code_difference(writer, values[slot], difference, column.scales[slot].shift());
        column.scales[slot].update(size_of(difference));
      };
      if (writer.bit(empty[index], tally.sum_ns == 0)) continue;
      put(kSlowest, tally.sum_ns - std::exchange(column.sum, tally.sum_ns));
      put(0, tally.max_ns() - std::exchange(column.max, tally.max_ns()));
      std::vector<uint32_t> listed;
      for (size_t i = 0; i < tally.listed; ++i) {
        if (i > 0) put(i, tally.entries[i - 1].ns - tally.entries[i].ns);
        listed.push_back(tally.entries[i].rank);
        const auto found = std::ranges::find(column.recent, listed.back());
        if (recent_ranks && writer.bit(known[i], found != column.recent.end())) {
          code_number(writer, places[i], found - column.recent.begin());
          column.recent.erase(found);
        } else {
          writer.bits(listed.back(), width_of(shape.tiling.ranks - 1));
        }
      }
      column.recent.insert(column.recent.begin(), listed.begin(), listed.end());
    }
  }
  return std::move(writer).finish().size();
}

}  // namespace
}  // namespace laggard::bench

int main(int count, char** words) try {
  using namespace laggard::bench;
  fmt::print("input: zstd -19, gaps with full ranks, gaps with recent ranks, in use\n");
  for (int i = 1; i < count; ++i) {
    Blocks run = summarize_blocks(words[i]);
    std::array<double, 4> bytes{};
    for (auto& [shape, summary] : run.blocks) {
      summary.stalls.clear();
      bytes[0] += zstd_of_packed(shape, summary) / run.steps;
      bytes[1] += gaps(shape, summary, false) / run.steps;
      bytes[2] += gaps(shape, summary, true) / run.steps;
      bytes[3] += encode_summary(shape, summary).size() / run.steps;
    }
    fmt::print("{}: {:.0f}\n", words[i], fmt::join(bytes, ", "));
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
