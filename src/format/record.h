// A record is one entry of a run's log: a fixed header, a manifest and a body. The same bytes lie
// on the stores and, one record after another, in a .lag file. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace laggard::format {

inline constexpr std::string_view kRecordMagic = "LAGREC";
// The version that is written. Every earlier one is read.
inline constexpr uint8_t kFormatVersion = 5;
// From this one on, a block says who lived in it: see roll.h.
inline constexpr uint8_t kFirstVersionWithRoll = 4;

inline bool is_known_version(uint8_t version) { return version >= 1 && version <= kFormatVersion; }

uint64_t checksum(std::string_view bytes);

// Little-endian, stored as it is declared.
struct RecordHeader {
  char magic[6];  // "LAGREC"
  uint8_t version;
  uint8_t last;  // 1 on the record that ends the run.
  uint64_t index;
  uint32_t manifest_bytes;
  uint32_t body_bytes;
  uint64_t manifest_checksum;
  uint64_t body_checksum;
  uint64_t previous;  // The `self` of the record before, or zero: the hash chain.
  uint64_t self;      // The checksum of the fields above.

  size_t record_bytes() const { return sizeof(RecordHeader) + size_t{manifest_bytes} + body_bytes; }
};
static_assert(sizeof(RecordHeader) == 56);

// `previous` is empty for a run's first record.
std::string make_record(const std::optional<RecordHeader>& previous, std::string_view manifest,
                        std::string_view body, bool last);
// The part of that record before its body.
std::string make_record_head(const std::optional<RecordHeader>& previous, std::string_view manifest,
                             std::string_view body, bool last);

// Empty unless `bytes` starts with a header whose magic and own checksum are right.
std::optional<RecordHeader> read_header(std::string_view bytes);
// Whether `bytes` is exactly one record with all its checksums right.
bool is_intact(std::string_view bytes);

// A record without its body.
struct RecordHead {
  RecordHeader header{};
  std::string manifest;
};

}  // namespace laggard::format
