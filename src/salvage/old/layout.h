// How releases 1.0 to 1.3 laid a ring out. Version 1 is that of release 1.0's recorder. Kept rows
// hold these bytes, so nothing here may change.
#pragma once

#include <cstddef>
#include <cstdint>

namespace laggard::salvage::old {

inline constexpr uint64_t kVersion1Magic = 0x31474e495247414c;  // "LAGRING1"
inline constexpr uint64_t kVersion2Magic = 0x32474e495247414c;
inline constexpr uint32_t kFinished = 0xf1415ed0;  // In version 1 it is 1.
inline constexpr uint32_t kMostRegions = 512;
inline constexpr uint32_t kLevels = 21;
inline constexpr uint32_t kMostDepth = 63;
inline constexpr int64_t kLongestNs = (int64_t{1} << 47) - 1;

struct IndexEntry {
  uint32_t rank;
  uint32_t ranks;
};

struct Header {
  uint64_t magic;
  uint32_t rank;
  uint32_t ranks;
  uint32_t table_offset;
  uint32_t pieces_offset;
  uint32_t ring_bytes;
  uint16_t max_regions;
  uint16_t patient;
  uint64_t process[3];
  int64_t opened_unix_ns;
  uint64_t steps;  // In version 2, its top 16 bits check the rest.
  uint64_t head;   // Positions count the bytes written before. Pieces spill past the ring's end.
  uint64_t wide_end;
  uint32_t table_bytes;
  uint32_t finished;
  uint64_t released;
  uint64_t tail;
  uint64_t padding[2];
};
static_assert(sizeof(Header) == 128);

// Each is followed by its values, and padding to a multiple of eight bytes.
struct Version1Row {
  uint64_t step;
  int64_t label;
  int64_t end_unix_ns;
  uint16_t regions;
  uint16_t value_bytes;
  uint32_t unbalanced;
};
struct Piece {
  enum Coding : uint8_t { kNarrow, kWide, kSparse };  // The last has the region above bit 48.

  uint32_t checksum;
  uint32_t unbalanced;
  uint64_t step;
  int64_t label;
  int64_t end_unix_ns;
  int64_t begin_ns;
  int64_t end_ns;
  int64_t still_ns;
  uint16_t still_region;
  uint16_t count;
  Coding coding;
  uint8_t lack;
  uint8_t begins_step;
  uint8_t ends_step;
};
static_assert(sizeof(Version1Row) == 32 && sizeof(Piece) == 64);

// Of the piece in progress.
struct Start {
  uint32_t checksum;
  uint32_t tick_level;
  uint64_t position;
  uint64_t step;
  int64_t ns;
  int64_t unix_ns;
  int64_t drift_ns;
  int64_t ticks;
  int64_t deadline_ticks;
  double ns_a_tick;
  int64_t opened_ns;
  uint64_t marked_steps;
  int64_t last_step_end_ns;
  int64_t usual_step_ns;
  int64_t longest_step_ns;
  uint64_t pieces_since_step;
  uint64_t in_haste;
  uint64_t hasty_head;
};

// In version 2 it follows the header. After it come, for each region and then for the time in none,
// the open piece's ticks. Then for each region its added time, its name's hash with its offset, and
// its parent's place plus two: 0 if it was not entered, and 1 if it has no one parent.
struct alignas(64) State {  // NOLINT(clang-analyzer-optin.performance.Padding)
  uint8_t windows;
  uint8_t is_handle;
  uint8_t is_locked;
  uint32_t step_bytes;
  uint32_t first_step_seconds;
  uint64_t clock_identity;
  char executable[64];
  char group[64];
  uint32_t changes;
  uint64_t level_heads[kLevels];
  int64_t base_ns;
  uint32_t base_checksum;
  uint32_t asked_level;
  int64_t drift_ns;
  int64_t alive_ns;

  alignas(64) Start start;
  int64_t last_ticks;
  int64_t added_ns;
  uint32_t depth;
  uint32_t is_adding;
  struct {
    uint16_t region;
    uint8_t lasting;
  } stack[kMostDepth + 1];
};
static_assert(sizeof(State) == 832 && offsetof(State, start) == 384);

}  // namespace laggard::salvage::old
