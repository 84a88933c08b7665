// Finds the numbers of a CSV file that hold other rows' times once more: totals, and running
// totals. Read as times they would give a wrong answer, so a file that leaves a doubt is refused.
// Pure functions.
#pragma once

#include <vector>

#include "import/csv_table.h"

namespace laggard::importer {

// Leaves each time once. The timings are one for each step, rank and region, and in that order.
// Throws an Error that names the column or the rows in doubt, and the flag that settles it.
void remove_totals(const CsvTable& table, const ReplayOptions& options,
                   std::vector<Region>& regions, std::vector<CsvTiming>& timings);

}  // namespace laggard::importer
