#include "peers.h"

#include <zfp.h>
#include <zstd.h>

#include <cmath>
#include <memory>

#include "model/error.h"

namespace laggard::bench {
namespace {

bool within_bound(const Scaled& block, const std::vector<float>& decoded) {
  return std::ranges::equal(block.values, decoded,
                            [](float a, float b) { return std::abs(a - b) <= 1; });
}

template <typename Type, typename Result>
auto owned(Type* pointer, Result (*release)(Type*)) {
  return std::unique_ptr<Type, decltype(release)>(pointer, release);
}

Score zfp_round_trip(const Scaled& block, double accuracy, std::vector<float>& decoded) {
  decoded = block.values;
  const auto field = owned(
      zfp_field_2d(decoded.data(), zfp_type_float, block.ranks, block.windows * block.regions),
      zfp_field_free);
  const auto zfp = owned(zfp_stream_open(nullptr), zfp_stream_close);
  zfp_stream_set_accuracy(zfp.get(), accuracy);
  std::vector<char> bytes(zfp_stream_maximum_size(zfp.get(), field.get()));
  const auto stream = owned(stream_open(bytes.data(), bytes.size()), stream_close);
  zfp_stream_set_bit_stream(zfp.get(), stream.get());
  Score score;
  timed(score.encode_seconds, [&] { score.bytes = zfp_compress(zfp.get(), field.get()); });
  zfp_stream_rewind(zfp.get());
  timed(score.decode_seconds, [&] { zfp_decompress(zfp.get(), field.get()); });
  return score;
}

}  // namespace

Scaled::Scaled(const Block& block, const Tallies& tallies)
    : ranks(block.shape.tiling.ranks), windows(tallies.planes()), regions(tallies.regions()) {
  std::vector<float> tolerances(windows, 1);
  for (size_t window = 0; window < windows; ++window) {
    for (size_t region = 0; region < regions; ++region) {
      const float share =
          1e-6F * block.shape.bounds.window_ppm * tallies.at(window, region).max_ns();
      tolerances[window] = std::max(tolerances[window], share);
    }
  }
  values.reserve(ranks * windows * regions);
  for (size_t region = 0; region < regions; ++region) {
    for (size_t window = 0; window < windows; ++window) {
      for (const Grid& tile : block.tiles) {
        for (const int64_t ns : tile.line(window, region)) {
          values.push_back(ns / tolerances[window]);
        }
      }
    }
  }
}

// ZFP's errors stay far below the accuracy asked for, so this takes the coarsest that holds.
void run_zfp(const Scaled& block, Score& score) {
  std::vector<float> decoded;
  for (const double accuracy : {16, 8, 4, 2, 1}) {
    const Score one = zfp_round_trip(block, accuracy, decoded);
    if (!within_bound(block, decoded)) continue;
    score.bytes += one.bytes;
    score.encode_seconds += one.encode_seconds;
    score.decode_seconds += one.decode_seconds;
    return;
  }
  throw Error("ZFP broke the bound");
}

// Quantises to a byte, and compresses the changes from one window to the next.
void run_zstd(const Scaled& block, int level, Score& score) {
  const size_t count = block.values.size();
  std::vector<uint8_t> steps(count);
  std::vector<char> bytes(ZSTD_compressBound(count));
  std::vector<float> decoded(count);
  timed(score.encode_seconds, [&] {
    for (size_t i = 0; i < count; ++i) steps[i] = static_cast<int>(block.values[i] + 1) / 2;
    for (size_t i = count; i-- > block.ranks;) steps[i] -= steps[i - block.ranks];
    bytes.resize(ZSTD_compress(bytes.data(), bytes.size(), steps.data(), count, level));
  });
  timed(score.decode_seconds, [&] {
    ZSTD_decompress(steps.data(), count, bytes.data(), bytes.size());
    for (size_t i = block.ranks; i < count; ++i) steps[i] += steps[i - block.ranks];
    for (size_t i = 0; i < count; ++i) decoded[i] = 2.0F * steps[i];
  });
  if (!within_bound(block, decoded)) {
    throw Error("the bound is too tight for zstd's one-byte steps");
  }
  score.bytes += bytes.size();
}

}  // namespace laggard::bench
