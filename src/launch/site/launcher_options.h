// Finds a launcher's own options in `LAUNCHER OPTION... PROGRAM ARGUMENT... [: OPTION... PROGRAM
// ...]`, and never a program's, which may have a -f or -H of its own. Any thread.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "launch/process/shell_words.h"

namespace laggard::launch {

// Names are without dashes. Any other option has one value.
struct OptionSyntax {
  Arguments switches;
  Arguments with_two_values;  // Or with one, as in NAME=VALUE.
  Arguments with_any_value;   // Those whose value may well be the name of some program.
};

struct LauncherOption {
  std::string name;   // Without dashes.
  std::string value;  // The first.
  size_t first_word = 0;
  size_t program = 0;  // How many colons come before it.
  Arguments words = {};
  // An earlier option's value is a program, so that option may be a switch that is not listed, and
  // this one that program's. Nothing in doubt may be changed.
  bool is_in_doubt = false;

  bool is_one_of(const Arguments& names) const { return std::ranges::count(names, name) > 0; }
  // In the command that it was found in. It must have one value.
  void set_value(Arguments& command, const std::string& changed) const;
};

std::vector<LauncherOption> launcher_options(const Arguments& command, const OptionSyntax& syntax);

}  // namespace laggard::launch
