// Each region is a byte for its kind and nature, and then its name. If that byte has kHasPlace, its
// parent and its source follow. With kIsSampled, four bytes of its error in milliseconds come last.
// Each text has its length in one byte before it.
#include "model/packed_regions.h"

#include "model/limits.h"

namespace laggard {
namespace {

constexpr uint8_t kIsWait = 1;
constexpr uint8_t kHasPlace = 2;
constexpr int kNatureShift = 2;
constexpr uint8_t kIsSampled = 64;
constexpr uint8_t kAtTop = 128;
constexpr uint8_t kCount = 15 << kNatureShift;  // In place of all those. No nature has that number.

void put_text(std::string& bytes, std::string_view text) {
  text = text.substr(0, kMaxRegionNameBytes);
  bytes += static_cast<char>(text.size());
  bytes += text;
}

bool take_text(std::string_view& bytes, std::string& text) {
  if (bytes.empty() || bytes.size() <= static_cast<uint8_t>(bytes[0])) return false;
  text = bytes.substr(1, static_cast<uint8_t>(bytes[0]));
  bytes.remove_prefix(1 + text.size());
  return true;
}

}  // namespace

std::string pack_regions(std::span<const Region> regions) {
  std::string bytes;
  for (const Region& region : regions) {
    if (region.is_count()) {
      bytes += static_cast<char>(kCount);
      put_text(bytes, region.name);
      continue;
    }
    const bool has_place = !region.parent.empty() || !region.source.empty();
    bytes += static_cast<char>((region.kind == RegionKind::kWait ? kIsWait : 0) |
                               (has_place ? kHasPlace : 0) | (region.at_top ? kAtTop : 0) |
                               (region.is_sampled() ? kIsSampled : 0) |
                               static_cast<int>(region.nature) << kNatureShift);
    put_text(bytes, region.name);
    if (has_place) {
      put_text(bytes, region.parent);
      put_text(bytes, region.source);
    }
    if (const uint32_t ms = region.sampling_error_ms(); ms != 0)
      bytes.append(reinterpret_cast<const char*>(&ms), sizeof ms);
  }
  return bytes;
}

std::vector<Region> unpack_regions(std::string_view bytes) {
  std::vector<Region> regions;
  while (!bytes.empty() && regions.size() < kMaxRowValues) {
    const auto flags = static_cast<uint8_t>(bytes[0]);
    bytes.remove_prefix(1);
    Region region;
    region.kind = (flags & kIsWait) != 0 ? RegionKind::kWait : RegionKind::kWork;
    if (flags == kCount) region.kind = RegionKind::kCount;
    region.nature = nature_numbered((flags & ~(kAtTop | kIsSampled)) >> kNatureShift);
    region.at_top = (flags & kAtTop) != 0;
    if (!take_text(bytes, region.name)) break;
    if ((flags & kHasPlace) != 0 &&
        !(take_text(bytes, region.parent) && take_text(bytes, region.source))) {
      break;
    }
    if ((flags & kIsSampled) != 0) {
      uint32_t ms = 0;
      if (bytes.copy(reinterpret_cast<char*>(&ms), sizeof ms) != sizeof ms) break;
      bytes.remove_prefix(sizeof ms);
      region.sampling_error_ns = Region::error_of_ms(ms);
    }
    regions.push_back(std::move(region));
  }
  return regions;
}

}  // namespace laggard
