#include "codec/counts.h"

#include <algorithm>
#include <array>

#include "entropy/number_coder.h"

namespace laggard::codec {
namespace {

// Writing and reading are the same code. `truth` is null when reading.
template <typename Coder>
Grid code_counts(Coder& coder, const BlockShape& shape, const Tallies& tallies, RankRange ranks,
                 const GridSource* truth) {
  Grid decoded(shape.windows.size(), shape.counts.size(), ranks);
  std::vector<int64_t> wanted(ranks.count);
  for (size_t count = 0; count < decoded.regions(); ++count) {
    BitModel changed;
    SignedModel differences;
    std::vector<int64_t> notches(ranks.count);
    for (size_t window = 0; window < decoded.windows(); ++window) {
      const Tally& tally = tallies.at(window, count);
      const int64_t tolerance = shape.bounds.count_tolerance(tally.max_ns());
      const int64_t step = 2 * tolerance + 1;
      if (truth) truth->read(window, count, 0, wanted);
      for (int64_t& value : wanted) value = (value + tolerance) / step;
      if (coder.bit(changed, wanted != notches)) {
        uint64_t left = 0;
        for (size_t i = 0; i < ranks.count; ++i) {
          left += code_difference(coder, differences, wanted[i] - left);
          require_sound(left <= static_cast<uint64_t>(tally.max_ns() / step + 1));
          notches[i] = static_cast<int64_t>(left);
        }
      }
      const std::span<int64_t> line = decoded.line(window, count);
      for (size_t i = 0; i < ranks.count; ++i)
        line[i] = std::min(notches[i] * step, tally.slowest().back().ns);
      for (const auto [rank, value] : tally.slowest()) {
        if (ranks.contains(rank)) line[rank - ranks.first] = value;
      }
    }
  }
  return decoded;
}

}  // namespace

std::string encode_counts(const BlockShape& shape, const Tallies& tallies,
                          const GridSource& counts) {
  Writer writer;
  code_counts(writer, shape, tallies, counts.ranks(), &counts);
  return std::move(writer).finish();
}

Grid decode_counts(const BlockShape& shape, const Tallies& tallies, uint32_t tile,
                   std::string_view stored) {
  Reader reader(stored);
  Grid counts = code_counts(reader, shape, tallies, shape.tiling.ranks_of({0, tile}), nullptr);
  require_sound(reader.finished());
  return counts;
}

}  // namespace laggard::codec
