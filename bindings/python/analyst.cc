// The program that answers those of the Python package's questions that take the analysis.
#include "query/analyst.h"

#include <nlohmann/json.hpp>

#include "analysis/campaign/campaign.h"
#include "analysis/report/report.h"
#include "analysis/sums/run_sums.h"
#include "records.h"

namespace laggard::query {
namespace {

// Only the worst `count`.
std::string stragglers(const Trace& trace, const Selection& selection, size_t count) {
  const analysis::Stragglers found = analysis::find_worst_stalls(trace, selection, count);
  // A list with a silent hole in it would pass for a clean bill of health.
  if (!found.unreadable.empty()) throw Error("{}", found.unreadable[0].complaint);
  std::vector<std::string> limits = describe_limits(found);
  if (!found.periodic.empty()) limits.push_back(describe_periodic(found));
  const std::string json = nlohmann::json(limits).dump();
  // The limits' length, those, and one record for each rank of each episode. JSON would take three
  // times as long.
  std::string records;
  append(records, uint64_t{json.size()});
  records += json;
  for (int64_t number = 0; const analysis::Episode& of : first_of(found.episodes, count)) {
    const StepTime& time = trace.time_of(of.steps.first);
    const Range<int64_t> steps = {static_cast<int64_t>(of.steps.first),
                                  static_cast<int64_t>(of.steps.count)};
    for (const uint32_t rank : of.ranks) {
      append(records, std::array<int64_t, 17>{
                          number, rank, steps.first, steps.count, of.column, of.excess_ns(),
                          of.rank, of.ns, of.usual_ns, of.elsewhere_ns, of.all_ranks_excess_ns,
                          time.label, time.end_unix_ms, static_cast<int64_t>(of.period), of.exact,
                          is_ongoing(trace, of), may_be_tracer(trace, of)});
    }
    ++number;
  }
  return records;
}

std::string report(const Trace& trace, const Selection& selection) {
  const analysis::Report report(trace, selection);
  if (!report.series.unreadable.empty()) throw Error("{}", report.series.unreadable[0].complaint);
  return to_json(report).dump();
}

std::string campaign(std::span<const Subject> subjects) {
  const analysis::Campaign campaign(subjects);
  for (const analysis::Job& job : campaign.jobs) {
    if (!job.unreadable.empty()) throw Error("job {}: {}", job.number, job.unreadable[0].complaint);
  }
  return to_json(campaign).dump();
}

std::string answer(std::string_view question, std::span<const Subject> subjects) {
  if (question == "campaign") return campaign(subjects);
  if (question == "report") return report(subjects[0].trace, subjects[0].selection);
  // The number of episodes follows the word.
  return stragglers(subjects[0].trace, subjects[0].selection,
                    std::stoull(std::string(question.substr(question.find(' ')))));
}

}  // namespace
}  // namespace laggard::query

int main() { laggard::query::serve_as_analyst(laggard::query::answer); }
