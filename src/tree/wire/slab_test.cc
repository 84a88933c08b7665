#include "tree/wire/slab.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "model/row.h"

namespace laggard::tree {
namespace {

using Values = std::vector<int64_t>;

std::string make_row(RowHeader header, const Values& values) {
  header.regions = values.size();
  std::string row(reinterpret_cast<const char*>(&header), sizeof header);
  for (const int64_t& value : values) {
    row.append(reinterpret_cast<const char*>(&value), header.value_bytes);
  }
  return row;
}

std::string pack(const std::vector<std::string>& rows) {
  std::string all, data;
  std::vector<size_t> starts;
  for (const std::string& row : rows) {
    starts.push_back(all.size());
    all += row;
  }
  append_slab(all, starts, data);
  return data;
}

Values read(const Column& column, size_t rows, uint32_t first = 0) {
  Values values(rows, -1);
  column.copy_to(values, first);
  return values;
}

TEST(Slab, KeepsAnyPartOfAColumnOfAnyWidthInThatManyBytes) {
  std::mt19937_64 random(1);
  for (int bytes = 0; bytes <= 8; ++bytes) {
    for (const uint8_t value_bytes : {4, 8}) {
      if (bytes > value_bytes) continue;
      RowHeader header{};
      header.value_bytes = value_bytes;
      Values values;
      std::vector<std::string> rows;
      for (uint32_t row = 0; row < kSlabRows; ++row) {
        values.push_back(static_cast<int64_t>(bytes > 0 ? random() >> (64 - 8 * bytes) : 0));
        rows.push_back(make_row(header, {values.back()}));
      }
      const std::string data = pack(rows);
      EXPECT_LT(data.size(), bytes * kSlabRows + 80);
      std::string_view rest = data;
      const Slab slab = Slab::take(rest).value();
      EXPECT_EQ(read(slab.values(0), kSlabRows), values);
      EXPECT_EQ(read(slab.values(0), 99, 7), Values(&values[7], &values[106]));
      Values sums = {5};
      slab.values(0).add_to(sums, 3);
      EXPECT_EQ(sums[0], static_cast<int64_t>(uint64_t{5} + values[3]));
    }
  }
}

TEST(Slab, TurnsAnyNumberOfRowsAndRegions) {
  RowHeader header{};
  header.value_bytes = 4;
  for (const int64_t regions : {0, 3, 4, 16, 39, 256}) {
    for (const int64_t count : {1, 3, 4, 5, 255, 256}) {
      std::vector<std::string> rows;
      for (int64_t row = 0; row < count; ++row) {
        Values values(regions);
        std::iota(values.begin(), values.end(), 1000 * row);
        rows.push_back(make_row(header, values));
      }
      const std::string data = pack(rows);
      std::string_view rest = data;
      const Slab slab = Slab::take(rest).value();
      for (int64_t region = 0; region < regions; ++region) {
        const Values column = read(slab.values(region), count);
        for (int64_t row = 0; row < count; ++row) ASSERT_EQ(column[row], 1000 * row + region);
      }
    }
  }
}

TEST(Slab, HoldsRowsOfDifferentShapesAndTheirFields) {
  const std::string data = pack({make_row({0, -3, INT64_MAX, 7, 0, 4, Lack::kNone, 2}, {1, 2}),
                                 make_row({0, 0, 0, 0, 0, 0, Lack::kDropped, 0}, {}),
                                 make_row({0, 9, 5, 8, 0, 0, Lack::kSkipped, 0}, {}),
                                 make_row({0, 4, 6, 9, 0, 8, Lack::kNone, 0}, {1LL << 40, 3, 4})});
  std::string_view rest = data;
  const Slab slab = Slab::take(rest).value();
  EXPECT_TRUE(rest.empty());
  EXPECT_EQ(slab.regions(), 3);
  EXPECT_EQ(read(slab.field(Field::kRegions), 4), (Values{2, 0, 0, 3}));
  EXPECT_EQ(read(slab.field(Field::kLack), 4), (Values{0, 1, 2, 0}));
  EXPECT_EQ(read(slab.field(Field::kLabel), 4), (Values{-3, 0, 9, 4}));
  EXPECT_EQ(read(slab.field(Field::kEndUnixNs), 4), (Values{INT64_MAX, 0, 5, 6}));
  EXPECT_EQ(read(slab.field(Field::kWallNs), 4), (Values{7, 0, 8, 9}));
  EXPECT_EQ(read(slab.field(Field::kUnbalanced), 4), (Values{2, 0, 0, 0}));
  EXPECT_EQ(read(slab.values(0), 4), (Values{1, 0, 0, 1LL << 40}));
  EXPECT_EQ(read(slab.values(2), 4), (Values{0, 0, 0, 4}));
  for (size_t size = 0; size < data.size(); ++size) {
    std::string_view cut(data.data(), size);
    EXPECT_FALSE(Slab::take(cut)) << size;
  }
}

}  // namespace
}  // namespace laggard::tree
