#include "analysis/report/decision.h"

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// A later finding is decided on if it saves so many times as much as the first.
constexpr double kFarMore = 2;

bool is_slower(const Finding& finding) { return finding.reason && finding.reason->is_slower; }

bool is_moving_load(const Finding& finding) {
  return !finding.is_uncounted &&
         (finding.kind == Kind::kGrowsToRegrid || finding.kind == Kind::kFront ||
          finding.kind == Kind::kMovingLoad);
}

// Whether a better partition would take it away.
bool is_of_partition(const Finding& finding) {
  const bool is_fixed =
      finding.kind == Kind::kOverloaded || finding.kind == Kind::kLastingDifferences;
  return !is_slower(finding) && (is_fixed || is_moving_load(finding));
}

// `when` is empty for fixed weights.
Decision repartition(const Report& report, std::vector<size_t> places, std::string_view when) {
  std::optional<size_t> count;
  for (const size_t place : places) {
    if (const auto& reason = report.findings[place].reason; reason && !count) count = reason->count;
  }
  const std::string units = count ? printable(report.trace.counts()[*count]) : "measured work";
  Decision decision = {fmt::format("Repartition by {}{}", units, when),
                       "export",
                       {"--out", count ? "run.costs" : "ranks.weights"},
                       std::move(places)};
  if (report.group)
    append(decision.flags, std::array<std::string, 2>{"--group", std::to_string(*report.group)});
  if (report.series.steps.count < report.trace.steps())
    append(decision.flags, std::array<std::string, 2>{"--steps", to_text(report.series.steps)});
  return decision;
}

// One remedy stands for all the findings that are of the partition. Load that moves has no other,
// since no partition makes every step even.
std::optional<Decision> rebalancing(const Report& report, const Finding& first, const Fix& fix) {
  if (!report.remedies || !report.remedies->advice || !is_of_partition(first)) return std::nullopt;
  const Remedies& of = *report.remedies;
  if (!is_moving_load(first) && of.advised.ns < fix.saving.ns) return std::nullopt;
  std::string when = " every " + length_text(report.trace, of.steps, of.advice->steps);
  for (const Finding& finding : report.findings) {
    if (finding.regrid_column && finding.period == of.advice->steps && of.rebalances.period == 0)
      when = " at each " + region_text(report.trace, finding.regrid_column);
  }
  const auto is_covered = [&](size_t place) {
    return is_of_partition(report.findings[place]) &&
           report.findings[place].steps.overlaps(of.steps);
  };
  if (!first.steps.overlaps(of.steps)) return std::nullopt;
  Decision decision =
      repartition(report, filtered(indexes(report.findings.size()), is_covered), when);
  decision.saving = of.advised;
  decision.keeps_the_work = decision.is_rebalancing = true;
  return decision;
}

Decision advice_on(const Report& report, size_t place, const Fix& fix) {
  const Finding& finding = report.findings[place];
  const FindingText text = describe(report, finding);
  const std::string who = text.who.empty() ? "the processes" : text.who;
  const std::string region = region_text(report.trace, finding.column);
  const std::string in = region.empty() || text.is_region_unsure ? "" : " in " + region;
  const auto look = [](std::string advice) { return Decision{std::move(advice), "view"}; };
  if (finding.kind == Kind::kSlowHost && (!finding.reason || is_slower(finding)))
    return {fmt::format("Try the next job without {}", who), "report", {"--slow-hosts"}};
  if (is_slower(finding) && finding.kind < Kind::kSlowGroup)
    return look(fmt::format("Find why each unit of work takes longer on {}", who));
  if (finding.is_uncounted)
    return look(fmt::format("Find what delays one rank after another{}", in));
  switch (finding.kind) {
    case Kind::kOverloaded:
    case Kind::kSlowHost:
    case Kind::kRunsOn:
    case Kind::kLastingDifferences: {
      if (!fix.keeps_the_work) return look(fmt::format("Cut the work of {}{}", who, in));
      Decision decision = repartition(report, {place}, "");
      if (!(finding.reason && finding.reason->count) && finding.kind != Kind::kLastingDifferences)
        decision.advice = fmt::format("Move work{} from {} to other ranks", in, who);
      return decision;
    }
    case Kind::kGrowsToRegrid:
    case Kind::kFront:
    case Kind::kMovingLoad:
      return look("Give each rank pieces from all over the problem");
    case Kind::kDrift:
      return look(fmt::format("Find what piles up on {}{}", who, in));
    case Kind::kPeriodicWork:
      return {fix.keeps_the_work
                  ? fmt::format("Share out or overlap the periodic work of {}{}", who, in)
                  : fmt::format("Overlap the periodic work of {}{} with the steps", who, in),
              "view"};
    case Kind::kStalls:
      if (finding.reason) break;
      return {fmt::format("Find what stalls {}{}", who, in), "stragglers"};
    case Kind::kSlowGroup:
      return look(fmt::format("Give the group {} more of the processes", printable(finding.group)));
    case Kind::kSlowCommunication:
      return look(fmt::format("Find what slows the messages of {}{}", who, in));
    case Kind::kCommunication:
      return {fmt::format("Cut the communication{}", in), "calls"};
    case Kind::kCoreTaken:
      return look(is_crowded(report.trace, finding)
                      ? "Give each process a core for each of its threads"
                      : fmt::format("Find what else runs on the cores of {}", who));
    case Kind::kStopped:
      return look(fmt::format("Find what stopped {}", who));
    case Kind::kSlowdown:
      if (finding.reason) break;
      return look(fmt::format("Find what slows all processes{}", in));
    case Kind::kStandstill:
      return {text.who.empty() ? "Find why the run stood still"
                               : fmt::format("Find why the run hung on {}", who),
              "info"};
    case Kind::kIdleThreads:
      return look(fmt::format("Deal the work{} out evenly among the threads", in));
    case Kind::kTurns:
      return look(region.empty() ? "Let the groups work at the same time"
                                 : fmt::format("Let all processes run {} at once", region));
    case Kind::kUntimedWork:
      return look(fmt::format("Time the code of {} that is in no region", who));
    default:
      break;
  }
  std::string advice(advice_text(report, finding));
  if (advice.empty()) return look("Fix the first finding");
  advice[0] = static_cast<char>(std::toupper(advice[0]));
  return look(std::move(advice));
}

// Zero where the program's own steps are not known, or mean nothing.
uint64_t timed_steps(const Report& report) {
  const Series& series = report.series;
  const bool has_ticks = std::ranges::any_of(series.moments, &Moment::by_clock);
  return has_ticks || series.saved_steps < 2 ? 0 : series.saved_steps;
}

}  // namespace

std::optional<Decision> decide(const Report& report) {
  const std::vector<Finding>& all = report.findings;
  const double wall_ns = report.series.wall_ns;
  const auto is_worth_it = [&](const Finding& of) {
    return of.masked || fix_of(of, wall_ns).saving.most_ns >= kLeastSaving * wall_ns;
  };
  // Nothing else matters while the program hangs.
  auto first = std::ranges::find(all, Kind::kStandstill, &Finding::kind);
  if (first == all.end()) first = std::ranges::find_if(all, is_worth_it);
  if (first == all.end()) return std::nullopt;
  const auto saved_ns = [&](const Finding& of) { return fix_of(of, wall_ns).saving.ns; };
  // The order of fixing puts a small disturbance before a large imbalance, which is still the news.
  const auto largest = std::ranges::max_element(all, {}, saved_ns);
  if (first->kind != Kind::kStandstill && saved_ns(*largest) > kFarMore * saved_ns(*first))
    first = largest;
  const Fix fix = fix_of(*first, wall_ns);
  if (std::optional<Decision> decision = rebalancing(report, *first, fix)) return decision;
  const size_t place = first - all.begin();
  Decision decision = advice_on(report, place, fix);
  decision.findings = {place};
  decision.keeps_the_work = fix.keeps_the_work;
  // The gain of one that is masked comes only with later fixes.
  if (first->kind == Kind::kStandstill || first->masked) return decision;
  Saving& saving = decision.saving.emplace(as_told(fix.saving, wall_ns));
  // Its saving is for after those before it are fixed, so theirs are gained too.
  for (const size_t before : indexes(place)) {
    const Saving more = as_told(fix_of(all[before], wall_ns).saving, wall_ns);
    if (more.most_ns <= 0) continue;
    saving = {saving.ns + more.ns, saving.least_ns + more.least_ns, saving.most_ns + more.most_ns};
    decision.findings.push_back(before);
  }
  // Ranges that are each possible need not be so together.
  saving = saving.at_most(std::max(fix.saving.most_ns, wall_ns - report.account.work_ns));
  return decision;
}

std::string describe(const Report& report, const Decision& decision) {
  if (!decision.saving) return decision.advice + ".";
  const double wall_ns = report.series.wall_ns;
  const uint64_t steps = timed_steps(report);
  const auto without = [&](double ns) {
    return duration_text((wall_ns - ns) / std::max<uint64_t>(steps, 1));
  };
  const auto [ns, least_ns, most_ns] = as_told(*decision.saving, wall_ns);
  const std::string after = without(least_ns) == without(most_ns) ? without(ns)
                            : least_ns == 0 ? "as little as " + without(most_ns)
                                            : without(most_ns) + " to " + without(least_ns);
  const bool is_measured = !report.least_wall_ns && report.series.source != WallSource::kSupposed;
  return fmt::format("{}. {} {}takes {} now, and {} probably take {}{}.", decision.advice,
                     steps > 0                                           ? "An average step"
                     : report.series.saved_steps == report.trace.steps() ? "The run"
                                                                         : "This part of the run",
                     is_measured ? "" : "probably ", without(0),
                     decision.keeps_the_work ? "would then" : "with that fixed would", after,
                     decision.is_rebalancing && !report.remedies.value().rebalances.cost_ns
                         ? ", plus the time to repartition"
                     : !decision.is_rebalancing && decision.findings.size() > 1
                         ? ", once the findings before it are fixed too"
                         : "");
}

std::string command_text(const Decision& decision, std::string_view trace) {
  return fmt::format("laggard {} {}{}{}", decision.command, trace,
                     decision.flags.empty() ? "" : " ", fmt::join(decision.flags, " "));
}

nlohmann::ordered_json to_json(const Report& report, const Decision& decision) {
  using Json = nlohmann::ordered_json;
  const uint64_t steps = timed_steps(report);
  const auto without = [&](double ns) {
    return Json(std::round((report.series.wall_ns - ns) / std::max<uint64_t>(steps, 1)));
  };
  const std::optional<Saving>& saving = decision.saving;
  return {{"advice", decision.advice},
          {"findings", decision.findings},
          {"rebalancing", decision.is_rebalancing},
          {"of", steps > 0 ? "step" : "run"},
          {"now_ns", without(0)},
          {"after_ns", saving ? without(saving->ns) : Json()},
          {"least_after_ns", saving ? without(saving->most_ns) : Json()},
          {"most_after_ns", saving ? without(saving->least_ns) : Json()},
          {"command", command_text(decision, "TRACE")},
          {"text", describe(report, decision)}};
}

std::string brief_text(const Report& report, const Finding& finding,
                       const std::optional<Decision>& decision) {
  const FindingText text = describe(report, finding);
  if (finding.reason && finding.reason->scope != Reason::Scope::kFinding) return text.sentences;
  const size_t place = &finding - report.findings.data();
  if (decision && decision->is_rebalancing && std::ranges::count(decision->findings, place) > 0)
    return text.brief;
  const bool is_decided = decision && !decision->is_rebalancing && decision->findings[0] == place;
  // "Move that work" says no more than the saving for dealing it out does.
  const bool is_plain = fix_of(finding, report.series.wall_ns).keeps_the_work &&
                        (is_decided || finding.kind == Kind::kOverloaded);
  const bool repeats = is_decided && boost::iequals(decision->advice, advice_text(report, finding));
  return fmt::format("{} {}{}", text.brief, saving_sentence(report, finding, Length::kBrief),
                     is_plain || repeats ? "" : advice_sentence(report, finding));
}

}  // namespace laggard::analysis
