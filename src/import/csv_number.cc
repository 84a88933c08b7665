#include "import/csv_number.h"

#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>
#include <array>
#include <charconv>
#include <string>
#include <utility>
#include <vector>

namespace laggard::importer {
namespace {

constexpr std::array<std::string_view, 5> kWordsForNo = {"false", "na", "nan", "null", "none"};

bool is_digit(char c) { return c >= '0' && c <= '9'; }

size_t count_digits(std::string_view text) {
  return std::ranges::find_if_not(text, is_digit) - text.begin();
}

bool skip(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

bool skip_space(std::string_view& text) {
  return skip(text, " ") || skip(text, "\u00a0") || skip(text, "\u202f");
}

size_t move_digits(std::string_view& text, std::string& plain) {
  const size_t digits = count_digits(text);
  plain += text.substr(0, digits);
  text.remove_prefix(digits);
  return digits;
}

void move_whole_part(std::string_view& text, char decimal_mark, std::string& plain) {
  const bool leading_zero = text.starts_with('0');
  const size_t digits = move_digits(text, plain);
  if (leading_zero || digits == 0 || digits > 3) return;
  for (std::string_view rest = text; !rest.empty(); text = rest) {
    const bool grouped = skip(rest, decimal_mark == '.' ? "," : ".") || skip_space(rest) ||
                         skip(rest, "'") || skip(rest, "\u2019");
    if (!grouped || count_digits(rest) != 3) return;
    move_digits(rest, plain);
  }
}

// Fortran writes a D where others write an E.
void move_exponent(std::string_view& text, std::string& plain) {
  if (text.empty() || std::string_view("eEdD").find(text[0]) == std::string_view::npos) return;
  std::string_view rest = text.substr(1);
  const bool negative = skip(rest, "-");
  if (!negative) skip(rest, "+");
  if (count_digits(rest) == 0) return;
  plain += negative ? "e-" : "e";
  move_digits(rest, plain);
  text = rest;
}

}  // namespace

std::optional<CsvNumber> parse_csv_number(std::string_view cell, char decimal_mark) {
  skip_space(cell);
  std::string plain = skip(cell, "-") || skip(cell, "\u2212") ? "-" : "";
  if (plain.empty()) skip(cell, "+");
  move_whole_part(cell, decimal_mark, plain);
  if (skip(cell, {&decimal_mark, 1})) move_digits(cell, plain += '.');
  move_exponent(cell, plain);
  skip_space(cell);

  CsvNumber number = {.unit = cell};
  const char* end = plain.data() + plain.size();
  const auto [stop, error] = std::from_chars(plain.data(), end, number.value);
  if (error != std::errc{} || stop != end) return std::nullopt;
  if (!number.unit.empty() && !ns_per_unit(number.unit)) return std::nullopt;
  return number;
}

bool is_csv_number(std::string_view cell) {
  return parse_csv_number(cell, '.') || parse_csv_number(cell, ',');
}

bool is_word_for_no(std::string_view cell) {
  return std::ranges::any_of(kWordsForNo, [&](std::string_view word) {
    return word.size() == cell.size() && boost::iequals(word, cell, std::locale::classic());
  });
}

std::optional<double> ns_per_unit(std::string_view unit) {
  static const std::pair<double, std::vector<std::string_view>> kUnits[] = {
      {1, {"ns", "nsec", "nanosecond", "nano"}},
      {1e3, {"us", "usec", "microsecond", "\u00b5s", "\u03bcs"}},
      {1e6, {"ms", "msec", "millisecond"}},
      {1e9, {"s", "sec", "second"}},
      {60e9, {"min", "minute"}},
      {3600e9, {"h", "hour"}}};
  const bool may_be_plural = unit.size() > 3 && unit.ends_with('s');
  const std::string_view singular = unit.substr(0, unit.size() - (may_be_plural ? 1 : 0));
  for (const auto& [ns, names] : kUnits) {
    if (std::ranges::count(names, singular) > 0) return ns;
  }
  return std::nullopt;
}

}  // namespace laggard::importer
