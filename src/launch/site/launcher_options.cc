#include "launch/site/launcher_options.h"

#include <algorithm>
#include <cstddef>

#include "launch/process/process.h"

namespace laggard::launch {
namespace {

size_t count_values(const std::string& name, const std::string& next_word,
                    const OptionSyntax& syntax) {
  if (std::ranges::count(syntax.with_two_values, name) > 0)
    return next_word.find('=') != std::string::npos ? 1 : 2;
  const bool is_value = !next_word.starts_with('-') && next_word != ":";
  return is_value && std::ranges::count(syntax.switches, name) == 0 ? 1 : 0;
}

bool may_be_program(const LauncherOption& option, const OptionSyntax& syntax) {
  return option.words.size() == 2 && !option.is_one_of(syntax.with_any_value) &&
         !option.is_one_of(syntax.with_two_values) && is_program(find_program(option.value));
}

}  // namespace

void LauncherOption::set_value(Arguments& command, const std::string& changed) const {
  std::string& word = command[first_word + words.size() - 1];
  word.replace(word.size() - value.size(), value.size(), changed);
}

std::vector<LauncherOption> launcher_options(const Arguments& command, const OptionSyntax& syntax) {
  std::vector<LauncherOption> options;
  size_t program = 0;
  bool is_in_doubt = false;
  for (auto word = command.begin() + 1; word < command.end();) {
    if (!word->starts_with('-')) {
      word = std::find(word, command.end(), ":");
      if (word != command.end()) ++word;
      ++program;
      is_in_doubt = false;
      continue;
    }
    const std::string spelled = word->substr(word->starts_with("--") ? 2 : 1);
    const size_t name_end = spelled.find('=');
    LauncherOption& option = options.emplace_back();
    option.name = spelled.substr(0, name_end);
    option.first_word = word - command.begin();
    option.program = program;
    option.is_in_doubt = is_in_doubt;

    auto next = word + 1;
    if (name_end < spelled.size()) {
      option.value = spelled.substr(name_end + 1);
    } else if (next < command.end()) {
      next +=
          std::min<std::ptrdiff_t>(count_values(option.name, *next, syntax), command.end() - next);
      if (next > word + 1) option.value = word[1];
    }
    option.words.assign(word, next);
    is_in_doubt = is_in_doubt || may_be_program(option, syntax);
    word = next;
  }
  return options;
}

}  // namespace laggard::launch
