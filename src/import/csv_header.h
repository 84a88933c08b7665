// Finds the row that names a CSV file's columns, and what it says. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "import/replay.h"

namespace laggard::importer {

struct CsvHeader {
  char delimiter = ',';
  uint64_t line = 0;
  std::vector<std::string> cells;

  // Places among the cells.
  size_t step = 0;
  size_t rank = 0;
  size_t region = 0;
  size_t time = 0;
  std::optional<size_t> kind;  // "work" or "wait".
  std::optional<size_t> unit;  // Of that row's time.
  std::optional<size_t> host;
  std::optional<size_t> thread;  // Or trial: rows that differ in it must not be added up.
  // Only in an exported trace: the steps that a row covers, and why it holds no value.
  std::optional<size_t> steps;
  std::optional<size_t> gap;

  std::optional<double> ns_per_unit;  // If the options or the time column's name give a unit.

  bool exported() const { return steps.has_value(); }
};

// Titles and comments may come before it. Throws an Error that says which column is lacking, or
// which ones leave a choice.
CsvHeader find_csv_header(std::string_view text, const ReplayOptions& options);

}  // namespace laggard::importer
