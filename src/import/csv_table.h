// Reads the timings in a CSV file: a row for each time, or for each rank and step. Pure functions.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "import/csv_header.h"
#include "import/host_names.h"
#include "import/replay.h"
#include "model/block_shape.h"
#include "query/trace.h"

namespace laggard::importer {

constexpr int64_t kLargestLabel = 1'000'000'000'000'000;

// Blocks may name different regions, so an exported trace can have very many.
constexpr size_t kMostExportedColumns = 1 << 20;

// A file's rows are all in memory at once, so this is small.
struct CsvTiming {
  int64_t label : 51;  // The file's number for the step.
  [[gnu::packed]] uint64_t region : 20;
  uint64_t rank : 22;
  uint64_t line : 35;
  double ns;  // A whole number from 0 to kMaxStepNs for each step that it covers.
};
static_assert(kMaxRanks <= 1 << 22 && sizeof(CsvTiming) == 24);

// What an exported trace says of a window or a gap.
struct CsvWindow {
  uint64_t steps = 1;
  bool gap = false;
  bool is_of_ticks = false;
  double wall_ns = 0;  // Zero unless the export has its times.
};

struct CsvTable {
  CsvHeader header;
  // With the counts, in order of first appearance. An export may have too many.
  std::vector<Region> regions;
  std::vector<CsvTiming> timings;     // In the file's order, and never empty.
  std::string several_threads;        // The name of a column of threads or trials that varies.
  size_t epochs_counted_on = 0;       // Their number, if the labels are not the file's own steps.
  std::vector<int64_t> epoch_starts;  // Labels, in rising order.
  std::map<int64_t, CsvWindow> windows;  // By label.
  std::unordered_map<uint32_t, int64_t>
      finishing_labels;                                   // By rank: the first that it did not run.
  std::unordered_map<uint32_t, ProcessState> dead_ranks;  // Among those, or of unknown status.

  HostNames hosts;
  std::unordered_map<uint32_t, uint32_t> host_of_rank;
  bool has_rank_on_two_hosts = false;
  std::string doubt_on_hosts;  // Why the column cannot be that of the ranks' hosts.
};

// Throws an Error that names the line of the first flaw, or says how to settle an ambiguity.
CsvTable read_csv_table(std::string_view text, const ReplayOptions& options);

}  // namespace laggard::importer
