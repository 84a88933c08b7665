#include "analysis/waits/order.h"

#include <algorithm>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/sample/workers.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Even the shortest wait ends a meeting after work that takes this share of the run.
constexpr double kLongWork = 0.05;
// Only so many regions, those with the most imbalance, are moved.
constexpr size_t kMostMoved = 16;
// And so many where each move means following the waits again.
constexpr size_t kMostTried = 2;
// A move must leave less than this share of the unevenness, or it may be decoding's doing.
constexpr double kLessUneven = 0.97;

// A value is decoded to within this share of its region's largest.
constexpr double kMostSpilt = 0.1;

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

std::vector<size_t> most_uneven(const Series& series, const std::vector<Meeting>& meetings,
                                size_t most) {
  std::vector<size_t> columns = flattened(mapped(meetings, &Meeting::work));
  std::ranges::stable_sort(columns, std::greater{},
                           [&](size_t of) { return series.regions[of].imbalance_ns(); });
  columns.resize(std::min(columns.size(), most));
  return columns;
}

// The consecutive ranks of the only group that spends time in a column, if there are several.
std::optional<RankRange> owners_of(const Input& input, size_t column) {
  if (input.groups.size() == 1) return std::nullopt;
  std::vector<size_t> groups = groups_in(input.sample, input.groups, column);
  // Decoding spills a short wait over onto the ranks that follow, but leaves most of them at zero.
  const auto usual_ns = [&](size_t of) {
    return median(input.sample.over_run({&column, 1}, input.groups[of].few));
  };
  const double most_ns = std::ranges::max(mapped(groups, usual_ns));
  std::erase_if(groups,
                [&](size_t of) { return usual_ns(of) < kMostSpilt * most_ns && most_ns > 0; });
  const std::vector<uint32_t>& ranks = input.groups[groups[0]].ranks;
  if (groups.size() > 1 || ranks.size() == 1 || !are_consecutive(ranks)) return std::nullopt;
  return query::ranges_of(ranks)[0];
}

}  // namespace

std::vector<Meeting> in_column_order(const Input& input, const Phases& roles) {
  const Series& series = input.series;
  const auto owners =
      mapped(indexes(series.regions.size()), [&](size_t of) { return owners_of(input, of); });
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
    const std::optional<RankRange> among = owners[column];
    // A group's work that follows its last wait in the columns is taken to come before that wait.
    const auto own = std::find_if(meetings.rbegin(), meetings.rend(),
                                  [&](const Meeting& of) { return of.among == among; });
    const auto is_its_next = [&](size_t wait) { return wait > column && owners[wait] == among; };
    if (among && !is_slack && own != meetings.rend() &&
        std::ranges::none_of(roles.slack, is_its_next)) {
      own->work.push_back(column);
      continue;
    }
    const bool is_anothers = !last.waits.empty() && last.among && last.among != among;
    if (is_anothers ||
        (is_slack ? has_long_wait && 2 * time_of({&column, 1}, &Load::max_ns) > kLeastSaving
                  : has_long_wait ||
                        (!last.waits.empty() && time_of(last.work, &Load::mean_ns) > kLongWork)))
      meetings.emplace_back();
    if (is_slack && meetings.back().waits.empty() && !meetings.back().work.empty())
      meetings.back().among = among;
    (is_slack ? meetings.back().waits : meetings.back().work).push_back(column);
  }
  // Groups meet somewhere. The slowest hardly waits there, so that wait seems to be another's own.
  // All ranks of that group wait there, whereas its busiest does not in a wait of its own.
  const auto waited = [&](const Meeting& of) {
    const auto planes = thinned<uint32_t>(all_but({}, input.sample.planes()), kFewPlanes);
    return sum_of(planes, [&](size_t plane) {
      return of.among
                 ? std::ranges::min(input.sample.totals(plane, of.waits, rank_list({*of.among})))
                 : 0;
    });
  };
  if (std::ranges::all_of(meetings, [](const Meeting& of) { return of.among || of.waits.empty(); }))
    std::ranges::max_element(meetings, {}, waited)->among.reset();
  return meetings;
}

std::vector<Meeting> evenest_order(const Input& input, std::vector<Meeting> meetings,
                                   std::span<const uint32_t> planes) {
  if (meetings.size() == 1) return meetings;
  const std::vector<size_t> movable = most_uneven(input.series, meetings, kMostMoved);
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

std::vector<std::vector<Meeting>> nearby_orders(const Series& series,
                                                const std::vector<Meeting>& meetings) {
  std::vector<size_t> columns = most_uneven(series, meetings, kMostTried);
  // A region that first ran in a later step has the last column, wherever it lies in the program.
  const std::vector<size_t> all = flattened(mapped(meetings, &Meeting::work));
  if (!all.empty() && std::ranges::count(columns, std::ranges::max(all)) == 0)
    columns.push_back(std::ranges::max(all));
  std::vector<std::vector<Meeting>> orders;
  for (const size_t column : columns) {
    for (size_t place = 0; place < meetings.size(); ++place) {
      if (std::ranges::count(meetings[place].work, column) > 0) continue;
      std::vector<Meeting>& order = orders.emplace_back(meetings);
      for (Meeting& meeting : order) std::erase(meeting.work, column);
      order[place].work.push_back(column);
    }
  }
  return orders;
}

}  // namespace laggard::analysis
