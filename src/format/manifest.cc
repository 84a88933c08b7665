#include "format/manifest.h"

#include <zstd.h>

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "model/error.h"
#include "model/limits.h"

namespace laggard::format {
namespace {

using Numbers = google::protobuf::RepeatedField<uint32_t>;

constexpr int kZstdLevel = 9;
// A rank's own host name or profile, uncompressed.
constexpr uint64_t kMostBytesPerRank = 1000;
constexpr uint64_t kMostBytesPerRegion = 1000;

// Whether runs of `counts` ranks, each with one of `places` in a list, make up the whole run.
bool covers_ranks(const Numbers& places, const Numbers& counts, uint32_t listed, uint32_t ranks) {
  return places.size() == counts.size() &&
         std::ranges::all_of(places, [&](uint32_t place) { return place < listed; }) &&
         std::accumulate(counts.begin(), counts.end(), uint64_t{0}) == ranks;
}

}  // namespace

std::string compress(const google::protobuf::MessageLite& message) {
  const std::string plain = message.SerializeAsString();
  std::string packed(ZSTD_compressBound(plain.size()), '\0');
  packed.resize(
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), kZstdLevel));
  return packed;
}

bool decompress(std::string_view bytes, uint64_t most_bytes,
                google::protobuf::MessageLite& message) {
  const uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > most_bytes) return false;
  std::string plain(size, '\0');
  return ZSTD_decompress(plain.data(), size, bytes.data(), bytes.size()) == size &&
         message.ParseFromString(plain);
}

Tiling tiling_of(const Header& header) {
  return {header.ranks(), header.tile_ranks(), header.fan_in()};
}

Region to_message(const laggard::Region& region) {
  Region message;
  message.set_name(region.name);
  message.set_wait(region.kind == RegionKind::kWait);
  message.set_parent(region.parent);
  message.set_source(region.source);
  message.set_kind_disputed(region.kind_disputed);
  message.set_nature(static_cast<uint32_t>(region.nature));
  message.set_at_top(region.at_top);
  message.set_sampling_error_ms(region.sampling_error_ms());
  return message;
}

laggard::Region from_message(const Region& message) {
  return {message.name(),          message.wait() ? RegionKind::kWait : RegionKind::kWork,
          message.parent(),        message.source(),
          message.kind_disputed(), nature_numbered(message.nature()),
          message.at_top(),        laggard::Region::error_of_ms(message.sampling_error_ms())};
}

void write_regions(const std::vector<laggard::Region>& regions, Block& block) {
  Regions table;
  for (const laggard::Region& region : regions) *table.add_regions() = to_message(region);
  std::string packed = compress(table);
  if (packed.size() < table.ByteSizeLong()) {
    block.set_packed_regions(std::move(packed));
  } else {
    *block.mutable_regions() = table.regions();
  }
}

SharedRegions read_regions(const Block& block) {
  Regions unpacked;
  const bool packed = !block.packed_regions().empty();
  const bool intact =
      !packed || decompress(block.packed_regions(), kMostBytesPerRegion * kMaxRegions, unpacked);
  const auto& messages = packed ? unpacked.regions() : block.regions();
  if (!intact || messages.size() > int{kMaxRegions}) {
    throw Error("the regions of the block at step {} are invalid", block.first_step());
  }
  std::vector<laggard::Region> regions;
  for (const Region& message : messages) regions.push_back(from_message(message));
  return regions;
}

BlockShape shape_of(const Header& header, const Block& block, uint64_t next_step) {
  return shape_of(header, block, next_step, read_regions(block));
}

BlockShape shape_of(const Header& header, const Block& block, uint64_t next_step,
                    SharedRegions regions) {
  const auto require = [&](bool holds) {
    if (!holds) throw Error("the manifest of the block at step {} is invalid", block.first_step());
  };
  BlockShape shape;
  shape.tiling = tiling_of(header);
  require(shape.tiling.valid());
  shape.regions = std::move(regions);
  require(header.window_error_ppm() <= 1'000'000 && block.region_error_ppm() <= 1'000'000);
  shape.bounds = {header.window_error_ppm(), std::nullopt};
  if (block.region_error_ppm() != 0) shape.bounds.region_ppm = block.region_error_ppm();
  shape.bounds.own_ppm = {block.own_error_ppm().begin(), block.own_error_ppm().end()};
  require(shape.bounds.own_ppm.empty() || shape.bounds.own_ppm.size() == shape.regions.size());
  for (const uint32_t ppm : shape.bounds.own_ppm) {
    require(ppm <= shape.bounds.region_ppm.value_or(1'000'000));
  }
  shape.step_lists = block.step_lists();
  shape.codec_version = std::max(block.codec_version(), 1U);
  require(shape.codec_version <= kCodecVersion);
  shape.step_shifts = block.step_shifts();
  shape.work_steps = block.work_steps();
  shape.step_ppm = block.step_error_ppm();
  require(shape.step_ppm <= 1'000'000);
  shape.folded = block.folded();
  require(!shape.folded || shape.regions.size() > 2);
  shape.counts = {block.counts().begin(), block.counts().end()};
  require(shape.counts.size() <= kMaxBlockCounts);
  for (const std::string& name : shape.counts) require(std::ranges::count(shape.counts, name) == 1);
  const uint64_t most_steps =
      shape.step_lists || shape.step_shifts ? kMaxBlockWindows : kMaxWideBlockSteps;

  uint64_t step = block.first_step();
  const auto width_up_to = [&](uint64_t end) -> uint64_t {
    if (block.window_widths().empty()) return std::min<uint64_t>(block.window_steps(), end - step);
    const int window = static_cast<int>(shape.windows.size());
    return window < block.window_widths_size() ? block.window_widths(window) : 0;
  };
  const auto save_until = [&](uint64_t end) {
    require(step <= end && end <= next_step);
    require(step == end || end - block.first_step() <= most_steps);
    while (step < end) {
      shape.windows.push_back({step, width_up_to(end)});
      require(shape.windows.back().count > 0 && shape.windows.back().end() <= end);
      step = shape.windows.back().end();
    }
  };
  for (const Gap& gap : block.gaps()) {
    save_until(gap.first_step());
    require(gap.steps() > 0 && gap.steps() <= next_step - step);
    step += gap.steps();
  }
  save_until(next_step);
  require(shape.windows.size() <= kMaxBlockWindows &&
          std::cmp_greater_equal(shape.windows.size(), block.window_widths_size()));
  require(!shape.work_steps || (shape.step_lists && shape.widened()));
  return shape;
}

size_t section_of(const Tiling& tiling, TreeNode node, Layer layer) {
  size_t section = layer == Layer::kWindows ? 1 : section_of(tiling, tiling.top()) + 1;
  for (uint32_t level = 0; level < node.level; ++level) section += tiling.nodes_at(level);
  return section + node.index;
}

size_t section_of_counts(const BlockShape& shape, uint32_t tile) {
  return section_of(shape.tiling, shape.tiling.top(), shape.layers().back()) + 1 + tile;
}

size_t section_count(const BlockShape& shape) {
  return section_of_counts(shape, shape.counts.empty() ? 0 : shape.tiling.tiles());
}

void HostList::add(const std::string& name, uint32_t ranks) {
  const auto [place, is_new] = places.emplace(name, places.size());
  if (is_new) placement.add_names(name);
  if (placement.hosts().empty() || *placement.hosts().rbegin() != place->second) {
    placement.add_hosts(place->second);
    placement.add_counts(0);
  }
  *placement.mutable_counts()->rbegin() += ranks;
}

Profiles to_profiles(const std::map<uint32_t, ProfileRun>& runs, uint32_t ranks) {
  Profiles profiles;
  std::map<std::tuple<std::string, uint32_t, uint32_t>, uint32_t> places;
  uint32_t rank = 0;
  for (auto next = runs.begin(); next != runs.end();) {
    const ProfileRun& run = next++->second;
    const auto [place, is_new] =
        places.emplace(std::tuple(run.group, run.threads, run.cores), places.size());
    if (is_new) {
      Profiles::Profile& profile = *profiles.add_profiles();
      profile.set_group(run.group);
      profile.set_threads(run.threads);
      profile.set_cores(run.cores);
    }
    if (profiles.places().empty() || *profiles.places().rbegin() != place->second) {
      profiles.add_places(place->second);
      profiles.add_counts(0);
    }
    const uint32_t end = next == runs.end() ? ranks : next->first;
    *profiles.mutable_counts()->rbegin() += end - std::exchange(rank, end);
  }
  return profiles;
}

std::string compress_placement(const Placement& placement) { return compress(placement); }

Placement decompress_placement(std::string_view bytes, uint32_t ranks) {
  Placement placement;
  if (!decompress(bytes, kMostBytesPerRank * ranks, placement) ||
      !covers_ranks(placement.hosts(), placement.counts(), placement.names_size(), ranks)) {
    throw Error("the list of hosts is invalid");
  }
  return placement;
}

uint32_t ranks_of_placement(std::string_view bytes) {
  Placement placement;
  if (!decompress(bytes, kMostBytesPerRank * kMaxRanks, placement)) return 0;
  return std::accumulate(placement.counts().begin(), placement.counts().end(), 0U);
}

std::string compress_profiles(const Profiles& profiles) { return compress(profiles); }

Profiles decompress_profiles(std::string_view bytes, uint32_t ranks) {
  Profiles profiles;
  if (!decompress(bytes, kMostBytesPerRank * ranks, profiles) ||
      !covers_ranks(profiles.places(), profiles.counts(), profiles.profiles_size(), ranks)) {
    throw Error("the list of processes is invalid");
  }
  return profiles;
}

}  // namespace laggard::format
