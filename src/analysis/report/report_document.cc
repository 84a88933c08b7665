// Lays a report out in sections.
#include <fmt/ranges.h>

#include <algorithm>
#include <climits>
#include <cmath>

#include "analysis/causes/excess.h"
#include "analysis/report/decision.h"
#include "analysis/report/unseen.h"
#include "analysis/report/wording.h"
#include "analysis/series/lost_detail.h"
#include "analysis/wording/figures.h"
#include "analysis/wording/places.h"
#include "model/sequences.h"
#include "query/alerts.h"

namespace laggard::analysis {
namespace {

// Less of the wall time than this is not mentioned as unexplained, or shown in the tree.
constexpr double kLeastMentioned = 0.01;
// A process or host stands out if it is the slowest for this share of the imbalance.
constexpr double kLeadingShare = 0.35;

constexpr std::string_view kAllAlike =
    "The first regions are only the largest, and little more uneven than the rest.";

Section opening(const Report& report, std::string_view words) {
  Section section;
  // The findings of the steps before a hang are not the first thing to act on.
  const std::optional<Decision> decision = decide(report);
  if (decision && (!decision->saving || query::last_hang(report.trace) == nullptr)) {
    section.lines.push_back(describe(report, *decision));
    if (!words.empty())
      section.lines.push_back(std::string(kCommandMark) + command_text(*decision, words));
  }
  append(section.lines, flattened<std::string>({{headline(report)}, notes(report)}));
  // The steps before a hang may well have been fine, which is then not the news.
  if (const format::Alert* hang = query::last_hang(report.trace)) {
    section.lines.insert(section.lines.begin(),
                         "The run ended while it hung. " + query::alert_story(*hang));
  }
  return section;
}

Section causes(const Report& report, size_t rows, Length length) {
  const std::optional<Decision> decision = decide(report);
  Section section = {.title = "What to fix, in this order", .bullets = true};
  const double wall_ns = report.series.wall_ns;
  size_t shown = std::min(rows, report.findings.size());
  for (size_t i = shown; i < std::min(2 * rows, report.findings.size()); ++i) {
    if (report.findings[i].lost_ns >= kLargeLoss / 2 * wall_ns) shown = i + 1;
  }
  double rest_ns = 0;
  for (size_t i = 0; i < report.findings.size(); ++i) {
    const Finding& finding = report.findings[i];
    // However little it cost, this tells that the machine and not the program was at fault.
    const bool is_first_interference =
        finding.is_interference() &&
        &*std::ranges::find(report.findings, finding.kind, &Finding::kind) == &finding;
    if (i < shown || is_first_interference) {
      section.lines.push_back(length == Length::kFull ? describe(report, finding).sentences
                                                      : brief_text(report, finding, decision));
    } else {
      rest_ns += length == Length::kFull ? finding.lost_ns : fix_of(finding, wall_ns).saving.ns;
    }
  }
  if (const size_t hidden = report.findings.size() - section.lines.size(); hidden > 0) {
    section.lines.push_back(fmt::format(
        "{} would probably save {}.", count_text(hidden, "more finding"),
        rest_ns < kLeastMentioned / 2 * wall_ns ? "next to nothing" : duration_text(rest_ns)));
  }
  return section;
}

// Whether the exact lists, or the search of what is left, show some ranks ahead of the others.
bool does_any_stand_out(const Report& report) {
  const Leftover& left = report.leftover;
  const double least_ns = kLeastSaving * report.series.wall_ns;
  const auto leads = [&](std::span<const Culprit> all, size_t count) {
    // Of two alike, each is the slowest half of the time.
    const double by_chance = std::max(kLeadingShare, 1.5 / count);
    return report.groups.empty() && !all.empty() &&
           all[0].lost_ns * report.clock_share >= 2 * least_ns &&
           all[0].lost_ns >= by_chance * report.series.work.imbalance_ns();
  };
  // A model that misses the waits can price a large imbalance at nothing. The sums are exact.
  const bool is_uneven = report.groups.empty() && !report.series.in_ticks() &&
                         report.account.imbalance_ns >= 2 * kLargeLoss * report.series.wall_ns;
  return is_uneven ||
         std::max({left.lasting_ns, left.periodic_ns, left.moving_ns,
                   report.account.finished_ns}) >= least_ns ||
         leads(report.ranks, report.rank_count) ||
         leads(report.hosts, report.trace.hosts().names.size());
}

std::string patterns_text(const Report& report) {
  const Leftover& left = report.leftover;
  const auto [most_ns, pattern] =
      std::max({std::pair<double, std::string_view>(left.lasting_ns, "stays on the same ranks"),
                {left.periodic_ns, "comes at even intervals"},
                {left.moving_ns, "lingers on some ranks for a while"}});
  if (most_ns > 0) return fmt::format("is in no finding, though some of it {}", pattern);
  // What a finding leaves of its own cause, or what lasts through one short part, is not tested.
  if (!report.findings.empty() || report.parts.size() > 1) return "is in no finding";
  return fmt::format("has no pattern that {}",
                     !report.searched_whole ? "the decoded steps show"
                     : has_widened_windows(report.trace, report.series.steps)
                         ? "the widened windows show"
                         : "the trace shows");
}

// What the findings leave, or that there are none.
Section rest(const Report& report, Length length) {
  const bool is_decided = length == Length::kBrief && decide(report);
  const double share = report.leftover.ns / report.series.wall_ns;
  std::vector<std::string> sentences;
  if (report.findings.empty() && report.rank_count > 1) {
    sentences.emplace_back(
        does_any_stand_out(report) ? "No cause is large or clear enough to name."
        : !sees_all_work(report)   ? "The recorded work shows no cause, but that is no all-clear."
        : report.gap_steps() > kLeastSaving * report.series.steps.count
            ? "No process or host stands out in the saved steps, but the others are not known."
        : !report.searched_whole ? "No process or host stands out in the steps that were searched."
        : report.series.is_unlisted() ? "No process or host stands out over whole windows."
                                      : "No process or host stands out.");
  }
  if (share >= (is_decided ? kLargeLoss : kLeastMentioned)) {
    sentences.push_back(fmt::format("{} {} ({}) of waiting for slower processes {}.",
                                    report.findings.empty() ? "Probably the" : "Probably a further",
                                    duration_text(report.leftover.ns), percent_text(share),
                                    is_decided ? "is in no finding" : patterns_text(report)));
  }
  if (std::string text = remedies_text(report); !text.empty() && !is_decided)
    sentences.push_back(std::move(text));
  if (sentences.empty()) return {};
  return {"", {fmt::format("{}", fmt::join(sentences, " "))}};
}

Section stalls(const Report& report, size_t rows) {
  std::vector<Episode> apart;
  for (const Episode& episode : report.stragglers.episodes) {
    if (apart.size() < rows && !is_explained(episode, report.findings)) apart.push_back(episode);
  }
  const Table table = episode_table(report.trace, apart, rows, report.grid);
  if (table.rows.empty()) return {};
  return {"Worst stalls" + cut_text(table.rows.size(), report.stragglers.episode_count()),
          {"The last two columns are estimates, and so is a time marked ~."},
          table,
          3};
}

Section regions(const Report& report, size_t rows) {
  Section section = {"Where",
                     {},
                     {{"Work region", "Imbalance time", "Load balance", "Imbalance",
                       report.series.moments.back().by_clock ? "Mean a tick" : "Mean a step"},
                      "<>>>>"},
                     1};
  for (const size_t column : first_of(report.columns, rows)) {
    const Load& load = report.loads[column];
    const bool in_part = report.trace.may_have_folded(column, report.series.steps);
    section.table.rows.push_back(
        {place_of(report.trace, column, load.imbalance_ns()) + (in_part ? " (in part)" : "") +
             (report.working_shares[column] < 1 ? " (estimated)" : ""),
         duration_text(load.imbalance_ns()), fmt::format("{:.2f}", load.balance()),
         percent_text(load.over_mean()), duration_text(load.mean_ns / report.series.saved_steps)});
  }
  section.table.heads[0] += cut_text(section.table.rows.size(), report.columns.size());
  const auto is_like_the_rest = [&](size_t of) {
    return is_merely_largest(report, of, share_of_imbalance(report, of));
  };
  if (!report.columns.empty() && report.groups.empty() && !report.series.is_unlisted() &&
      std::ranges::all_of(first_of(report.columns, kMostListed), is_like_the_rest))
    section.lines.emplace_back(kAllAlike);
  return section;
}

// Empty if no region lies inside another.
Section tree(const Report& report, size_t rows) {
  Section section = {
      "Regions and those inside them", {}, {{"Region", "In all", "Itself", "Source"}, "<>><"}, 2};
  const std::vector<Branch> branches = region_tree(report.trace, report.series);
  if (std::ranges::all_of(branches, [](const Branch& of) { return of.depth == 0; })) return section;
  const double wall_ns = report.series.wall_ns;
  std::vector<double> times = mapped(branches, &Branch::inclusive_ns);
  std::ranges::sort(times, std::greater{});
  const double least_ns = std::max(first_of(times, rows).back(), kLeastMentioned * wall_ns);
  bool any_source = false;
  for (const Branch& branch : branches) {
    if (branch.inclusive_ns < least_ns || section.table.rows.size() == rows) continue;
    const Region& region = report.trace.regions()[branch.column];
    any_source |= !region.source.empty();
    section.table.rows.push_back(
        {fmt::format("{:{}}{}", "", 2 * branch.depth, printable(region.name)),
         percent_text(report.share_of_run(branch.inclusive_ns)),
         percent_text(report.share_of_run(report.series.regions[branch.column].mean_ns)),
         printable(region.source)});
  }
  section.table.heads[0] += cut_text(section.table.rows.size(), branches.size());
  if (!any_source) section.table.heads.back().clear();
  return section;
}

Section timeline(const Report& report) {
  Section section = {.title = "When (the slowest process's work over the mean)", .timeline = true};
  if (!report.change) {
    const bool is_exact = !report.series.is_unlisted();
    section.lines.push_back(fmt::format("No lasting change{} {} on average.",
                                        is_exact ? ":" : " shows in whole windows: at least",
                                        percent_text(report.series.work.over_mean())));
    return section;
  }
  const auto& [step, until, before, after, spikes, hang] = *report.change;
  const int64_t label = report.trace.time_of(step).label;
  const bool own_label =
      label != static_cast<int64_t>(step) && !report.series.moments.back().by_clock;
  const std::string labelled =
      own_label ? fmt::format(", from the application's step {}", label) : "";
  section.lines.push_back(
      until ? fmt::format("It was worse in {}{}: {} then, and {} otherwise.",
                          span_text(report.trace, {step, *until - step}), labelled,
                          percent_text(after.over_mean()), percent_text(before.over_mean()))
            : fmt::format("It got {} around {}{}: {} before, {} after.",
                          after.over_mean() > before.over_mean() ? "worse" : "better",
                          span_text(report.trace, {step, 1}), labelled,
                          percent_text(before.over_mean()), percent_text(after.over_mean())));
  if (hang) section.lines.back() += " That is before the hang.";
  if (!spikes.empty())
    section.lines.back() +=
        fmt::format(" That leaves out {} with far more.", count_text(count_of(spikes), "step"));
  if (report.series.is_unlisted()) section.lines.back() += " Those figures are of whole windows.";
  return section;
}

size_t count_slowest(std::span<const Culprit> all) {
  return std::ranges::count_if(all, [](const Culprit& of) { return of.slowest_steps > 0; });
}

// "advect (62%)", with the marks of an estimate where the bounds leave room for doubt.
std::string excess_text(const Report& report, const Culprit& rank) {
  const std::optional<Excess> excess = report.excess_of(rank);
  if (!excess) return "";
  const auto share = [&](double ns) { return percent_text(ns / excess->all_work_ns); };
  const bool is_exact = !report.group && share(excess->least_ns) == share(excess->most_ns);
  return fmt::format("{}{} ({}{})", excess->is_proved ? "" : "probably ",
                     place_of(report.trace, excess->column, excess->ns), is_exact ? "" : "~",
                     share(excess->ns));
}

Section culprits(const Report& report, size_t rows) {
  const query::Hosts& hosts = report.trace.hosts();
  Section section = {
      "Who was the slowest",
      {},
      {{"Rank", hosts.names.empty() ? "" : "Host", "Slowest in", "Over the mean", "Most of all in"},
       "><>><"},
      4};
  const auto share = [&](const Culprit& of) {
    return percent_text(static_cast<double>(of.slowest_steps) / report.series.saved_steps);
  };
  for (const Culprit& rank : first_of(report.ranks, rows)) {
    if (rank.slowest_steps == 0) break;
    section.table.rows.push_back({std::to_string(rank.id), printable(hosts.name_of(rank.id)),
                                  share(rank), duration_text(rank.lost_ns),
                                  excess_text(report, rank)});
  }
  section.title += cut_text(section.table.rows.size(), count_slowest(report.ranks));
  if (report.series.is_unlisted())
    section.title += " (estimates: a widened window's slowest counts for all its steps)";
  else if (has_decoded_totals(report.trace, report.series))
    section.title += " (estimates, from decoded values)";
  std::vector<std::string> each;
  for (const Culprit& host : first_of(report.hosts, rows)) {
    if (host.slowest_steps == 0 || hosts.names.size() == 1) break;
    each.push_back(fmt::format("{} {} ({} of steps)", printable(hosts.names[host.id]),
                               duration_text(host.lost_ns), share(host)));
  }
  if (!each.empty())
    section.lines.push_back(fmt::format("By host{}: {}.",
                                        cut_text(each.size(), count_slowest(report.hosts)),
                                        fmt::join(each, ", ")));
  return section;
}

std::string exactness_text(const Report& report) {
  const size_t moments = report.series.moments.size();
  const std::string sample = report.decoded_moments == moments
                                 ? ""
                                 : fmt::format(" of {} steps, which stand for the others",
                                               count_text(report.decoded_moments));
  return fmt::format(
      "{} estimates, from decoded values{}.",
      report.group ? "A group's figures are"
      : report.series.is_unlisted() || report.account.harmless_ns > 0 ||
              has_decoded_totals(report.trace, report.series) ||
              std::abs(report.account.imbalance_ns - report.series.work.imbalance_ns()) >= 1
          ? "Work is exact. Findings, savings and the split of the waiting are"
          : "Work and imbalance are exact. Findings, savings and the split of other waiting are",
      sample);
}

// Empty if the clock cut nothing.
std::string ticks_text(const Report& report) {
  const std::vector<Moment>& moments = report.series.moments;
  const auto ticks =
      filtered(indexes(moments.size()), [&](size_t of) { return moments[of].by_clock; });
  if (ticks.empty()) return "";
  const auto [least_ns, most_ns] = std::ranges::minmax(
      mapped(ticks, [&](size_t of) { return report.trace.block(moments[of].block).tick_ns; }));
  const uint64_t first = moments[ticks[0]].steps.first;
  const StepRange steps = {first, moments[ticks.back()].steps.end() - first};
  const std::string which =
      !moments.back().by_clock ? fmt::format("In {}, a step", steps_text(steps))
      : moments[0].by_clock    ? "A step here"
                               : fmt::format("From step {} on, a step", steps.first);
  return fmt::format(
      "{} is a tick of the clock, of {}{}. Imbalance that moves faster shows only as waiting.",
      which, duration_text(least_ns), most_ns > least_ns ? " to " + duration_text(most_ns) : "");
}

// The latest, since the job may have ended on one.
Section alerts(const Report& report, size_t rows) {
  const format::Alerts& all = report.trace.alerts();
  Section section = {.title = "Alerts during the run", .bullets = true};
  const int hidden = std::max(all.size() - static_cast<int>(std::min<size_t>(rows, INT_MAX)), 0);
  if (hidden > 0)
    section.lines.push_back(count_text(hidden, "earlier alert") + ": see `laggard info`.");
  for (int i = hidden; i < all.size(); ++i) section.lines.push_back(query::alert_story(all[i]));
  return section;
}

Section coverage(const Report& report, Length length) {
  const query::Trace& trace = report.trace;
  const Series& series = report.series;
  Section section = {"What the trace holds", describe_gaps(trace, series.steps, series.unreadable)};
  if (std::string given_up = describe_lost_detail(trace); !given_up.empty())
    section.lines.push_back(std::move(given_up));
  if (std::string folding = describe_folding(trace, series.steps); !folding.empty())
    section.lines.push_back(std::move(folding));
  if (section.lines.empty()) section.lines.emplace_back("Every step, at full detail.");
  // The title tells of a run that has only ticks.
  const bool is_mixed = !std::ranges::all_of(series.moments, &Moment::by_clock);
  if (std::string ticks = ticks_text(report);
      !ticks.empty() && (length == Length::kFull || is_mixed || report.findings.empty()))
    section.lines.push_back(std::move(ticks));
  if (series.is_unlisted())
    section.lines.emplace_back(
        "Where steps lost their lists, the true imbalance is at least what is shown.");
  if (series.unread_steps > 0)
    section.lines.push_back(fmt::format(
        "The tables are of all steps, from stored sums. Causes were sought in {} from all over the "
        "run, and in any that took far longer than the rest.",
        count_text(series.saved_steps - series.unread_steps, "step")));
  if (report.unbalanced_calls > 0) {
    section.lines.push_back(
        fmt::format("Unbalanced calls: {} (a begin without an end, or the reverse), so some time "
                    "may be booked to the wrong region.",
                    count_text(report.unbalanced_calls)));
  }
  if (series.saved_steps > 0 &&
      (length == Length::kFull || report.group || report.decoded_moments < series.moments.size()))
    section.lines.back().append(" ").append(exactness_text(report));
  return section;
}

std::string title(const Report& report, std::string_view name) {
  const query::Trace& trace = report.trace;
  const StepRange steps = report.series.steps;
  const std::vector<Moment>& moments = report.series.moments;
  const bool in_ticks = !moments.empty() && std::ranges::all_of(moments, &Moment::by_clock);
  std::string processes = count_text(report.rank_count, "process");
  if (report.group) {
    processes += " in group " + printable(trace.groups()[*report.group].name);
  } else if (!trace.hosts().names.empty()) {
    processes += " on " + count_text(trace.hosts().names.size(), "host");
  }
  return fmt::format("{}: {}, {}, {}", printable(name), processes,
                     count_text(trace.regions().size(), "region"),
                     steps.count == trace.steps() || steps.count == 0
                         ? count_text(steps.count, in_ticks ? "tick" : "step")
                     : in_ticks ? "ticks " + to_text(steps)
                                : steps_text(steps));
}

Document lay_out(const Report& report, std::string_view name, size_t rows, std::string_view words,
                 Length length) {
  Document document = {title(report, name), {opening(report, words)}};
  const Section doubts = {"", caveats(report, length)};
  if (report.series.work.max_ns > 0) {
    append(document.sections,
           std::array{causes(report, rows, length), rest(report, length), doubts,
                      regions(report, rows), tree(report, 2 * rows), timeline(report),
                      culprits(report, rows), stalls(report, rows)});
    std::erase_if(document.sections,
                  [](auto& of) { return of.lines.empty() && of.table.rows.empty(); });
  } else if (!doubts.lines.empty()) {
    document.sections.push_back(doubts);
  }
  if (!report.trace.alerts().empty()) document.sections.push_back(alerts(report, rows));
  document.sections.push_back(coverage(report, length));
  return document;
}

}  // namespace

std::string short_answer(const query::Trace& trace, std::string_view words) {
  const Report report(trace, query::Selection::all(trace));
  std::string text = to_terminal(opening(report, words));
  const std::string last = to_terminal(Section{"", caveats(report, Length::kBrief)});
  if (report.series.work.max_ns == 0 || report.rank_count == 1) return text + last;
  Section first = causes(report, kMostListed, Length::kBrief);
  first.title.clear();
  return text + to_terminal(first) +
         (report.findings.empty() ? to_terminal(rest(report, Length::kBrief)) : "") + last;
}

Document to_document(const Report& report, std::string_view name, size_t rows,
                     std::string_view words) {
  return lay_out(report, name, rows, words, Length::kFull);
}

Document to_brief_document(const Report& report, std::string_view name, std::string_view words) {
  return fit_to_screen(lay_out(report, name, kMostListed, words, Length::kBrief), report.timeline);
}

}  // namespace laggard::analysis
