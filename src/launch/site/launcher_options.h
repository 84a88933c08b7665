// Finds a launcher's own options in `LAUNCHER OPTION... PROGRAM ARGUMENT... [: OPTION... PROGRAM
// ...]`, and never a program's, which may have a -f or -H of its own. See
// journal/launchers-words.md. Any thread.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "launch/process/shell_words.h"

namespace laggard::launch {

// The options that are known to take values, without dashes. Any other may be a switch, so the word
// after it may be the program, unless that is a number or an assignment.
struct OptionSyntax {
  Arguments with_one_value = {};
  Arguments with_two_values = {};  // Or with one, as in NAME=VALUE.
};

struct LauncherOption {
  std::string name;   // Without dashes.
  std::string value;  // The first.
  size_t first_word = 0;
  size_t program = 0;  // How many colons come before it.
  Arguments words = {};
  // An unknown option came first, and the word after that may be a program which only other hosts
  // have. Nothing in doubt may be changed.
  bool is_in_doubt = false;

  bool is_one_of(const Arguments& names) const { return std::ranges::count(names, name) > 0; }
  // In the command that it was found in. It must have one value.
  void set_value(Arguments& command, const std::string& changed) const;
};

std::vector<LauncherOption> launcher_options(const Arguments& command, const OptionSyntax& syntax);

// For each word, whether it is certain to be the launcher's and no program's.
std::vector<bool> launchers_words(const Arguments& command, const OptionSyntax& syntax);

}  // namespace laggard::launch
