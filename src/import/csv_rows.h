// Splits a CSV file into rows of cells. Pure functions.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

namespace laggard::importer {

struct CsvRow {
  uint64_t line = 0;                   // Where it ends, from 1.
  std::span<const std::string> cells;  // Without quotes and the spaces around them.
};

// Visits each row that has any text, until `visit` returns false. Throws an Error that names the
// line if the file ends inside quotes.
void for_each_csv_row(std::string_view text, char delimiter,
                      const std::function<bool(const CsvRow&)>& visit);

}  // namespace laggard::importer
