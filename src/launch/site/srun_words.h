// Finds srun's own --export among its words, and never the program's. That depends on which options
// take the word after them, which each release of Slurm and each plug-in changes, so srun is asked.
// See journal/launchers-words.md. It needs only the C library, since the MPI library uses it too.
#pragma once

#include <algorithm>
#include <cstring>
#include <string_view>

namespace laggard::launch {

// Asks the srun `program` about `option`, such as -ln or --nodes, by running it with no command.
// False unless it says that the option lacks a value.
bool srun_wants_value(const char* program, const char* option);

// Of --export, or of any beginning of that name, which srun takes too.
inline bool is_export_option(const char* word) {
  constexpr std::string_view kExport = "--export";
  const std::string_view name(word, std::strcspn(word, "="));
  return name.size() >= sizeof "--exp" - 1 && kExport.starts_with(name);
}

// Calls `take(index, list)` for each of srun's --export, with the word in which its list begins.
// srun is asked only on the way to a list that `matters(list)`.
void for_each_export(const char* program, int count, const char* const* words, const auto& matters,
                     const auto& take) {
  const auto is_colon = [&](int index) { return std::strcmp(words[index], ":") == 0; };
  int unchecked = 1;  // The words before this one are srun's.
  bool is_programs = false;
  const auto is_sruns = [&](int index) {
    while (unchecked < index && !is_programs) {
      const char* const word = words[unchecked++];
      is_programs = word[0] != '-' || std::strcmp(word, "--") == 0;
      const bool has_value = word[1] == '-' && std::strchr(word, '=') != nullptr;
      if (!is_programs && !has_value && words[unchecked][0] != '-' &&
          (is_export_option(word) || srun_wants_value(program, word))) {
        ++unchecked;
      }
    }
    return !is_programs;
  };
  for (int index = 1; index < count; ++index) {
    if (is_colon(index)) {  // The next component of a heterogeneous step has options again.
      unchecked = index + 1;
      is_programs = false;
    }
    if (!is_export_option(words[index])) continue;
    const char* const sign = std::strchr(words[index], '=');
    const int place = sign != nullptr ? index : index + 1;
    if (place == count) return;
    const char* const list = sign != nullptr ? sign + 1 : words[place];
    if (matters(list) && is_sruns(index)) take(place, list);
  }
}

}  // namespace laggard::launch
