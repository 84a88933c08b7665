// Finds the row that names a CSV file's columns, and what it says. Pure functions.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "import/replay.h"

namespace laggard::importer {

// What a column holds. Every file has the first four. A kind is "work" or "wait", and a unit is
// that of its row's time. Rows that differ in their thread, or trial, must not be added up.
enum Role { kStep, kRank, kRegion, kTime, kKind, kUnit, kHost, kThread, kRoles };

struct CsvHeader {
  char delimiter = ',';
  uint64_t line = 0;
  std::vector<std::string> cells;

  std::array<std::optional<size_t>, kRoles> places;  // Among the cells.
  // Only in an exported trace: the steps that a row covers, and why it holds no value.
  std::optional<size_t> steps;
  std::optional<size_t> gap;
  std::optional<size_t> finished;  // And whether its rank had finished.

  std::optional<double> ns_per_unit;  // If the options or the time column's name give a unit.

  bool exported() const { return steps.has_value(); }
};

// Titles and comments may come before it. Throws an Error that says which column is lacking, or
// which ones leave a choice.
CsvHeader find_csv_header(std::string_view text, const ReplayOptions& options);

// Whether a later row names the columns too, but in other places or with another unit.
bool is_other_header(const CsvHeader& header, std::span<const std::string_view> cells,
                     const ReplayOptions& options);

}  // namespace laggard::importer
