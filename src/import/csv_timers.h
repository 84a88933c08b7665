// In a CSV file with a column for each timer, tells the timers from totals and counts. A column
// that could be either is refused by name, since a count that is read as a time gives a wrong
// answer in silence.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "import/csv_header.h"

namespace laggard::importer {

// Of two columns, regions or steps, either would be the other's sum whenever they are alike.
inline constexpr size_t kLeastMembersWithSum = 3;
// Allows for the rounding of a file's times.
bool is_sum(double ns, double others_ns);

// Whether a column that is named like a host's or a thread's is a timer, by its first rows. Throws
// an Error if it could be either.
bool holds_times(std::string_view text, const CsvHeader& header, size_t place);

// Of the columns that have no role, those with text and no number in the first rows.
std::vector<size_t> find_text_places(std::string_view text, const CsvHeader& header);

// Goes by the names of the columns that have no role.
std::vector<CsvColumnOfTimes> find_timers(std::string_view text, const CsvHeader& header,
                                          const ReplayOptions& options);

// Throws an Error if the timers' names leave room for a unit, so that seconds must not be assumed.
void check_names_lack_unit(const CsvHeader& header);

// Goes by the columns' values. The header must outlive it.
class TimerCheck {
 public:
  struct Value {
    double ns = 0;
    bool has_fraction = false;
  };

  explicit TimerCheck(const CsvHeader& header);
  // A value for each of the header's timers.
  void take_row(std::string_view epoch, int64_t step, uint32_t rank, std::span<const Value> row);
  // Throws an Error for a column that no clock can have measured, or that is the others' sum.
  void finish() const;

 private:
  // How a column's values compare between rows that share their step, or their rank.
  struct Repeats {
    uint64_t equal = 0;
    bool differs = false;
  };
  struct Column {
    std::string name;
    double sum_ns = 0;
    Repeats in_step = {};
    Repeats of_rank = {};
    bool has_fraction = false;
    bool is_sum_of_others = true;
  };

  template <typename Key>
  void compare(std::map<Key, std::vector<Value>>& first_rows, const Key& key,
               std::span<const Value> row, Repeats Column::*repeats);
  void check_varies(const Column& column) const;

  const CsvHeader& header_;
  std::vector<Column> columns_;
  std::map<std::pair<std::string, int64_t>, std::vector<Value>> first_row_of_step_;
  std::map<uint32_t, std::vector<Value>> first_row_of_rank_;
};

}  // namespace laggard::importer
