// Reads the timings in a CSV file: one row for each step, rank and region. Pure functions.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "import/replay.h"
#include "model/block_shape.h"

namespace laggard::importer {

struct CsvTiming {
  int64_t label;  // The file's number for the step.
  uint32_t rank;
  uint32_t region;
  double ns;  // A whole number from 0 to kMaxStepNs.
  uint64_t line;
};

struct CsvTable {
  std::vector<Region> regions;     // In order of first appearance.
  std::vector<CsvTiming> timings;  // In the file's order, and never empty.
  std::string assumed_unit;        // If neither the file nor the options name one.
};

// Throws an Error that names the line of the first flaw, or says how to settle an ambiguity.
CsvTable read_csv_table(std::string_view text, const ReplayOptions& options);

}  // namespace laggard::importer
