#include "import/csv_subtotals.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <unordered_map>

#include "import/csv_timers.h"
#include "model/sequences.h"

namespace laggard::importer {
namespace {

// The search takes so many rows more than two for each region, and some of each rare region's.
constexpr size_t kSpareRows = 256;
constexpr size_t kRowsOfRareRegion = 8;
constexpr size_t kMostRareRows = 1024;
// Where rows are too few for a fit, all sets of so many neighbours are tried.
constexpr size_t kNeighbours = 12;
// Among many steady timers, some add up to another by chance. A true sum also follows its parts'
// noise, and so closely that chance does that this rarely.
constexpr double kChance = 1e-5;
constexpr double kLeastCloseness = 0.5;
// Smaller shares are the rounding of our own arithmetic.
constexpr double kNothing = 1e-9;

using Row = std::span<const CsvTiming>;  // One step of one rank.
using Column = std::vector<double>;

// Until `visit` returns false.
bool for_all_rows(std::span<const CsvTiming> timings, const auto& visit) {
  for (auto first = timings.begin(); first != timings.end();) {
    const auto end = std::find_if(first, timings.end(), [&](const CsvTiming& of) {
      return of.label != first->label || of.rank != first->rank;
    });
    if (!visit(Row(first, end))) return false;
    first = end;
  }
  return true;
}

std::vector<Column> sample_of(std::span<const CsvTiming> timings, size_t regions) {
  size_t rows = 0;
  for_all_rows(timings, [&](Row) { return ++rows > 0; });
  const double share = static_cast<double>(2 * regions + kSpareRows) / static_cast<double>(rows);
  std::vector<Column> columns(regions);
  std::vector<size_t> seen(regions);
  size_t rare_rows = 0;
  double phase = 0;
  for_all_rows(timings, [&](Row row) {
    // Unlike a stride, this never keeps to some of the ranks.
    phase = std::fmod(phase + std::numbers::phi, 1.0);
    const auto is_rare = [&](const CsvTiming& of) {
      return of.ns > 0 && seen[of.region] < kRowsOfRareRegion;
    };
    if (phase >= share && (std::ranges::none_of(row, is_rare) || ++rare_rows > kMostRareRows))
      return true;
    for (Column& column : columns) column.push_back(0);
    for (const CsvTiming& timing : row) {
      columns[timing.region].back() = timing.ns;
      seen[timing.region] += timing.ns > 0 ? 1 : 0;
    }
    return true;
  });
  return columns;
}

// Least squares on more and more columns, by Gram and Schmidt's method.
class Fit {
 public:
  // Takes the column in. Returns the earlier regions of which it holds more than half.
  std::vector<size_t> add(size_t region, Column rest) {
    const double length = std::sqrt(dot(rest, rest));
    Column weights;
    for (const Axis& axis : axes_) {
      const double weight = weights.emplace_back(dot(axis.direction, rest));
      for (size_t row = 0; row < rest.size(); ++row) rest[row] -= weight * axis.direction[row];
    }
    std::vector<size_t> parts = parts_of(weights);
    if (const double left = std::sqrt(dot(rest, rest)); left > kNothing * length) {
      for (double& value : rest) value /= left;
      weights.push_back(left);
      axes_.push_back({region, std::move(rest), std::move(weights)});
    }
    return parts;
  }

 private:
  struct Axis {
    size_t region;
    Column direction;
    Column weights;  // The region's column, in terms of the directions up to its own.
  };

  static double dot(const Column& a, const Column& b) {
    return std::transform_reduce(a.begin(), a.end(), b.begin(), 0.0);
  }

  std::vector<size_t> parts_of(Column weights) const {
    std::vector<size_t> parts;
    for (size_t last = axes_.size(); last-- > 0;) {
      const Axis& axis = axes_[last];
      const double times = weights[last] / axis.weights[last];
      for (size_t i = 0; i < last; ++i) weights[i] -= times * axis.weights[i];
      if (times > 0.5) parts.push_back(axis.region);
    }
    return parts;
  }

  std::vector<Axis> axes_;
};

Column less_its_mean(Column column) {
  const double mean = std::reduce(column.begin(), column.end()) / std::ssize(column);
  for (double& value : column) value -= mean;
  return column;
}

// How much a figure varies.
class Wobble {
 public:
  void add(double figure) {
    const double change = figure - mean_;
    mean_ += change / ++rows_;
    squares_ += change * (figure - mean_);
  }
  double rows() const { return rows_; }
  double variance() const { return squares_ / rows_; }
  double deviation() const { return std::sqrt(variance()); }

 private:
  double rows_ = 0;
  double mean_ = 0;
  double squares_ = 0;
};

// How much of a figure's wobble no straight line in another explains.
class Scatter {
 public:
  void add(double figure, double other) {
    own_.add(figure);
    other_.add(other);
    difference_.add(figure - other);
  }
  double deviation() const {
    const double shared = (own_.variance() + other_.variance() - difference_.variance()) / 2;
    const double explained = other_.variance() > 0 ? shared * shared / other_.variance() : 0;
    return std::sqrt(std::max(own_.variance() - explained, 0.0));
  }

 private:
  Wobble own_, other_, difference_;
};

struct Times {
  double ns = 0;
  double parts_ns = 0;
  double largest_ns = 0;  // Of the first part.
};

bool covers(const Subtotal& sum, double ns, double parts_ns) {
  return is_sum(ns, parts_ns) || (sum.has_own_time && ns > parts_ns);
}

// Visits the rows in which the subtotal has time. False if any row contradicts it.
bool for_rows_of(std::span<const CsvTiming> timings, size_t regions, const Subtotal& sum,
                 const auto& visit) {
  std::vector<bool> is_part(regions);
  for (const size_t part : sum.parts) is_part[part] = true;
  return for_all_rows(timings, [&](Row row) {
    Times times;
    for (const CsvTiming& timing : row) {
      if (timing.region == sum.region) times.ns = timing.ns;
      if (timing.region == sum.parts[0]) times.largest_ns = timing.ns;
      if (is_part[timing.region]) times.parts_ns += timing.ns;
    }
    if (times.ns > 0) visit(static_cast<uint32_t>(row[0].rank), times);
    return covers(sum, times.ns, times.parts_ns);
  });
}

double closeness_for(double free_rows) {
  return std::min(std::pow(kChance, 1 / free_rows), kLeastCloseness);
}

// The parts come largest first.
bool is_their_sum(std::span<const CsvTiming> timings, size_t regions, const Subtotal& sum) {
  Wobble of_all, of_largest;
  const bool adds_up = for_rows_of(timings, regions, sum, [&](uint32_t, const Times& of) {
    of_all.add(of.parts_ns / of.ns);
    of_largest.add(of.largest_ns / of.ns);
  });
  return adds_up && of_all.rows() >= kLeastMembersWithSum &&
         of_all.deviation() + kNothing < closeness_for(of_all.rows() - 1) * of_largest.deviation();
}

// Work and the wait for it are steady together, as any balanced timer is. So the timer must also
// take up the parts' changes from a rank's step to its next.
bool encloses_them(std::span<const CsvTiming> timings, size_t regions, const Subtotal& sum) {
  Scatter of_all, of_largest;
  Wobble own_change, parts_change;
  std::unordered_map<uint32_t, Times> last_of_rank;
  std::optional<Times> last;
  const bool covers_all = for_rows_of(timings, regions, sum, [&](uint32_t rank, const Times& of) {
    of_all.add(of.parts_ns, of.ns);
    of_largest.add(of.largest_ns, of.ns);
    Times& before = last_of_rank.try_emplace(rank, last.value_or(of)).first->second;
    parts_change.add(of.parts_ns - before.parts_ns);
    own_change.add(of.ns - of.parts_ns - (before.ns - before.parts_ns));
    last = before = of;
  });
  if (!covers_all || own_change.rows() <= kLeastMembersWithSum) return false;
  const double closeness = closeness_for(own_change.rows() - 2);
  // Scatters are roots of differences, so their rounding is the root of ours.
  return of_all.deviation() + std::sqrt(kNothing) * last->ns < closeness * of_largest.deviation() &&
         own_change.deviation() < closeness * parts_change.deviation();
}

// Tries `parts` with each set of `more`, until one is accepted.
bool any_set(std::span<const size_t> more, std::span<const double> sums_ns, double whole_ns,
             double parts_ns, std::vector<size_t>& parts, const auto& accept) {
  if (more.empty()) return is_sum(whole_ns, parts_ns) && accept();
  if (parts_ns > whole_ns && !is_sum(whole_ns, parts_ns)) return false;
  if (any_set(more.subspan(1), sums_ns, whole_ns, parts_ns, parts, accept)) return true;
  parts.push_back(more[0]);
  if (any_set(more.subspan(1), sums_ns, whole_ns, parts_ns + sums_ns[more[0]], parts, accept))
    return true;
  parts.pop_back();
  return false;
}

}  // namespace

std::optional<Subtotal> find_subtotal(std::span<const CsvTiming> timings, size_t regions) {
  const std::vector<Column> columns = sample_of(timings, regions);
  const std::vector<double> sums_ns =
      mapped(columns, [](const Column& of) { return std::reduce(of.begin(), of.end()); });
  const auto size_of = [&](size_t region) { return sums_ns[region]; };
  std::vector<size_t> order =
      filtered(indexes(regions), [&](size_t of) { return sums_ns[of] > 0; });
  std::ranges::stable_sort(order, {}, size_of);

  Fit fit, fit_of_changes;
  std::vector<size_t> smaller;
  for (const size_t region : order) {
    const Column& column = columns[region];
    Subtotal sum = {region, fit.add(region, column)};
    const auto is_found = [&] {
      for (const size_t row : indexes(column.size())) {
        const double parts_ns = sum_of(sum.parts, [&](size_t of) { return columns[of][row]; });
        if (!covers(sum, column[row], parts_ns)) return false;
      }
      return sum.parts.size() > 1 &&
             (sum.has_own_time ? encloses_them : is_their_sum)(timings, regions, sum);
    };
    bool found = is_found();
    if (!found && column.size() - std::ranges::count(column, 0) < 2 * regions) {
      std::vector<size_t> near = smaller;
      std::ranges::stable_sort(
          near, {}, [&](size_t of) { return std::max(of, region) - std::min(of, region); });
      near.resize(std::min(near.size(), kNeighbours));
      std::ranges::stable_sort(near, std::greater{}, size_of);
      sum.parts.clear();
      found = any_set(near, sums_ns, sums_ns[region], 0, sum.parts, is_found);
    }
    if (!found) {
      sum = {region, fit_of_changes.add(region, less_its_mean(column)), true};
      found = is_found();
    }
    if (found) {
      std::ranges::sort(sum.parts);
      return sum;
    }
    smaller.push_back(region);
  }
  return std::nullopt;
}

}  // namespace laggard::importer
