// Feeds the codec's decoder sections that no checksum has screened, and the encoder values that no
// pattern would make. The first must throw Error or stay in range; the second must keep its bounds.
#include <cstdlib>

#include "model/error.h"
#include "support/codec_blocks.h"

namespace laggard::codec {
namespace {

int64_t leaps(size_t window, size_t region, uint32_t rank) {
  return draw(kMaxStepNs * kBlockSteps, window, region, rank) >> (20 * region);
}

const TestBlock& sample(size_t which) {
  static const TestBlock blocks[] = {
      {shape_of({130, 96, 2}, 14, Stencil::kRegions, Stencil::kWaits), Stencil(130, 14, 1, 40'000),
       Mode::kWavelet},
      {shape_of({37, 16, 2}, 5, 3, 1), leaps, Mode::kWavelet},
      {shape_of({90, 70, 2}, 14, 6, 1), shared_machines, Mode::kStepwise},
      {shape_of({37, 16, 2}, 5, 3, 1), leaps, Mode::kStepwise}};
  return blocks[which % std::size(blocks)];
}

// The input replaces a section from some byte on, so that the fuzzer reaches its later parts too.
void decode_damaged(std::string_view input) {
  const TestBlock& block = sample(input[0] >> 4 & 3);
  Sections sections = block.sections;
  std::string& bytes = input[0] & 8 ? sections.inner.back() : sections.tiles[0];
  bytes.replace(bytes.size() * static_cast<uint8_t>(input[1]) / 256, input.size() - 2,
                input.substr(2));
  try {
    const BlockDecoder decoder(block.shape, block.tallies, sections.inner);
    decoder.total_work_overview();
    Grid out;
    decoder.decode_levels(0, sections.tiles[0], out);
    decoder.decode_tile(0, sections.tiles[0], out);
    for (const int64_t ns : out.line(1, 2)) {
      if (ns < 0 || ns > block.tallies.at(1, 2).max_ns()) std::abort();
    }
  } catch (const Error&) {
  }
}

void round_trip(std::string_view input) {
  const auto byte = [&](size_t index) -> uint32_t {
    return static_cast<uint8_t>(input[index % input.size()]);
  };
  BlockShape shape =
      shape_of({1 + byte(1) % 80, 1 + byte(2) % 64, 2}, 1 + byte(3) % 8, 4, byte(4) % 5);
  shape.bounds.window_ppm >>= byte(5) % 16;
  const auto value = [&](size_t window, size_t region, uint32_t rank) {
    const int64_t digits = byte(window * byte(6) + region * byte(7) + rank) * 257 + byte(rank + 9);
    return digits << byte(window * byte(8) + region + rank * (byte(9) % 2)) % 37;
  };
  const TestBlock block(shape, value,
                        byte(0) & 8 ? std::optional(kModes[byte(0) >> 7]) : std::nullopt);
  const std::vector<Grid> decoded = block.decode();
  for (size_t i = 0; i < decoded.size(); ++i) {
    if (!find_broken_promise(shape, block.tallies, block.tiles[i], decoded[i]).empty()) {
      std::abort();
    }
  }
}

}  // namespace
}  // namespace laggard::codec

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 3) return 0;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  (data[0] % 4 == 0 ? laggard::codec::round_trip : laggard::codec::decode_damaged)(input);
  return 0;
}
