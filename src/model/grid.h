// Nanosecond values of a range of ranks, indexed by window, region and rank, with ranks adjacent.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "model/huge_pages.h"
#include "model/prefetch.h"
#include "model/range.h"

namespace laggard {

// A grid that can be read, wherever its values lie.
class GridSource {
 public:
  virtual ~GridSource() = default;

  size_t windows() const { return windows_; }
  size_t regions() const { return regions_; }
  RankRange ranks() const { return ranks_; }

  // Part of a line. Place 0 is that of ranks().first.
  virtual void read(size_t window, size_t region, uint32_t first,
                    std::span<int64_t> values) const = 0;
  // A whole line in half the bytes, which halves the work of vector units. It returns false unless
  // every value fits, and may also do so if it cannot tell at a glance.
  virtual bool read_narrow(size_t window, size_t region, std::span<uint32_t> values) const = 0;
  int64_t at(size_t window, size_t region, uint32_t place) const {
    int64_t value = 0;
    read(window, region, place, {&value, 1});
    return value;
  }
  // Says that this line will be read soon.
  virtual void prefetch(size_t /*window*/, size_t /*region*/) const {}

  bool operator==(const GridSource&) const = default;

 protected:
  GridSource(size_t windows, size_t regions, RankRange ranks) {
    set_shape(windows, regions, ranks);
  }
  GridSource(const GridSource&) = default;
  GridSource& operator=(const GridSource&) = default;

  void set_shape(size_t windows, size_t regions, RankRange ranks) {
    windows_ = windows;
    regions_ = regions;
    ranks_ = ranks;
  }

 private:
  size_t windows_ = 0;
  size_t regions_ = 0;
  RankRange ranks_;
};

class Grid : public GridSource {
 public:
  Grid() : Grid(0, 0, {}) {}
  Grid(size_t windows, size_t regions, RankRange ranks)
      : GridSource(windows, regions, ranks), values_(windows * regions * ranks.count) {}

  // Keeps the memory, because fresh pages cost as much as coding them. Old values are not cleared.
  void reshape(size_t windows, size_t regions, RankRange ranks) {
    set_shape(windows, regions, ranks);
    resize_on_huge_pages(values_, windows * regions * ranks.count);
  }

  // One value for each rank; element 0 belongs to ranks().first.
  std::span<int64_t> line(size_t window, size_t region) {
    return {values_.data() + offset(window, region), ranks().count};
  }
  std::span<const int64_t> line(size_t window, size_t region) const {
    return {values_.data() + offset(window, region), ranks().count};
  }

  void read(size_t window, size_t region, uint32_t first,
            std::span<int64_t> values) const override {
    std::ranges::copy(line(window, region).subspan(first, values.size()), values.begin());
  }
  void prefetch(size_t window, size_t region) const override {
    laggard::prefetch(line(window, region));
  }

  bool read_narrow(size_t window, size_t region, std::span<uint32_t> values) const override {
    const std::span<const int64_t> wide = line(window, region);
    uint64_t bits = 0;
    for (size_t i = 0; i < wide.size(); ++i) {
      bits |= static_cast<uint64_t>(wide[i]);
      values[i] = static_cast<uint32_t>(wide[i]);
    }
    return bits <= UINT32_MAX;
  }

  bool operator==(const Grid&) const = default;

 private:
  size_t offset(size_t window, size_t region) const {
    return (window * regions() + region) * ranks().count;
  }

  std::vector<int64_t> values_;
};

}  // namespace laggard
