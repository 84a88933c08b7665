#include "cli/command.h"

#include <fmt/format.h>

#include <charconv>

namespace laggard::cli {

Command::Command(Topic topic, const char* name, const char* purpose,
                 Action (*define)(CLI::App&)) noexcept
    : topic(topic), name(name), purpose(purpose), define(define) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

CLI::Validator whole_number(uint64_t least, uint64_t most) {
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
  return {check, ""};
}

}  // namespace laggard::cli
