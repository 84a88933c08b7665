// `laggard run` cannot see an srun that a script calls, but this library is loaded into it, and
// mends its --export. Without ALL, the ranks would lack our variables. With ALL, srun's environment
// overrides the option, so they would lose what that preloads.
#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

#include "launch/site/srun_switches.h"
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

// Of a word like --NAME or --NAME=VALUE. Empty for any other.
std::string_view long_name(const char* word) {
  if (std::strncmp(word, "--", 2) != 0) return {};
  return launch::srun_option_in_full({word + 2, std::strcspn(word + 2, "=")});
}

// The list of --export, if this word has it, or else null.
const char* list_in(char** word) {
  const char* const sign = std::strchr(*word, '=');
  if (long_name(*word) == "export") return sign != nullptr ? sign + 1 : nullptr;
  return long_name(word[-1]) == "export" && std::strchr(word[-1], '=') == nullptr ? *word : nullptr;
}

// That list, if it holds ALL.
const char* exports_in(char** word) {
  const char* const list = list_in(word);
  if (list == nullptr) return nullptr;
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

void move_preloads_into_option(int count, char** words) {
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

bool is_switch(std::string_view name) {
  for (const char* space = launch::kSrunSwitches; space != nullptr;
       space = std::strchr(space + 1, ' ')) {
    if (name == std::string_view(space + 1, std::strcspn(space + 1, " "))) return true;
  }
  return false;
}

bool takes_next_word(const char* word) {
  std::string_view option = word;
  if (option.starts_with("--"))
    return option.find('=') == option.npos && !is_switch(long_name(word));
  option.remove_prefix(1);
  while (option.size() > 1 && std::isalpha(static_cast<unsigned char>(option[1])) != 0 &&
         is_switch({option.data(), 1}))
    option.remove_prefix(1);
  return option.size() == 1 && !is_switch(option);
}

// The program may have an --export of its own.
void export_our_variables(int count, char** words) {
  bool is_programs = false;
  for (int i = 1; i < count; ++i) {
    const std::string_view word = words[i];
    is_programs = word != ":" && (is_programs || !word.starts_with('-') || word == "--");
    if (is_programs || word == ":") continue;
    if (i + 1 < count && words[i + 1][0] != '-' && takes_next_word(words[i])) ++i;
    if (const char* list = list_in(words + i)) words[i] = also_exporting(words[i], list);
  }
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
