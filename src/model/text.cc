#include "model/text.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <cmath>
#include <ctime>
#include <optional>

namespace laggard {
namespace {

namespace utf = boost::locale::utf;

constexpr size_t kEscapeBytes = 4;

// The byte that `text` starts with an escape for, if it does.
std::optional<char> escaped_byte(std::string_view text) {
  if (text.size() < kEscapeBytes || !text.starts_with("\\x")) return std::nullopt;
  uint8_t byte = 0;
  const char* end = text.data() + kEscapeBytes;
  if (std::from_chars(text.data() + 2, end, byte, 16).ptr != end) return std::nullopt;
  return static_cast<char>(byte);
}

template <typename Keep>
std::string escape(std::string_view bytes, Keep keep) {
  std::string text;
  for (auto at = bytes.begin(); at != bytes.end();) {
    auto next = at;
    const utf::code_point code = utf::utf_traits<char>::decode(next, bytes.end());
    if (code != utf::illegal && code != utf::incomplete && keep(code) &&
        !escaped_byte({at, bytes.end()})) {
      text.append(at, next);
      at = next;
    } else {
      text += fmt::format("\\x{:02x}", static_cast<unsigned char>(*at++));
    }
  }
  return text;
}

// A spreadsheet runs a cell that starts like a formula, quoted or not, unless an apostrophe leads.
// Some split at semicolons and ignore quotes, so a cell may also start after a semicolon.
bool may_start_cell_after(char c, bool at_start) {
  return c == ';' || (at_start && (c == ' ' || c == '"'));
}

}  // namespace

std::string valid_utf8(std::string_view bytes) {
  return escape(bytes, [](utf::code_point) { return true; });
}

std::string printable(std::string_view bytes) {
  return escape(bytes, [](utf::code_point code) {
    const bool controls = code < 0x20 || (code >= 0x7f && code < 0xa0);
    const bool reorders = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
    return !controls && !reorders;
  });
}

std::string in_quotes(std::string_view bytes) { return '"' + printable(bytes) + '"'; }

std::string unescaped(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    const std::optional<char> byte = escaped_byte(text);
    bytes += byte.value_or(text.front());
    text.remove_prefix(byte ? kEscapeBytes : 1);
  }
  return bytes;
}

std::string csv_text(std::string_view bytes) {
  std::string text;
  bool at_start = true;
  for (const char c : printable(bytes)) {
    if (at_start && std::string_view("=+-@'").find(c) != std::string_view::npos) text += '\'';
    at_start = may_start_cell_after(c, at_start);
    text += c;
  }
  return text;
}

std::string bytes_of_csv_text(std::string_view text) {
  std::string shown;
  bool at_start = true;
  for (const char c : text) {
    if (!at_start || c != '\'') shown += c;
    at_start = may_start_cell_after(c, at_start);
  }
  return unescaped(shown);
}

std::string local_time(int64_t unix_ms) {
  const std::time_t seconds = unix_ms / 1000;
  std::tm parts{};
  localtime_r(&seconds, &parts);
  return fmt::format("{:%F %T}", parts);
}

std::string size_text(uint64_t bytes) {
  constexpr std::array kUnits = {"bytes", "kB", "MB", "GB"};
  auto number = static_cast<double>(bytes);
  size_t unit = 0;
  for (; unit + 1 < kUnits.size() && number >= 999.95; ++unit) number /= 1000;
  return fmt::format("{:.4g} {}", number, kUnits[unit]);
}

std::string count_text(uint64_t count) { return fmt::format("{}", fmt::group_digits(count)); }

std::string count_text(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count_text(count), noun,
                     count == 1            ? ""
                     : noun.ends_with('s') ? "es"
                                           : "s");
}

std::string number_text(double number) {
  if (number <= 0) return "0";
  if (number >= 99.95) return count_text(std::llround(std::min(number, 9e18)));
  return fmt::format("{:.{}f}", number,
                     2 - static_cast<int>(std::floor(std::log10(number * 1.0005))));
}

std::string duration_text(double ns) {
  constexpr std::pair<double, std::string_view> kUnits[] = {
      {3.6e12, "h"}, {1e9, "s"}, {1e6, "ms"}, {1e3, "us"}};
  for (const auto& [unit_ns, name] : kUnits) {
    if (ns >= 0.9995 * unit_ns) return fmt::format("{} {}", number_text(ns / unit_ns), name);
  }
  return fmt::format("{:.0f} ns", std::max(ns, 0.0));
}

std::string elapsed_text(int64_t ns) {
  const int64_t ms = ns / 1'000'000, minutes = ms / 60'000;
  const std::string seconds = fmt::format("{:02}.{:03}", ms / 1000 % 60, ms % 1000);
  return minutes < 60 ? fmt::format("{}:{}", minutes, seconds)
                      : fmt::format("{}:{:02}:{}", minutes / 60, minutes % 60, seconds);
}

std::string to_text(const std::vector<RankRange>& ranks, size_t most_ranges) {
  std::vector<std::string> texts;
  for (size_t i = 0; i < std::min(ranks.size(), most_ranges); ++i)
    texts.push_back(to_text(ranks[i]));
  if (ranks.size() > most_ranges) texts.emplace_back("...");
  return fmt::format("{}", fmt::join(texts, ","));
}

}  // namespace laggard
