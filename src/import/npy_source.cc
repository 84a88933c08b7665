#include "import/formats.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <regex>
#include <string_view>

#include "import/csv_number.h"
#include "import/npy_header.h"
#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

// Whole floats that are all below this are not taken for nanoseconds.
constexpr double kLeastPlainNs = 1000;

namespace ipc = boost::interprocess;

void read_shape(Array& array) {
  static const std::regex three(R"(\( *(\d{1,18})L?, *(\d{1,18})L?, *(\d{1,18})L?,? *\))");
  std::smatch parts;
  const std::string& shape = array.shape;
  if (!std::regex_match(shape, parts, three)) {
    throw Error("the array has shape {}, but it must be (steps, ranks, regions)", shape);
  }
  array.steps = std::stoull(parts[1]);
  array.ranks = std::stoull(parts[2]);
  array.regions = std::stoull(parts[3]);
  if (array.steps == 0 || array.ranks == 0 || array.regions == 0) {
    throw Error("the array has shape {}, so it holds no values", shape);
  }
  if (array.ranks > kMaxRanks || array.regions > kMaxRegions) {
    throw Error("the array has shape {}, but the limits are {} ranks and {} regions", shape,
                kMaxRanks, kMaxRegions);
  }
}

void read_shape_of_count(Array& array, const Source& timings) {
  const std::string wanted = fmt::format("({}, {})", timings.steps(), timings.ranks());
  const std::regex two(fmt::format(R"(\( *{}L?, *{}L?,? *\))", timings.steps(), timings.ranks()));
  if (!std::regex_match(array.shape, two))
    throw Error("the array has shape {}, but it must be {}: the timings' steps and ranks",
                array.shape, wanted);
  array.is_count = true;
  array.steps = timings.steps();
  array.ranks = timings.ranks();
  array.regions = 1;
}

template <typename Value>
class NpySource : public Source {
 public:
  NpySource(ipc::mapped_region file, Array array, std::vector<Region> regions,
            const ReplayOptions& options)
      : Source(array.steps, array.ranks, std::move(regions)),
        file_(std::move(file)),
        array_(std::move(array)) {
    check_length();
    if (!options.time_unit.empty()) unit_ns_ = *ns_per_unit(options.time_unit);
    if (!array_.is_count) note_finishes(options);
    // Then every value is in range.
    if (std::is_unsigned_v<Value> && sizeof(Value) <= 4 && unit_ns_ == 1) return;
    const Extent extent = check_values();
    if (kFloating && options.time_unit.empty() && !array_.is_count) assume_unit(extent, options);
    if (array_.is_count && extent.largest > kMaxStepNs) {
      throw Error("the value at {} is {}, but the limit is {}", place_of(extent.largest_at),
                  +at(extent.largest_at), kMaxStepNs);
    }
    if (extent.largest * unit_ns_ > kMaxStepNs) {
      throw Error(
          "the value at {} passes the limit of 39 hours: {} is {:g} seconds; give the unit with "
          "--time-unit",
          place_of(extent.largest_at), +at(extent.largest_at), extent.largest * unit_ns_ / 1e9);
    }
    largest_ns_ = to_ns(at(extent.largest_at));
  }

  // Our own exports have a plane of NaN for a gap.
  bool has_step(uint64_t step) const override { return !std::isnan(at(step * strides()[0])); }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    const auto [step_stride, rank_stride, region_stride] = strides();
    const size_t regions = regions_.size();
    int64_t* ns = rows.data();
    for (size_t rank = ranks.first; rank < ranks.end(); ++rank) {
      for (size_t region = 0; region < regions; ++region) {
        *ns++ = to_ns(at(step * step_stride + rank * rank_stride + region * region_stride));
      }
    }
  }

 private:
  static constexpr bool kFloating = std::is_floating_point_v<Value>;

  struct Extent {
    double largest = -1;
    size_t largest_at = 0;
    bool all_whole = true;
  };

  // A double holds every value up to the limit exactly.
  int64_t to_ns(Value value) const { return std::llrint(static_cast<double>(value) * unit_ns_); }

  std::array<size_t, 3> strides() const {
    if (array_.fortran_order) return {1, array_.steps, array_.steps * array_.ranks};
    return {array_.ranks * array_.regions, array_.regions, 1};
  }

  Value at(size_t index) const {
    std::array<char, sizeof(Value)> bytes;
    std::memcpy(bytes.data(), array_.data.data() + index * sizeof(Value), sizeof(Value));
    if (array_.big_endian) std::ranges::reverse(bytes);
    return std::bit_cast<Value>(bytes);
  }

  std::string place_of(size_t index) const {
    const auto [step_stride, rank_stride, region_stride] = strides();
    return fmt::format(
        "step {}, rank {}{}", index / step_stride % array_.steps,
        index / rank_stride % array_.ranks,
        array_.is_count ? "" : fmt::format(", region {}", index / region_stride % array_.regions));
  }

  void check_length() const {
    const auto wanted = __uint128_t{array_.steps} * array_.ranks * array_.regions * sizeof(Value);
    if (array_.data.size() > wanted) {
      throw Error("{} bytes follow the end of the array", array_.data.size() - wanted);
    }
    if (array_.data.size() < wanted) {
      throw Error("the file is cut off at {}: it has {} of {} bytes of values",
                  place_of(array_.data.size() / sizeof(Value)), array_.data.size(), wanted);
    }
  }

  Extent check_values() const {
    const size_t step_stride = strides()[0];
    Extent extent;
    for (size_t index = 0; index < array_.data.size() / sizeof(Value);) {
      const size_t step = index / step_stride % array_.steps;
      const bool in_gap = !NpySource::has_step(step);
      for (const size_t end = index + step_stride; index < end; ++index) {
        const auto value = static_cast<double>(at(index));
        if (in_gap && std::isnan(value)) continue;
        if (in_gap || !std::isfinite(value)) {
          throw Error("the value at {} is not finite; only a whole step of NaN is a gap",
                      place_of(in_gap ? step * step_stride : index));
        }
        if (value < 0) throw Error("the value at {} is negative: {}", place_of(index), +at(index));
        if (kFloating) extent.all_whole &= value == std::floor(value);
        if (array_.is_count && !extent.all_whole)
          throw Error("the value at {} is no whole number: {}", place_of(index), +at(index));
        if (value <= extent.largest) continue;
        extent.largest = value;
        extent.largest_at = index;
      }
    }
    if (extent.largest < 0) throw Error("every step is a gap");
    return extent;
  }

  // An idle rank would wait. So if waits are timed to the end, one with no time at all has
  // finished.
  void note_finishes(const ReplayOptions& options) {
    const auto has_time = [&](uint64_t step, uint32_t rank, bool in_a_wait) {
      const std::array<size_t, 3> stride = strides();
      return std::ranges::any_of(indexes(regions_.size()), [&](size_t region) {
        return at(step * stride[0] + rank * stride[1] + region * stride[2]) > 0 &&
               (!in_a_wait || regions_[region].kind == RegionKind::kWait);
      });
    };
    std::vector<uint64_t> ends(ranks_, steps_);
    for (uint32_t rank = 0; rank < ranks_; ++rank) {
      while (ends[rank] > 0 && !has_time(ends[rank] - 1, rank, false)) --ends[rank];
    }
    const uint64_t last_end = std::ranges::max(ends);
    bool has_waits = false;
    size_t finished = 0;
    for (uint32_t rank = 0; rank < ranks_; ++rank) {
      has_waits |= last_end > 0 && has_time(last_end - 1, rank, true);
      // One that only works now and then, as a server does, may just be between two jobs.
      if (ends[rank] < 2 || ends[rank] == last_end || !has_time(ends[rank] - 2, rank, false))
        ends[rank] = steps_;
      finished += ends[rank] < steps_ ? 1 : 0;
    }
    if (finished == 0) return;
    if (!has_waits) {
      return options.tell(
          fmt::format("taking {} with no time in the last steps to be idle; only a CSV export, or "
                      "an array with "
                      "waits, shows that a rank has finished",
                      count_text(finished, "rank")));
    }
    steps_of_rank_ = std::move(ends);
    options.tell(fmt::format(
        "taking {} to finish early, since their last steps have no time at all, not even a wait",
        count_text(finished, "rank")));
  }

  // Measured seconds have fractions. Our own exports, and integers that passed through pandas, are
  // whole nanoseconds.
  void assume_unit(const Extent& extent, const ReplayOptions& options) {
    const bool nanoseconds = extent.all_whole && extent.largest >= kLeastPlainNs;
    unit_ns_ = nanoseconds ? 1 : 1e9;
    if (!extent.all_whole) return;
    options.tell(fmt::format("reading the whole numbers as {}; --time-unit says otherwise",
                             nanoseconds ? "nanoseconds" : "seconds"));
  }

  ipc::mapped_region file_;
  Array array_;
  double unit_ns_ = 1;
};

std::vector<Region> regions_of(const Array& array, const std::vector<std::string>& names) {
  if (!names.empty() && names.size() != array.regions) {
    throw Error("the array has {} regions, but --region-names has {}", array.regions, names.size());
  }
  std::vector<Region> regions(array.regions);
  for (size_t i = 0; i < regions.size(); ++i) {
    regions[i].name = names.empty() ? fmt::format("region_{}", i) : names[i];
    regions[i].kind = kind_by_name(regions[i].name);
  }
  return regions;
}

std::unique_ptr<Source> open_array(ipc::mapped_region file, const Array& array,
                                   std::vector<Region> regions, const ReplayOptions& options) {
  const auto open_as = [&](auto value) -> std::unique_ptr<Source> {
    return std::make_unique<NpySource<decltype(value)>>(std::move(file), array, std::move(regions),
                                                        options);
  };
  if (array.type == "u1") return open_as(uint8_t{});
  if (array.type == "u2") return open_as(uint16_t{});
  if (array.type == "u4") return open_as(uint32_t{});
  if (array.type == "u8") return open_as(uint64_t{});
  if (array.type == "i1") return open_as(int8_t{});
  if (array.type == "i2") return open_as(int16_t{});
  if (array.type == "i4") return open_as(int32_t{});
  if (array.type == "i8") return open_as(int64_t{});
  if (array.type == "f4") return open_as(float{});
  if (array.type == "f8") return open_as(double{});
  throw Error("the values have type {}, not integers, float32 or float64", array.type);
}

}  // namespace

std::unique_ptr<Source> open_npy(ipc::mapped_region file, const ReplayOptions& given) {
  Array array = parse_npy({static_cast<const char*>(file.get_address()), file.get_size()});
  read_shape(array);
  // A timedelta64 has its own unit.
  ReplayOptions options = given;
  static const std::regex timedelta(R"(m8\[(ns|us|ms|s|m|h)\])");
  std::smatch unit;
  if (std::regex_match(array.type, unit, timedelta) && given.time_unit.empty())
    options.time_unit = unit[1] == "m" ? "min" : unit.str(1);
  if (!unit.empty()) array.type = "i8";
  return open_array(std::move(file), array,
                    with_chosen_waits(regions_of(array, options.region_names), options), options);
}

CountSource open_npy_count(ipc::mapped_region file, const Source& timings) {
  Array array = parse_npy({static_cast<const char*>(file.get_address()), file.get_size()});
  read_shape_of_count(array, timings);
  const std::shared_ptr<const Source> numbers = open_array(std::move(file), array, {Region{}}, {});
  for (uint64_t step = 0; step < timings.steps(); ++step) {
    if (timings.has_step(step) && !numbers->has_step(step))
      throw Error("step {} is all NaN, but it is no gap in the timings", step);
  }
  return {.name = {},
          .largest = numbers->largest_ns(),
          .read = std::bind_front(&Source::read, numbers)};
}

}  // namespace laggard::importer
