#include "analysis/campaign/job.h"

#include <algorithm>
#include <map>

#include "analysis/causes/hang.h"
#include "analysis/patterns/statistics.h"
#include "analysis/report/wording.h"
#include "analysis/series/lost_detail.h"
#include "model/text.h"
#include "query/alerts.h"

namespace laggard::analysis {
namespace {

constexpr double kNsPerMs = 1e6;

void seat(const query::Hosts& hosts, Sighting& sighting) {
  std::vector<uint32_t> sizes(hosts.names.size());
  std::map<uint32_t, std::vector<uint32_t>> own;  // The ranks, by host.
  for (uint32_t rank = 0; rank < hosts.of_rank.size(); ++rank) {
    const uint32_t host = hosts.of_rank[rank], place = sizes[host]++;
    if (!sighting.finding.names(rank)) continue;
    sighting.seats.emplace_back(hosts.names[host], place);
    own[host].push_back(rank);
  }
  sighting.parts = mapped(own, [&](auto& of) {
    return HostPart{hosts.names[of.first], of.second};
  });
  std::ranges::sort(sighting.parts, {}, &HostPart::host);
  sighting.hosts = mapped(sighting.parts, &HostPart::host);
  std::ranges::sort(sighting.seats);
  sighting.is_on_few_hosts = !own.empty() && 2 * own.size() <= sizes.size();
  sighting.fills_hosts =
      sum_of(own, [&](auto& of) { return sizes[of.first]; }) == sighting.seats.size();
}

Sighting sighting_of(const Report& report, size_t place, uint64_t first_step) {
  const Finding& finding = report.findings[place];
  const FindingText text = describe(report, finding);
  Sighting sighting = {
      .place = place,
      .finding = finding,
      .region = region_text(report.trace, finding.column),
      .job_ranks = report.trace.ranks(),
      .is_crowded = !finding.ranks.empty() && report.trace.cores_of(finding.ranks[0]) > 0,
      .title = std::string(text.title),
      .statement = text.statement,
      .advice = finding.kind == Finding::Kind::kOverloaded &&
                        fix_of(finding, report.series.wall_ns).keeps_the_work
                    ? ""
                    : advice_sentence(report, finding)};
  sighting.finding.steps.first += first_step;
  seat(report.trace.hosts(), sighting);
  return sighting;
}

std::vector<std::string> notes_of(const Report& report) {
  const query::Trace& trace = report.trace;
  const Series& series = report.series;
  std::vector<std::string> all = flattened<std::string>(
      {{series.work.max_ns > 0 ? "" : headline(report)},
       notes(report),
       caveats(report, Length::kBrief),
       describe_gaps(trace, series.steps, series.unreadable),
       {describe_lost_detail(trace), describe_folding(trace, series.steps)}});
  if (std::ranges::any_of(series.moments, &Moment::by_clock))
    all.emplace_back("Steps here are ticks of the clock.");
  if (!trace.alerts().empty() && query::last_hang(trace) == nullptr)
    all.push_back("Its last alert: " + query::alert_story(*trace.alerts().rbegin()));
  std::erase(all, "");
  return all;
}

// Without a clock, a step that the series lacks is taken for an average one.
double wall_ns_of(const query::Trace& trace, const Series& series, uint64_t step) {
  if (trace.has_clock()) return static_cast<double>(trace.time_of(step).wall_ns);
  const auto moment =
      std::partition_point(series.moments.begin(), series.moments.end(),
                           [&](const Moment& of) { return of.steps.end() <= step; });
  if (moment != series.moments.end() && moment->steps.contains(step))
    return moment->wall_ns / moment->steps.count;
  return series.wall_ns / std::max<uint64_t>(series.saved_steps, 1);
}

double set_up_ns_of(const query::Trace& trace, const Series& series) {
  if (series.moments.empty() || series.steps.first != 0 || !trace.windows({0, 1})[0].saved() ||
      trace.block(0).cut() != query::Cut::kSteps)
    return 0;
  const double usual_ns =
      median(mapped(series.moments, [](const Moment& of) { return of.wall_ns / of.steps.count; }));
  // Any step is a little longer or shorter than the usual one.
  const double excess_ns = wall_ns_of(trace, series, 0) - usual_ns;
  return excess_ns > usual_ns ? excess_ns : 0;
}

// What a program does after its last step, such as a checkpoint, is stored as one more step with
// the next label. But so is the true last step of a program that marks its steps at their start.
// Only that one does most of the work of a step before it.
bool ends_with_no_step(const query::Trace& trace) {
  // Not all of so many are unusual, as one with a checkpoint is.
  constexpr uint64_t kComparedSteps = 3;
  if (!trace.has_clock() || trace.steps() < 2 || !trace.ended()) return false;
  const uint64_t count = std::min(trace.steps(), kComparedSteps + 1);
  const Series series =
      read_series(trace, {trace.steps() - count, count}, [](size_t, const Summary&) {});
  if (series.moments.size() < 2 || series.moments.back().steps.first + 1 != trace.steps())
    return false;
  const size_t last = series.moments.size() - 1;
  return std::ranges::none_of(indexes(last), [&](size_t earlier) {
    const double shared_ns = sum_of(work_columns(trace), [&](size_t column) {
      return std::min(series.load_of(earlier, column).mean_ns,
                      series.load_of(last, column).mean_ns);
    });
    return 2 * shared_ns >= series.moments[earlier].work.mean_ns;
  });
}

// The step after the program's last.
uint64_t end_of_steps(const query::Trace& trace) {
  return trace.steps() - (ends_with_no_step(trace) ? 1 : 0);
}

// Ticks have none.
std::vector<query::StepTime> labelled_times(const query::Trace& trace) {
  std::vector<query::StepTime> times;
  for (const size_t block : indexes(trace.block_count())) {
    if (trace.block(block).cut() == query::Cut::kSteps) append(times, trace.block(block).times);
  }
  if (!times.empty() && times.back().step == end_of_steps(trace)) times.pop_back();
  return times;
}

}  // namespace

Job::Job(const query::Subject& subject, size_t number, uint64_t first_step,
         std::span<const Range<int64_t>> later_labels, const Effort& effort)
    : subject(&subject), number(number), first_step(first_step) {
  const Report own(subject.trace, subject.selection, effort);
  steps = {first_step + own.series.steps.first, own.series.steps.count};
  report = to_json(own);
  wall_ns = own.series.wall_ns;
  is_wall_estimated = own.least_wall_ns.has_value();
  after_steps_ns = time_after_steps_ns(own.trace, own.series, std::nullopt);
  left_out_ns = own.left_out_ns;
  work = own.series.work;
  account = own.account;
  for (const size_t place : indexes(own.findings.size()))
    sightings.push_back(sighting_of(own, place, first_step));
  notes = notes_of(own);
  unreadable = own.series.unreadable;
  const double own_set_up_ns = set_up_ns_of(subject.trace, own.series);
  if (number > 1) set_up_ns = own_set_up_ns;
  if (later_labels.empty()) return;
  // The series of a long job has only some of its steps, so these come from the trace.
  for (const query::StepTime& time : labelled_times(subject.trace)) {
    const auto has_it = [&](Range<int64_t> of) {
      return time.label >= of.first && time.label < of.end();
    };
    if (!own.series.steps.contains(time.step) || std::ranges::none_of(later_labels, has_it))
      continue;
    ++redone_steps;
    // The set-up that is done again counts as that of the later job.
    redone_ns +=
        wall_ns_of(subject.trace, own.series, time.step) - (time.step == 0 ? own_set_up_ns : 0);
  }
}

Range<int64_t> own_labels(const query::Trace& trace) {
  // Until the program gives a label, each step has its own number for one.
  const auto own = filtered(labelled_times(trace), [](const query::StepTime& of) {
    return std::cmp_not_equal(of.label, of.step) && of.label >= 0 && of.label < INT64_MAX;
  });
  if (own.empty() || !std::ranges::is_sorted(own, {}, &query::StepTime::label)) return {};
  return {own.front().label, own.back().label - own.front().label + 1};
}

std::optional<double> ns_between(const query::Trace& earlier, double after_steps_ns,
                                 const query::Trace& later) {
  const std::optional<Range<int64_t>> first = later.when({0, 1});
  if (!earlier.has_clock() || earlier.block_count() == 0 || !first) return std::nullopt;
  const std::vector<query::StepTime>& last = earlier.block(earlier.block_count() - 1).times;
  const query::StepTime& next = later.block(0).times.front();
  const double ns = kNsPerMs * (1.0 * next.end_unix_ms - last.back().end_unix_ms) -
                    (1.0 * next.end_ns - first->first);
  // The job went on through a gap at its end, which is no pause. A death cuts only one step short.
  const uint64_t unsaved = std::max<uint64_t>(earlier.steps() - last.back().step, 2) - 2;
  const double unsaved_ns =
      unsaved * median(mapped(last, [](auto& of) { return 1.0 * of.wall_ns; }));
  return ns < -kNsPerMs ? ns : std::max(ns - std::max(unsaved_ns, after_steps_ns), 0.0);
}

}  // namespace laggard::analysis
