// A slab is a few hundred rows turned into columns, as they cross the wire and lie in a leaf. So a
// leaf gets a line of its grid by widening one column, and no value takes more bytes than the
// others of its region need. Pure functions, and objects for one thread.
//
//   slab:    uint16 rows, uint16 regions, a column for each Field and then for each region
//   column:  a byte with the sizes of the base (high half) and of an offset (low half), the base,
//            and each row's offset from it
//
// Offsets are split into parts of 8, 4, 2 and 1 bytes, low bits first, and each part of all rows is
// one array. Everything is little-endian.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "model/range.h"

namespace laggard::tree {

// So many rows stay in the first-level cache while their columns are gathered.
inline constexpr uint32_t kSlabRows = 256;

// Those of RowHeader, in the order of their columns.
enum class Field : uint8_t { kRegions, kLack, kLabel, kEndUnixNs, kWallNs, kUnbalanced, kCount };

// Each of `rows` is laid out as in model/row.h, or null if it was dropped. At most kSlabRows.
void append_slab(std::span<const char* const> rows, std::string& data);

// One column of some of a slab's rows. Each span has a place for each of those.
class Column {
 public:
  Column(const char* bytes, uint32_t slab_rows, uint32_t first_row)
      : bytes_(bytes), slab_rows_(slab_rows), first_row_(first_row) {}

  void copy_to(std::span<int64_t> values) const;
  void add_to(std::span<int64_t> sums) const;
  // Whether all values surely lie from zero to `most`, by the column's sizes alone.
  bool is_within(int64_t most) const;
  Column next() const { return {bytes_ + size(), slab_rows_, first_row_}; }

 private:
  friend class Slab;

  size_t base_bytes() const { return static_cast<uint8_t>(*bytes_) >> 4; }
  size_t offset_bytes() const { return *bytes_ & 15; }
  size_t size() const { return 1 + base_bytes() + offset_bytes() * slab_rows_; }
  uint64_t base() const;
  const char* offsets() const { return bytes_ + 1 + base_bytes(); }

  const char* bytes_;
  uint32_t slab_rows_;
  uint32_t first_row_;
};

// Points into the bytes that it was taken from.
class Slab {
 public:
  Slab() = default;
  // Removes it from the front of `data`. Empty if that is malformed.
  static std::optional<Slab> take(std::string_view& data);

  explicit operator bool() const { return bytes_ != nullptr; }
  bool operator==(const Slab&) const = default;

  uint32_t rows() const;
  // The most that a row has. The others are filled up with zeros.
  uint32_t regions() const;
  Column field(Field field, uint32_t first_row = 0) const;
  // That of the first region. The others follow it.
  Column values(uint32_t first_row = 0) const { return field(Field::kCount, first_row); }

 private:
  explicit Slab(const char* bytes) : bytes_(bytes) {}

  const char* bytes_ = nullptr;
};

}  // namespace laggard::tree
