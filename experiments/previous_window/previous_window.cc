// Codes each window alone, predicted from the decoded window before it, with the product's own
// quantiser and entropy coder. Such a trace could be saved within a second of each step.
#include <cstdio>

#include "../../bench/codec/timings.h"
#include "codec/decode/frozen/history.h"
#include "codec/decode/frozen/lattice.h"
#include "import/replay.h"
#include "support/whole_block.h"

namespace laggard::codec {
namespace {

// The prediction follows each rank's decoded values, and the exact mean of all ranks.
size_t code_tile(const Frame& frame, const Grid& tile, float follow) {
  Channel channel;
  SymbolCoder coder(channel);
  History history;
  const uint32_t ranks = tile.ranks().count;
  for (size_t region = 0; region < frame.regions(); ++region) {
    std::vector<float> usual(ranks);
    float share = 1;
    history.clear(ranks);
    coder.loosen();
    for (const size_t window : frame.region(region).live_windows) {
      const LineFacts& line = frame.line(window, region);
      const Lattice lattice(line, {});
      Symbols symbols;
      for (uint32_t i = 0; i < ranks; ++i) {
        const int64_t origin = lattice.origin(line.mean_ns + usual[i]);
        const int64_t strides =
            lattice.strides_to(origin, std::min(tile.line(window, region)[i], line.ceiling_ns));
        if (strides == 0) continue;
        symbols.push_back({i, strides});
        usual[i] +=
            (std::abs(strides) > 1 ? 1 : share) * (lattice.stride(origin, strides) - origin);
      }
      coder.code(ranks, symbols, [&](Hints& hints) {
        hints.add(history.activity());
        hints.lean(history.leaning());
      });
      history.note(symbols);
      share = follow;
    }
  }
  return std::move(channel).finish_writing().size();
}

}  // namespace
}  // namespace laggard::codec

int main(int, char** argv) {
  using namespace laggard;
  const auto source = importer::open_timings(argv[1], {});
  bench::Block block;
  block.shape.tiling.ranks = source->ranks();
  constexpr float kFollows[] = {1, 0.5F, 0.25F};
  double bytes[std::size(kFollows)] = {};
  for (uint64_t step = 0; step < source->steps(); step += kBlockSteps) {
    block.read(*source, step, kBlockSteps);
    const codec::Frame frame(block.shape, codec::summarize_block(block.shape, block.tiles).windows);
    for (size_t i = 0; i < std::size(kFollows); ++i) {
      for (const Grid& tile : block.tiles) bytes[i] += codec::code_tile(frame, tile, kFollows[i]);
    }
  }
  for (size_t i = 0; i < std::size(kFollows); ++i) {
    std::printf("following %.2f of a correction: %.0f bytes a step\n", kFollows[i],
                bytes[i] / source->steps());
  }
}
