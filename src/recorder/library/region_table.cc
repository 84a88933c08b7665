#include "recorder/library/region_table.h"

#include <cstring>

#include "laggard/laggard.h"
#include "model/limits.h"
#include "recorder/library/places.h"

namespace laggard {
namespace {

// Empty for a name that is missing or too long.
[[gnu::always_inline]] inline std::string_view checked(const char* name) {
  size_t length = 0;
  while (name != nullptr && static_cast<const volatile char&>(name[length]) != '\0') {
    if (++length > kMaxRegionNameBytes) return {};
  }
  return {name, length};
}

}  // namespace

LAGGARD_NAMES uint32_t hash_of_name(std::string_view name) {
  uint32_t hash = 0;
  for (const char letter : name) hash = hash * 33 + static_cast<uint8_t>(letter);
  return hash;
}

[[gnu::noinline]] LAGGARD_NAMES int RegionTable::find(const char* name, bool is_count) const {
  const std::string_view wanted = checked(name);
  const uint32_t hash = hash_of_name(wanted);
  for (uint32_t region = 0, end = size(); region < end; ++region) {
    if (entries_[region].hash == hash && name_of(region) == wanted &&
        (kind_of(region) == RegionKind::kCount) == is_count)
      return static_cast<int>(region);
  }
  return LAGGARD_INVALID;
}

LAGGARD_NAMES int RegionTable::find_or_add(const char* name, int kind, uint32_t most) {
  if (const int known = find(name, /*is_count=*/false); known >= 0) return known;
  const std::string_view text = checked(name);
  if (text.empty() || (kind != LAGGARD_WORK && kind != LAGGARD_WAIT && kind != LAGGARD_UNDECIDED))
    return LAGGARD_INVALID;
  return size() - counts_ < most ? append(text, static_cast<RegionKind>(kind)) : LAGGARD_FULL;
}

int RegionTable::find_or_add_count(const char* name, uint32_t most) {
  if (const int known = find(name, /*is_count=*/true); known >= 0) return known;
  const std::string_view text = checked(name);
  if (text.empty()) return LAGGARD_INVALID;
  return counts_ < most ? append(text, RegionKind::kCount) : LAGGARD_FULL;
}

void RegionTable::list(Places& places) const {
  places.add(bytes_, kPageBytes / 4);
  places.add(entries_.data(), kPageBytes / 4);
}

void RegionTable::copy_from(const RegionTable& other) {
  for (uint32_t region = 0; region < other.size(); ++region) {
    if (append(other.name_of(region), other.kind_of(region)) < 0) return;
  }
}

RegionHeader RegionTable::header_of(uint32_t region) const {
  RegionHeader header{};
  std::memcpy(&header, &bytes_[entries_[region].offset], sizeof header);
  return header;
}

std::string_view RegionTable::name_of(uint32_t region) const {
  return {&bytes_[entries_[region].offset + sizeof(RegionHeader)], header_of(region).name_bytes};
}

[[gnu::noinline]] LAGGARD_NAMES int RegionTable::append(std::string_view name, RegionKind kind) {
  const uint32_t region = size();
  const uint32_t offset = used_bytes_->load(std::memory_order_relaxed);
  const RegionHeader header{kind, static_cast<uint8_t>(name.size())};
  const size_t end = offset + sizeof header + name.size();
  if (region == entries_.size() || end > room_bytes_) return LAGGARD_FULL;

  std::memcpy(&bytes_[offset], &header, sizeof header);
  for (size_t at = 0; at < name.size(); ++at)
    store_in_loop(bytes_[offset + sizeof header + at], name[at]);
  entries_[region] = {hash_of_name(name), offset};
  if (kind == RegionKind::kCount) {
    if (accounts_ != nullptr)
      accounts_[account_of(region)].count_mark = Account::kFirstCountMark + counts_;
    ++counts_;
  }
  // In this order, the agent knows a region before any row can hold it.
  used_bytes_->store(static_cast<uint32_t>(end), std::memory_order_release);
  size_.store(region + 1, std::memory_order_release);
  return static_cast<int>(region);
}

}  // namespace laggard
