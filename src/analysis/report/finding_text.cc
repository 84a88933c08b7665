// A finding in words.
#include <fmt/ranges.h>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <cmath>
#include <set>

#include "analysis/costs/reasons.h"
#include "analysis/patterns/structure.h"
#include "analysis/report/wording.h"
#include "analysis/sample/peers.h"
#include "analysis/wording/figures.h"
#include "analysis/wording/places.h"
#include "model/sequences.h"
#include "query/alerts.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using Shape = When::Shape;

// The name in JSON and the title, in the order of the kinds.
constexpr std::pair<std::string_view, std::string_view> kNames[] = {
    {"overloaded", "Overloaded"},
    {"slow_host", "Slow or overloaded host"},
    {"drift", "Drift"},
    {"periodic_work", "Periodic work"},
    {"stalls", "Stalls"},
    {"slow_group", "Slow group"},
    {"slow_communication", "Slow communication"},
    {"communication", "Communication"},
    {"core_taken", "Core taken away"},
    {"stopped", "Stopped"},
    {"slowdown", "Slowdown"},
    {"standstill", "Standstill"},
    {"idle_threads", "Uneven threads"},
    {"turns", "Taking turns"},
    {"untimed_work", "Untimed work"},
    {"runs_on", "Running on alone"},
    {"grows_until_regrid", "Grows until a regrid"},
    {"front", "Moving front"},
    {"uneven_load", "Lasting differences"},
    {"uneven_load", "Moving load"},
    {"uneven_load", "Uneven batches"},
    {"uneven_load", "Uneven work"},
    {"uneven_load", "Uneven work"}};
static_assert(std::size(kNames) == static_cast<size_t>(Kind::kNoise) + 1);

// The step itself, or in a gap the nearest saved one: after it for choice, unless it is an `end`.
uint64_t saved_step(const query::Trace& trace, uint64_t step, bool end = false) {
  const std::span<const query::Window> before = trace.windows({0, step + 1});
  const std::span<const query::Window> after = trace.windows({step, trace.steps() - step});
  const auto last =
      std::find_if(before.rbegin(), before.rend(), std::mem_fn(&query::Window::saved));
  const auto next = std::ranges::find_if(after, &query::Window::saved);
  return next == after.end() || (end && last != before.rend())
             ? std::min(step, last->steps.end() - 1)
             : std::max(step, next->steps.first);
}

bool is_tick(const query::Trace& trace, uint64_t step) {
  return trace.block(trace.blocks({saved_step(trace, step, true), 1}).first).cut() ==
         query::Cut::kClock;
}

// One that only tells of counts takes nothing out of what the other findings explain.
bool sets_ranks_apart(const Finding& finding) {
  return !finding.ranks.empty() &&
         (!finding.reason || finding.reason->scope == Reason::Scope::kFinding);
}

struct Writer {
  const Report& report;
  const Finding& finding;
  Length length = Length::kFull;
  const query::Trace& trace = report.trace;
  bool by_clock = is_tick(trace, finding.steps.end() - 1);
  std::string_view each = finding.touched_steps == 1 ? "" : " a step";

  std::string when() const {
    const StepRange steps = finding.steps;
    const std::vector<Moment>& moments = report.series.moments;
    const bool to_the_end = steps.end() >= moments.back().steps.end();
    const std::string first = span_text(trace, {steps.first, 1});
    const std::string span = span_text(trace, steps);
    if (finding.follows_steps)
      return fmt::format("for {} after {}", duration_text(finding.lost_ns), first);
    if (finding.shape == Shape::kPeriodic && finding.is_period_rough)
      return fmt::format("about every {} from {}, for {} at a time", period(), first,
                         length_text(trace, steps, finding.steps_a_period()));
    if (finding.shape == Shape::kPeriodic && finding.steps_a_period() > 1)
      return fmt::format("for {} in every {} from {}",
                         length_text(trace, steps, finding.steps_a_period()), period(), first);
    if (finding.shape == Shape::kPeriodic) return fmt::format("every {} from {}", period(), first);
    if (const auto& claim = finding.claim;
        finding.shape == Shape::kScattered && finding.measured_steps == 0 && claim && !by_clock &&
        !finding.at_least && finding.steady && claim->excess_ns() > claim->peers_ns / 4 &&
        claim->steps.size() > 1 && claim->steps.size() <= kMostCauses)
      return fmt::format("in steps {}", list_text(claim->steps, ", "));
    if (finding.shape == Shape::kScattered && steps.count > finding.touched_steps)
      return fmt::format("in {}{} {} {}", finding.measured_steps > 0 ? "at least " : "",
                         count_text(finding.touched_steps, by_clock ? "tick" : "step"),
                         by_clock ? "from" : "among", span);
    const uint64_t all = moments.back().steps.end() - moments.front().steps.first;
    // A drift starts from nothing, and few windows do not show what lies inside them.
    const bool has_a_start = finding.shape == Shape::kDrift
                                 ? finding.kind != Kind::kDrift && !finding.ranks.empty()
                                 : finding.shape == Shape::kSpell && !finding.steady &&
                                       has_widened_windows(trace, steps);
    const bool whole =
        !has_a_start &&
        steps.count >= all * (finding.shape == Shape::kAlways ? 1 - kLeastExcess : 1);
    const bool steady = (finding.steady && !finding.has_holes) || finding.shape == Shape::kDrift;
    if (whole && steady && !by_clock && finding.shape == Shape::kAlways &&
        report.series.is_unlisted())
      return "throughout, as far as whole windows show";
    // A tick may lie anywhere in a step, so ticks cannot show that every step has it.
    if (whole && steady && by_clock) return "on average over the whole run";
    if (whole) return steady ? "throughout" : "on average, though not at all times";
    if (steps.count == 1) return "at " + first;
    return (to_the_end ? fmt::format("from {} on", first) : (by_clock ? "from " : "in ") + span) +
           (steady ? "" : ", on average");
  }

  std::string what(const std::string& who) const {
    const std::string over = percent_text(finding.over_mean());
    const std::string lost = duration_text(finding.excess_ns * finding.touched_steps);
    const std::string_view was = finding.ranks.size() == 1 ? "was" : "were";
    const std::string place = in(finding.column);
    const std::string most =
        stands_out(finding.top_column) ? ", most of all" + in(finding.top_column) : "";
    const std::string regrid = "when " + region_text(trace, finding.regrid_column) + " runs";
    switch (finding.kind) {
      case Kind::kDrift:
        return fmt::format("{} {}.", who, got_slower(place));
      case Kind::kSlowGroup:
        return fmt::format(
            "{} ({}) {}{}.{}", printable(finding.group), numbers_text(finding.ranks),
            finding.shape == Shape::kDrift
                ? got_slower("", "the mean of " + printable(finding.next_group))
                : took("the mean of " + printable(finding.next_group)) + " " + when(),
            stands_out(finding.column) &&
                    region_text(trace, finding.column) != printable(finding.group)
                ? ", most of all" + place
                : "",
            &finding == report.findings.data()
                ? ""
                : " It probably sets the pace once the above is fixed.");
      case Kind::kSlowCommunication:
        return fmt::format(
            "{} {}.{}", who,
            finding.shape == Shape::kDrift ? got_slower(place) : took() + place + " " + when(),
            finding.is_doubtful
                ? ""
                : " Their messages are probably slow, or those of a rank that they wait for.");
      case Kind::kCommunication:
        return communication_text(report, finding, place);
      case Kind::kCoreTaken:
        return fmt::format("{} {} ready to run but had no core for {}, {} of the time {}.{}", who,
                           was, lost, over, when(), crowding());
      case Kind::kStopped:
        // An agent that was suspended too can only infer the stop.
        return fmt::format(
            "{} did not run for {}{}, {}. A signal or a debugger probably stopped {}.", who, lost,
            place, when(), finding.ranks.size() == 1 ? "it" : "them");
      case Kind::kSlowdown:
        return slowdown(place);
      case Kind::kStandstill:
        if (!who.empty()) return hang(who);
        return fmt::format("no process worked {}. They waited{}.", when(),
                           place.empty() ? "" : ", most of all" + place);
      case Kind::kIdleThreads:
        return fmt::format(
            "on {}, some threads were idle{} for {} while others still worked. Deal its work out "
            "evenly among the threads.",
            finding.ranks.size() == report.rank_count ? "every process" : who, place, lost);
      case Kind::kTurns:
        if (!finding.column)
          return fmt::format(
              "the groups {} and {} probably work one after another, each while the other waits.",
              printable(finding.group), printable(finding.next_group));
        if (finding.is_doubtful)
          return fmt::format(
              "processes may run {} one after another, since each waits for as long as all the "
              "others take there. A transfer that takes just as long would look the same.",
              region_text(trace, finding.column));
        return fmt::format("processes probably run {} one after another, while the rest wait.",
                           region_text(trace, finding.column));
      case Kind::kUntimedWork:
        return fmt::format(
            "{} probably spent {} longer than the others outside any region, and the others "
            "waited. Time "
            "that code to learn what it is.",
            who, lost);
      case Kind::kRunsOn:
        return fmt::format(
            "{} ran on for {}{} after the others had {}, {}.{}", who,
            finding.staggered ? "up to " : "", lost,
            std::ranges::any_of(trace.departures(), &Departure::broke_off) ? "ended" : "finished",
            when(),
            place.empty() && most.empty()
                ? ""
                : fmt::format(" The extra time is most of all{}.",
                              in(finding.column ? finding.column : finding.top_column)));
      case Kind::kGrowsToRegrid:
        return fmt::format("imbalance{} climbs for about {}, then falls {}.{}", place, period(),
                           finding.regrid_column ? regrid : "at once", path());
      case Kind::kFront:
      case Kind::kMovingLoad:
        return fmt::format(
            "{}extra {}{} {}{}{}.{}{}{}", finding.beneath ? "apart from what lasts, " : "",
            finding.is_uncounted ? "time" : "work",
            finding.column || most.empty() ? place : most + ",", finding.beneath ? "probably " : "",
            finding.kind == Kind::kFront ? "travels through the ranks" : "moves from rank to rank",
            finding.shape == Shape::kSpell ? ", " + when() : "",
            finding.regrid_column
                ? fmt::format(" It probably moves {}, about every {}.", regrid, period())
                : "",
            path(), stay());
      case Kind::kUnevenBatches:
        return fmt::format(
            "the time{} varies from step to step, probably alike in all stages of a pipeline.",
            place);
      case Kind::kLingering:
      case Kind::kNoise:
        return fmt::format(
            "{} uneven among the processes{}.{}",
            report.findings.size() == 1 ? "the work is"
                                        : "apart from the other findings, the work is probably",
            most.empty() && finding.column ? ", most of all" + place : most,
            finding.kind == Kind::kNoise
                ? " The slowest is probably another from one step to the next, as with noise "
                  "or work that varies at random."
            : by_clock ? " That is tick by tick, so they may only be out of step."
                       : "");
      case Kind::kLastingDifferences:
        return fmt::format(
            "ranks differ by degrees{}. The heaviest{}, {}, {} {}.", place + most,
            std::ranges::count_if(report.findings, sets_ranks_apart) > 1 ? " of the rest" : "", who,
            took(), when());
      case Kind::kStalls:
        if (finding.work_ns == 0) return stalls(who, place);
        break;
      case Kind::kOverloaded:
      case Kind::kSlowHost:
      case Kind::kPeriodicWork:
        break;
    }
    const std::string start =
        finding.climbing_steps == 0
            ? ""
            : fmt::format(" It began to grow around {}.",
                          span_text(trace, {finding.steps.first - finding.climbing_steps, 1}));
    return fmt::format("{} {}{} {}{}.{}", who, took(), place, when(), most, start);
  }

  // Whether the region that has most of the loss is worth a look.
  bool stands_out(Where column) const {
    if (!column) return false;
    return !is_merely_largest(
        report, *column,
        finding.kind >= Kind::kLingering ? share_of_imbalance(report, *column) : finding.top_share);
  }

  std::string worst() const {
    if (!finding.worst) return "";
    return fmt::format(" Rank {} is among the worst, with {} times the excess of the rest of them.",
                       finding.worst->rank, number_text(finding.worst->times));
  }

  bool is_unsure(size_t column) const {
    return finding.claim &&
           may_lie_inside(trace, column, finding.excess_ns * finding.touched_steps);
  }

  // Who did what, and all that is known of why.
  std::string account(const std::string& who) const {
    return what(who) + worst() + remarks() + elsewhere() + reason_sentence(trace, finding);
  }

  // What is known of why some ranks took longer than their peers.
  std::string remarks() const {
    const Kind kind = finding.kind;
    if (kind > Kind::kStalls || kind == Kind::kDrift ||
        (kind == Kind::kStalls && finding.work_ns == 0))
      return "";
    return fmt::format("{}{}", why(),
                       kind != Kind::kSlowHost || finding.reason
                           ? ""
                           : " Times alone cannot tell a slower machine from more work, so see "
                             "whether it follows the host or the ranks in another placement.");
  }

  // Empty unless their own threads took the cores.
  std::string crowding() const {
    if (!is_crowded(trace, finding)) return "";
    const uint32_t rank = finding.ranks[0];
    return fmt::format(" A process has {} but is bound to {}, so give it more cores.",
                       count_text(trace.threads_of(rank), "thread"),
                       count_text(trace.cores_of(rank), "core"));
  }

  // If they work, the column is theirs, and the top one that in which the others wait.
  std::string hang(const std::string& who) const {
    if (const format::Alert* told = query::last_hang(trace);
        told && query::is_of_stopped_ranks(*told) &&
        query::rank_list(format::ranks_of(*told)) == finding.ranks)
      return fmt::format("the run stood still {}. A signal or a debugger had stopped {}{}.", when(),
                         who, told->region().empty() ? "" : " in " + printable(told->region()));
    if (finding.column && !is_wait(trace, *finding.column))
      return fmt::format(
          "{} did not come out of {} {}, while the others waited{}. Look there for a "
          "loop that does not end, or a call that blocks.",
          who, in(finding.column).substr(std::size(" in")), when(), in(finding.top_column));
    const bool left = finding.had_ended;
    return fmt::format(
        "the others waited{} {}, but {} {}. {}", in(finding.column), when(), who,
        left ? "had already ended" : "did not join them",
        left ? "Look for an error or an early exit there." : "Look at what it was doing.");
  }

  std::string elsewhere() const {
    std::string text = finding.staggered && finding.claim ? " Some of them began later." : "";
    if (!finding.other_columns.empty() && finding.column)
      text += fmt::format(" Some of the loss is in {}.", names_text(trace, finding.other_columns));
    if (finding.measured_steps > 0)
      text += fmt::format(" That was measured in {} from all over that time.",
                          count_text(finding.measured_steps, by_clock ? "tick" : "step"));
    return text;
  }

  // With its place in the source, if that is known.
  std::string in(std::optional<size_t> column) const {
    if (!column) return "";
    const Region& region = trace.regions()[*column];
    if (is_unsure(*column)) return " somewhere in " + printable(region.name);
    const bool placed = !region.source.empty() && region.nature != Nature::kStripped;
    return fmt::format(" in {}{}", printable(region.name),
                       placed ? " (" + printable(region.source) + ")" : "");
  }

  std::string period() const { return length_text(trace, finding.steps, finding.period); }

  // Every figure here is the claim's.
  std::string took(std::string others = "the others") const {
    if (finding.beside_unnamed) others += " that are not slow";
    const Claim& claim = finding.claim.value();
    const std::string_view bound = finding.at_least ? "at least " : "";
    if (claim.ns <= 2 * claim.peers_ns)
      return fmt::format("took {}{} longer than {}", bound,
                         percent_text(claim.excess_ns() / claim.peers_ns), others);
    // Values are decoded to a share of the largest.
    const bool none = claim.peers_ns < kLargeLoss * claim.ns;
    const std::string little = claim.peers_ns < 1 ? "none" : "little";
    if (by_clock)
      return fmt::format("spent {} of the time, against {} for {},",
                         percent_text(std::min(claim.ns / claim.step_ns, 1.0)),
                         none ? little : percent_text(claim.peers_ns / claim.step_ns), others);
    return fmt::format("took {}{}{} against {} for {}", bound, duration_text(claim.ns), each,
                       none ? little : duration_text(claim.peers_ns), others);
  }

  // The claim of a drift is that of its end.
  std::string got_slower(const std::string& place, std::string others = "the others") const {
    return fmt::format("got steadily slower{} {}, and at last {}", place, when(),
                       boost::trim_right_copy_if(took(std::move(others)), boost::is_any_of(",")));
  }

  std::string path() const {
    const std::vector<Claim>& path = finding.path;
    // Nobody can act on ranks from all over.
    const auto is_scattered = [&](const Claim& of) {
      return query::ranges_of(of.ranks).size() > 2 && report.grid.describe(of.ranks).empty();
    };
    if (path.size() < 2 || (length == Length::kBrief && std::ranges::any_of(path, is_scattered)))
      return "";
    const auto stops = mapped(std::set{size_t{0}, path.size() / 2, path.size() - 1}, [&](size_t i) {
      const std::string place = report.grid.describe(path[i].ranks);
      return fmt::format("{} at {}", place.empty() ? ranks_text(path[i].ranks, 2) : place,
                         span_text(trace, {path[i].steps[0].first, 1}));
    });
    return fmt::format(" The heavy ranks are {}.", fmt::join(stops, "; "));
  }

  std::string stay() const {
    if (finding.stay_steps == 0) return "";
    const double stay_ns = finding.stay_steps * sum_of(report.series.moments, &Moment::wall_ns) /
                           (report.series.saved_steps - report.series.unread_steps);
    return fmt::format(
        " A rank probably stays heavy for about {}.",
        by_clock ? duration_text(stay_ns) : count_text(std::llround(finding.stay_steps), "step"));
  }

  std::string slowdown(const std::string& place) const {
    const Claim& claim = finding.claim.value();
    const auto amount = [&](double ns) {
      return by_clock ? percent_text(std::min(ns / claim.step_ns, 1.0)) : duration_text(ns);
    };
    const bool drift = finding.shape == Shape::kDrift;
    const bool is_widened = report.series.is_unlisted();
    return fmt::format(
        "all processes {}{} {}: {}{} on average{}, against {} {}{}.{}",
        !drift           ? "took longer"
        : finding.steady ? "got steadily slower"
                         : "got slower",
        place, when(), amount(claim.ns), by_clock ? " of the time" : each, drift ? " at last" : "",
        claim.peers_ns < 1 ? "none" : amount(claim.peers_ns),
        fmt::format("{}at {}", is_widened ? "on average " : "", drift ? "first" : "other times"),
        claim.peers.empty() ? "" : ", apart from " + numbers_text(left_out(claim)), climbs());
  }

  std::vector<uint32_t> left_out(const Claim& claim) const {
    const auto is_left_out = [&](uint32_t rank) {
      return !std::ranges::binary_search(claim.peers, rank) &&
             (!report.group || trace.group_of(rank) == report.group);
    };
    return filtered(all_but({}, trace.ranks()), is_left_out);
  }

  std::string climbs() const {
    const std::vector<uint64_t>& falls = finding.falls;
    if (falls.empty()) return "";
    const std::string when =
        falls.size() <= kMostListed
            ? fmt::format("at step{} {}", falls.size() > 1 ? "s" : "", fmt::join(falls, ", "))
            : fmt::format("{} times, first at step {}", falls.size(), falls[0]);
    return fmt::format(" The time climbs from about step {}, and falls back {}.",
                       finding.steps.first - finding.climbing_steps, when);
  }

  std::string stalls(const std::string& who, const std::string& place) const {
    // A rank that is out of step, or that waits for another's stall, has such a rise too.
    const bool may_wait = by_clock || (finding.column && is_wait(trace, *finding.column));
    std::string text = fmt::format(
        "{} {}lost {} {} at a time{}, {}.", who.empty() ? "one process or another" : who,
        may_wait ? "probably " : "", by_clock || finding.at_least ? "at least" : "about",
        duration_text(finding.excess_ns), place, when());
    if (finding.period != 0 && finding.shape != Shape::kPeriodic && !finding.beneath)
      text += fmt::format(" Each does so about every {}{}.", period(),
                          who.empty() ? ", so have them all do it in the same step" : "");
    return text;
  }

  // The scheduler's counts can rule one reason out.
  std::string_view why() const {
    const Range<size_t> blocks = trace.blocks(finding.steps);
    const auto hit_them = [&](const Interference& of) {
      return of.steps.overlaps(finding.steps) &&
             std::ranges::any_of(rank_list(of.ranks),
                                 [&](uint32_t rank) { return finding.names(rank); });
    };
    for (const size_t index : indexes(blocks.first, blocks.end())) {
      const query::Block& block = trace.block(index);
      if (!block.scheduler_read || !trace.has_clock() || block.more_interference ||
          std::ranges::any_of(block.interference, hit_them))
        return "";
    }
    return " No core was taken away.";
  }
};

}  // namespace

bool is_crowded(const query::Trace& trace, const Finding& finding) {
  return finding.kind == Kind::kCoreTaken && std::ranges::all_of(finding.ranks, [&](uint32_t rank) {
           return trace.cores_of(rank) > 0;
         });
}

double share_of_imbalance(const Report& report, size_t column) {
  const auto imbalance_ns = [&](size_t of) { return report.series.regions[of].imbalance_ns(); };
  return imbalance_ns(column) / std::max(sum_of(work_columns(report.trace), imbalance_ns), 1.0);
}

bool is_merely_largest(const Report& report, size_t column, double share_of_loss) {
  // With less of the loss than this, it takes at least two more regions to make up the rest.
  constexpr double kLeastOfFew = 0.4;
  // It stands out if its share of the loss is so many times its share of the work.
  constexpr double kMoreUneven = 1.5;
  const double share_of_work =
      report.series.regions[column].mean_ns / std::max(report.series.work.mean_ns, 1.0);
  return share_of_loss < std::min(kLeastOfFew, kMoreUneven * share_of_work);
}

std::string region_text(const query::Trace& trace, std::optional<size_t> column) {
  return column ? printable(trace.regions()[*column].name) : "";
}

std::string span_text(const query::Trace& trace, StepRange steps) {
  if (!trace.has_clock() || trace.format_version() == 1) return steps_text(steps);
  std::string times = elapsed_text(trace.time_of(saved_step(trace, steps.first)).begin_ns());
  if (steps.count > 1)
    times += " to " + elapsed_text(trace.time_of(saved_step(trace, steps.end() - 1, true)).end_ns);
  return is_tick(trace, steps.first) ? times : fmt::format("{} ({})", steps_text(steps), times);
}

std::string length_text(const query::Trace& trace, StepRange during, double steps) {
  // Ticks grow in the course of a run, and its end cuts the last one short.
  double ticks = 0;
  double ns = 0;
  const Range<size_t> blocks = trace.blocks(during);
  for (const size_t index : indexes(blocks.first, blocks.end())) {
    const query::Block& block = trace.block(index);
    if (block.cut() != query::Cut::kClock) continue;
    const auto count = static_cast<double>(block.steps().within(during).count);
    ticks += count;
    ns += count * block.tick_ns;
  }
  return ticks > 0 ? duration_text(steps * ns / ticks) : count_text(std::llround(steps), "step");
}

FindingText describe(const Report& report, const Finding& finding) {
  const Writer writer = {report, finding};
  FindingText text;
  std::tie(text.kind, text.title) = kNames[static_cast<size_t>(finding.kind)];
  if (finding.kind == Kind::kSlowHost && finding.reason) text.title = "Slow host";
  if (finding.kind == Kind::kOverloaded && finding.reason && finding.reason->is_slower)
    text.title = "Slower";
  if (finding.kind == Kind::kStalls && finding.reason && !finding.reason->is_slower)
    text.title = "Bursts of work";
  if (finding.is_uncounted) text.title = "Moving delay";
  if (is_crowded(report.trace, finding)) text.title = "Too few cores";
  if (finding.kind == Kind::kStandstill && !finding.ranks.empty()) text.title = "Hang";
  if (finding.kind == Kind::kGrowsToRegrid && !finding.regrid_column)
    text.title = "Grows and falls back";
  if (!finding.ranks.empty()) {
    const Structure structure = structure_of(report.trace, finding.ranks);
    // Several hosts' names would lay the blame on the machines.
    const bool of_load = structure.hosts.size() > 1 && finding.kind == Kind::kOverloaded;
    text.who = of_load ? numbers_text(finding.ranks) : structure.text;
    if (const std::string place = report.grid.describe(finding.ranks); !place.empty())
      text.who += fmt::format(" ({})", place);
    if (structure.hosts.size() == 1) text.host = structure.hosts[0];
    if (finding.kind == Kind::kSlowHost && finding.ranks.size() == 1)
      text.host = report.trace.hosts().of_rank.at(finding.ranks[0]);
  }
  text.when = writer.when();
  if (finding.reason && finding.reason->scope != Reason::Scope::kFinding) {
    text.title = title_of(*finding.reason);
    text.statement = fmt::format("{}{} {}.", proviso_text(report.trace, *finding.reason), text.who,
                                 units_text(report.trace, *finding.reason));
    text.sentences = fmt::format("{}: {}", text.title, text.statement);
    return text;
  }
  text.statement = writer.what(text.who);
  text.is_region_unsure = finding.column && writer.is_unsure(*finding.column);
  text.brief =
      fmt::format("{}: {}", text.title, Writer{report, finding, Length::kBrief}.account(text.who));
  text.sentences = fmt::format("{}: {} {}{}", text.title, writer.account(text.who),
                               saving_sentence(report, finding), advice_sentence(report, finding));
  return text;
}

}  // namespace laggard::analysis
