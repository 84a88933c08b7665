#include "import/csv_counts.h"

#include <algorithm>
#include <utility>

#include "model/error.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

std::pair<int64_t, uint32_t> place_of(const CsvTiming& row) { return {+row.label, +row.rank}; }

// Leaves one row for each key, with the sum.
std::vector<CsvTiming> added_up(std::vector<CsvTiming> rows, const auto& key_of) {
  std::ranges::stable_sort(rows.begin(), rows.end(), {}, key_of);
  std::vector<CsvTiming> sums;
  for (const CsvTiming& row : rows) {
    if (sums.empty() || key_of(row) != key_of(sums.back())) {
      sums.push_back(row);
    } else {
      sums.back().ns += row.ns;
    }
  }
  return sums;
}

// The first of two rows of one step and rank whose numbers differ, or else the end.
auto first_dispute(const std::vector<CsvTiming>& rows) {
  return std::ranges::adjacent_find(rows, [](const CsvTiming& a, const CsvTiming& b) {
    return place_of(a) == place_of(b) && a.ns != b.ns;
  });
}

// Rows of blocks add up where their times do, and each region repeats that sum. Rows of calls all
// repeat their rank's number. Only numbers that differ prove the first, and nothing the second.
void join_column(CsvCount& count, const ReplayOptions& options) {
  std::vector<CsvTiming>& rows = count.rows;
  std::ranges::stable_sort(rows, {}, place_of);
  std::vector<CsvTiming> sums = added_up(
      rows, [](const CsvTiming& of) { return std::pair(place_of(of), uint64_t{of.region}); });
  const bool differ = first_dispute(rows) != rows.end();
  const bool are_blocks =
      options.repeated_counts.empty() ? differ : options.repeated_counts == "add";
  if (options.repeated_counts.empty() && !differ && sums.size() < rows.size()) {
    throw Error(
        "rows of one step, rank and region repeat a number under '{}'; give --repeated-counts once "
        "if it is the rank's number, as with calls, or --repeated-counts add if each is a block's",
        printable(count.name));
  }
  const std::vector<CsvTiming>& agreeing = are_blocks ? sums : rows;
  if (const auto dispute = first_dispute(agreeing); dispute != agreeing.end()) {
    throw Error(
        "lines {} and {} have the same step and rank, but {} different numbers under '{}'; leave "
        "it "
        "empty in the rows of all but one region",
        +dispute[0].line, +dispute[1].line, are_blocks ? "their regions have" : "have",
        printable(count.name));
  }
  if (options.repeated_counts.empty() && sums.size() < rows.size()) {
    options.tell(fmt::format(
        "adding up '{}' in the rows whose times are added up; if that is wrong, give the rank's "
        "number in one row and leave the others empty",
        printable(count.name)));
  }
  if (are_blocks) rows = std::move(sums);
  const auto repeats = [](const auto& a, const auto& b) { return place_of(a) == place_of(b); };
  rows.erase(std::unique(rows.begin(), rows.end(), repeats), rows.end());
}

}  // namespace

std::vector<CsvCount> take_counts(CsvTable& table, const ReplayOptions& options) {
  if (std::ranges::none_of(table.regions, &Region::is_count)) return {};
  std::vector<CsvCount> counts;
  const std::vector<Region> all = std::exchange(table.regions, {});
  std::vector<size_t> places;
  for (const Region& region : all) {
    places.push_back(region.is_count() ? counts.size() : table.regions.size());
    region.is_count() ? counts.push_back({region.name}) : table.regions.push_back(region);
  }
  if (table.regions.empty()) throw Error("the file has only counts, and no times");
  size_t kept = 0;
  size_t count_of_line = 0;  // Stands for the region in a line of the kind "count".
  for (CsvTiming row : table.timings) {
    const bool is_count = all[row.region].is_count();
    const size_t place = places[row.region];
    // A count in a column follows the time of its own line, and takes that one's region.
    const bool has_time = kept > 0 && table.timings[kept - 1].line == row.line;
    if (is_count && place >= table.header.count_places.size()) count_of_line = place;
    row.region = !is_count  ? place
                 : has_time ? table.timings[kept - 1].region
                            : table.regions.size() + count_of_line;
    (is_count ? counts[place].rows.emplace_back() : table.timings[kept++]) = row;
  }
  table.timings.resize(kept);
  for (size_t place = 0; CsvCount & count : counts) {
    if (place++ < table.header.count_places.size()) join_column(count, options);
    count.rows = added_up(std::move(count.rows), place_of);
    for (const CsvTiming& row : count.rows) {
      if (row.ns <= kMaxStepNs) continue;
      throw Error("line {}: that step's rows together pass the limit of {}", +row.line, kMaxStepNs);
    }
  }
  return counts;
}

CountSource to_source(CsvCount count, const Source& timings) {
  int64_t largest = 0;
  uint64_t step = 0;
  for (CsvTiming& row : count.rows) {
    const auto rank = std::ranges::lower_bound(timings.ranks_in_file, place_of(row).second);
    while (step + 1 < timings.steps() && timings.label(step) < row.label) ++step;
    if (rank == timings.ranks_in_file.end() || *rank != row.rank ||
        timings.label(step) != row.label)
      throw Error("line {}: this count's step or rank has no times", +row.line);
    row.rank = rank - timings.ranks_in_file.begin();
    largest = std::max(largest, static_cast<int64_t>(row.ns));
  }
  auto read = [rows = std::move(count.rows), &timings](uint64_t step, RankRange ranks,
                                                       std::span<int64_t> line) {
    const auto from = [&](uint32_t rank) {
      return std::ranges::lower_bound(rows, std::pair(timings.label(step), rank), {}, place_of);
    };
    std::ranges::fill(line, 0);
    for (const CsvTiming& row : std::span(from(ranks.first), from(ranks.end())))
      line[row.rank - ranks.first] = static_cast<int64_t>(row.ns);
  };
  return {std::move(count.name), largest, std::move(read)};
}

}  // namespace laggard::importer
