// Numbers a process's regions, and writes the table that layout.h describes into memory that the
// caller owns. Any thread may look names up at any time; one at a time may add them.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>

#include "recorder/library/layout.h"

namespace laggard {

// Only spares most comparisons of names, so the simplest hash will do.
uint32_t hash_of_name(std::string_view name);

class RegionTable {
 public:
  constexpr RegionTable(std::span<RegionEntry> entries, std::span<char> bytes,
                        std::atomic<uint32_t>* used_bytes)
      : entries_(entries), bytes_(bytes), used_bytes_(used_bytes) {}

  uint32_t size() const { return size_.load(std::memory_order_acquire); }
  bool has(int region) const { return static_cast<uint32_t>(region) < size(); }

  // Both return the region's number, or a failure from laggard.h.
  int find(const char* name) const;
  // It adds none if there are `most` already.
  int find_or_add(const char* name, int kind, uint32_t most = kMaxProcessRegions);

  RegionKind kind_of(uint32_t region) const { return header_of(region).kind; }
  std::string_view name_of(uint32_t region) const;

  // Gives this empty table the regions of `other` under the same numbers, as far as they fit.
  void copy_from(const RegionTable& other);

 private:
  RegionHeader header_of(uint32_t region) const;
  int append(std::string_view name, RegionKind kind);

  std::atomic<uint32_t> size_ = 0;
  std::span<RegionEntry> entries_;
  std::span<char> bytes_;
  std::atomic<uint32_t>* used_bytes_;
};

}  // namespace laggard
