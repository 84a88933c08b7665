#include "tree/slab.h"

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

struct SlabHeader {
  uint16_t rows;
  uint16_t regions;
};

template <typename Number>
[[gnu::always_inline]] inline Number load(const char* bytes, size_t index = 0) {
  Number number;
  std::memcpy(&number, bytes + index * sizeof number, sizeof number);
  return number;
}

size_t bytes_for(uint64_t number) { return (std::bit_width(number) + 7) / 8; }

// Calls visit(Part{}, bytes of the parts before) for each part of an offset.
template <typename Visit>
[[gnu::always_inline]] inline void for_parts(size_t offset_bytes, Visit visit) {
  if ((offset_bytes & 8) != 0) visit(uint64_t{}, size_t{0});
  if ((offset_bytes & 4) != 0) visit(uint32_t{}, size_t{0});
  if ((offset_bytes & 2) != 0) visit(uint16_t{}, offset_bytes & 4);
  if ((offset_bytes & 1) != 0) visit(uint8_t{}, offset_bytes & 6);
}

// Returns the column's end.
template <typename Value>
[[gnu::always_inline]] inline char* write_column(const Value* __restrict values, size_t rows,
                                                 char* __restrict column) {
  Value least = values[0];
  Value most = values[0];
  for (size_t i = 0; i < rows; ++i) {
    const Value value = values[i];  // std::min of a reference into the array is not vectorised.
    least = std::min(least, value);
    most = std::max(most, value);
  }
  const size_t base_bytes = bytes_for(least);
  const size_t offset_bytes = bytes_for(most - least);
  *column = static_cast<char>(base_bytes << 4 | offset_bytes);
  std::memcpy(column + 1, &least, sizeof least);
  char* const offsets = column + 1 + base_bytes;
  for_parts(
      offset_bytes, [&](auto part, size_t before) __attribute__((always_inline)) {
        for (size_t i = 0; i < rows; ++i) {
          part = static_cast<decltype(part)>((values[i] - least) >> (8 * before));
          std::memcpy(offsets + before * rows + i * sizeof part, &part, sizeof part);
        }
      });
  return offsets + offset_bytes * rows;
}

LAGGARD_VECTORISED char* write_narrow_column(const uint32_t* values, size_t rows, char* column) {
  return write_column(values, rows, column);
}

LAGGARD_VECTORISED char* write_wide_column(const uint64_t* values, size_t rows, char* column) {
  return write_column(values, rows, column);
}

// A column's rows from `first` on.
struct Offsets {
  const char* parts;
  size_t bytes;
  size_t rows;
  size_t first;
  uint64_t base;
};

// One loop for each size, so that `out` is written once.
template <bool kAdds, size_t kBytes = 0>
[[gnu::always_inline]] inline void widen(const Offsets from, int64_t* __restrict out,
                                         size_t count) {
  if constexpr (kBytes < sizeof(uint64_t)) {
    if (from.bytes != kBytes) return widen<kAdds, kBytes + 1>(from, out, count);
  }
  using Offset = std::conditional_t<kBytes <= sizeof(uint32_t), uint32_t, uint64_t>;
  for (size_t i = 0; i < count; ++i) {
    Offset offset = 0;
    for_parts(
        kBytes, [&](auto part, size_t before) __attribute__((always_inline)) {
          part = load<decltype(part)>(from.parts + before * from.rows, from.first + i);
          offset |= static_cast<Offset>(static_cast<Offset>(part) << (8 * before));
        });
    out[i] = static_cast<int64_t>((kAdds ? out[i] : 0) + from.base + offset);
  }
}

LAGGARD_VECTORISED void copy_offsets(const Offsets& from, std::span<int64_t> values) {
  widen<false>(from, values.data(), values.size());
}

LAGGARD_VECTORISED void add_offsets(const Offsets& from, std::span<int64_t> sums) {
  widen<true>(from, sums.data(), sums.size());
}

uint64_t value_of(const RowHeader& header, const char* row, size_t region) {
  if (region >= header.regions) return 0;
  return header.value_bytes == sizeof(uint32_t) ? load<uint32_t>(row + sizeof header, region)
                                                : load<uint64_t>(row + sizeof header, region);
}

}  // namespace

void append_slab(std::span<const char* const> rows, std::string& data) {
  RowHeader dropped{};
  dropped.lack = Lack::kDropped;
  // NOLINTBEGIN(*-member-init): filled as far as they are used.
  std::array<RowHeader, kSlabRows> headers;
  std::array<uint64_t, kSlabRows> wide;
  std::array<uint32_t, kSlabRows> narrow;
  std::array<char, 1 + (1 + kSlabRows) * sizeof(uint64_t)> column;
  // NOLINTEND(*-member-init)

  SlabHeader slab{.rows = static_cast<uint16_t>(rows.size()), .regions = 0};
  uint16_t narrow_regions = kMaxRegions;  // All rows have so many values of four bytes.
  for (size_t i = 0; i < rows.size(); ++i) {
    const RowHeader& header = headers[i] = rows[i] ? load<RowHeader>(rows[i]) : dropped;
    slab.regions = std::max(slab.regions, header.regions);
    narrow_regions =
        header.value_bytes == sizeof(uint32_t) ? std::min(narrow_regions, header.regions) : 0;
  }
  data.append(reinterpret_cast<const char*>(&slab), sizeof slab);

  const auto append_column = [&](auto value_of_row) {
    for (size_t i = 0; i < rows.size(); ++i) wide[i] = static_cast<uint64_t>(value_of_row(i));
    data.append(column.data(),
                write_wide_column(wide.data(), rows.size(), column.data()) - column.data());
  };
  append_column([&](size_t i) { return headers[i].regions; });
  append_column([&](size_t i) { return headers[i].lack; });
  append_column([&](size_t i) { return headers[i].label; });
  append_column([&](size_t i) { return headers[i].end_unix_ns; });
  append_column([&](size_t i) { return headers[i].wall_ns; });
  append_column([&](size_t i) { return headers[i].unbalanced; });
  for (size_t region = 0; region < slab.regions; ++region) {
    if (region >= narrow_regions) {
      append_column([&](size_t i) { return value_of(headers[i], rows[i], region); });
      continue;
    }
    for (size_t i = 0; i < rows.size(); ++i) {
      narrow[i] = load<uint32_t>(rows[i] + sizeof(RowHeader), region);
    }
    data.append(column.data(),
                write_narrow_column(narrow.data(), rows.size(), column.data()) - column.data());
  }
}

uint64_t Column::base() const {
  uint64_t base = 0;
  for (size_t i = base_bytes(); i > 0; --i) base = base << 8 | static_cast<uint8_t>(bytes_[i]);
  return base;
}

void Column::copy_to(std::span<int64_t> values) const {
  copy_offsets({offsets(), offset_bytes(), slab_rows_, first_row_, base()}, values);
}

void Column::add_to(std::span<int64_t> sums) const {
  add_offsets({offsets(), offset_bytes(), slab_rows_, first_row_, base()}, sums);
}

bool Column::is_within(int64_t most) const {
  return base() + (static_cast<unsigned __int128>(1) << (8 * offset_bytes())) - 1 <=
         static_cast<uint64_t>(most);
}

std::optional<Slab> Slab::take(std::string_view& data) {
  if (data.size() < sizeof(SlabHeader)) return std::nullopt;
  const Slab slab(data.data());
  if (slab.rows() == 0 || slab.rows() > kSlabRows || slab.regions() > kMaxRegions) {
    return std::nullopt;
  }
  std::string_view rest = data.substr(sizeof(SlabHeader));
  for (size_t i = 0; i < static_cast<size_t>(Field::kCount) + slab.regions(); ++i) {
    const Column column(rest.data(), slab.rows(), 0);
    if (rest.empty() || std::max(column.base_bytes(), column.offset_bytes()) > sizeof(uint64_t) ||
        column.size() > rest.size()) {
      return std::nullopt;
    }
    rest.remove_prefix(column.size());
  }
  data = rest;
  return slab;
}

uint32_t Slab::rows() const { return load<SlabHeader>(bytes_).rows; }

uint32_t Slab::regions() const { return load<SlabHeader>(bytes_).regions; }

Column Slab::field(Field field, uint32_t first_row) const {
  Column column(bytes_ + sizeof(SlabHeader), rows(), first_row);
  for (int i = 0; i < static_cast<int>(field); ++i) column = column.next();
  return column;
}

}  // namespace laggard::tree
