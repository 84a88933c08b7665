// Changes what a command assigns to a variable of ours, as `-x LD_PRELOAD=tool.so` does. Only the
// words of the launcher, and of an `env` that starts a program, are ever changed. Main thread only.
#pragma once

#include <functional>
#include <string>

#include "launch/site/site.h"

namespace laggard::launch {

// `changed` gives a word's new form, or the word itself. It sees Hydra's `-genv NAME VALUE` as
// NAME=VALUE. Both lists have such words in their new form.
struct Reassigned {
  Arguments made = {};
  Arguments withheld = {};  // These may be a program's arguments.
};
Reassigned change_assignments(Launcher launcher, Arguments& command,
                              const std::function<std::string(const std::string&)>& changed);

// The libraries that `variables` put in front of the user's LD_PRELOAD, if any.
std::string own_preloads(const Variables& variables);
// `word` with `libraries` in front of whatever it assigns to LD_PRELOAD.
std::string also_preloading(const std::string& word, const std::string& libraries);

// Does that to the command's assignments, and tells of those that it must leave.
void keep_preloads(Launcher launcher, Arguments& command, const std::string& libraries);

}  // namespace laggard::launch
