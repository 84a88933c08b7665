#include "codec/counts/count_coder.h"
#include "codec/plain_floats.h"

namespace laggard::codec {

Grid decode_counts(const BlockShape& shape, const Summary& summary, uint32_t tile,
                   std::string_view stored, const DecodeTimes& decode_times) {
  using namespace counts;
  const PlainFloats floats;
  const RankRange ranks = shape.tiling.ranks_of({0, tile});
  Reader reader(stored);
  std::vector<Outline> outlines(shape.counts.size());
  for (Outline& outline : outlines) code_outline(reader, shape, outline);
  GuideLines guides(shape, summary.windows);
  guides.fetch(outlines, decode_times);

  Grid decoded(shape.windows.size(), outlines.size(), ranks);
  for (size_t count = 0; count < outlines.size(); ++count) {
    CountCoder coder(reader, shape, summary.counts.windows, count, ranks);
    for (size_t window = 0; window < decoded.windows(); ++window) {
      if (outlines[count].fresh[window]) {
        coder.code_fresh(window, {}, guides.hint(window, outlines[count].guides, ranks.count),
                         [](const Forecast::Terms&) { return Forecast{}; });
      } else {
        coder.code_resting(window, {});
      }
      std::ranges::copy(coder.line(), decoded.line(window, count).begin());
    }
  }
  require_valid(reader.finished());
  return decoded;
}

}  // namespace laggard::codec
