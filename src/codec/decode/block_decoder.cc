#include "codec/codec.h"
#include "codec/decode/frozen/coarse_band.h"
#include "codec/decode/v1/tile.h"
#include "codec/decode/v2/modes.h"
#include "codec/lanes.h"
#include "codec/plain_floats.h"

namespace laggard::codec {
namespace {

void read_values(const Tile& tile, std::string_view stored, Output&& out) {
  if (out.complete() || out.ranks().count == 0) return;
  (tile.shape.codec_version == 1 ? read_values_v1 : read_values_v2)(tile, stored, out);
}

// Of a line's largest value: what rounding to floats can add to a mean's error.
constexpr float kFloatError = 0x1p-14F;

}  // namespace

struct BlockDecoder::State {
  State(BlockShape block_shape, Tallies block_tallies, std::span<const std::string> inner)
      : shape(std::move(block_shape)),
        tallies(std::move(block_tallies)),
        frame(shape, tallies),
        bands(unlift_tree(frame, shape.tiling, inner)) {}

  Tile tile(uint32_t index) const {
    if (index >= shape.tiling.tiles()) throw Error("the block has no tile {}", index);
    return {shape, tallies, frame, shape.tiling.ranks_of({0, index}),
            tile_means(frame, bands, index)};
  }
  Overview overview(size_t region) const;

  BlockShape shape;
  Tallies tallies;
  Frame frame;
  Bands bands;
};

// The coarse band holds values capped at tenth place; the lists give back what was cut off.
Overview BlockDecoder::State::overview(size_t region) const {
  const PlainFloats floats;
  Overview view;
  for (uint32_t tile = 0; tile < shape.tiling.tiles(); ++tile) {
    const auto groups = groups_of(frame, shape.tiling.ranks_of({0, tile}), region);
    view.groups.insert(view.groups.end(), groups.begin(), groups.end());
  }
  view.mean_ns.reserve(frame.windows() * view.groups.size());
  for (size_t window = 0; window < frame.windows(); ++window) {
    const size_t first = view.mean_ns.size();
    for (const int32_t coefficient : bands[region].window(window)) {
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
    view.error_ns = std::max(view.error_ns, slack_ns + kFloatError * tally.max_ns());
  }
  return view;
}

BlockDecoder::BlockDecoder(BlockShape shape, Tallies tallies, std::span<const std::string> inner) {
  const PlainFloats floats;
  state_ = std::make_unique<State>(std::move(shape), std::move(tallies), inner);
}

BlockDecoder::~BlockDecoder() = default;

void BlockDecoder::decode_tile(uint32_t index, std::string_view stored, Grid& windows) const {
  const PlainFloats floats;
  const Tile tile = state_->tile(index);
  windows.reshape(tile.frame.windows(), tile.frame.regions(), tile.ranks);
  read_values(tile, stored, Output(windows));
}

void BlockDecoder::decode_lines(uint32_t index, std::string_view stored, TilePart part,
                                const TakeLine& take) const {
  const PlainFloats floats;
  const Tile tile = state_->tile(index);
  read_values(tile, stored, Output(tile, part, take));
}

void BlockDecoder::decode_levels(uint32_t index, std::string_view stored, Grid& levels) const {
  const PlainFloats floats;
  const Tile tile = state_->tile(index);
  if (tile.frame.windows() == 0) throw Error("the block has no windows");
  levels.reshape(1, tile.frame.regions(), tile.ranks);
  (tile.shape.codec_version == 1 ? read_sums_v1 : read_sums_v2)(tile, stored, levels);
  const double steps = tile.shape.saved_steps();
  for (size_t region = 0; region < levels.regions(); ++region) {
    const std::span level = levels.line(0, region);
    for_lanes(level.size(), [=](size_t i) { level[i] = static_cast<int64_t>(level[i] / steps); });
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
