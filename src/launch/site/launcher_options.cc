#include "launch/site/launcher_options.h"

#include <algorithm>
#include <cctype>
#include <cstddef>

namespace laggard::launch {
namespace {

size_t count_values(const std::string& name, const std::string& next_word,
                    const OptionSyntax& syntax) {
  if (std::ranges::count(syntax.with_two_values, name) > 0)
    return next_word.find('=') != std::string::npos ? 1 : 2;
  return std::ranges::count(syntax.switches, name) > 0 || next_word.starts_with('-') ? 0 : 1;
}

// As in -ln, for -l -n.
std::string after_switches(std::string letters, const OptionSyntax& syntax) {
  while (letters.size() > 1 && std::isalpha(static_cast<unsigned char>(letters[1])) != 0 &&
         std::ranges::count(syntax.switches, letters.substr(0, 1)) > 0) {
    letters.erase(0, 1);
  }
  return letters;
}

}  // namespace

void LauncherOption::set_value(Arguments& command, const std::string& changed) const {
  std::string& word = command[first_word + words.size() - 1];
  word.replace(word.size() - value.size(), value.size(), changed);
}

std::vector<LauncherOption> launcher_options(const Arguments& command, const OptionSyntax& syntax) {
  std::vector<LauncherOption> options;
  for (auto word = command.begin() + 1; word < command.end();) {
    if (!word->starts_with('-')) {
      word = std::find(word, command.end(), ":");
      if (word != command.end()) ++word;
      continue;
    }
    const bool is_long = word->starts_with("--");
    std::string spelled = word->substr(is_long ? 2 : 1);
    if (syntax.joins_short_values && !is_long) spelled = after_switches(spelled, syntax);
    const size_t name_end = syntax.joins_short_values && !is_long ? 1 : spelled.find('=');
    LauncherOption& option = options.emplace_back();
    option.name = spelled.substr(0, name_end);
    if (syntax.in_full != nullptr) option.name = std::string(syntax.in_full(option.name));
    option.first_word = word - command.begin();
    option.program = std::count(command.begin(), word, ":");

    auto next = word + 1;
    if (name_end < spelled.size()) {
      option.value = spelled.substr(name_end + (spelled[name_end] == '=' ? 1 : 0));
    } else if (next < command.end()) {
      next +=
          std::min<std::ptrdiff_t>(count_values(option.name, *next, syntax), command.end() - next);
      if (next > word + 1) option.value = word[1];
    }
    option.words.assign(word, next);
    word = next;
  }
  return options;
}

}  // namespace laggard::launch
