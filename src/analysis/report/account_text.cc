// Where the time went, in words, and what a reader must know besides.
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "analysis/patterns/statistics.h"
#include "analysis/report/decision.h"
#include "analysis/report/sums.h"
#include "analysis/report/unseen.h"
#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"
#include "query/endings.h"
#include "query/origins.h"
#include "query/whereabouts.h"

namespace laggard::analysis {
namespace {

// The POP centre's thresholds.
constexpr double kPoorBalance = 0.8;
constexpr double kGoodBalance = 0.95;
// Parts under this share of the wall time are left out of the sentence.
constexpr double kLeastPart = 0.005;
constexpr double kLeastCoreHours = 0.1;

// Without a clock, only the mean rank's time is exact.
std::string wall_text(const Report& report) {
  std::string text = duration_text(report.series.wall_ns);
  if (!report.least_wall_ns) return text;
  const std::string least = duration_text(*report.least_wall_ns);
  return fmt::format("at least {}{}", least, least == text ? "" : ", and probably " + text);
}

bool have_ranks_left(const Report& report) {
  return report.series.moments.back().running_ranks < report.rank_count &&
         2 * (report.account.finished_ns + report.account.dead_ns) >
             kLeastSaving * report.series.wall_ns;
}

std::string cost_text(const Report& report) {
  const auto [least_ns, most_ns, besides] = imbalance_cost(report);
  std::string text = duration_text(least_ns);
  if (besides.empty() && least_ns == 0 && most_ns > 0) return "up to " + duration_text(most_ns);
  if (besides.empty() && most_ns > least_ns) return text + " to " + duration_text(most_ns);
  if (const double core_hours = least_ns * report.cores / 3.6e12; core_hours >= kLeastCoreHours)
    text += fmt::format(" ({} core-hours)", number_text(core_hours));
  if (besides.empty()) return text;
  return fmt::format("{}, or {} with {}", text, duration_text(most_ns),
                     fmt::join(besides, " and "));
}

std::string balance_text(const Report& report) {
  const Load& work = report.series.work;
  if (report.rank_count == 1) return "";
  if (!report.groups.empty()) {
    std::vector<std::string> each;
    for (const GroupLoad& group : first_of(report.groups, kMostListed)) {
      each.push_back(group.ranks.size() == 1
                         ? fmt::format("{} is rank {} alone", printable(group.name), group.ranks[0])
                         : fmt::format("{:.2f} in {} (ranks {})", group.work.balance(),
                                       printable(group.name), ranks_text(group.ranks, 2)));
    }
    return fmt::format(" There are {}. Load balance is {}{:.2f} over all; {}{}.",
                       count_text(report.groups.size(), "group"),
                       report.series.is_unlisted() ? "at most " : "", work.balance(),
                       fmt::join(each, "; "), each.size() < report.groups.size() ? "; ..." : "");
  }
  // A balance of total work is no all-clear while much else is lost, or cannot be seen.
  const auto small = [&](const Finding& of) {
    return of.lost_ns < (1 - kGoodBalance) * report.series.wall_ns;
  };
  const bool is_exact = !report.series.is_unlisted();
  const bool good = work.balance() >= kGoodBalance && is_exact && sees_all_work(report) &&
                    std::ranges::all_of(report.findings, small) &&
                    report.account.turns_ns < (1 - kGoodBalance) * report.series.wall_ns &&
                    report.account.work_ns >= kPoorBalance * report.series.wall_ns;
  return fmt::format(" Load balance is {}{:.2f}{}{}, and imbalance probably cost {}.",
                     is_exact ? "" : "at most ", work.balance(),
                     have_ranks_left(report) ? " among those still running" : "",
                     work.balance() < kPoorBalance ? ", which is poor"
                     : good                        ? ", which is good"
                                                   : "",
                     cost_text(report));
}

// By column. A hang after the last step is in the run's length, but in no region's sum.
std::vector<double> hung_after_steps_ns(const Report& report) {
  std::vector<double> shares(report.series.regions.size());
  if (std::ranges::none_of(report.findings, &Finding::follows_steps)) return shares;
  for (const Whereabouts& some : report.trace.whereabouts()) {
    const std::optional<size_t> column = report.trace.column_of(some.region);
    if (some.wait && column) shares[*column] += 1.0 * some.count * some.shortest_ms;
  }
  return mapped(
      shares, [&, all = sum(shares) + 1](double of) { return of / all * report.account.hung_ns; });
}

std::string waiting_text(const Report& report) {
  const Series& series = report.series;
  const std::vector<double> hung_ns = hung_after_steps_ns(report);
  // The series' means are over the ranks that still ran, and the account's shares over all.
  std::vector<double> means_ns = mapped(series.regions, &Load::mean_ns);
  for (const size_t i : indexes(series.moments.size())) {
    const double gone = 1 - series.moments[i].running_ranks / report.rank_count;
    for (size_t column = 0; gone > 0 && column < means_ns.size(); ++column)
      means_ns[column] -= gone * series.load_of(i, column).mean_ns;
  }
  const auto mean_ns = [&](size_t column) {
    return means_ns[column] + hung_ns[column] / report.clock_share;
  };
  auto waits = filtered(indexes(series.regions.size()), [&](size_t of) {
    return is_wait(report.trace, of) && !report.trace.regions()[of].is_undecided() &&
           mean_ns(of) > 0;
  });
  std::ranges::stable_sort(waits, std::greater{}, mean_ns);
  std::vector<std::string> places;
  for (const size_t column : first_of(waits, kMostListed)) {
    const double share = report.share_of_run(mean_ns(column));
    if (share >= kLeastExcess || places.empty())
      places.push_back(
          fmt::format("{} in {}", percent_text(share), region_text(report.trace, column)));
  }
  if (places.size() < waits.size()) places.emplace_back("and less elsewhere");
  return fmt::format("Processes waited for {} of the run: {}.",
                     percent_text(report.share_of_run(sum(mapped(waits, mean_ns)))),
                     fmt::join(places, ", "));
}

// Adds the regions inside `parent`. Returns their time.
double add_branches(const query::Trace& trace, const Series& series, Where parent, size_t depth,
                    std::vector<Branch>& tree) {
  std::vector<std::vector<Branch>> children;
  for (const size_t column : indexes(series.regions.size())) {
    if (trace.parent_of(column) != parent) continue;
    std::vector<Branch>& own = children.emplace_back(1, Branch{column, depth});
    const double inner_ns = add_branches(trace, series, column, depth + 1, own);
    own[0].inclusive_ns = series.regions[column].mean_ns + inner_ns;
  }
  std::ranges::stable_sort(children, std::greater{}, [](auto& of) { return of[0].inclusive_ns; });
  append(tree, flattened(children));
  return sum(mapped(children, [](auto& of) { return of[0].inclusive_ns; }));
}

}  // namespace

std::string names_text(const query::Trace& trace, std::span<const size_t> columns) {
  const auto names =
      mapped(first_of(columns, kMostListed), [&](size_t of) { return region_text(trace, of); });
  return fmt::format("{}{}", fmt::join(names, ", "),
                     names.size() < columns.size() ? " and others" : "");
}

std::vector<AccountPart> parts_of(const Report& report) {
  const Account& of = report.account;
  const bool all_died =
      std::ranges::count(report.trace.departures(), ProcessState::kEnded, &Departure::how) == 0;
  const bool doubtful = 2 * of.doubtful_ns >= kLargeLoss * report.series.wall_ns;
  const bool unlisted = 2 * of.unlisted_ns > of.communication_ns + of.turns_ns;
  const double least_turns_ns = std::max(of.turns_ns - of.unlisted_ns, 0.0);
  // Without a clock, that comes from the longest rank's decoded sum.
  const bool decoded = report.series.longest_over_mean > 1;
  return {{"work", "work", of.work_ns, of.work_ns,
           of.work_ns + of.undecided_ns + of.stopped_at_work_ns},
          {"imbalance", "waiting for heavier processes", of.imbalance_ns,
           std::max(of.imbalance_ns - of.harmless_ns, 0.0),
           of.imbalance_ns + of.unlisted_ns + of.undecided_ns, true},
          {"turns",
           stages_of(report) > 1 ? "waiting for pipelines to fill and drain"
                                 : "waiting as they take turns",
           of.turns_ns, least_turns_ns, of.turns_ns + of.doubtful_ns, true},
          {"communication",
           unlisted    ? "communication or imbalance that the budget hid"
           : !doubtful ? "communication"
           : of.untimed_ns > of.doubtful_ns / 2 && report.series.has_waits
               ? "communication or waiting for code that is not timed"
               : "communication or other waiting",
           of.communication_ns, of.communication_ns - of.doubtful_ns,
           of.communication_ns + of.undecided_ns, true},
          {"undecided", "work or waiting that the tracer could not tell apart", of.undecided_ns,
           of.undecided_ns, of.undecided_ns},
          {"held", "lost while a process could not run", of.held_ns, of.held_ns, of.held_ns, true},
          {"hung", "waiting in a hang", of.hung_ns, of.hung_ns, of.hung_ns},
          {"untimed", "outside any region", of.untimed_ns, of.untimed_ns, of.untimed_ns},
          {"dead", all_died ? "lost with processes that died" : "idle after processes ended",
           of.dead_ns, of.dead_ns, of.dead_ns},
          {"finished", "idle after finishing", of.finished_ns, decoded ? 0 : of.finished_ns,
           of.finished_ns, decoded}};
}

// The parts that are measured come first, and then those that are estimated.
std::string shares_text(std::span<const AccountPart> parts, double wall_ns) {
  std::vector<std::string> shares;
  for (const bool is_estimate : {false, true}) {
    std::string_view hedge = !is_estimate ? "" : shares.empty() ? "probably " : "and probably ";
    for (const AccountPart& part : parts) {
      if (part.is_estimate == is_estimate && part.ns >= kLeastPart * wall_ns)
        shares.push_back(fmt::format("{}{} {}", std::exchange(hedge, ""),
                                     percent_text(part.ns / wall_ns), part.label));
    }
  }
  return fmt::format("{}", fmt::join(shares, ", "));
}

std::string headline(const Report& report) {
  const Series& series = report.series;
  if (series.saved_steps == 0) return "No step has been saved here, so there is nothing to report.";
  if (series.work.max_ns == 0)
    return "No time was recorded in any work region, and waiting alone blames nobody.";
  // The times of deaths follow, and none may lie after the run.
  const bool died_later =
      !report.trace.endings().deaths.empty() && report.left_out_ns > kLeastPart * series.wall_ns;
  const bool all_of_it =
      series.saved_steps == report.trace.steps() && !leaves_time_out(report) && !died_later;
  const bool supposed = series.source == WallSource::kSupposed && report.rank_count > 1;
  return fmt::format("{} took {}{}: {}.{}", all_of_it ? "The run" : "These steps",
                     wall_text(report),
                     supposed ? ", if each step ended with its slowest process" : "",
                     shares_text(parts_of(report), series.wall_ns), balance_text(report));
}

std::vector<std::string> notes(const Report& report) {
  const query::Trace& trace = report.trace;
  const Account& account = report.account;
  const double wall_ns = report.series.wall_ns;
  std::vector<std::string> found;
  if (const std::string deaths = query::deaths_text(trace); !deaths.empty())
    found.push_back(fmt::format("By the run's clock, {}.", deaths));
  if (!trace.whereabouts().empty())
    found.push_back(fmt::format("At the end, {}.", query::whereabouts_text(trace)));
  std::vector<std::string> departures;
  for (const Departure& departure : trace.departures()) {
    const StepRange steps = report.series.steps;
    const bool notable = departure.broke_off()
                             ? trace.whereabouts().empty() || departure.step + 1 < steps.end()
                             : departure.step + kLeastExcess * steps.count + 1 < steps.end();
    if (notable && departure.step < steps.end() && departures.size() <= kMostListed)
      departures.push_back(departures.size() < kMostListed ? query::departure_text(trace, departure)
                                                           : "others followed");
  }
  if (!departures.empty())
    found.push_back(fmt::format("Before the end, {}. The rest are compared among themselves.",
                                fmt::join(departures, "; ")));

  if (report.series.has_waits &&
      account.turns_ns + account.communication_ns > kLargeLoss * wall_ns) {
    std::string& text = found.emplace_back(waiting_text(report));
    const double least_ns = account.communication_ns - account.doubtful_ns;
    if (account.doubtful_ns >= kLeastExcess * wall_ns && least_ns >= kLeastPart * wall_ns)
      text += fmt::format(" Communication itself probably took {} to {}.",
                          percent_text(least_ns / wall_ns),
                          percent_text(account.communication_ns / wall_ns));
  }
  if (stages_of(report) > 1)
    found.push_back(
        fmt::format("The processes probably form pipelines of {} stages, which are idle while they "
                    "fill and drain.",
                    stages_of(report)));
  // Short waits are lost in the error of decoding, and do not show whom they were for. Nor do the
  // sums of many steps.
  const auto longest = std::ranges::max_element(report.parts, {}, &Part::wall_ns);
  if (longest != report.parts.end() && !report.series.is_unlisted() &&
      longest->horizon_steps > 1 + kNearlyAlways &&
      2 * (wall_ns - account.work_ns) > kLargeLoss * wall_ns)
    found.emplace_back(
        "Processes probably do not all wait for each other in every step, so their delays "
        "overlap.");
  return found;
}

std::vector<std::string> caveats(const Report& report, Length length) {
  const query::Trace& trace = report.trace;
  const bool is_full = length == Length::kFull;
  const std::optional<Decision> decision = decide(report);
  const Saving saving = decision ? decision->saving.value_or(Saving{}) : Saving{};
  // Ticks only widen a saving, and one that is known to within twofold is worth having anyway.
  const auto matters = [&](const Unseen& of) {
    return is_full || of.hides_work || !decision || 2 * saving.least_ns < saving.most_ns;
  };
  std::vector<std::string> found = mapped(filtered(find_unseen(report), matters), &Unseen::text);
  if (!report.doubled_waits.empty())
    found.push_back(fmt::format(
        "The regions hold more time than passed on the clock, by about that in {}. It is taken for "
        "work that was added as well, and counts once.",
        names_text(trace, report.doubled_waits)));
  if (report.added_ns > 0)
    found.push_back(fmt::format(
        "The last step holds {} that did not pass on the clock then. The tables have that time, "
        "but the shares above and the findings leave it out.",
        duration_text(report.added_ns)));
  if (report.clock_share < 1)
    found.push_back(fmt::format(
        "The regions hold {} times as much time as passed on the clock, so the shares above and "
        "the savings are scaled down to it.",
        number_text(1 / report.clock_share)));
  const bool may_be_tracers = saving.ns > 0 && saving.ns * trace.elapsed_ns() <
                                                   1.0 * trace.tracer_ns() * report.series.wall_ns;
  if (trace.tracer_ns() > kLeastSaving / 2 * trace.elapsed_ns() && (is_full || may_be_tracers))
    found.push_back(
        fmt::format("The tracer itself took up to {} of a core, for which no process is blamed.",
                    percent_text(std::min(1.0 * trace.tracer_ns() / trace.elapsed_ns(), 1.0))));
  const auto disputed = filtered(indexes(trace.regions().size()),
                                 [&](size_t of) { return trace.regions()[of].kind_disputed; });
  if (!disputed.empty())
    found.push_back(fmt::format(
        "Some processes marked {} as a wait and others as work. It counts as work on all.",
        names_text(trace, disputed)));
  if (std::string odd = query::odd_ranks_text(trace.origins()); !odd.empty())
    found.push_back(std::move(odd));
  note_missing_names(report, length, found);
  return found;
}

std::vector<Branch> region_tree(const query::Trace& trace, const Series& series) {
  std::vector<Branch> tree;
  add_branches(trace, series, std::nullopt, 0, tree);
  return tree;
}

}  // namespace laggard::analysis
