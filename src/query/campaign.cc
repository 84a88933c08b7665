#include "query/campaign.h"

#include <boost/algorithm/string/split.hpp>

#include <algorithm>
#include <utility>

#include "model/sequences.h"
#include "model/text.h"
#include "query/named_steps.h"

namespace laggard::query {
namespace {

// Calls `take` for each job, and throws its UnknownName only if no job knows the name.
void take_where_known(std::span<Subject> jobs, const std::function<void(Subject&)>& take) {
  size_t lacking = 0;
  for (Subject& job : jobs) {
    try {
      take(job);
    } catch (const UnknownName&) {
      if (++lacking == jobs.size()) throw;
    }
  }
}

void select_regions(std::span<Subject> jobs, const std::vector<std::string>& texts) {
  for (Subject& job : jobs) job.selection.columns.clear();
  for (const std::string& text : texts) {
    std::vector names = {text};
    const auto has_it = [&](const Subject& of) {
      return of.trace.column_of(unescaped(text)).has_value();
    };
    if (std::ranges::none_of(jobs, has_it))
      boost::split(names, text, [](char c) { return c == ','; });
    for (const std::string& name : names) {
      take_where_known(jobs, [&](Subject& job) {
        for (const size_t column : parse_regions({name}, job.trace)) {
          if (!job.selection.has_column(column)) job.selection.columns.push_back(column);
        }
      });
    }
  }
  for (Subject& job : jobs) {
    if (job.selection.columns.empty()) job.selection.steps = {};
  }
}

void select_ranks(std::span<Subject> jobs, const SelectionText& text) {
  if (!text.group.empty()) {
    take_where_known(
        jobs, [&](Subject& job) { job.selection.group = parse_group(text.group, job.trace); });
  }
  const uint32_t most = std::ranges::max(mapped(jobs, [](auto& of) { return of.trace.ranks(); }));
  const std::vector<RankRange> ranks = parse_ranks(text.ranks.empty() ? "0-" : text.ranks, most);
  for (Subject& job : jobs) {
    Selection& own = job.selection;
    if (!text.grid.empty()) own.grid = RankGrid::parse(text.grid, job.trace.ranks());
    own.ranks = overlap(ranks, own.peers(job.trace));
    if (own.ranks.empty() || (!text.group.empty() && !own.group)) own.steps = {};
  }
}

}  // namespace

void require_another_run(const Trace& earlier, const Trace& trace, const std::string& name) {
  // A record's checksum covers those before it, and so the run's identity and its first steps.
  const size_t records = std::min({earlier.heads().size(), trace.heads().size(), size_t{2}});
  if (!trace.header().identity().empty() &&
      earlier.heads().at(records - 1)->header.self == trace.heads().at(records - 1)->header.self)
    throw Error("the run in {} is given twice", in_quotes(name));
}

std::vector<Subject> select_in_campaign(std::span<const Trace> traces,
                                        std::span<const std::string> names,
                                        const SelectionText& text) {
  const StepRange steps = steps_named(text.steps, traces);
  std::vector<Subject> jobs;
  for (uint64_t first = 0; const Trace& trace : traces) {
    for (const Subject& job : jobs) require_another_run(job.trace, trace, names[jobs.size()]);
    jobs.push_back({trace, Selection::all(trace), names[jobs.size()]});
    const StepRange own = steps.within({first, trace.steps()});
    if (steps != kEveryStep) jobs.back().selection.steps = {own.first - first, own.count};
    first += trace.steps();
  }
  select_ranks(jobs, text);
  if (!text.regions.empty()) select_regions(jobs, text.regions);
  if (std::ranges::all_of(jobs, [](const Subject& of) { return of.selection.steps.count == 0; }))
    throw Error("none of these traces has all that is selected");
  return jobs;
}

std::vector<uint64_t> first_steps(std::span<const Subject> jobs) {
  std::vector<uint64_t> firsts(jobs.size());
  for (size_t i = 1; i < jobs.size(); ++i) firsts[i] = firsts[i - 1] + jobs[i - 1].trace.steps();
  return firsts;
}

}  // namespace laggard::query
