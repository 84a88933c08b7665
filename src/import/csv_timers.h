// Finds the timers of a CSV file that has a column for each. A name cannot show that a column is a
// timer, nor that no other timer holds its time too. So several columns are read only if the user
// lists them, or if they add up to the file's own total.
#pragma once

#include <vector>

#include "import/csv_header.h"

namespace laggard::importer {

// Of two columns, regions or steps, either would be the other's sum whenever they are alike.
inline constexpr size_t kLeastMembersWithSum = 3;
// Allows for the rounding of a file's times.
bool is_sum(double ns, double others_ns);

// Whether a column that is named like a host's or a thread's may be a timer, by its first rows.
bool may_hold_times(std::string_view text, const CsvHeader& header, size_t place);

// Of the columns that have no role, those with text and no number in the first rows.
std::vector<size_t> find_text_places(std::string_view text, const CsvHeader& header);

// Sets the header's `times` and `ends_with_total`. Throws an Error that names the columns in doubt.
void find_timers(std::string_view text, const ReplayOptions& options, CsvHeader& header);

}  // namespace laggard::importer
