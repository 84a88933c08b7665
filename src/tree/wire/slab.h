// A slab is a few hundred rows turned into columns, as they cross the wire and lie in a leaf. So a
// line of the grid is a few columns widened, and no value takes more bytes than the others of its
// region need. Pure functions, and objects for any thread.
//
// There is a column for each Field, and then for each region. All numbers are little-endian.
//
//   uint16 rows, uint16 regions
//   uint64 for each field:   its base, which is left out of its column's values
//   uint16 for each column:  its width in bytes, and that of those before it
//   the columns
//
// A column's values are split into parts of 8, 4, 2 and 1 bytes, low bits first. Each part of all
// rows is one array, which any vector unit can widen.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace laggard::tree {

// So many rows stay in the first-level cache while their columns are gathered.
inline constexpr uint32_t kSlabRows = 256;

// Those of RowHeader, in the order of their columns.
enum class Field : uint8_t { kRegions, kLack, kLabel, kEndUnixNs, kWallNs, kUnbalanced };

// A row as in model/row.h begins at each of `starts`, of which there are at most kSlabRows.
void append_slab(std::string_view rows, std::span<const size_t> starts, std::string& data);

struct Column {
  const char* parts = nullptr;
  uint64_t base = 0;
  uint32_t rows = 0;
  uint32_t width = 0;

  int64_t at(uint32_t row) const;
  // These take a value from each row from `first` on. Sums wrap around.
  void add_to(std::span<int64_t> sums, uint32_t first) const;
  void copy_to(std::span<int64_t> values, uint32_t first = 0) const;
  // Needs is_narrow().
  void copy_to(std::span<uint32_t> values, uint32_t first = 0) const;
  bool is_narrow() const { return base == 0 && width <= sizeof(uint32_t); }
  void prefetch() const;
};

// Of any length. It points into `bytes`.
Column pack_column(std::span<const int64_t> values, std::vector<char>& bytes);

// Writes the `parts` of a column of that width.
void write_column(std::span<const uint64_t> values, uint32_t width, char* parts);

// Points into the bytes that it was taken from.
class Slab {
 public:
  Slab() = default;
  // Removes it from the front of `data`. Empty if that is malformed.
  static std::optional<Slab> take(std::string_view& data);

  explicit operator bool() const { return bytes_ != nullptr; }
  bool operator==(const Slab&) const = default;

  uint32_t rows() const;
  // The most that a row has. Its values in any further region are zero.
  uint32_t regions() const;
  Column field(Field field) const;
  Column values(size_t region) const;
  // Those of the fields, without their bases, and then those of the regions.
  size_t columns() const;
  Column column(size_t index) const;

 private:
  explicit Slab(const char* bytes) : bytes_(bytes) {}

  uint32_t width_before(size_t column) const;

  const char* bytes_ = nullptr;
};

}  // namespace laggard::tree
