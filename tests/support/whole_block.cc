#include "support/whole_block.h"

#include <fmt/format.h>

#include <utility>

namespace laggard::codec {

Summary summarize_block(const BlockShape& shape, std::span<const Grid> tiles) {
  Summary summary = summarize_tile(shape, tiles[0]);
  for (const Grid& tile : tiles.subspan(1)) {
    merge_summary(shape, summary, summarize_tile(shape, tile));
  }
  return summary;
}

Sections encode_block(const BlockShape& shape, const Tallies& tallies, std::span<const Grid> tiles,
                      std::optional<Mode> mode, std::span<const Trial> trials) {
  Sections sections;
  std::vector<std::string> coarse;
  for (const Grid& tile : tiles) {
    const Trial last = trials.empty() ? Trial{} : trials[coarse.size()];
    Coded coded =
        mode ? encode_tile(shape, tallies, tile, *mode) : encode_tile(shape, tallies, tile, last);
    sections.trials.push_back(coded.trial);
    sections.tiles.push_back(std::move(coded.stored));
    coarse.push_back(std::move(coded.coarse));
  }
  for (uint32_t level = 1; level <= shape.tiling.top().level; ++level) {
    const std::vector<std::string> below = std::exchange(coarse, {});
    for (TreeNode node{level, 0}; shape.tiling.has(node); ++node.index) {
      const auto children = shape.tiling.children(node);
      Coded coded = encode_inner(shape, tallies, node,
                                 std::span(below).subspan(children[0].index, children.size()));
      sections.inner.push_back(std::move(coded.stored));
      coarse.push_back(std::move(coded.coarse));
    }
  }
  return sections;
}

std::string find_broken_promise(const BlockShape& shape, const Tallies& tallies, const Grid& truth,
                                const Grid& decoded) {
  const RankRange ranks = truth.ranks();
  for (size_t window = 0; window < truth.windows(); ++window) {
    int64_t window_max = 0;
    for (size_t region = 0; region < truth.regions(); ++region) {
      window_max = std::max(window_max, tallies.at(window, region).max_ns());
    }
    for (size_t region = 0; region < truth.regions(); ++region) {
      const Tally& tally = tallies.at(window, region);
      const int64_t tolerance = shape.bounds.tolerance(region, window_max, tally.max_ns());
      const int64_t tenth = tally.slowest().back().ns;
      const auto want = truth.line(window, region);
      const auto got = decoded.line(window, region);
      const auto broken = [&](size_t i) {
        return fmt::format("window {}, region {}, rank {}: {} ns came back as {} (tolerance {})",
                           window, region, ranks.first + i, want[i], got[i], tolerance);
      };
      for (size_t i = 0; i < ranks.count; ++i) {
        const bool outranks = got[i] > tenth && got[i] != want[i];
        if (std::abs(got[i] - want[i]) > tolerance || got[i] < 0 || outranks) return broken(i);
      }
      for (const auto [rank, ns] : tally.slowest()) {
        if (ranks.contains(rank) && got[rank - ranks.first] != ns) {
          return broken(rank - ranks.first);
        }
      }
    }
  }
  return "";
}

}  // namespace laggard::codec
