// Splits a CSV file into rows of cells. Pure functions.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

namespace laggard::importer {

struct CsvRow {
  uint64_t line = 0;                        // Where it ends, from 1.
  std::span<const std::string_view> cells;  // Without their quotes. They last for the visit.
};

// Whether blanks at the ends of a cell are part of it. Only those inside quotes are sure to be
// kept.
enum class Blanks { kTrim, kKeep };

// Visits each row that has any text, until `visit` returns false. Throws an Error that names the
// line if the file ends inside quotes.
void for_each_csv_row(std::string_view text, char delimiter,
                      const std::function<bool(const CsvRow&)>& visit,
                      Blanks blanks = Blanks::kTrim);

}  // namespace laggard::importer
