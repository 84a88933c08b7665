// Reads numbers and units of time as programs and spreadsheets spell them. Pure functions.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace laggard::importer {

struct CsvNumber {
  double value = 0;
  std::string_view unit;  // Whatever follows it, such as "ms".
};

// Nearly every cell is just digits, and few enough for a double. Empty for any other.
inline std::optional<int64_t> parse_digits(std::string_view cell) {
  constexpr size_t kMostDigits = 15;
  if (cell.empty() || cell.size() > kMostDigits) return std::nullopt;
  int64_t whole = 0;
  for (const char c : cell) {
    if (c < '0' || c > '9') return std::nullopt;
    whole = 10 * whole + (c - '0');
  }
  return whole;
}

// `decimal_mark` is '.' or ','. The other one, a space or an apostrophe may group thousands.
std::optional<CsvNumber> parse_csv_number(std::string_view cell, char decimal_mark);

// With either decimal mark.
bool is_csv_number(std::string_view cell);
// Such as "NA" or "false", as tools spell an empty cell.
bool is_word_for_no(std::string_view cell);

// How many nanoseconds there are in a unit such as "ms" or "seconds", given in lower case.
std::optional<double> ns_per_unit(std::string_view unit);

}  // namespace laggard::importer
