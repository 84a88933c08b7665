// With `--export=ALL,LD_PRELOAD=TOOL`, srun's own environment overrides the option. Under `laggard
// run` that has our libraries, so the ranks would lose TOOL. `run` cannot see an srun that a script
// calls, but this library is loaded into it, and moves them from the variable into the option.
#include <strings.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "path_file.h"
#include "recorder/library/c_library.h"

namespace laggard::mpi {
namespace {

// Null if the user preloads something into srun too, which then overrides the option as ever.
const char* only_our_preloads() {
  const char* const preloads = std::getenv("LD_PRELOAD");
  const std::string_view text = preloads != nullptr ? preloads : "";
  const bool are_ours = text.find("/liblaggard_mpi.so:") != std::string_view::npos &&
                        text.ends_with("/liblaggard.so.1") && std::ranges::count(text, ':') == 1;
  return are_ours ? preloads : nullptr;
}

// The option's list, if this word has it.
const char* exports_in(const char* word, const char* word_before) {
  constexpr std::string_view kOption = "--export=";
  if (std::string_view(word).starts_with(kOption)) return word + kOption.size();
  return std::strcmp(word_before, "--export") == 0 ? word : nullptr;
}

// Only glibc gives a constructor the program's arguments.
[[gnu::constructor]] void move_preloads_into_option(int count, char** words) {
  if (!has_glibc() || std::strcmp(program_invocation_short_name, "srun") != 0) return;
  const char* const ours = only_our_preloads();
  if (ours == nullptr) return;
  constexpr char kAssignment[] = "LD_PRELOAD=";
  bool has_moved = false;
  for (int i = 1; i < count; ++i) {
    const char* const exports = exports_in(words[i], words[i - 1]);
    if (exports == nullptr ||
        (strncasecmp(exports, "ALL,", 4) != 0 && strcasestr(exports, ",ALL") == nullptr))
      continue;
    const char* value = std::strstr(exports, kAssignment);
    if (value == nullptr || (value != exports && value[-1] != ',')) continue;
    value += std::strlen(kAssignment);
    const size_t bytes = std::strlen(words[i]) + std::strlen(ours) + 2;
    auto* const word = static_cast<char*>(map_unnamed(bytes));
    if (word == nullptr) continue;
    std::snprintf(word, bytes, "%.*s%s:%s", static_cast<int>(value - words[i]), words[i], ours,
                  value);
    if (!std::string_view(value).starts_with(ours)) words[i] = word;
    has_moved = true;
  }
  if (has_moved) unsetenv("LD_PRELOAD");
}

}  // namespace
}  // namespace laggard::mpi
