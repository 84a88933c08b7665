// Says why a trace of an unmodified program lacks names, and what to do about it.
#include <algorithm>

#include "analysis/report/wording.h"
#include "model/text.h"

namespace laggard::analysis {

void note_missing_names(const Report& report, Length length, std::vector<std::string>& notes) {
  const auto note = [&](std::span<const Region> among, Nature nature,
                        fmt::format_string<std::string> text) {
    const auto region = std::ranges::find(among, nature, &Region::nature);
    if (region != among.end()) notes.push_back(fmt::format(text, printable(region->name)));
  };
  const std::span<const Region> regions = report.trace.regions();
  std::vector<Region> blamed;
  std::vector<Region> unsure;  // The error of its samples could be all of its imbalance.
  for (const Finding& finding : report.findings) {
    for (const Where column : {finding.column, finding.top_column}) {
      if (!column) continue;
      const Region& region = blamed.emplace_back(regions[*column]);
      if (static_cast<double>(region.sampling_error_ns) >
          report.series.regions[*column].imbalance_ns())
        unsure.push_back(region);
    }
  }
  if (report.trace.has_unstated_errors()) {
    notes.emplace_back(
        "The times of functions are estimates from samples. The release that wrote this trace did "
        "not say how far they may be off.");
  } else if (length == Length::kFull && report.trace.has_sampled_regions()) {
    const Region& least_sure = *std::ranges::max_element(regions, {}, &Region::sampling_error_ns);
    notes.push_back(fmt::format(
        "The times of functions are estimates from samples. A rank's total may be off by up to {}, "
        "as in {}; `laggard info` has the figure for each.",
        duration_text(least_sure.sampling_error_ns), printable(least_sure.name)));
  } else if (!unsure.empty()) {
    notes.push_back(
        fmt::format("The times of functions are estimates from samples, so up to {} of a rank's "
                    "time in {} may be another function's.",
                    duration_text(unsure[0].sampling_error_ns), printable(unsure[0].name)));
  }
  note(regions, Nature::kUnsampled,
       "The kernel refused to sample the program, so {} and its like hold all the functions that "
       "they call. For finer names, set kernel.perf_event_paranoid to 2 or less. A container must "
       "allow perf_event_open. If both hold, the user's locked memory was used up: raise ulimit "
       "-l.");
  note(regions, Nature::kUnreadMemory,
       "The ranks' memory could not be read, so Python's functions and those that block have no "
       "names, and their time is in {}. That needs kernel.yama.ptrace_scope at 0, and for Python a "
       "release that Laggard knows.");
  note(
      regions, Nature::kUnsampledKernel,
      "Time in the kernel, as for input and output, could not be sampled, and is in {} in place of "
      "the functions that spent it. For their names, set kernel.perf_event_paranoid to 1 or less.");
  note(
      regions, Nature::kUnsampledThreads,
      "Threads ended before they could be sampled, so their functions have no names. Their time is "
      "that for which the main thread slept, in {} and its like. Threads that last for seconds are "
      "named.");
  std::vector<Region> rest;
  std::vector<Region> named;
  for (const Region& region : regions) (region.name == kOtherWork ? rest : named).push_back(region);
  note(rest, Nature::kUnreadFile,
       "Some ranks' calls and functions have no names, and are in {} and other waits, because "
       "their call paths could not be kept. Those take 1.4 MB for each rank, in the first half of "
       "/dev/shm.");
  note(named, Nature::kUnreadFile,
       "The functions of {} have no names, because that file could not be read or was no longer "
       "the one that ran. Keep it readable and in place while the program runs.");
  // Most programs use some stripped library, so that is said only of one that is blamed.
  note(blamed, Nature::kStripped,
       "{} is in a stripped file. `laggard name` takes its names from an unstripped copy.");
}

}  // namespace laggard::analysis
