// Half-open ranges of steps and of ranks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace laggard {

template <typename Number>
struct Range {
  Number first = 0;
  Number count = 0;

  Number end() const { return first + count; }
  bool contains(Number n) const { return n >= first && n - first < count; }
  bool overlaps(Range other) const { return first < other.end() && other.first < end(); }
  // The part that also lies in `other`, which may be empty.
  Range within(Range other) const {
    const Number from = std::max(first, other.first);
    return {from, std::max(from, std::min(end(), other.end())) - from};
  }
  bool operator==(const Range&) const = default;
};

// The same numbers as the fewest ranges, rising.
template <typename Number>
std::vector<Range<Number>> merged(std::vector<Range<Number>> ranges) {
  std::ranges::sort(ranges, {}, &Range<Number>::first);
  std::vector<Range<Number>> fewest;
  for (const Range<Number>& range : ranges) {
    if (fewest.empty() || fewest.back().end() < range.first) fewest.push_back(range);
    fewest.back().count = std::max(fewest.back().end(), range.end()) - fewest.back().first;
  }
  return fewest;
}

// From the lowest number of either to the highest.
template <typename Number>
Range<Number> spanning(Range<Number> a, Range<Number> b) {
  if (a.count == 0 || b.count == 0) return a.count == 0 ? b : a;
  const Number first = std::min(a.first, b.first);
  return {first, std::max(a.end(), b.end()) - first};
}

// The numbers that are in both lists. Each list must rise.
template <typename Number>
std::vector<Range<Number>> overlap(const std::vector<Range<Number>>& some,
                                   const std::vector<Range<Number>>& others) {
  std::vector<Range<Number>> both;
  for (auto a = some.begin(), b = others.begin(); a != some.end() && b != others.end();) {
    if (a->overlaps(*b)) both.push_back(a->within(*b));
    ++(a->end() < b->end() ? a : b);
  }
  return both;
}

// The numbers of `some` that `others` lacks. Each list must rise.
template <typename Number>
std::vector<Range<Number>> without(const std::vector<Range<Number>>& some,
                                   const std::vector<Range<Number>>& others) {
  if (some.empty()) return {};
  std::vector<Range<Number>> between;
  Number next = 0;
  for (const Range<Number>& other : others) {
    if (other.first > next) between.push_back({next, other.first - next});
    next = other.end();
  }
  if (some.back().end() > next) between.push_back({next, some.back().end() - next});
  return overlap(some, between);
}

// How many numbers the ranges hold. They must not overlap.
template <typename Number>
Number count_of(const std::vector<Range<Number>>& ranges) {
  Number count = 0;
  for (const Range<Number>& range : ranges) count += range.count;
  return count;
}

using StepRange = Range<uint64_t>;
using RankRange = Range<uint32_t>;

}  // namespace laggard
