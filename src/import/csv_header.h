// Finds the row that names a CSV file's columns, and what it says. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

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
  std::optional<size_t> gap;   // Marks the rows of an exported trace that hold no value.

  std::optional<double> ns_per_unit;  // If the time column's name has a unit.
};

// Titles and comments may come before it. Throws an Error that says which column is lacking.
CsvHeader find_csv_header(std::string_view text);

}  // namespace laggard::importer
