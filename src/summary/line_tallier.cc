#include "summary/line_tallier.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "model/vectorised.h"

namespace laggard {
namespace {

constexpr size_t kGroups = 64;

LAGGARD_VECTORISED void write_levels(std::span<const int64_t> line, Level* __restrict levels) {
  for (size_t i = 0; i < line.size(); ++i) levels[i] = level_of(line[i]);
}

LAGGARD_VECTORISED uint64_t narrow_sum_and_level(const uint32_t* __restrict line, size_t count,
                                                 Level* __restrict levels) {
  uint64_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    sum += line[i];
    levels[i] = refine_level(rough_level_of(line[i]));
  }
  return sum;
}

// Inlined, its loop would be fused with the caller's and lose its vectors.
LAGGARD_VECTORISED void raise_to(const Level* __restrict levels, Level* __restrict maxima) {
  for (size_t i = 0; i < kGroups; ++i) maxima[i] = std::max(maxima[i], levels[i]);
}

// A level that at least ten values reach, and seldom many more: the tenth highest of the maxima of
// 64 interleaved groups. It takes no branch that depends on the data.
LAGGARD_VECTORISED Level entry_level(std::span<const Level> levels) {
  std::array<Level, kGroups> maxima{};
  for (; levels.size() >= kGroups; levels = levels.subspan(kGroups)) {
    raise_to(levels.data(), maxima.data());
  }
  std::array<Level, kGroups> reached_by{};
  for (size_t i = 0; i < kGroups; ++i) {
    Level count = 0;
    for (const Level other : maxima) count = static_cast<Level>(count + (other >= maxima[i]));
    reached_by[i] = count;
  }
  Level entry = 0;
  for (size_t i = 0; i < kGroups; ++i) {
    entry = std::max(entry, static_cast<Level>(maxima[i] * (reached_by[i] >= Level{kSlowest})));
  }
  return entry;
}

LAGGARD_VECTORISED void mark_from(const Level* __restrict levels, size_t count, Level least,
                                  uint8_t* __restrict marks) {
  for (size_t i = 0; i < count; ++i) marks[i] = levels[i] >= least ? 1 : 0;
}

}  // namespace

Tally LineTallier::tally(std::span<const int64_t> line) {
  write_levels(line, levels_.data());
  return with_slowest(line, std::accumulate(line.begin(), line.end(), __int128{0}));
}

Tally LineTallier::tally(std::span<const uint32_t> line) {
  return with_slowest(line, narrow_sum_and_level(line.data(), line.size(), levels_.data()));
}

template <typename Value>
Tally LineTallier::with_slowest(std::span<const Value> line, __int128 sum_ns) {
  Tally tally{.sum_ns = sum_ns};
  mark_from(levels_.data(), line.size(), std::max<Level>(entry_level(levels_), 1), marks_.data());
  for_each_marked(marks_, [&](uint32_t i) { tally.enlist({ranks_.first + i, line[i]}); });
  for (uint32_t i = 0; i < line.size() && tally.listed < kSlowest; ++i) {
    if (line[i] == 0) tally.enlist({ranks_.first + i, 0});
  }
  return tally;
}

LAGGARD_VECTORISED void add_line(std::span<const uint32_t> line, std::span<int64_t> sums) {
  for (size_t i = 0; i < line.size(); ++i) sums[i] += line[i];
}

LAGGARD_VECTORISED void add_line(std::span<const int64_t> line, std::span<int64_t> sums) {
  for (size_t i = 0; i < line.size(); ++i) sums[i] += line[i];
}

}  // namespace laggard
