// Finds a timer of a CSV file that holds the time of some others, as a parent does of its children.
// Pure functions.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "import/csv_table.h"

namespace laggard::importer {

struct Subtotal {
  size_t region;
  std::vector<size_t> parts;  // At least two, rising.
  bool has_own_time = false;  // It is more than their sum.
};

// The timings are one for each step, rank and region, and in that order.
std::optional<Subtotal> find_subtotal(std::span<const CsvTiming> timings, size_t regions);

}  // namespace laggard::importer
