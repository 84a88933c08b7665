#include "tree/slab.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

// An empty row stands for a dropped one.
std::string pack(const std::vector<std::string>& rows) {
  std::vector<const char*> pointers;
  pointers.reserve(rows.size());
  for (const std::string& row : rows) pointers.push_back(row.empty() ? nullptr : row.data());
  std::string data;
  append_slab(pointers, data);
  return data;
}

Values read(Column column, size_t rows) {
  Values values(rows, -1);
  column.copy_to(values);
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
        const uint64_t base = bytes < value_bytes ? 1'000'000'007 : 0;
        values.push_back(
            static_cast<int64_t>(base + (bytes > 0 ? random() >> (64 - 8 * bytes) : 0)));
        rows.push_back(make_row(header, {values.back()}));
      }
      const std::string data = pack(rows);
      EXPECT_LT(data.size(), bytes * kSlabRows + 32);
      std::string_view rest = data;
      const Slab slab = Slab::take(rest).value();
      EXPECT_EQ(read(slab.values(), kSlabRows), values);
      EXPECT_EQ(read(slab.values(7), 99), Values(&values[7], &values[106]));
      Values sums = {5};
      slab.values(3).add_to(sums);
      EXPECT_EQ(sums[0], static_cast<int64_t>(uint64_t{5} + values[3]));
    }
  }
}

TEST(Slab, HoldsRowsOfDifferentShapesAndTheirFields) {
  const std::string data = pack({make_row({0, -3, INT64_MAX, 7, 0, 4, Lack::kNone, 2}, {1, 2}), "",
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
  EXPECT_EQ(read(slab.values(), 4), (Values{1, 0, 0, 1LL << 40}));
  EXPECT_EQ(read(slab.values().next().next(), 4), (Values{0, 0, 0, 4}));
  for (size_t size = 0; size < data.size(); ++size) {
    std::string_view cut(data.data(), size);
    EXPECT_FALSE(Slab::take(cut)) << size;
  }
}

}  // namespace
}  // namespace laggard::tree
