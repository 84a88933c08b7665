// A CSV file's step counter may start again, as in each epoch of a training job. Rows of two such
// passes belong to different steps, and adding them up as calls would hide their stalls.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "import/csv_table.h"

namespace laggard::importer {

// The passes that a column names.
class Epochs {
 public:
  // Once for each timing, in order.
  void take(std::string_view cell);
  // If the steps of the epochs overlap, makes each epoch's count on from the one before, and
  // returns true.
  bool count_on(std::span<CsvTiming> timings) const;
  // The first step of each, in rising order.
  std::vector<int64_t> first_labels(std::span<const CsvTiming> timings) const;
  size_t size() const { return names_.size(); }
  // A column called "epoch" may also hold the seconds since 1970.
  bool are_timestamps() const;

 private:
  // By number if they all have one, and else as in the file.
  std::vector<size_t> in_order() const;

  std::vector<std::string> names_;
  std::unordered_map<std::string, uint32_t> places_;
  std::vector<uint32_t> of_timing_;
};

// The passes that only the order of the rows shows.
class Restarts {
 public:
  // `timings` are in the file's order. In a shuffled file there are none.
  explicit Restarts(std::span<const CsvTiming> timings);
  // Whether the steps of this rank start again between two of its rows.
  bool lie_between(const CsvTiming& earlier, const CsvTiming& later) const;

 private:
  std::unordered_map<uint32_t, std::vector<uint64_t>> lines_of_rank_;
};

// The name of a column without a role that may count the passes of these two lines, or else "".
std::string column_of_passes(std::string_view text, const CsvHeader& header, uint64_t earlier_line,
                             uint64_t later_line);

}  // namespace laggard::importer
