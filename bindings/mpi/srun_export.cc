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

// The option's list, if this word has it and it holds ALL.
const char* exports_in(char** word) {
  constexpr std::string_view kOption = "--export=";
  const char* list = std::strcmp(word[-1], "--export") == 0 ? *word : "";
  if (std::string_view(*word).starts_with(kOption)) list = *word + kOption.size();
  const bool has_all = strcasecmp(list, "ALL") == 0 || strncasecmp(list, "ALL,", 4) == 0 ||
                       strcasestr(list, ",ALL") != nullptr;
  return has_all ? list : nullptr;
}

// Where the value that it assigns begins, or null.
const char* preloads_in(const char* list) {
  constexpr char kAssignment[] = "LD_PRELOAD=";
  const char* const place = list != nullptr ? std::strstr(list, kAssignment) : nullptr;
  const bool is_entry = place != nullptr && (place == list || place[-1] == ',');
  return is_entry ? place + std::strlen(kAssignment) : nullptr;
}

// `text` with our libraries before `value`, which lies in it, or else with an entry for them.
char* with_ours(const char* text, const char* value, const char* ours) {
  const size_t bytes = std::strlen(text) + std::strlen(ours) + sizeof ",LD_PRELOAD=";
  auto* const changed = static_cast<char*>(map_unnamed(bytes));
  if (changed == nullptr || (value != nullptr && std::string_view(value).starts_with(ours)))
    return const_cast<char*>(text);
  if (value == nullptr) {
    std::snprintf(changed, bytes, "%s,LD_PRELOAD=%s", text, ours);
  } else {
    std::snprintf(changed, bytes, "%.*s%s:%s", static_cast<int>(value - text), text, ours, value);
  }
  return changed;
}

// For a heterogeneous step's first component, if it has no option. Others take the one before's.
void preload_by_default(const char* ours) {
  const auto extend = [&](const char* name, const char* list) {
    if (list != nullptr) setenv(name, with_ours(list, preloads_in(list), ours), 1);
  };
  const char* const jobs = std::getenv("SLURM_EXPORT_ENV");
  extend("SLURM_EXPORT_ENV", jobs != nullptr ? jobs : "ALL");
  extend("SRUN_EXPORT_ENV", std::getenv("SRUN_EXPORT_ENV"));
}

// Only glibc gives a constructor the program's arguments.
[[gnu::constructor]] void move_preloads_into_option(int count, char** words) {
  if (!has_glibc() || std::strcmp(program_invocation_short_name, "srun") != 0) return;
  const char* const ours = only_our_preloads();
  bool assigns = false;
  bool has_components = false;
  for (int i = 1; i < count; ++i) {
    assigns |= preloads_in(exports_in(words + i)) != nullptr;
    has_components |= std::strcmp(words[i], ":") == 0;
  }
  if (ours == nullptr || !assigns) return;
  for (int i = 1; i < count; ++i) {
    const char* const list = exports_in(words + i);
    if (preloads_in(list) != nullptr || (list != nullptr && has_components))
      words[i] = with_ours(words[i], preloads_in(list), ours);
  }
  if (has_components) preload_by_default(ours);
  unsetenv("LD_PRELOAD");
}

}  // namespace
}  // namespace laggard::mpi
