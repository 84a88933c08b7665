// A replayed trace has no clock, so it takes a step with more time in it for a slower one. But the
// ticks of an exported trace grow longer as its run goes on. Pure functions.
#pragma once

#include "import/csv_table.h"

namespace laggard::importer {

// Makes each longer tick a widened window of the shortest ones, and numbers the steps anew. Throws
// an Error if the file has both steps and ticks.
void even_out_ticks(CsvTable& table, const ReplayOptions& options);

}  // namespace laggard::importer
