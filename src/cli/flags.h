// The kinds of flags that take a value. Each writes into `value`, which must outlive parsing.
#pragma once

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <charconv>
#include <cstdint>
#include <string>

namespace laggard::cli {

// `type` stands for the value in the help. If `value` is a vector, the flag may be repeated.
CLI::Option* add_value(CLI::App& app, const char* flag, const char* type, auto& value,
                       const char* help) {
  return app.add_option(flag, value, help)->type_name(type)->allow_extra_args(false);
}

// Several values, with commas between them.
CLI::Option* add_list(CLI::App& app, const char* flag, const char* type, auto& value,
                      const char* help) {
  return add_value(app, flag, type, value, help)->delimiter(',');
}

// Decimal digits only. CLI11 by itself reads "-1" as the largest number and "010" as 8.
CLI::Option* add_number(CLI::App& app, const char* flag, uint64_t least, uint64_t most, auto& value,
                        const char* help) {
  const auto check = [=](std::string& text) -> std::string {
    uint64_t number = 0;
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data(), end, number);
    if (error != std::errc{} || stop != end || number < least || number > most) {
      return fmt::format("'{}' is not a whole number from {} to {}", text, least, most);
    }
    text = std::to_string(number);
    return {};
  };
  return add_value(app, flag, "N", value, help)->transform(CLI::Validator(check, ""));
}

// While it exists, new flags come under `heading` in the help.
class Section {
 public:
  Section(CLI::App& app, const char* heading)
      : defaults_(*app.option_defaults()), before_(defaults_) {
    defaults_.group(heading);
  }
  ~Section() { defaults_ = std::move(before_); }

 private:
  CLI::OptionDefaults& defaults_;
  CLI::OptionDefaults before_;
};

}  // namespace laggard::cli
