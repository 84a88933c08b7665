#include "tree/wire/squeezed_slabs.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "model/row.h"
#include "tree/wire/slab.h"

namespace laggard::tree {
namespace {

void add_slab(size_t rows, uint16_t regions, const std::function<uint64_t(size_t row)>& value,
              std::string& slabs) {
  std::string bytes;
  std::vector<size_t> starts;
  for (size_t row = 0; row < rows; ++row) {
    RowHeader header{};
    header.regions = regions;
    header.value_bytes = sizeof(uint64_t);
    header.end_unix_ns = static_cast<int64_t>(value(row));
    starts.push_back(bytes.size());
    bytes.append(reinterpret_cast<const char*>(&header), sizeof header);
    for (size_t region = 0; region < regions; ++region) {
      const uint64_t ns = value(row);
      bytes.append(reinterpret_cast<const char*>(&ns), sizeof ns);
    }
  }
  append_slab(bytes, starts, slabs);
}

std::string slabs_of_every_width() {
  std::mt19937_64 random(1);
  std::string slabs;
  for (int bits = 0; bits <= 64; ++bits) {
    const auto value = [&](size_t) { return bits == 0 ? 0 : random() >> (64 - bits); };
    add_slab(1 + random() % kSlabRows, random() % 4, value, slabs);
  }
  return slabs;
}

TEST(SqueezedSlabs, ComeBackByteForByte) {
  const std::string slabs = slabs_of_every_width();
  for (const uint32_t round_rows : {0, 1, 7, 256, 100'000}) {
    EXPECT_TRUE(unsqueeze_slabs(squeeze_slabs(slabs, round_rows)) == slabs) << round_rows;
  }
}

TEST(SqueezedSlabs, PayOnlyForWhatChangesFromStepToStep) {
  std::mt19937_64 random(1);
  std::string slabs;
  const auto value = [&](size_t rank) { return rank * 60'000 + random() % 2048; };
  for (int step = 0; step < 16; ++step) add_slab(kSlabRows, 10, value, slabs);
  EXPECT_LT(squeeze_slabs(slabs, kSlabRows).size(), slabs.size() * 0.6);
}

TEST(SqueezedSlabs, GiveNothingIfCutShortAndNoMoreIfDamaged) {
  const std::string slabs = slabs_of_every_width(), squeezed = squeeze_slabs(slabs, 7);
  for (size_t place = sizeof(uint32_t); place < squeezed.size(); place += 1 + place / 8) {
    EXPECT_EQ(unsqueeze_slabs(squeezed.substr(0, place)), "");
    std::string damaged = squeezed;
    damaged[place] = '\xff';
    EXPECT_LE(unsqueeze_slabs(damaged).size(), slabs.size());
  }
}

}  // namespace
}  // namespace laggard::tree
