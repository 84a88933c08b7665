// `laggard run` cannot see an srun that a script calls, but this library is loaded into it, and
// mends its --export. Without ALL, the ranks would lack our variables. With ALL, srun's environment
// overrides the option, so they would lose what that preloads.
#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "launch/site/srun_words.h"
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

bool holds_all(const char* list) {
  return strcasecmp(list, "ALL") == 0 || strncasecmp(list, "ALL,", 4) == 0 ||
         strcasestr(list, ",ALL") != nullptr;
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

void move_preloads_into_option(int count, char** words) {
  const char* const ours = only_our_preloads();
  if (ours == nullptr) return;
  const auto assigns = [](const char* list) { return holds_all(list) && preloads_in(list); };
  bool some_assigns = false;
  launch::for_each_export(words[0], count, words, assigns,
                          [&](int, const char*) { some_assigns = true; });
  if (!some_assigns) return;
  const bool has_components = std::any_of(
      words + 1, words + count, [](const char* word) { return std::strcmp(word, ":") == 0; });
  launch::for_each_export(words[0], count, words, holds_all, [&](int index, const char* list) {
    if (assigns(list) || has_components)
      words[index] = with_ours(words[index], preloads_in(list), ours);
  });
  if (has_components) preload_by_default(ours);
  unsetenv("LD_PRELOAD");
}

// It takes the first entry off `list`. Quotes may hold commas.
std::string_view next_entry(std::string_view& list) {
  size_t end = 0;
  for (char quote = 0; end < list.size() && (quote != 0 || list[end] != ','); ++end) {
    if (list[end] == quote) {
      quote = 0;
    } else if (quote == 0 && (list[end] == '"' || list[end] == '\'')) {
      quote = list[end];
    }
  }
  const std::string_view entry(list.data(), end);
  list.remove_prefix(std::min(end + 1, list.size()));
  return entry;
}

// The MPI library and the recorder, which `run` has put first.
std::string_view our_preloads() {
  constexpr std::string_view kLast = "/liblaggard.so.1";
  const char* const all = std::getenv("LD_PRELOAD");
  const char* const last = all != nullptr ? std::strstr(all, kLast.data()) : nullptr;
  return last != nullptr ? std::string_view(all, last + kLast.size()) : std::string_view();
}

bool is_ours(std::string_view variable) {
  return variable.starts_with("LAGGARD_") || variable.starts_with("ASAN_OPTIONS=") ||
         (variable.starts_with("KOKKOS_") && variable.ends_with("/liblaggard_kokkos.so"));
}

// `word`, in which `list` begins, with our variables in front of the list's. srun reads no further
// than NONE, and an open quote takes in all that follows it.
char* also_exporting(char* word, const char* list) {
  constexpr std::string_view kPreload = "LD_PRELOAD=";
  const std::string_view ours = our_preloads();
  size_t bytes = std::strlen(word) + kPreload.size() + ours.size() + sizeof ",:";
  for (char** entry = environ; *entry != nullptr; ++entry) bytes += std::strlen(*entry);
  auto* const changed = ours.empty() ? nullptr : static_cast<char*>(map_unnamed(bytes));
  if (changed == nullptr) return word;
  char* end = changed;
  const auto add = [&](auto... parts) {
    ((end = std::ranges::copy(std::string_view(parts), end).out), ...);
  };
  add(std::string_view(word, list));
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (is_ours(*entry)) add(std::string_view(*entry, std::strcspn(*entry, "=")), ",");
  }
  char* const entries = end;
  std::string_view users;
  for (std::string_view rest = list; !rest.empty();) {
    const std::string_view entry = next_entry(rest);
    const auto is = [&](std::string_view key) {
      return entry.size() == key.size() && strncasecmp(entry.data(), key.data(), key.size()) == 0;
    };
    if (is("ALL") || entry == "LAGGARD_RINGS") return word;
    if (is("NONE") || is("NIL")) break;
    if (entry.starts_with(kPreload)) {
      users = entry;
      users.remove_prefix(kPreload.size());
    } else if (entry == "LD_PRELOAD") {
      users = std::string_view(ours.data(), std::strlen(ours.data()));  // The whole variable.
    } else {
      add(",", entry);
    }
  }
  char* const preloads = end;
  add(kPreload, users.starts_with(ours) ? "" : ours,
      users.empty() || users.starts_with(ours) ? "" : ":", users);
  std::rotate(entries, preloads, end);
  return changed;
}

void export_our_variables(int count, char** words) {
  const auto drops_ours = [](const char* list) {
    return also_exporting(const_cast<char*>(list), list) != list;
  };
  launch::for_each_export(words[0], count, words, drops_ours, [&](int index, const char* list) {
    words[index] = also_exporting(words[index], list);
  });
  for (const char* name : {"SLURM_EXPORT_ENV", "SRUN_EXPORT_ENV"}) {
    char* const list = std::getenv(name);
    if (list != nullptr && *list != '\0') setenv(name, also_exporting(list, list), 1);
  }
}

// Only glibc gives a constructor the program's arguments.
[[gnu::constructor]] void mend_exports(int count, char** words) {
  if (!has_glibc() || std::strcmp(program_invocation_short_name, "srun") != 0) return;
  if (std::getenv("LAGGARD_LAUNCHES") != nullptr) export_our_variables(count, words);
  move_preloads_into_option(count, words);
}

}  // namespace
}  // namespace laggard::mpi
