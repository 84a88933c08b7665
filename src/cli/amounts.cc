#include "cli/amounts.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <map>
#include <regex>

namespace laggard::cli {
namespace {

using Units = std::map<std::string, double>;

// Turns a decimal number with one of `units` into a whole number from `least` to `most`.
CLI::Validator amount(const Units& units, double least, double most, const char* wanted) {
  const auto check = [=](std::string& text) -> std::string {
    static const std::regex form(R"((\d{1,20}(?:\.\d{1,20})?(?:e-?\d{1,2})?) ?([a-z%]*))");
    const std::string lower = CLI::detail::to_lower(text);
    std::smatch parts;
    if (std::regex_match(lower, parts, form) && units.contains(parts[2])) {
      const double number = std::round(std::stod(parts[1]) * units.at(parts[2]));
      if (number >= least && number <= most) {
        text = fmt::format("{:.0f}", number);
        return {};
      }
    }
    return fmt::format("'{}' is not {}", text, wanted);
  };
  return {check, ""};
}

// The largest first.
constexpr std::array<std::pair<const char*, uint32_t>, 4> kSeconds = {
    {{"d", 86'400}, {"h", 3600}, {"min", 60}, {"s", 1}}};

}  // namespace

CLI::Validator byte_size() {
  Units units = {{"", 1}, {"b", 1}};
  int power = 0;
  for (const std::string prefix : {"k", "m", "g", "t"}) {
    units[prefix] = units[prefix + "b"] = std::pow(1000, ++power);
    units[prefix + "ib"] = std::pow(1024, power);
  }
  return amount(units, 1, 1e15, "a size such as 500MB or 2GB");
}

CLI::Validator share_in_ppm(double most, const char* wanted) {
  return amount({{"", 1e6}, {"%", 1e4}}, 1, most, wanted);
}

// A bare number is refused: if days were meant, seconds would remove nearly every run.
CLI::Validator span_in_seconds() {
  return amount({kSeconds.begin(), kSeconds.end()}, 1, 4e9, "a time such as 30min, 12h or 90d");
}

}  // namespace laggard::cli
