#include "codec/encode/lifting.h"

#include <cmath>

#include "model/check.h"

namespace laggard::codec {
namespace {

// Of the slack, which leaves room for the rounding of floats.
constexpr double kUsedSlack = 0.9;

// The integer Haar transform in place: line[0] ends as the mean, and the rest as details.
void lift(std::span<int32_t> line) {
  for (size_t gap = 1; gap < line.size(); gap *= 2) {
    for (size_t i = 0; i + gap < line.size(); i += 2 * gap) {
      line[i + gap] = within(int64_t{line[i + gap]} - line[i], kMaxDetail);
      line[i] += line[i + gap] / 2;
    }
  }
}

std::string write_bands(const Frame& frame, size_t skipped, Bands& bands) {
  Channel channel;
  code_bands(channel, frame, skipped, bands);
  return std::move(channel).finish_writing();
}

}  // namespace

// A coefficient holds its value while that is close enough, so noise does not make it flicker.
Band quantize_means(const Frame& frame, size_t region, size_t width,
                    std::span<const float> means_ns) {
  LAGGARD_CHECK(means_ns.size() == frame.windows() * width);
  Band band{width, std::vector<int32_t>(frame.windows() * width)};
  const auto step_ns = static_cast<double>(frame.region(region).coarse_step_ns);
  std::vector<int32_t> held(width);
  for (const size_t window : frame.region(region).live_windows) {
    const double slack =
        std::max(1.0, frame.coarse_slack_ns(window, region) / step_ns) * kUsedSlack;
    const auto mean_ns = static_cast<double>(frame.line(window, region).mean_ns);
    for (size_t i = 0; i < width; ++i) {
      const double wanted = (means_ns[window * width + i] - mean_ns) / step_ns;
      if (std::abs(wanted - held[i]) <= slack) continue;
      held[i] =
          static_cast<int32_t>(std::clamp(std::llround(wanted), -1LL * kMaxMean, 1LL * kMaxMean));
    }
    std::ranges::copy(held, band.window(window).begin());
  }
  return band;
}

std::string pack_bands(const Frame& frame, Bands bands) { return write_bands(frame, 0, bands); }

Coded lift_children(const Frame& frame, const Tiling& tiling, TreeNode node,
                    std::span<const std::string> children) {
  const std::vector<TreeNode> nodes = tiling.children(node);
  if (nodes.empty() || nodes.size() != children.size()) malformed("a node lacks a child");
  Bands bands = bands_for(frame, tiling, nodes);
  std::vector<size_t> columns(bands.size());
  for (size_t i = 0; i < nodes.size(); ++i) {
    Bands child = bands_for(frame, tiling, {&nodes[i], 1});
    read_bands(frame, children[i], 0, child);
    append_columns(frame, child, bands, columns);
  }
  Bands means = bands_for(frame, tiling, {&node, 1});
  for (size_t region = 0; region < bands.size(); ++region) {
    for (size_t window = 0; window < frame.windows(); ++window) {
      lift(bands[region].window(window));
      means[region].values[window] = bands[region].window(window)[0];
    }
  }
  if (node == tiling.top()) return {write_bands(frame, 0, bands), ""};
  return {write_bands(frame, 1, bands), write_bands(frame, 0, means)};
}

}  // namespace laggard::codec
