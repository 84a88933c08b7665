// In a CSV file with a column for each timer, tells the timers from totals and counts. A column
// that could be either is refused by name, since a count that is read as a time gives a wrong
// answer in silence.
#pragma once

#include <span>
#include <vector>

#include "import/csv_header.h"

namespace laggard::importer {

// Goes by the names of the columns that have no role.
std::vector<CsvColumnOfTimes> find_timers(const CsvHeader& header, const ReplayOptions& options);

// Throws the Error that asks the user whether a column is a timer. `why` says what is odd about it.
[[noreturn]] void doubt_timer(const std::string& name, std::string_view why);

// Goes by the columns' values.
class TimerCheck {
 public:
  struct Value {
    double ns = 0;
    bool has_fraction = false;
  };

  explicit TimerCheck(const CsvHeader& header);
  // A value for each of the header's timers.
  void take_row(std::span<const Value> row);
  // Calls doubt_timer() for a column that looks like a count, or like the others' sum.
  void finish() const;

 private:
  struct Column {
    std::string name;
    bool has_value = false;
    bool has_fraction = false;
    bool is_sum_of_others = true;
  };
  std::vector<Column> columns_;
};

}  // namespace laggard::importer
