// In a CSV file with a column for each timer, tells the timers from totals and counts. A column
// that could be either is refused by name, since a count that is read as a time gives a wrong
// answer in silence.
#pragma once

#include <span>
#include <vector>

#include "import/csv_header.h"

namespace laggard::importer {

// Of the columns that have no role, those with text and no number in the first rows.
std::vector<size_t> find_text_places(std::string_view text, const CsvHeader& header);

// Goes by the names of the columns that have no role.
std::vector<CsvColumnOfTimes> find_timers(const CsvHeader& header, const ReplayOptions& options);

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
  // Throws an Error for a column that looks like a count, or like the others' sum.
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
