// Numbers a process's regions and counts, and writes the table that layout.h describes into memory
// that the caller owns. Any thread may look names up at any time; one at a time may add them.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>

#include "recorder/library/layout.h"
#include "recorder/library/warm_up.h"

namespace laggard {

// Only spares most comparisons of names, so the simplest hash will do.
uint32_t hash_of_name(std::string_view name);

class RegionTable {
 public:
  // It marks each count in `accounts`, unless that is null.
  constexpr RegionTable(std::span<RegionEntry> entries, std::span<char> bytes,
                        std::atomic<uint32_t>* used_bytes, Account* accounts)
      : entries_(entries),
        bytes_(bytes.data()),
        room_bytes_(bytes.size()),
        used_bytes_(used_bytes),
        accounts_(accounts) {}

  uint32_t size() const { return size_.load(std::memory_order_acquire); }
  bool has(int region) const { return static_cast<uint32_t>(region) < size(); }

  // These return the number, or a failure from laggard.h. A count may have the name of a region.
  int find(const char* name, bool is_count) const;
  // They add none if there are `most` regions, or counts, already.
  int find_or_add(const char* name, int kind, uint32_t most = kMaxRegions);
  int find_or_add_count(const char* name, uint32_t most = kMaxCounts);
  // Adds what naming one of the first regions needs.
  void list(Places& places) const;

  RegionKind kind_of(uint32_t region) const { return header_of(region).kind; }
  std::string_view name_of(uint32_t region) const;

  // The memory for names.
  std::span<char> room() const { return {bytes_, room_bytes_}; }
  void widen_room(size_t bytes) { room_bytes_ = bytes; }

  // Gives this empty table the regions of `other` under the same numbers, as far as they fit.
  void copy_from(const RegionTable& other);

 private:
  RegionHeader header_of(uint32_t region) const;
  int append(std::string_view name, RegionKind kind);

  std::atomic<uint32_t> size_ = 0;
  uint32_t counts_ = 0;
  std::span<RegionEntry> entries_;
  char* bytes_;
  size_t room_bytes_;
  std::atomic<uint32_t>* used_bytes_;
  Account* accounts_;
};

}  // namespace laggard
