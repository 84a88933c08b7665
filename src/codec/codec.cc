#include "codec/codec.h"

#include "codec/channel.h"
#include "codec/coarse_band.h"
#include "codec/frame.h"
#include "codec/tile.h"
#include "codec/tile_source.h"

namespace laggard::codec {
namespace {

// The means that a reader gets for the tile whose coefficients are in `column`.
std::vector<float> tile_means(const Frame& frame, const Bands& bands, size_t column) {
  std::vector<float> means_ns;
  means_ns.reserve(frame.regions() * frame.windows());
  for (size_t region = 0; region < frame.regions(); ++region) {
    for (size_t window = 0; window < frame.windows(); ++window) {
      means_ns.push_back(mean_of(frame, window, region, bands[region].row(window)[column]));
    }
  }
  return means_ns;
}

}  // namespace

Coded encode_tile(const BlockShape& shape, const Tallies& tallies, const Grid& windows) {
  const Frame frame(shape, tallies);
  thread_local TileSource source;
  Bands bands = source.load(shape, frame, windows);
  const Tile tile{shape, tallies, frame, windows.ranks(), tile_means(frame, bands, 0)};
  return {write_tile(tile, source), pack_bands(frame, std::move(bands))};
}

Coded encode_inner(const BlockShape& shape, const Tallies& tallies, TreeNode node,
                   std::span<const std::string> children_coarse) {
  return lift_children(Frame(shape, tallies), shape.tiling, node, children_coarse);
}

struct BlockDecoder::State {
  State(BlockShape block_shape, Tallies block_tallies, std::span<const std::string> inner)
      : shape(std::move(block_shape)),
        tallies(std::move(block_tallies)),
        frame(shape, tallies),
        bands(unlift_tree(frame, shape.tiling, inner)) {}

  Overview overview(size_t region) const;

  BlockShape shape;
  Tallies tallies;
  Frame frame;
  Bands bands;
};

// The coarse band holds values capped at tenth place; the lists give back what was cut off.
Overview BlockDecoder::State::overview(size_t region) const {
  Overview view;
  for (uint32_t tile = 0; tile < shape.tiling.tiles(); ++tile) {
    const auto groups = groups_of(frame, shape.tiling.ranks_of({0, tile}), region);
    view.groups.insert(view.groups.end(), groups.begin(), groups.end());
  }
  view.mean_ns.reserve(frame.windows() * view.groups.size());
  for (size_t window = 0; window < frame.windows(); ++window) {
    const size_t first = view.mean_ns.size();
    for (const int32_t coefficient : bands[region].row(window)) {
      view.mean_ns.push_back(mean_of(frame, window, region, coefficient));
    }
    const Tally& tally = tallies.at(window, region);
    for (const RankValue& entry : tally.slowest()) {
      const auto group = std::ranges::upper_bound(view.groups, entry.rank, {}, &RankRange::end);
      view.mean_ns[first + (group - view.groups.begin())] +=
          static_cast<float>(entry.ns - frame.line(window, region).ceiling_ns) / group->count;
    }
    const int64_t slack_ns =
        std::max(frame.coarse_slack_ns(window, region), frame.region(region).coarse_step_ns);
    view.error_ns = std::max(view.error_ns, slack_ns + 0x1p-14F * tally.max_ns());
  }
  return view;
}

BlockDecoder::BlockDecoder(BlockShape shape, Tallies tallies, std::span<const std::string> inner)
    : state_(std::make_unique<State>(std::move(shape), std::move(tallies), inner)) {}

BlockDecoder::~BlockDecoder() = default;

void BlockDecoder::decode_tile(uint32_t tile, std::string_view stored, Grid& windows) const {
  const State& state = *state_;
  if (tile >= state.shape.tiling.tiles()) throw Error("the block has no tile {}", tile);
  const RankRange ranks = state.shape.tiling.ranks_of({0, tile});
  windows.reshape(state.frame.windows(), state.frame.regions(), ranks);
  const auto means_ns = tile_means(state.frame, state.bands, tile);
  read_tile({state.shape, state.tallies, state.frame, ranks, means_ns}, stored, windows);
}

void BlockDecoder::decode_levels(uint32_t tile, std::string_view stored, Grid& levels) const {
  thread_local Grid windows;
  decode_tile(tile, stored, windows);
  levels.reshape(1, windows.regions(), windows.ranks());
  const auto steps = static_cast<int64_t>(std::max<size_t>(state_->shape.saved_steps(), 1));
  for (size_t region = 0; region < windows.regions(); ++region) {
    const std::span level = levels.line(0, region);
    std::ranges::fill(level, 0);
    for (size_t window = 0; window < windows.windows(); ++window) {
      for_lanes(level.size(),
                [=, line = windows.line(window, region)](size_t i) { level[i] += line[i]; });
    }
    for (int64_t& ns : level) ns /= steps;
  }
}

Overview BlockDecoder::overview(size_t region) const {
  if (region >= state_->frame.regions()) throw Error("the block has no region {}", region);
  return state_->overview(region);
}

Overview BlockDecoder::total_work_overview() const {
  return state_->overview(state_->frame.total_work());
}

}  // namespace laggard::codec
