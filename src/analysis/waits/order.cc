#include "analysis/waits/order.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Even the shortest wait ends a meeting after work that takes this share of the run.
constexpr double kLongWork = 0.05;
// Only so many regions, those with the most imbalance, are moved.
constexpr size_t kMostMoved = 16;
// A move must leave less than this share of the unevenness, or it may be decoding's doing.
constexpr double kLessUneven = 0.97;

using Matrix = std::vector<std::vector<double>>;

// For each two sums of columns, how they vary together among peers.
Matrix covariations(const Input& input, const std::vector<std::vector<size_t>>& sums,
                    std::span<const uint32_t> planes) {
  const Sample& sample = input.sample;
  const std::vector<Matrix> each = query::parallel_map(planes.size(), [&](size_t i) {
    const auto lines = mapped(sums, [&](const std::vector<size_t>& columns) {
      std::vector<float> line(sample.ranks());
      sample.add_up(planes[i], columns, line);
      for (const Peers& peers : input.groups) {
        const auto mean_ns = static_cast<float>(mean(gather(line, peers.ranks)));
        for (const uint32_t rank : peers.ranks) line[rank] -= mean_ns;
      }
      return line;
    });
    return mapped(indexes(lines.size()), [&](size_t a) {
      return mapped(indexes(a + 1), [&](size_t b) { return dot(lines[a], lines[b]); });
    });
  });
  return mapped(indexes(sums.size()), [&](size_t a) {
    return mapped(indexes(a + 1), [&](size_t b) {
      return sum_of(each, [&](const Matrix& of) { return of[a][b]; });
    });
  });
}

// The squares by which the ranks differ, if each sum is of the meeting in `places`.
double unevenness(const Matrix& products, std::span<const size_t> places) {
  return sum_over(places.size(), [&](size_t a) {
    return sum_over(a, [&](size_t b) { return places[a] == places[b] ? 2 * products[a][b] : 0; }) +
           products[a][a];
  });
}

// Moves or swaps the first so many sums for as long as that helps.
void even_out(const Matrix& products, size_t movable, std::vector<size_t>& places) {
  const size_t meetings = places.size() - movable;
  for (std::vector<size_t> last; last != places;) {
    last = places;
    double least = kLessUneven * unevenness(products, last);
    for (size_t moved = 0; moved < movable; ++moved) {
      for (size_t other = 0; other < moved + meetings; ++other) {
        std::vector<size_t> tried = last;
        if (other < moved) {
          std::swap(tried[moved], tried[other]);
        } else {
          tried[moved] = other - moved;
        }
        if (const double found = unevenness(products, tried); found < least)
          std::tie(least, places) = std::pair(found, std::move(tried));
      }
    }
  }
}

}  // namespace

std::vector<Meeting> in_column_order(const Series& series, const Phases& roles) {
  std::vector<Meeting> meetings(1);
  const auto time_of = [&](std::span<const size_t> columns, double Load::*figure) {
    return sum_of(columns, [&](size_t of) { return series.regions[of].*figure; }) /
           series.recorded_ns;
  };
  for (size_t column = 0; column < series.regions.size(); ++column) {
    const bool is_slack = std::ranges::count(roles.slack, column) > 0;
    if (!is_slack && roles.phase_of(column) > 0) continue;
    const Meeting& last = meetings.back();
    const bool has_long_wait = 2 * time_of(last.waits, &Load::max_ns) > kLeastSaving;
    if (is_slack ? has_long_wait && 2 * time_of({&column, 1}, &Load::max_ns) > kLeastSaving
                 : has_long_wait ||
                       (!last.waits.empty() && time_of(last.work, &Load::mean_ns) > kLongWork))
      meetings.emplace_back();
    (is_slack ? meetings.back().waits : meetings.back().work).push_back(column);
  }
  return meetings;
}

std::vector<Meeting> evenest_order(const Input& input, std::vector<Meeting> meetings,
                                   std::span<const uint32_t> planes) {
  if (meetings.size() == 1) return meetings;
  std::vector<size_t> movable = flattened(mapped(meetings, &Meeting::work));
  std::ranges::stable_sort(movable, std::greater{},
                           [&](size_t of) { return input.series.regions[of].imbalance_ns(); });
  movable.resize(std::min(movable.size(), kMostMoved));
  // Each of those by itself, and then the rest of each meeting.
  std::vector<std::vector<size_t>> sums;
  std::vector<size_t> places;
  for (const size_t column : movable) {
    sums.push_back({column});
    for (size_t place = 0; place < meetings.size(); ++place) {
      if (std::erase(meetings[place].work, column) > 0) places.push_back(place);
    }
  }
  for (size_t place = 0; place < meetings.size(); ++place) {
    sums.push_back(flattened<size_t>({meetings[place].work, meetings[place].waits}));
    places.push_back(place);
  }
  even_out(covariations(input, sums, planes), movable.size(), places);
  for (size_t i = 0; i < movable.size(); ++i) meetings[places[i]].work.push_back(movable[i]);
  for (Meeting& meeting : meetings) std::ranges::sort(meeting.work);
  return meetings;
}

}  // namespace laggard::analysis
