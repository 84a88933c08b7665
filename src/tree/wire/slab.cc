#include "tree/wire/slab.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "model/limits.h"
#include "model/row.h"
#include "model/vectorised.h"

namespace laggard::tree {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kFields = static_cast<size_t>(Field::kUnbalanced) + 1;
// Of each row, that is a cache line.
constexpr size_t kRegionsAtOnce = 16;
constexpr size_t kBasesAt = 2 * sizeof(uint16_t);
constexpr size_t kWidthsAt = kBasesAt + kFields * sizeof(uint64_t);

constexpr size_t head_bytes(size_t regions) {
  return kWidthsAt + (kFields + regions) * sizeof(uint16_t);
}

template <typename Number>
[[gnu::always_inline]] inline Number load(const char* bytes, size_t index = 0) {
  Number number;
  std::memcpy(&number, bytes + index * sizeof number, sizeof number);
  return number;
}

template <typename Number>
[[gnu::always_inline]] inline void store(char* bytes, size_t index, Number number) {
  std::memcpy(bytes + index * sizeof number, &number, sizeof number);
}

// The larger parts come first.
template <typename Part>
constexpr size_t bytes_before(size_t width) {
  return width & ~(2 * sizeof(Part) - 1) & (sizeof(uint64_t) - 1);
}

template <typename Part, typename Value>
[[gnu::always_inline]] inline void write_part(std::span<const Value> values, size_t width,
                                              char* __restrict parts) {
  if ((width & sizeof(Part)) == 0) return;
  const size_t before = bytes_before<Part>(width);
  for (size_t i = 0; i < values.size(); ++i) {
    store(parts + before * values.size(), i, static_cast<Part>(values[i] >> (8 * before)));
  }
}

template <typename Value>
[[gnu::always_inline]] inline void write_parts(std::span<const Value> values, size_t width,
                                               char* parts) {
  write_part<uint64_t>(values, width, parts);
  write_part<uint32_t>(values, width, parts);
  write_part<uint16_t>(values, width, parts);
  write_part<uint8_t>(values, width, parts);
}

// Returns the column's width.
template <typename Value>
[[gnu::always_inline]] inline size_t write_parts(std::span<const Value> values, char* parts) {
  Value bits = 0;
  for (const Value value : values) bits |= value;
  const size_t width = (std::bit_width(bits) + 7) / 8;
  write_parts(values, width, parts);
  return width;
}

LAGGARD_VECTORISED size_t write_narrow(std::span<const uint32_t> values, char* parts) {
  return write_parts(values, parts);
}

LAGGARD_VECTORISED size_t write_wide(std::span<const uint64_t> values, char* parts) {
  return write_parts(values, parts);
}

// Returns the least of `values`.
LAGGARD_VECTORISED uint64_t subtract_least(std::span<uint64_t> values) {
  uint64_t least = UINT64_MAX;
  for (const uint64_t value : values) least = std::min(least, value);
  for (uint64_t& value : values) value -= least;
  return least;
}

template <typename Part, size_t kWidth, typename Value>
[[gnu::always_inline]] inline void add_part(Value& value, const Column& column, size_t row) {
  if constexpr ((kWidth & sizeof(Part)) != 0) {
    constexpr size_t kBefore = bytes_before<Part>(kWidth);
    value |= Value{load<Part>(column.parts + kBefore * column.rows, row)} << (8 * kBefore);
  }
}

// Calls `take(i, value)` for `count` rows from `first` on. There is a loop for each width, so that
// the values are put together in registers.
template <size_t kWidth = 0, typename Take>
[[gnu::always_inline]] inline void unpack(const Column column, size_t first, size_t count,
                                          Take take) {
  if constexpr (kWidth < 8) {
    if (column.width != kWidth) return unpack<kWidth + 1>(column, first, count, take);
  }
  for (size_t i = 0; i < count; ++i) {
    std::conditional_t<kWidth <= 4, uint32_t, uint64_t> value = 0;
    add_part<uint64_t, kWidth>(value, column, first + i);
    add_part<uint32_t, kWidth>(value, column, first + i);
    add_part<uint16_t, kWidth>(value, column, first + i);
    add_part<uint8_t, kWidth>(value, column, first + i);
    take(i, column.base + value);
  }
}

LAGGARD_VECTORISED void add_column(const Column& column, size_t first, size_t count,
                                   int64_t* __restrict sums) {
  unpack(column, first, count,
         [=](size_t i, uint64_t value) { sums[i] = static_cast<int64_t>(sums[i] + value); });
}

LAGGARD_VECTORISED void copy_wide(const Column& column, size_t first, size_t count,
                                  int64_t* __restrict values) {
  unpack(column, first, count,
         [=](size_t i, uint64_t value) { values[i] = static_cast<int64_t>(value); });
}

LAGGARD_VECTORISED void copy_narrow(const Column& column, size_t first, size_t count,
                                    uint32_t* __restrict values) {
  unpack(column, first, count,
         [=](size_t i, uint64_t value) { values[i] = static_cast<uint32_t>(value); });
}

// In the order of Field.
std::array<uint64_t, kFields> fields_of(const RowHeader& header) {
  return {header.regions,
          static_cast<uint64_t>(header.lack),
          static_cast<uint64_t>(header.label),
          static_cast<uint64_t>(header.end_unix_ns),
          static_cast<uint64_t>(header.wall_ns),
          header.unbalanced};
}

uint64_t value_of(const char* row, size_t region) {
  const auto header = load<RowHeader>(row);
  if (region >= header.regions) return 0;
  return header.value_bytes == sizeof(uint32_t) ? load<uint32_t>(row + sizeof header, region)
                                                : load<uint64_t>(row + sizeof header, region);
}

using Quad = uint32_t __attribute__((vector_size(16)));

std::array<Quad, 4> transposed(const std::array<Quad, 4>& rows) {
  const Quad low_01 = __builtin_shufflevector(rows[0], rows[1], 0, 4, 1, 5);
  const Quad high_01 = __builtin_shufflevector(rows[0], rows[1], 2, 6, 3, 7);
  const Quad low_23 = __builtin_shufflevector(rows[2], rows[3], 0, 4, 1, 5);
  const Quad high_23 = __builtin_shufflevector(rows[2], rows[3], 2, 6, 3, 7);
  return {__builtin_shufflevector(low_01, low_23, 0, 1, 4, 5),
          __builtin_shufflevector(low_01, low_23, 2, 3, 6, 7),
          __builtin_shufflevector(high_01, high_23, 0, 1, 4, 5),
          __builtin_shufflevector(high_01, high_23, 2, 3, 6, 7)};
}

class SlabWriter {
 public:
  // NOLINTNEXTLINE(*-member-init): the arrays are filled as far as they are used.
  SlabWriter(std::string_view rows, std::span<const size_t> starts, std::string& data)
      : rows_(rows.data()), starts_(starts), data_(data), start_(data.size()) {}

  void write() && {
    uint16_t regions = 0;
    uint16_t narrow_regions = kMaxRowValues;  // All rows have so many values of four bytes.
    for (size_t i = 0; i < starts_.size(); ++i) {
      const auto header = load<RowHeader>(rows_ + starts_[i]);
      const std::array<uint64_t, kFields> fields = fields_of(header);
      for (size_t field = 0; field < kFields; ++field) wide_[field][i] = fields[field];
      regions = std::max(regions, header.regions);
      narrow_regions =
          header.value_bytes == sizeof(uint32_t) ? std::min(narrow_regions, header.regions) : 0;
    }
    data_.resize(start_ + head_bytes(regions));
    store(&data_[start_], 0, static_cast<uint16_t>(starts_.size()));
    store(&data_[start_], 1, regions);
    for (auto& field : wide_) write_field({field.data(), starts_.size()});
    size_t region = 0;
    while (const size_t count = std::min(kRegionsAtOnce, (narrow_regions - region) / 4 * 4)) {
      write_narrow_regions(region, count);
      region += count;
    }
    for (; region < regions; ++region) write_any_region(region);
  }

 private:
  void write_field(std::span<uint64_t> values) {
    store(&data_[start_ + kBasesAt], columns_, subtract_least(values));
    append_column(write_wide(values, parts_.data()));
  }

  // Turns four rows by four regions at a time. `count` is a multiple of four.
  void write_narrow_regions(size_t first, size_t count) {
    const char* const values = rows_ + sizeof(RowHeader) + first * sizeof(uint32_t);
    const size_t last_row = starts_.size() - 1;
    for (size_t row = 0; row <= last_row; row += 4) {
      std::array<const char*, 4> four;  // NOLINT(*-member-init)
      for (size_t i = 0; i < 4; ++i) four[i] = values + starts_[std::min(row + i, last_row)];
      for (size_t quad = 0; quad < count / 4; ++quad) {
        const auto columns = transposed({load<Quad>(four[0], quad), load<Quad>(four[1], quad),
                                         load<Quad>(four[2], quad), load<Quad>(four[3], quad)});
        for (size_t i = 0; i < 4; ++i) {
          std::memcpy(&narrow_[4 * quad + i][row], &columns[i], sizeof(Quad));
        }
      }
    }
    for (size_t i = 0; i < count; ++i) {
      append_column(write_narrow({narrow_[i].data(), starts_.size()}, parts_.data()));
    }
  }

  void write_any_region(size_t region) {
    const std::span values(wide_[0].data(), starts_.size());
    for (size_t i = 0; i < values.size(); ++i) values[i] = value_of(rows_ + starts_[i], region);
    append_column(write_wide(values, parts_.data()));
  }

  void append_column(size_t width) {
    data_.append(parts_.data(), width * starts_.size());
    width_ += width;
    store(&data_[start_ + kWidthsAt], columns_++, width_);
  }

  const char* const rows_;
  const std::span<const size_t> starts_;
  std::string& data_;
  const size_t start_;
  size_t columns_ = 0;
  uint16_t width_ = 0;
  alignas(64) std::array<std::array<uint64_t, kSlabRows>, kFields> wide_;
  alignas(64) std::array<std::array<uint32_t, kSlabRows>, kRegionsAtOnce> narrow_;
  alignas(64) std::array<char, kSlabRows * sizeof(uint64_t)> parts_;
};

}  // namespace

void append_slab(std::string_view rows, std::span<const size_t> starts, std::string& data) {
  SlabWriter(rows, starts, data).write();
}

Column pack_column(std::span<const int64_t> values, std::vector<char>& bytes) {
  std::vector<char> room(values.size_bytes());
  const size_t width =
      write_wide({reinterpret_cast<const uint64_t*>(values.data()), values.size()}, room.data());
  bytes.assign(room.data(), room.data() + width * values.size());
  return {.parts = bytes.data(),
          .rows = static_cast<uint32_t>(values.size()),
          .width = static_cast<uint32_t>(width)};
}

int64_t Column::at(uint32_t row) const {
  uint64_t found = 0;
  unpack(*this, row, 1, [&](size_t, uint64_t value) { found = value; });
  return static_cast<int64_t>(found);
}

void Column::add_to(std::span<int64_t> sums, uint32_t first) const {
  if (width != 0 || base != 0) add_column(*this, first, sums.size(), sums.data());
}

void Column::copy_to(std::span<int64_t> values, uint32_t first) const {
  copy_wide(*this, first, values.size(), values.data());
}

void Column::copy_to(std::span<uint32_t> values, uint32_t first) const {
  copy_narrow(*this, first, values.size(), values.data());
}

void Column::prefetch() const {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < size_t{width} * rows; at += kLineBytes) __builtin_prefetch(parts + at);
}

void write_column(std::span<const uint64_t> values, uint32_t width, char* parts) {
  write_parts(values, width, parts);
}

std::optional<Slab> Slab::take(std::string_view& data) {
  if (data.size() < kBasesAt) return std::nullopt;
  const Slab slab(data.data());
  if (slab.rows() == 0 || slab.rows() > kSlabRows || slab.regions() > kMaxRowValues ||
      data.size() < head_bytes(slab.regions())) {
    return std::nullopt;
  }
  const size_t columns = slab.columns();
  for (size_t i = 0; i < columns; ++i) {
    if (slab.width_before(i + 1) - slab.width_before(i) > sizeof(uint64_t)) return std::nullopt;
  }
  const size_t bytes =
      head_bytes(slab.regions()) + size_t{slab.width_before(columns)} * slab.rows();
  if (bytes > data.size()) return std::nullopt;
  data.remove_prefix(bytes);
  return slab;
}

uint32_t Slab::rows() const { return load<uint16_t>(bytes_, 0); }

uint32_t Slab::regions() const { return load<uint16_t>(bytes_, 1); }

size_t Slab::columns() const { return kFields + regions(); }

Column Slab::field(Field field) const {
  Column values = column(static_cast<size_t>(field));
  values.base = load<uint64_t>(bytes_ + kBasesAt, static_cast<size_t>(field));
  return values;
}

Column Slab::values(size_t region) const {
  return region < regions() ? column(kFields + region) : Column{};
}

uint32_t Slab::width_before(size_t column) const {
  return column == 0 ? 0 : load<uint16_t>(bytes_ + kWidthsAt, column - 1);
}

Column Slab::column(size_t index) const {
  return {.parts = bytes_ + head_bytes(regions()) + size_t{width_before(index)} * rows(),
          .rows = rows(),
          .width = width_before(index + 1) - width_before(index)};
}

}  // namespace laggard::tree
