#include "codec/counts/fits.h"
#include "codec/decode/frozen/coarse_band.h"
#include "codec/decode/v2/modes.h"
#include "codec/plain_floats.h"
#include "model/sequences.h"

namespace laggard::codec {
namespace {

using namespace counts;

// A line is predicted anew once more than one rank in so many has moved past its tolerance.
constexpr size_t kRanksForEachMove = 8;
// Guides are chosen among so many of the largest regions, by so many of the fresh lines.
constexpr size_t kMostCandidates = 32;
constexpr size_t kMostSampleLines = 4;

class TrueCounts {
 public:
  TrueCounts(const BlockShape& shape, const Tallies& tallies, const GridSource& counts)
      : shape_(shape), tallies_(tallies), counts_(counts), values_(counts.ranks().count) {}

  // Until the next call of anything here.
  std::span<const int64_t> values(size_t window, size_t count) {
    counts_.read(window, count, 0, values_);
    return values_;
  }

  TrueLine line(size_t window, size_t count) {
    const double mean = mean_at(window, count);
    return {window,
            mapped(values(window, count), [&](int64_t n) { return static_cast<double>(n) / mean; }),
            (2 * tolerance_at(window, count) + 1) / mean};
  }

  std::bitset<kMaxBlockWindows> fresh_windows(size_t count) {
    std::bitset<kMaxBlockWindows> fresh;
    const auto steps_of = [&](size_t window) {
      return static_cast<double>(shape_.windows[window].count);
    };
    Numbers known_a_step(values_.size(), mean_at(0, count) / steps_of(0));
    for (size_t window = 0; window < shape_.windows.size(); ++window) {
      const std::span<const int64_t> now = values(window, count);
      const double steps = steps_of(window), tolerance = tolerance_at(window, count);
      size_t moves = 0;
      for (size_t i = 0; i < now.size(); ++i)
        moves +=
            std::abs(static_cast<double>(now[i]) - known_a_step[i] * steps) > tolerance ? 1 : 0;
      const bool is_all_listed =
          shape_.tiling.ranks <= kSlowest || tallies_.at(window, count).slowest().back().ns == 0;
      fresh[window] = moves * kRanksForEachMove > now.size() && !is_all_listed;
      if (!fresh[window] && !is_all_listed) continue;
      for (size_t i = 0; i < now.size(); ++i) known_a_step[i] = static_cast<double>(now[i]) / steps;
    }
    return fresh;
  }

 private:
  double mean_at(size_t window, size_t count) const {
    return static_cast<double>(tallies_.at(window, count).sum_ns) / shape_.tiling.ranks;
  }
  double tolerance_at(size_t window, size_t count) const {
    return static_cast<double>(shape_.bounds.count_tolerance(tallies_.at(window, count).max_ns()));
  }

  const BlockShape& shape_;
  const Tallies& tallies_;
  const GridSource& counts_;
  std::vector<int64_t> values_;
};

std::vector<Guide> largest_work(const BlockShape& shape, const Tallies& times) {
  std::vector<std::pair<__int128, size_t>> sums;
  for (size_t region = 0; region < shape.regions.size(); ++region) {
    __int128 ns = 0;
    for (size_t window = 0; window < times.planes(); ++window)
      ns += times.at(window, region).sum_ns;
    if (ns > 0 && shape.regions[region].kind == RegionKind::kWork) sums.emplace_back(-ns, region);
  }
  std::ranges::sort(sums);
  return mapped(first_of(sums, kMostCandidates), [](const auto& sum) { return Guide{sum.second}; });
}

// Of those that `outline` has, by a few of its fresh lines.
std::vector<Guide> best_guides(const Outline& outline, TrueCounts& truth, size_t count,
                               const GuideLines& times) {
  std::vector<TrueLine> lines;
  for (size_t window = 0; window < kMaxBlockWindows; ++window) {
    if (outline.fresh[window]) lines.push_back(truth.line(window, count));
  }
  return lines.empty() ? std::vector<Guide>() : fit_guides(lines, outline.guides, times);
}

std::bitset<kMaxBlockWindows> sample_of(const std::bitset<kMaxBlockWindows>& windows) {
  const size_t stride = (windows.count() + kMostSampleLines - 1) / kMostSampleLines;
  std::bitset<kMaxBlockWindows> sample;
  for (size_t window = 0, seen = 0; window < kMaxBlockWindows; ++window)
    sample[window] = windows[window] && seen++ % stride == 0;
  return sample;
}

}  // namespace

DecodeTimes decoder_of_own(const BlockShape& shape, const Tallies& tallies, uint32_t tile,
                           const Coded& times) {
  return [&, node = TreeNode{0, tile}](const TilePart& part, const TakeLine& take) {
    const PlainFloats floats;
    const Frame frame(shape, tallies);
    Bands bands = bands_for(frame, shape.tiling, {&node, 1});
    read_bands(frame, times.coarse, 0, bands);
    const Tile own{shape, tallies, frame, shape.tiling.ranks_of(node), tile_means(frame, bands, 0)};
    Output output(own, part, take);
    read_values_v2(own, times.stored, output);
  };
}

std::string encode_counts(const BlockShape& shape, const Summary& summary, const GridSource& counts,
                          const GridSource& times, const DecodeTimes& decode_times) {
  const PlainFloats floats;
  const RankRange ranks = counts.ranks();
  TrueCounts truth(shape, summary.counts.windows, counts);
  const DecodeTimes read_true_times = [&](const TilePart& part, const TakeLine& take) {
    std::vector<int64_t> ns(ranks.count);
    for (size_t window = 0; window < times.windows(); ++window) {
      for (size_t region = 0; part.windows[window] && region < times.regions(); ++region) {
        if (!part.regions[region]) continue;
        times.read(window, region, 0, ns);
        take(window, region, ns);
      }
    }
  };
  // Decoding takes far longer than the rest, so the true times first show whether any would help.
  const std::vector<Guide> candidates = largest_work(shape, summary.windows);
  std::vector<Outline> outlines;
  for (size_t count = 0; count < counts.regions(); ++count) {
    const std::bitset<kMaxBlockWindows> fresh = truth.fresh_windows(count);
    const Outline sample{sample_of(fresh), candidates};
    GuideLines true_times(shape, summary.windows);
    true_times.fetch({&sample, 1}, read_true_times);
    outlines.push_back({fresh, best_guides(sample, truth, count, true_times)});
  }
  GuideLines guides(shape, summary.windows);
  guides.fetch(outlines, decode_times);

  Writer writer;
  for (size_t count = 0; Outline & outline : outlines) {
    outline.guides =
        best_guides({sample_of(outline.fresh), outline.guides}, truth, count++, guides);
    code_outline(writer, shape, outline);
  }
  for (size_t count = 0; count < outlines.size(); ++count) {
    CountCoder coder(writer, shape, summary.counts.windows, count, ranks);
    for (size_t window = 0; window < shape.windows.size(); ++window) {
      if (!outlines[count].fresh[window]) {
        coder.code_resting(window, truth.values(window, count));
        continue;
      }
      const TrueLine line = truth.line(window, count);
      coder.code_fresh(window, truth.values(window, count),
                       guides.hint(window, outlines[count].guides, ranks.count),
                       [&](const Forecast::Terms& terms) { return fit_forecast(line, terms); });
    }
  }
  return std::move(writer).finish();
}

}  // namespace laggard::codec
