#include "import/csv_counts.h"

#include <algorithm>
#include <utility>

#include "model/error.h"
#include "model/text.h"

namespace laggard::importer {
namespace {

std::pair<int64_t, uint32_t> place_of(const CsvTiming& row) { return {+row.label, +row.rank}; }

// A column repeats its number in all rows of a step and rank. Rows of the kind "count" add up.
void join_rows(CsvCount& count, bool is_column) {
  std::ranges::stable_sort(count.rows, {}, place_of);
  for (const CsvTiming& row : std::exchange(count.rows, {})) {
    if (count.rows.empty() || place_of(row) != place_of(count.rows.back())) {
      count.rows.push_back(row);
      continue;
    }
    CsvTiming& first = count.rows.back();
    if (is_column && first.ns != row.ns) {
      throw Error("lines {} and {} have the same step and rank, but different numbers under '{}'",
                  +first.line, +row.line, printable(count.name));
    }
    if (!is_column && (first.ns += row.ns) > kMaxStepNs)
      throw Error("line {}: that step's rows together pass the limit of {}", +row.line, kMaxStepNs);
  }
}

}  // namespace

std::vector<CsvCount> take_counts(CsvTable& table) {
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
  for (CsvTiming row : table.timings) {
    const bool is_count = all[row.region].is_count();
    row.region = places[row.region];
    (is_count ? counts[row.region].rows.emplace_back() : table.timings[kept++]) = row;
  }
  table.timings.resize(kept);
  for (size_t count = 0; count < counts.size(); ++count)
    join_rows(counts[count], /*is_column=*/count < table.header.count_places.size());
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
