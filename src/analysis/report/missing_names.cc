#include "analysis/report/missing_names.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/text.h"

namespace laggard::analysis {

std::vector<std::string> missing_names(std::span<const Region> regions,
                                       std::span<const size_t> blamed) {
  std::vector<std::string> notes;
  const auto note = [&](Nature nature, fmt::format_string<std::string> text) {
    const auto region = std::ranges::find(regions, nature, &Region::nature);
    if (region != regions.end()) notes.push_back(fmt::format(text, printable(region->name)));
  };
  note(Nature::kUnsampled,
       "The kernel refused to sample the program, so {} and its like hold all the functions that "
       "they "
       "call. For finer names, set kernel.perf_event_paranoid to 2 or less. A container must allow "
       "perf_event_open.");
  note(Nature::kUnreadMemory,
       "The ranks' memory could not be read, so Python's functions and those that block have no "
       "names, "
       "and their time is in {}. That needs kernel.yama.ptrace_scope at 0, and for Python a "
       "release that Laggard knows.");
  note(Nature::kUnreadFile,
       "The functions of {} have no names, because that file could not be read or was no longer "
       "the one "
       "that ran. Keep it readable and in place while the program runs.");
  const auto stripped = std::ranges::find(blamed, Nature::kStripped,
                                          [&](size_t column) { return regions[column].nature; });
  if (stripped != blamed.end()) {
    notes.push_back(fmt::format(
        "{} is in a stripped file. `laggard name` takes its names from an unstripped copy.",
        printable(regions[*stripped].name)));
  }
  return notes;
}

}  // namespace laggard::analysis
