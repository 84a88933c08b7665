#include "recorder/ring_names.h"

#include <algorithm>
#include <cstring>

#include "model/packed_regions.h"
#include "recorder/library/region_table.h"

namespace laggard {
namespace {

std::string text_of(const char (&name)[RingLabels::kNameBytes]) {
  return {name, strnlen(name, sizeof name - 1)};
}

}  // namespace

RingNames::RingNames(RingHeader* ring, const RingShape& shape)
    : ring_(ring),
      shape_(shape),
      executable_(text_of(labels_of(ring, shape).executable)),
      group_(text_of(labels_of(ring, shape).group)) {}

void RingNames::refresh() {
  const uint32_t changes = ring_->changes.load(std::memory_order_acquire);
  const uint32_t table_bytes = ring_->table_bytes.load(std::memory_order_acquire);
  if (table_bytes == seen_table_bytes_ && changes == seen_changes_) return;
  seen_table_bytes_ = table_bytes;
  seen_changes_ = changes;

  const RingOffsets offsets(shape_.max_regions);
  const char* table = part_of<char>(ring_, shape_.table_offset);
  const size_t end = std::min(table_bytes, shape_.pieces_offset - shape_.table_offset);
  std::vector<Region> regions = unpack_regions(packed_regions_);
  while (known_table_bytes_ + sizeof(RegionHeader) < end && regions.size() < shape_.max_regions) {
    RegionHeader header{};
    std::memcpy(&header, table + known_table_bytes_, sizeof header);
    const size_t name_at = known_table_bytes_ + sizeof header;
    if (name_at + header.name_bytes > end || header.name_bytes == 0 ||
        header.kind > RegionKind::kUndecided) {
      break;
    }
    std::string name(table + name_at, header.name_bytes);
    if (hash_of_name(name) != part_of<RegionEntry>(ring_, offsets.entries)[regions.size()].hash) {
      break;
    }
    regions.push_back(header.kind == RegionKind::kUndecided ? undecided_region(std::move(name))
                                                            : Region{std::move(name), header.kind});
    has_waits_ |= header.kind == RegionKind::kWait;
    known_table_bytes_ = name_at + header.name_bytes;
  }
  group_ = text_of(labels_of(ring_, shape_).group);
  for (size_t region = 0; region < regions.size(); ++region) {
    const uint16_t noted =
        part_of<Account>(ring_, RingOffsets::kAccounts)[account_of(region)].parent;
    const std::string& name = regions[region].name;
    if (noted != Account::kNotEntered) {
      entered_ |= uint64_t{1} << checksum_of(name.data(), name.size(), 0) % 64;
    }
    const size_t parent = noted - size_t{Account::kFirstParent};
    regions[region].parent = parent < regions.size() ? regions[parent].name : "";
    regions[region].at_top = noted == Account::kNoOneParent;
  }
  regions_ = regions.size();
  packed_regions_ = pack_regions(regions);
}

}  // namespace laggard
