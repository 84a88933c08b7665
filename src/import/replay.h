// Opens a file of timings as the source of a run. Callable from any thread.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "import/source.h"

namespace laggard::importer {

struct ReplayOptions {
  std::vector<std::string> region_names = {};  // For a file that does not name its columns.
  std::vector<std::string> wait_regions = {};  // Names, column numbers and ranges such as "32-36".
  std::vector<std::string> work_regions = {};  // Likewise, whatever their names or the file say.
  // These are empty to go by the file.
  std::string time_unit = {};                   // "ns", "us", "ms", "s", "min" or "h".
  std::string decimal_mark = {};                // "point" or "comma".
  std::vector<std::string> columns = {};        // Such as "time=duration_ms", or "host=" for none.
  std::vector<std::string> timer_columns = {};  // Each holds the times of one region.
  std::vector<std::string> ignored_columns = {};
  std::vector<std::string> count_columns = {};
  std::filesystem::path host_file = {};      // A line for each rank.
  std::vector<std::string> counts = {};      // Each is "NAME=FILE.npy".
  std::vector<std::string> neighbours = {};  // Each is "WAIT=FILE.npy" or "WAIT=all".
  std::string times = {};                    // "own", or "running" for totals since the first step.
  std::string total = {};                    // The column or region that holds all the others.
  // "once" or "add": for a count that stands in several rows of one step, rank and region.
  std::string repeated_counts = {};
  bool no_totals = false;  // No region, step or rank is a total, though it may look like one.

  // Hears of everything that was assumed, added up or renumbered, a sentence at a time.
  std::function<void(const std::string&)> tell = [](const std::string&) {};
  // Called now and then, so that the pages of a mapped file need not all stay in this process.
  std::function<void()> release_pages = [] {};
};

// Checks the whole file, and throws an Error that names the place of the first flaw.
std::unique_ptr<Source> open_timings(const std::filesystem::path& path,
                                     const ReplayOptions& options);

// For a file that does not say: MPI's calls are waits, as in a traced program.
RegionKind kind_by_name(std::string_view name);

// Marks the waits and the work that the user has named. Throws Error for a name or a choice that
// cannot be used.
std::vector<Region> with_chosen_waits(std::vector<Region> regions, const ReplayOptions& options);

}  // namespace laggard::importer
