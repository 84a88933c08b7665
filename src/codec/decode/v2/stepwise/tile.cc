#include "codec/decode/v2/stepwise/tile.h"

#include "codec/decode/v2/levels.h"
#include "codec/decode/v2/stepwise/line_coder.h"
#include "codec/decode/v2/stepwise/small_values.h"
#include "model/prefetch.h"

namespace laggard::codec {
namespace {

using Length = uint32_t;  // Of the channel's bytes, which come before those of the sides.

LevelCoder code_levels(const Tile& tile, const Scales& scales, Channel& channel,
                       StepwiseChoices& choices) {
  LevelCoder levels(tile, scales, channel);
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    if (tile.frame.region(region).live_windows.empty()) continue;
    ConstLine pattern;
    LevelPlan plan = choices.level_plan(region, levels, pattern);
    levels.code(region, std::move(plan), pattern);
  }
  return levels;
}

MakeLineCoder* line_coder_maker() {
#ifdef __x86_64__
  if (instruction_set == InstructionSet::kAvx512) return avx512::make_line_coder;
  if (instruction_set == InstructionSet::kAvx2) return avx2::make_line_coder;
#endif
  return baseline::make_line_coder;
}

// A wait follows from the work around it, so waits come last.
std::vector<size_t> order_of_regions(const BlockShape& shape) {
  std::vector<size_t> order;
  for (const RegionKind kind : {RegionKind::kWork, RegionKind::kWait}) {
    for (size_t region = 0; region < shape.regions.size(); ++region) {
      if (shape.regions[region].kind == kind) order.push_back(region);
    }
  }
  return order;
}

// What the same region will start from in the next window, and where this line goes.
void prefetch_for(const Tile& tile, size_t window, size_t region, Output* out) {
  const size_t next = std::min(window + 1, tile.frame.windows() - 1);
  prefetch(std::span(&tile.tallies.at(next, region), 1));
  prefetch(std::span(&tile.frame.line(next, region), 1));
  if (out && out->wants(window, region)) prefetch(out->line(window, region));
}

// Returns a writer's sides.
std::string code_tile(const Tile& tile, Channel& channel, std::string_view sides,
                      StepwiseChoices& choices, Output* out) {
  const Scales scales(tile.shape, tile.frame);
  const LevelCoder levels = code_levels(tile, scales, channel, choices);
  const auto lines = line_coder_maker()(tile, scales, levels, channel, sides);
  SmallValueCoder small_values(tile, channel, choices);
  const std::vector<size_t> order = order_of_regions(tile.shape);
  for (size_t window = 0; window < tile.frame.windows(); ++window) {
    for (const size_t region : order) {
      prefetch_for(tile, window, region, out);
      const Line middles = lines->code(window, region, choices.truth(window, region));
      small_values.code(window, region, middles, out);
      if (is_complete(out)) return {};
    }
  }
  return lines->finish();
}

std::pair<std::string_view, std::string_view> split(std::string_view stored) {
  Length length = 0;
  if (stored.size() < sizeof length) malformed("a section is cut short");
  std::memcpy(&length, stored.data(), sizeof length);
  stored.remove_prefix(sizeof length);
  if (length > stored.size()) malformed("a section is cut short");
  return {stored.substr(0, length), stored.substr(length)};
}

}  // namespace

std::string write_stepwise(const Tile& tile, StepwiseChoices& choices) {
  Channel channel;
  const std::string sides = code_tile(tile, channel, {}, choices, nullptr);
  const std::string numbers = std::move(channel).finish_writing();
  const auto length = static_cast<Length>(numbers.size());
  return std::string(reinterpret_cast<const char*>(&length), sizeof length) + numbers + sides;
}

void read_stepwise(const Tile& tile, std::string_view stored, Output& out) {
  const auto [numbers, sides] = split(stored);
  Channel channel(numbers);
  StepwiseChoices none;
  code_tile(tile, channel, sides, none, &out);
  if (!out.complete()) channel.finish_reading();
}

void read_stepwise_levels(const Tile& tile, std::string_view stored, Grid& sums) {
  Channel channel(split(stored).first);
  StepwiseChoices none;
  const Scales scales(tile.shape, tile.frame);
  const LevelCoder levels = code_levels(tile, scales, channel, none);
  std::vector<float> capped(tile.ranks.count);
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    const LevelFrame level = levels.frame(region);
    const ConstLine pattern = levels.pattern(region);
    const ConstLine presence = levels.presence(region);
    fill(capped,
         [=](size_t i) { return (level.mean_ns + level.scale_ns * pattern[i]) * presence[i]; });
    write_level(tile, region, capped, level.ceiling_ns, sums.line(0, region));
  }
}

}  // namespace laggard::codec
