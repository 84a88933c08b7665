// Finds the row that names a CSV file's columns, and what it says. Pure functions.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "import/replay.h"

namespace laggard::importer {

// What a column holds. Only the rank is in every file. A kind is "work" or "wait", and a unit is
// that of its row's time. Rows that differ in their thread, or trial, must not be added up. The
// steps may start again in each epoch.
enum Role { kStep, kRank, kRegion, kTime, kKind, kUnit, kHost, kThread, kEpoch, kRoles };

struct CsvColumnOfTimes {
  size_t place = 0;
  std::optional<double> ns_per_unit;  // If the options or the header give a unit.
};

struct CsvHeader {
  char delimiter = ',';
  uint64_t line = 0;
  std::vector<std::string> cells;

  std::array<std::optional<size_t>, kRoles> places;  // Among the cells.
  std::array<bool, kRoles> is_chosen{};  // The user named that column, or said that there is none.
  std::vector<size_t> spare_places;      // Of the columns that have a name but no role.
  std::vector<size_t> text_places;  // Those of them that hold text, in a file of timers' columns.
  std::vector<size_t> count_places;
  std::vector<size_t> thread_places;  // Several columns may have that role.
  // Only in an exported trace: the steps that a row covers, and why it holds no value.
  std::optional<size_t> steps;
  std::optional<size_t> gap;
  std::optional<size_t> finished;   // And whether its rank had finished.
  std::optional<size_t> died;       // Or died.
  std::optional<size_t> ran_steps;  // Or ended after so many of those steps.
  std::optional<size_t> cut;        // What cut the window, and how long it took.
  std::optional<size_t> wall;

  std::vector<CsvColumnOfTimes> times;  // That of the role kTime, or else one for each timer.
  bool ends_with_total = false;         // The last of those holds all the others.

  bool exported() const { return steps.has_value(); }
  bool has_timer_columns() const { return !places[kRegion]; }
};

// Titles and comments may come before it. Throws an Error that says which column is lacking, or
// which ones leave a choice.
CsvHeader find_csv_header(std::string_view text, const ReplayOptions& options);

// Whether the user means this column by one of `names`.
bool is_among(const std::string& cell, const std::vector<std::string>& names);
// --time-unit goes before the unit that the header gives a column, and the user is told.
std::optional<double> unit_to_use(const std::string& cell, std::optional<double> in_header,
                                  const ReplayOptions& options);

// Whether a later row names the columns too, but in other places or with another unit.
bool is_other_header(const CsvHeader& header, std::span<const std::string_view> cells,
                     const ReplayOptions& options);

}  // namespace laggard::importer
