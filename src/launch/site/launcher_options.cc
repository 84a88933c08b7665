#include "launch/site/launcher_options.h"

#include <algorithm>
#include <cstddef>

#include "launch/process/process.h"

namespace laggard::launch {
namespace {

bool may_be_program(const std::string& word) {
  const size_t sign = word.find('=');
  const bool is_assignment = sign != std::string::npos && sign < word.find('/');
  return !is_assignment && word.find_first_not_of("0123456789") != std::string::npos;
}

// A path that this host lacks is more often a program of the other hosts than a value.
bool is_likely_program(const std::string& word) {
  if (!may_be_program(word)) return false;
  const std::filesystem::path file = find_program(word);
  return file.empty() ? word.find('/') != std::string::npos : is_program(file);
}

size_t count_values(const LauncherOption& option, const std::string& next_word,
                    const OptionSyntax& syntax) {
  if (option.is_one_of(syntax.with_two_values))
    return next_word.find('=') != std::string::npos ? 1 : 2;
  if (next_word.starts_with('-') || next_word == ":") return 0;
  return option.is_one_of(syntax.with_one_value) || !is_likely_program(next_word) ? 1 : 0;
}

bool may_have_taken_program(const LauncherOption& option, const OptionSyntax& syntax) {
  return option.words.size() == 2 && !option.is_one_of(syntax.with_one_value) &&
         !option.is_one_of(syntax.with_two_values) && may_be_program(option.value);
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
    if (!word->starts_with('-') || *word == "--") {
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
      next += std::min<std::ptrdiff_t>(count_values(option, *next, syntax), command.end() - next);
      if (next > word + 1) option.value = word[1];
    }
    option.words.assign(word, next);
    is_in_doubt = is_in_doubt || may_have_taken_program(option, syntax);
    word = next;
  }
  return options;
}

std::vector<bool> launchers_words(const Arguments& command, const OptionSyntax& syntax) {
  std::vector<bool> own(command.size());
  for (size_t word = 0; word < command.size(); ++word)
    own[word] = word == 0 || command[word] == ":";
  for (const LauncherOption& option : launcher_options(command, syntax)) {
    const size_t sure = may_have_taken_program(option, syntax) ? 1 : option.words.size();
    for (size_t word = 0; word < sure; ++word) own[option.first_word + word] = !option.is_in_doubt;
  }
  return own;
}

}  // namespace laggard::launch
