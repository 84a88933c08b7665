#include "import/csv_restarts.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "import/csv_number.h"
#include "import/csv_rows.h"
#include "model/error.h"
#include "model/sequences.h"

namespace laggard::importer {
namespace {

// No job has this many epochs, and every timestamp since 1973 is larger.
constexpr double kLeastTimestamp = 1e8;
// In shuffled rows the step falls as often as it rises.
constexpr uint64_t kLeastRisesForEachRestart = 3;

std::optional<double> number_in(std::string_view cell) {
  const std::optional<CsvNumber> read = parse_csv_number(cell, '.');
  return read ? std::optional(read->value) : std::nullopt;
}

// Whether that column could number steps or passes, by its cell in one row. Unlike a time, such a
// cell is no fraction, and other ranks have it too.
bool could_count(std::string_view text, const CsvHeader& header, size_t place,
                 std::string_view cell) {
  const std::optional<double> number = number_in(cell);
  if (number ? *number != std::floor(*number) : is_csv_number(cell)) return false;
  const size_t rank = *header.places[kRank];
  std::set<std::string> ranks;
  std::set<std::string> ranks_with_cell;
  for_each_csv_row(text, header.delimiter, [&](const CsvRow& row) {
    if (row.line <= header.line || row.cells.size() <= std::max(place, rank)) return true;
    if (ranks.size() < 2) ranks.emplace(row.cells[rank]);
    if (row.cells[place] == cell) ranks_with_cell.emplace(row.cells[rank]);
    return ranks_with_cell.size() < 2;
  });
  return ranks_with_cell.size() == ranks.size();
}

}  // namespace

void Epochs::take(std::string_view cell) {
  if (!of_timing_.empty() && names_[of_timing_.back()] == cell)
    return of_timing_.push_back(of_timing_.back());
  const auto [found, added] = places_.try_emplace(std::string(cell), names_.size());
  if (added) names_.emplace_back(cell);
  of_timing_.push_back(found->second);
}

bool Epochs::are_timestamps() const {
  return std::ranges::any_of(
      names_, [](const std::string& name) { return number_in(name) >= kLeastTimestamp; });
}

std::vector<size_t> Epochs::in_order() const {
  std::vector<size_t> order = mapped(indexes(size()), std::identity{});
  const std::vector<std::optional<double>> numbers = mapped(names_, number_in);
  if (std::ranges::all_of(numbers, [](const auto& number) { return number.has_value(); }))
    std::ranges::stable_sort(order, {}, [&](size_t epoch) { return numbers[epoch]; });
  return order;
}

bool Epochs::count_on(std::span<CsvTiming> timings) const {
  struct Labels {
    int64_t first = std::numeric_limits<int64_t>::max();
    int64_t last = std::numeric_limits<int64_t>::min();
  };
  std::vector<Labels> labels(size());
  for (const size_t row : indexes(of_timing_.size())) {
    Labels& seen = labels[of_timing_[row]];
    seen.first = std::min<int64_t>(seen.first, timings[row].label);
    seen.last = std::max<int64_t>(seen.last, timings[row].label);
  }
  std::vector<int64_t> shifts(size());
  std::optional<int64_t> last;
  for (const size_t epoch : in_order()) {
    if (last) shifts[epoch] = std::max<int64_t>(0, *last + 1 - labels[epoch].first);
    last = labels[epoch].last + shifts[epoch];
    if (*last > kLargestLabel)
      throw Error("the steps of all epochs together pass {}", kLargestLabel);
  }
  for (const size_t row : indexes(of_timing_.size())) timings[row].label += shifts[of_timing_[row]];
  return std::ranges::any_of(shifts, [](int64_t shift) { return shift != 0; });
}

std::vector<int64_t> Epochs::first_labels(std::span<const CsvTiming> timings) const {
  std::vector<int64_t> firsts(size(), kLargestLabel);
  for (const size_t row : indexes(of_timing_.size()))
    firsts[of_timing_[row]] = std::min<int64_t>(firsts[of_timing_[row]], timings[row].label);
  std::ranges::sort(firsts);
  return firsts;
}

Restarts::Restarts(std::span<const CsvTiming> timings) {
  if (std::ranges::is_sorted(timings, {}, [](const CsvTiming& row) { return +row.label; })) return;
  std::unordered_map<uint32_t, int64_t> label_of_rank;
  uint64_t rises = 0;
  uint64_t falls = 0;
  for (const CsvTiming& timing : timings) {
    const int64_t label = timing.label;
    const int64_t before =
        std::exchange(label_of_rank.try_emplace(timing.rank, label).first->second, label);
    if (label > before) ++rises;
    if (label >= before) continue;
    ++falls;
    lines_of_rank_[timing.rank].push_back(timing.line);
  }
  if (rises < kLeastRisesForEachRestart * falls) lines_of_rank_.clear();
}

bool Restarts::lie_between(const CsvTiming& earlier, const CsvTiming& later) const {
  const auto lines = lines_of_rank_.find(earlier.rank);
  if (lines == lines_of_rank_.end()) return false;
  const auto next = std::ranges::upper_bound(lines->second, uint64_t{earlier.line});
  return next != lines->second.end() && *next <= later.line;
}

std::string column_of_passes(std::string_view text, const CsvHeader& header, uint64_t earlier_line,
                             uint64_t later_line) {
  // Of the columns in which the two lines differ, it is the one that changes least between them.
  const std::vector<size_t>& places = header.spare_places;
  std::vector<std::string> first;
  std::vector<std::string> latest;
  std::vector<uint64_t> changes(places.size());
  for_each_csv_row(text, header.delimiter, [&](const CsvRow& row) {
    if (row.line < earlier_line) return true;
    std::vector<std::string> cells = mapped(places, [&](size_t place) {
      return std::string(place < row.cells.size() ? row.cells[place] : "");
    });
    if (row.line == earlier_line) first = latest = cells;
    for (const size_t at : indexes(places.size())) changes[at] += cells[at] != latest[at] ? 1 : 0;
    latest = std::move(cells);
    return row.line < later_line;
  });
  const std::vector<size_t> differing =
      filtered(indexes(places.size()), [&](size_t at) { return first[at] != latest[at]; });
  if (differing.empty()) return "";
  const size_t best = std::ranges::min(differing, {}, [&](size_t at) { return changes[at]; });
  return could_count(text, header, places[best], first[best]) ? header.cells[places[best]] : "";
}

}  // namespace laggard::importer
