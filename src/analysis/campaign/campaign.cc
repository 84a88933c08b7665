#include "analysis/campaign/campaign.h"

#include "model/sequences.h"
#include "model/text.h"
#include "query/campaign.h"

namespace laggard::analysis {
namespace {

auto naming_errors(const query::Subject& subject, const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    throw Error("{}: {}", printable(subject.name), error.what());
  }
}

// Negative if the job that was named before it had not ended. If the traces are out of order,
// another job may have run between the two, and its time is no pause.
std::optional<double> pause_before(size_t job, const Job& before,
                                   std::span<const query::Subject> subjects) {
  const query::Trace& own = subjects[job].trace;
  const std::optional<double> named = ns_between(before.subject->trace, before.after_steps_ns, own);
  if (!named) return std::nullopt;
  double least = *named;
  for (const query::Subject& other : subjects) {
    const double ns = &other == &subjects[job] ? -1 : ns_between(other.trace, 0, own).value_or(-1);
    if (ns >= 0) least = std::min(least, ns);
  }
  return least;
}

}  // namespace

Campaign::Campaign(std::span<const query::Subject> subjects,
                   const std::function<Effort(const query::Trace&)>& effort_for) {
  const std::vector<uint64_t> firsts = query::first_steps(subjects);
  const auto labels = mapped(subjects, [](const query::Subject& of) {
    return naming_errors(of, [&] { return own_labels(of.trace); });
  });
  for (const size_t i : indexes(subjects.size())) {
    if (subjects[i].selection.steps.count == 0) continue;
    const bool follows_on = !jobs.empty() && jobs.back().number == i;
    naming_errors(subjects[i], [&] {
      jobs.emplace_back(subjects[i], i + 1, firsts[i], std::span(labels).subspan(i + 1),
                        effort_for(subjects[i].trace));
    });
    if (!follows_on) continue;
    const std::optional<double> pause = pause_before(i, jobs[jobs.size() - 2], subjects);
    if (pause.value_or(0) < 0) {
      overlapping.push_back(i + 1);
    } else {
      jobs.back().pause_ns = pause;
    }
  }
  for (const size_t i : indexes(1, subjects.size())) {
    knows_redone_steps |= labels[i].count > 0;
    if (labels[i].count == 0) unlabelled.push_back(i + 1);
  }
  causes = match_findings(jobs);
  slow_hosts = find_slow_hosts(jobs, causes);
}

double Campaign::wall_ns() const { return sum_of(jobs, &Job::wall_ns); }

std::optional<double> Campaign::pause_ns() const {
  if (std::ranges::none_of(jobs, [](const Job& of) { return of.pause_ns.has_value(); }))
    return std::nullopt;
  return sum_of(jobs, [](const Job& of) { return of.pause_ns.value_or(0); });
}

std::vector<std::string> Campaign::excluded() const {
  return mapped(filtered(slow_hosts, &SlowHost::is_worth_excluding),
                [](const SlowHost& of) { return printable(of.name); });
}

}  // namespace laggard::analysis
