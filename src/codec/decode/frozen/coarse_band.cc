#include "codec/decode/frozen/coarse_band.h"

#include <cmath>

namespace laggard::codec {
namespace {

// Sizes of recent changes are averaged in eighths, over about eight, and cut off here.
constexpr int64_t kLargestRecentChange = 64;
constexpr int kRecentLevels = 7;

void unlift(std::span<int32_t> line) {
  for (size_t gap = std::bit_ceil(line.size()) / 2; gap > 0; gap /= 2) {
    for (size_t i = 0; i + gap < line.size(); i += 2 * gap) {
      line[i] = within(int64_t{line[i]} - line[i + gap] / 2, kMaxMean);
      line[i + gap] = within(int64_t{line[i + gap]} + line[i], kMaxMean);
    }
  }
}

// Codes each line as its change since the region's last live window. Most lines have none, and a
// regrid changes every region at once, so the region before is the context.
class BandCoder {
 public:
  BandCoder(Channel& channel, const Frame& frame) : channel_(channel), frame_(frame) {}

  void code(Bands& bands, size_t skipped) {
    for (size_t region = 0; region < bands.size(); ++region) {
      Band& band = bands[region];
      if (band.width <= skipped) continue;
      const std::vector<int32_t> zeros(band.width);
      std::span<const int32_t> before = zeros;
      above_.resize(frame_.windows() * band.width);
      bool changed = true;
      for (const size_t window : frame_.region(region).live_windows) {
        const auto line = band.window(window).subspan(skipped);
        before = before.last(line.size());
        changed = channel_.bit(changed_[changed][busy_[window]], !std::ranges::equal(line, before));
        const auto above = std::span(above_).subspan(window * band.width, line.size());
        if (changed) {
          busy_[window] = code_line(line, before, above, region == frame_.total_work());
        } else {
          busy_[window] = 0;
          std::ranges::copy(before, line.begin());
          std::ranges::fill(above, 0);
        }
        before = line;
      }
    }
  }

 private:
  // Returns 2 if much of the line changed, else 1.
  uint8_t code_line(std::span<int32_t> line, std::span<const int32_t> before,
                    std::span<int8_t> above, bool total) {
    uint32_t recent = 8;
    size_t changes = 0;
    for (size_t i = 0; i < line.size(); ++i) {
      const int hint = total ? 0 : above[i];
      const int level = std::min<int>(std::bit_width(recent / 4), kRecentLevels - 1);
      auto& model = change_[total ? 3 : std::min(std::abs(hint), 2)][level];
      const int64_t wanted = int64_t{line[i]} - before[i];
      auto change = static_cast<int64_t>(channel_.number(model, std::abs(wanted), 2 * kMaxDetail));
      recent += std::min<int64_t>(change, kLargestRecentChange) * 8 - (recent + 7) / 8;
      if (change != 0 && channel_.bit(negative_[std::clamp(hint, -2, 2) + 2], wanted < 0)) {
        change = -change;
      }
      line[i] = within(before[i] + change, kMaxDetail);
      above[i] = static_cast<int8_t>(std::clamp<int64_t>(change, -2, 2));
      changes += change != 0;
    }
    return changes * 4 > line.size() ? 2 : 1;
  }

  Channel& channel_;
  const Frame& frame_;
  std::array<uint8_t, kMaxBlockWindows> busy_{};
  std::vector<int8_t> above_;
  Flag changed_[2][3];
  NumberModel change_[4][kRecentLevels];
  Flag negative_[5];
};

size_t coefficients_of(const Frame& frame, const Tiling& tiling, TreeNode node, size_t region) {
  if (node.level > 0 || region != frame.total_work()) return 1;
  return (tiling.ranks_of(node).count + kGroupRanks - 1) / kGroupRanks;
}

std::vector<TreeNode> level_of(const Tiling& tiling, uint32_t level) {
  std::vector<TreeNode> nodes(tiling.nodes_at(level));
  for (uint32_t i = 0; i < nodes.size(); ++i) nodes[i] = {level, i};
  return nodes;
}

}  // namespace

int32_t within(int64_t value, int64_t limit) {
  if (std::abs(value) > limit) malformed("a coarse coefficient is out of range");
  return static_cast<int32_t>(value);
}

Bands bands_for(const Frame& frame, const Tiling& tiling, std::span<const TreeNode> nodes) {
  Bands bands(frame.regions() + 1);
  for (size_t region = 0; region < bands.size(); ++region) {
    for (const TreeNode node : nodes)
      bands[region].width += coefficients_of(frame, tiling, node, region);
    bands[region].values.resize(frame.windows() * bands[region].width);
  }
  return bands;
}

void append_columns(const Frame& frame, const Bands& part, Bands& whole,
                    std::vector<size_t>& columns) {
  for (size_t region = 0; region < part.size(); ++region) {
    for (size_t window = 0; window < frame.windows(); ++window) {
      std::ranges::copy(part[region].window(window),
                        &whole[region].window(window)[columns[region]]);
    }
    columns[region] += part[region].width;
  }
}

void code_bands(Channel& channel, const Frame& frame, size_t skipped, Bands& bands) {
  BandCoder(channel, frame).code(bands, skipped);
}

void read_bands(const Frame& frame, std::string_view bytes, size_t skipped, Bands& bands) {
  Channel channel(bytes);
  code_bands(channel, frame, skipped, bands);
  channel.finish_reading();
}

std::vector<RankRange> groups_of(const Frame& frame, RankRange tile, size_t region) {
  if (region != frame.total_work()) return {tile};
  std::vector<RankRange> groups;
  for (uint32_t first = tile.first; first < tile.end(); first += kGroupRanks) {
    groups.push_back({first, std::min(kGroupRanks, tile.end() - first)});
  }
  return groups;
}

int64_t mean_of(const Frame& frame, size_t window, size_t region, int32_t coefficient) {
  const LineFacts& line = frame.line(window, region);
  const __int128 offset_ns = __int128{coefficient} * frame.region(region).coarse_step_ns;
  return static_cast<int64_t>(std::clamp<__int128>(line.mean_ns + offset_ns, 0, line.ceiling_ns));
}

std::vector<float> tile_means(const Frame& frame, const Bands& bands, size_t column) {
  std::vector<float> means_ns;
  means_ns.reserve(frame.regions() * frame.windows());
  for (size_t region = 0; region < frame.regions(); ++region) {
    for (size_t window = 0; window < frame.windows(); ++window) {
      means_ns.push_back(mean_of(frame, window, region, bands[region].window(window)[column]));
    }
  }
  return means_ns;
}

Bands unlift_tree(const Frame& frame, const Tiling& tiling, std::span<const std::string> inner) {
  const uint32_t top = tiling.top().level;
  Bands means;
  for (uint32_t level = top; level > 0; --level) {
    const std::vector<TreeNode> nodes = level_of(tiling, level);
    if (inner.size() < nodes.size()) malformed("an inner section is missing");
    const auto sections = inner.last(nodes.size());
    inner = inner.first(inner.size() - nodes.size());
    Bands below = bands_for(frame, tiling, level_of(tiling, level - 1));
    std::vector<size_t> columns(below.size());
    for (const TreeNode node : nodes) {
      Bands bands = bands_for(frame, tiling, tiling.children(node));
      read_bands(frame, sections[node.index], level == top ? 0 : 1, bands);
      for (size_t region = 0; region < bands.size(); ++region) {
        for (const size_t window : frame.region(region).live_windows) {
          if (level != top)
            bands[region].window(window)[0] = means[region].window(window)[node.index];
          unlift(bands[region].window(window));
        }
      }
      append_columns(frame, bands, below, columns);
    }
    means = std::move(below);
  }
  if (!inner.empty()) malformed("there are too many inner sections");
  return means;
}

}  // namespace laggard::codec
