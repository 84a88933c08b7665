// Text for people. Names come from users and may hold any bytes, which must stay plain text. Pure
// functions.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/range.h"

namespace laggard {

// For JSON and web pages: each byte that is not part of valid UTF-8 becomes the four characters
// \xNN. So does a backslash that would read as the start of that, so no two names look alike.
std::string valid_utf8(std::string_view bytes);

// For terminals: the same, and likewise for control characters and those that reorder text.
std::string printable(std::string_view bytes);
// The same, between double quotes.
std::string in_quotes(std::string_view bytes);

// The bytes that either of those two made `text` from.
std::string unescaped(std::string_view text);

// For the cells of a CSV file, without the quotes around them: printable, and with an apostrophe
// wherever a spreadsheet would see a formula.
std::string csv_text(std::string_view bytes);
std::string bytes_of_csv_text(std::string_view text);

// In local time: "2027-01-05 13:04:59".
std::string local_time(int64_t unix_ms);
// "12.3 MB", in powers of 1,000.
std::string size_text(uint64_t bytes);
// "32,768"
std::string count_text(uint64_t count);
// "1 step", "43,200 steps"
std::string count_text(uint64_t count, std::string_view noun);
// Three digits, or all of a large number's: "0.0213", "18,400"
std::string number_text(double number);
// Three digits: "133 ms", "2.50 h"
std::string duration_text(double ns);
// A time since the run's start, to the millisecond: "0:04.250", "11:59:07.031"
std::string elapsed_text(int64_t ns);

// "7" or "100-199", with both ends included, as the command line reads it.
template <typename Number>
std::string to_text(Range<Number> range) {
  return range.count == 1 ? fmt::format("{}", range.first)
                          : fmt::format("{}-{}", range.first, range.end() - 1);
}

// "0-31,64", as the command line reads it. After `most_ranges` it ends in ",...".
std::string to_text(const std::vector<RankRange>& ranks, size_t most_ranges = 8);

}  // namespace laggard
