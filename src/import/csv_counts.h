// The counts of a CSV file. They are read as its times are, and are then set apart. Pure functions.
#pragma once

#include "import/csv_table.h"
#include "import/source.h"

namespace laggard::importer {

struct CsvCount {
  std::string name;
  std::vector<CsvTiming> rows{};  // One for each step and rank that has any, in that order.
};

// Takes them out of the table. Throws Error if a count's column contradicts itself.
std::vector<CsvCount> take_counts(CsvTable& table, const ReplayOptions& options);
// `timings` must have its steps and ranks, and outlive the result.
CountSource to_source(CsvCount count, const Source& timings);

}  // namespace laggard::importer
