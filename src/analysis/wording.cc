// A report in words.
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <unordered_map>

#include "analysis/figures.h"
#include "analysis/lost_detail.h"
#include "analysis/report.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

constexpr double kPoorBalance = 0.8;
constexpr double kGoodBalance = 0.95;

std::string name_of(const query::Trace& trace, std::optional<size_t> column) {
  return column ? printable(trace.regions()[*column].name) : "";
}

std::string who(std::span<const uint32_t> ranks) {
  return fmt::format("rank{} {}", ranks.size() == 1 ? "" : "s", ranks_text(ranks));
}

std::string when(StepRange steps, const Survey& survey) {
  const uint64_t slack = survey.steps.count / 50;
  if (steps.end() + slack < survey.rows.back().steps.end()) return "in " + steps_text(steps);
  const bool from_start =
      steps.first <= survey.rows.front().steps.first + std::min<uint64_t>(slack, 2);
  return from_start ? "throughout" : fmt::format("from step {} on", steps.first);
}

// The rank that has most of the episodes and how many, if they are more than a few.
std::optional<std::pair<uint32_t, size_t>> repeat_offender(std::span<const Episode> episodes) {
  std::unordered_map<uint32_t, size_t> counts;
  for (const Episode& episode : episodes) ++counts[episode.worst_rank];
  for (const auto& [rank, count] : counts) {
    if (count >= 4 && 2 * count > episodes.size()) return std::pair(rank, count);
  }
  return std::nullopt;
}

std::string stalls_heading(std::span<const Episode> episodes) {
  if (episodes.size() == 1) return "One-off stall:";
  if (const auto offender = repeat_offender(episodes)) {
    return fmt::format("Recurring stalls: rank {} has {} of the {} episodes. In the worst,",
                       offender->first, count_text(offender->second), count_text(episodes.size()));
  }
  return fmt::format("One-off stalls: {} episodes. In the worst,", count_text(episodes.size()));
}

std::string describe_stalls(const Report& report) {
  std::vector<std::string> sentences;
  if (const auto& episodes = report.stragglers.episodes; !episodes.empty()) {
    const Episode& worst = episodes.front();
    sentences.push_back(fmt::format("{} {} took {} longer than usual in {} at {}.",
                                    stalls_heading(episodes), who(worst.rank_span()),
                                    duration_text(worst.excess_ns()),
                                    name_of(report.trace, worst.column), steps_text(worst.steps)));
  }
  if (const auto& periodic = report.stragglers.periodic; !periodic.empty()) {
    const Episode& worst = periodic.front();
    sentences.push_back(fmt::format("Periodic work: {} took up to {} longer in {} every {} steps.",
                                    who(worst.rank_span()), duration_text(worst.excess_ns()),
                                    name_of(report.trace, worst.column), worst.period));
  }
  return fmt::format("{}", fmt::join(sentences, " "));
}

std::string describe_cause(const Report& report, const Finding& finding) {
  const std::string over = percent_text(finding.over_mean);
  const std::string region = name_of(report.trace, finding.column);
  const std::string where = finding.column ? ", most of all in " + region : "";
  const std::string during = when(finding.steps, report.survey);
  switch (finding.kind) {
    case Kind::kOverloaded:
      return fmt::format("Overloaded: {} had {}{} more work than the mean {}{}.",
                         who(finding.ranks), finding.ranks.size() > 1 ? "up to " : "", over, during,
                         where);
    case Kind::kSlowHost:
      return fmt::format(
          "Slow host: the processes on {} ({}) took about {} longer than the mean {}.",
          printable(report.trace.hosts().names[finding.host.value_or(0)]), who(finding.ranks), over,
          during);
    case Kind::kDrift:
      return fmt::format("Drift: {} got steadily slower {}, from {} to {} over the mean{}.",
                         who(finding.ranks), during, percent_text(finding.from_over_mean), over,
                         where);
    case Kind::kGrowsToRegrid:
      return fmt::format(
          "Imbalance grows until a regrid: it climbs from {} to {} over about {} steps, then "
          "falls{}. "
          "Rebalancing more often may pay.",
          percent_text(finding.from_over_mean), over, finding.period,
          finding.column ? fmt::format(" when {} runs", region) : " at once");
    case Kind::kFront:
      return fmt::format(
          "Moving front: a band with {} more work than the mean travels through the ranks, "
          "starting at rank {}.",
          over, finding.ranks.front());
    case Kind::kUnevenLoad:
      return fmt::format(
          "Uneven load: the slowest process is typically {} over the mean{}, but which one {}.",
          over, finding.ranks.empty() ? "" : " and among " + who(finding.ranks),
          finding.column
              ? fmt::format("changes when {} runs, about every {} steps", region, finding.period)
              : "keeps changing");
    case Kind::kStalls:
      break;
  }
  return describe_stalls(report);
}

Section headline(const Report& report) {
  const Load& work = report.survey.work;
  if (report.survey.saved_steps == 0)
    return {"", {"No step has been saved here, so there is nothing to report."}};
  if (work.max_ns == 0)
    return {"", {"No time was recorded in any work region, and waiting is never blamed."}};
  return {"",
          {fmt::format(
              "Imbalance cost {} ({} core-hours), {} of the {} that the slowest processes worked. "
              "Load balance is {:.2f}{}.",
              duration_text(work.imbalance_ns()), number_text(report.core_hours_lost()),
              percent_text(1 - work.balance()), duration_text(work.max_ns), work.balance(),
              work.balance() < kPoorBalance    ? ", which is poor"
              : work.balance() >= kGoodBalance ? ", which is good"
                                               : "")}};
}

Section causes(const Report& report, size_t rows) {
  Section section = {.title = "Why", .bullets = true};
  for (size_t i = 0; i < report.findings.size(); ++i) {
    if (i < rows || report.findings[i].kind == Kind::kStalls)
      section.lines.push_back(describe(report, report.findings[i]));
  }
  if (section.lines.empty()) section.lines.emplace_back("No process or host stands out.");
  return section;
}

Section regions(const Report& report, size_t rows) {
  Section section = {
      "Where",
      {},
      {{"Work region", "Imbalance time", "Load balance", "Imbalance", "Mean a step"}, "<>>>>"}};
  for (size_t i = 0; i < std::min(rows, report.columns.size()); ++i) {
    const Load& load = report.survey.regions[report.columns[i]];
    section.table.rows.push_back(
        {name_of(report.trace, report.columns[i]), duration_text(load.imbalance_ns()),
         fmt::format("{:.2f}", load.balance()), percent_text(load.over_mean()),
         duration_text(load.mean_ns / report.survey.saved_steps)});
  }
  return section;
}

Section timeline(const Report& report) {
  Section section = {.title = "When (the slowest process's work over the mean, by step)",
                     .timeline = true};
  if (!report.change) {
    const Period& worst = *std::ranges::max_element(
        report.survey.periods, {}, [](const Period& of) { return of.work.over_mean(); });
    section.lines.push_back(
        fmt::format("No lasting change: {} on average, and worst in {} with {}.",
                    percent_text(report.survey.work.over_mean()), steps_text(worst.steps),
                    percent_text(worst.work.over_mean())));
    return section;
  }
  const auto& [step, until, before, after] = *report.change;
  const query::StepTime& time = report.trace.time_of(step);
  const std::string label = time.label == static_cast<int64_t>(step)
                                ? ""
                                : fmt::format("the application's step {}, ", time.label);
  if (until) {
    section.lines.push_back(
        fmt::format("It was worse in {} (from {}{}): {} then, and {} otherwise.",
                    steps_text({step, *until - step}), label, local_time(time.end_unix_ms),
                    percent_text(after.over_mean()), percent_text(before.over_mean())));
    return section;
  }
  section.lines.push_back(fmt::format("It got {} around step {} ({}{}): {} before, {} after.",
                                      after.over_mean() > before.over_mean() ? "worse" : "better",
                                      step, label, local_time(time.end_unix_ms),
                                      percent_text(before.over_mean()),
                                      percent_text(after.over_mean())));
  return section;
}

Section culprits(const Report& report, size_t rows) {
  const auto share = [&](uint64_t steps) {
    return percent_text(static_cast<double>(steps) / report.survey.saved_steps);
  };
  Section section = {"Who held the others up",
                     {},
                     {{"Rank", "Host", "Slowest in", "Others waited", "Mostly in"}, "><>><"}};
  for (const Culprit& rank : std::span(report.ranks).first(std::min(rows, report.ranks.size()))) {
    if (rank.slowest_steps == 0) break;
    section.table.rows.push_back(
        {std::to_string(rank.id), printable(report.trace.hosts().name_of(rank.id)),
         count_text(rank.slowest_steps, "step"), duration_text(rank.lost_ns),
         name_of(report.trace, main_column(report.survey, {&rank.id, 1}))});
  }
  std::vector<std::string> hosts;
  for (const Culprit& host : std::span(report.hosts).first(std::min(rows, report.hosts.size()))) {
    if (host.slowest_steps == 0 || report.trace.hosts().names.size() == 1) break;
    hosts.push_back(fmt::format("{} {} ({} of steps)",
                                printable(report.trace.hosts().names[host.id]),
                                duration_text(host.lost_ns), share(host.slowest_steps)));
  }
  if (!hosts.empty()) section.lines.push_back(fmt::format("By host: {}.", fmt::join(hosts, ", ")));
  return section;
}

Section coverage(const Report& report) {
  Section section = {"What the trace holds", describe_gaps(report.trace, report.survey)};
  if (std::string given_up = describe_lost_detail(report.trace); !given_up.empty())
    section.lines.push_back(std::move(given_up));
  if (section.lines.empty()) section.lines.emplace_back("Every step, at full detail.");
  if (std::ranges::any_of(report.survey.rows, [](const Row& row) { return row.steps.count > 1; })) {
    section.lines.emplace_back(
        "Where steps lost their lists, the true imbalance is at least what is shown.");
  }
  if (report.trace.steps() == 1 && report.trace.ended() &&
      report.trace.end()->how() == format::End::FINISHED) {
    section.lines.emplace_back(
        "The whole run is one step, which hides when anything happened: end steps with "
        "laggard_step, or with a collective that `run --mpi-step` names.");
  }
  if (report.unbalanced_calls > 0) {
    section.lines.push_back(
        fmt::format("Unbalanced calls: {} (a begin without an end, or the reverse), so some time "
                    "may be booked to the wrong region.",
                    count_text(report.unbalanced_calls)));
  }
  if (report.survey.saved_steps == 0) return section;
  const bool decoded = std::ranges::count(report.findings, Kind::kSlowHost, &Finding::kind) > 0;
  section.lines.back() += fmt::format(
      " Figures come from exact sums and lists, except that usual times and each cause's cost are "
      "estimates{}.",
      decoded
          ? fmt::format(
                ", and a slow host's figure is from values within {:g}% of their window's maximum",
                report.trace.header().window_error_ppm() / 1e4)
          : "");
  return section;
}

}  // namespace

std::string describe(const Report& report, const Finding& finding) {
  const double lost_ns = report.survey.work.imbalance_ns();
  if (finding.lost_ns <= 0.001 * lost_ns)
    return describe_cause(report, finding) + " Cost: under 0.1% of the loss.";
  return fmt::format("{} Cost: {}, {} of the loss.", describe_cause(report, finding),
                     duration_text(finding.lost_ns), percent_text(finding.lost_ns / lost_ns));
}

Table episode_table(const query::Trace& trace, std::span<const Episode> episodes, size_t most) {
  Table table = {{"Steps", "Ranks", "Host", "Region", "Took", "Usually", "Excess"}, ">><<>>>"};
  for (const Episode& episode : episodes.first(std::min(most, episodes.size()))) {
    std::string region = name_of(trace, episode.column);
    if (episode.elsewhere_ns > 0) region += " and others";
    if (episode.period != 0) region += fmt::format(" (every {} steps)", episode.period);
    table.rows.push_back({to_text(episode.steps), ranks_text(episode.rank_span(), 2),
                          printable(trace.hosts().name_of(episode.worst_rank)), region,
                          duration_text(episode.ns), duration_text(episode.usual_ns),
                          duration_text(episode.excess_ns())});
  }
  return table;
}

std::vector<std::string> describe_gaps(const query::Trace& trace, const Survey& survey) {
  return describe_gaps(trace, survey.steps, survey.unreadable);
}

std::string short_answer(const query::Trace& trace) {
  const Report report(trace, query::Selection::all(trace));
  Document document = {"", {headline(report)}};
  if (!report.findings.empty()) document.sections.push_back(causes(report, 2));
  return to_terminal(document, nullptr).substr(1);
}

Document to_document(const Report& report, std::string_view name, size_t rows) {
  const query::Trace& trace = report.trace;
  const Survey& survey = report.survey;
  const std::string hosts =
      trace.hosts().names.empty() ? "" : " on " + count_text(trace.hosts().names.size(), "host");
  const std::string steps = survey.steps.count == trace.steps() || survey.steps.count == 0
                                ? count_text(survey.steps.count, "step")
                                : steps_text(survey.steps);
  Document document = {
      fmt::format("{}: {}{}, {}, {}", printable(name), count_text(trace.ranks(), "process"), hosts,
                  count_text(trace.regions().size(), "region"), steps),
      {headline(report)}};
  if (survey.work.max_ns > 0) {
    const Section episodes = {
        "Worst stalls", {}, episode_table(trace, report.stragglers.episodes, rows)};
    for (const Section& section : {causes(report, rows), regions(report, rows + 1),
                                   timeline(report), culprits(report, rows), episodes}) {
      if (!section.lines.empty() || !section.table.rows.empty())
        document.sections.push_back(section);
    }
  }
  document.sections.push_back(coverage(report));
  return document;
}

}  // namespace laggard::analysis
