// How the commands that read a trace write their answers and warnings. One thread at a time.
#pragma once

#include <string_view>

#include "model/text.h"

namespace laggard::cli {

// Writes at once. Throws std::system_error if it cannot, as on a full disk.
void write_stdout(std::string_view text);

// Prints to stderr. The command goes on with what can be read, and then exits with status 1.
void warn_of_damage(std::string_view flaw);
bool warned_of_damage();

}  // namespace laggard::cli
