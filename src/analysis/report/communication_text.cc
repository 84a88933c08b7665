// A finding of communication in words.
#include <fmt/format.h>

#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

// A call with fewer bytes takes hardly longer than one with none.
constexpr uint64_t kLargeMessageBytes = 16 << 10;

std::string calls_text(const Report& report, const Finding& finding) {
  if (!finding.sender) {
    if (finding.fewest_calls == 0) return "";
    return fmt::format(" Each process made about {} there.",
                       count_text(finding.fewest_calls, "call"));
  }
  const auto& [name, calls, bytes, is_exact] = *finding.sender;
  const bool is_own = name == report.trace.regions()[finding.column.value()].name;
  return fmt::format(" In the whole run the mean process made {}{} {}, with {} each on average.",
                     is_exact ? "" : "at least ",
                     count_text(std::max<uint64_t>(calls / report.trace.ranks(), 1), "call"),
                     is_own ? "there" : "of " + printable(name), size_text(bytes / calls));
}

}  // namespace

std::string communication_text(const Report& report, const Finding& finding,
                               const std::string& place) {
  const double ns = finding.excess_ns * static_cast<double>(finding.touched_steps);
  return fmt::format("even the process that waited least in each {} {}spent {} ({}) or more{}.{}",
                     report.series.in_ticks() ? "tick" : "step",
                     report.searched_whole ? "" : "probably ", duration_text(ns),
                     percent_text(ns / report.series.wall_ns), place, calls_text(report, finding));
}

std::string_view communication_advice(const Finding& finding) {
  if (!finding.sender) return "call it less often or with less data, or overlap it with work";
  return finding.sender->bytes >= kLargeMessageBytes * finding.sender->calls
             ? "send less there, or overlap it with work"
             : "join those small calls into fewer";
}

}  // namespace laggard::analysis
