// Commands as lists of words. Pure functions.
#pragma once

#include <string>
#include <vector>

namespace laggard::launch {

using Arguments = std::vector<std::string>;

Arguments join(Arguments first, const Arguments& second);

// Quoted so that a user can paste it into a shell.
std::string shell_line(const Arguments& words);

}  // namespace laggard::launch
