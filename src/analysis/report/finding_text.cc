// A finding in words.
#include <algorithm>

#include "analysis/patterns/structure.h"
#include "analysis/report/wording.h"
#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using Shape = When::Shape;

// Beyond this many times the usual, a percentage is hard to read.
constexpr double kLargestPercentage = 1;
// The saving from dealing work out is told if it is under this share of that from removing it.
constexpr double kNotablyLess = 0.85;

// The name in JSON, and the title.
std::pair<std::string_view, std::string_view> names_of(Kind kind) {
  switch (kind) {
    case Kind::kOverloaded:
      return {"overloaded", "Overloaded"};
    case Kind::kSlowHost:
      return {"slow_host", "Slow host"};
    case Kind::kDrift:
      return {"drift", "Drift"};
    case Kind::kPeriodicWork:
      return {"periodic_work", "Periodic work"};
    case Kind::kStalls:
      return {"stalls", "Stalls"};
    case Kind::kSlowGroup:
      return {"slow_group", "Slow group"};
    case Kind::kSlowCommunication:
      return {"slow_communication", "Slow communication"};
    case Kind::kCoreTaken:
      return {"core_taken", "Core taken away"};
    case Kind::kStopped:
      return {"stopped", "Stopped"};
    case Kind::kSlowdown:
      return {"slowdown", "Slowdown"};
    case Kind::kGrowsToRegrid:
      return {"grows_until_regrid", "Grows until a regrid"};
    case Kind::kFront:
      return {"front", "Moving front"};
    case Kind::kLastingDifferences:
      return {"uneven_load", "Lasting differences"};
    case Kind::kMovingLoad:
      return {"uneven_load", "Moving load"};
    case Kind::kNoise:
      break;
  }
  return {"uneven_load", "Uneven steps"};
}

class Writer {
 public:
  Writer(const Report& report, const Finding& finding)
      : report_(report),
        finding_(finding),
        by_clock_(report.trace.block(report.trace.blocks(finding.steps).first).cut() ==
                  query::Cut::kClock),
        unit_(by_clock_ ? "tick" : "step"),
        in_region_(finding.column ? " in " + region_text(report.trace, finding.column) : "") {}

  std::string when() const {
    const StepRange steps = finding_.steps;
    const std::vector<Moment>& moments = report_.series.moments;
    const bool to_the_end = steps.end() >= moments.back().steps.end();
    const bool whole = to_the_end && steps.first <= moments.front().steps.first;
    const std::string first = span_text(report_.trace, {steps.first, 1});
    const std::string span = span_text(report_.trace, steps);
    switch (finding_.shape) {
      case Shape::kAlways:
        return "throughout";
      case Shape::kSawtooth:
      case Shape::kPeriodic:
        return fmt::format("every {} from {}", period(), first);
      case Shape::kScattered:
        if (steps.count > finding_.touched_steps)
          return fmt::format("in {} {} {}", count_text(finding_.touched_steps, unit_),
                             by_clock_ ? "from" : "among", span);
        break;
      case Shape::kSpell:
      case Shape::kDrift:
        break;
    }
    if (whole) return "throughout";
    if (steps.count == 1) return "at " + first;
    return to_the_end ? fmt::format("from {} on", first) : (by_clock_ ? "from " : "in ") + span;
  }

  std::string what(const std::string& who) const {
    const std::string over = percent_text(finding_.over_mean());
    const std::string lost = duration_text(finding_.excess_ns * finding_.touched_steps);
    const std::string_view was = finding_.ranks.size() == 1 ? "was" : "were";
    switch (finding_.kind) {
      case Kind::kDrift:
        return fmt::format("{} got steadily slower{} {}, and at last took {}.", who, in_region_,
                           when(), longer());
      case Kind::kSlowGroup:
        return fmt::format("{} (rank{} {}) took {}{} {}, and they waited for it.",
                           printable(finding_.group), finding_.ranks.size() == 1 ? "" : "s",
                           ranks_text(finding_.ranks), longer("the other groups"),
                           region_text(report_.trace, finding_.column) == printable(finding_.group)
                               ? ""
                               : in_region_,
                           when());
      case Kind::kSlowCommunication:
        return fmt::format("{} spent {}{} {}, though no slower rank kept them.", who, longer(),
                           in_region_, when());
      case Kind::kCoreTaken:
        return fmt::format("{} {} ready to run but had no core for {}, {} of the time {}.", who,
                           was, lost, over, when());
      case Kind::kStopped:
        return fmt::format("{} {} stopped by a signal or a debugger for {}{}, {}.", who, was, lost,
                           in_region_, when());
      case Kind::kSlowdown:
        return fmt::format(
            "all processes {}{} {}, {} {}.",
            finding_.shape == Shape::kDrift ? "got steadily slower" : "took longer", in_region_,
            when(), finding_.shape == Shape::kDrift ? "at last by" : "by",
            by_clock_ ? over + " of the time"
                      : fmt::format("{}{} beside the usual {}", duration_text(finding_.excess_ns),
                                    each(), duration_text(finding_.usual_ns)));
      case Kind::kGrowsToRegrid:
        return fmt::format(
            "imbalance{}{} climbs for about {}, then falls {}. Rebalancing more often would keep "
            "it low.",
            who.empty() ? "" : " on " + who, in_region_, period(),
            finding_.regrid_column ? when_regridding() : "at once");
      case Kind::kFront:
        return fmt::format("a band with {} more work than the mean travels through the ranks.",
                           over);
      case Kind::kLastingDifferences:
        return fmt::format(
            "ranks differ by degrees, by up to {} over the mean{}. The heaviest: {}.", over,
            in_region_, who);
      case Kind::kMovingLoad:
        return fmt::format(
            "the slowest process is {} over the mean{}, and which one it is changes {}.", over,
            others_aside(),
            finding_.regrid_column ? fmt::format("{}, about every {}", when_regridding(), period())
                                   : "gradually");
      case Kind::kNoise:
        return fmt::format(
            "the slowest process is {} over the mean{}, and is another from one {} to the "
            "next. That is noise, or work that varies at random.",
            over, others_aside(), unit_);
      case Kind::kStalls:
        if (finding_.work_ns > 0) break;
        return fmt::format("{} held the others up for as much as {} at a time, {}.",
                           who.empty() ? "single processes" : who,
                           duration_text(finding_.excess_ns), when());
      case Kind::kOverloaded:
      case Kind::kSlowHost:
      case Kind::kPeriodicWork:
        break;
    }
    const std::string most =
        finding_.top_column ? ", most of all in " + region_text(report_.trace, finding_.top_column)
                            : "";
    return fmt::format("{} took {}{} {}{}.{}", who, longer(), in_region_, when(), most, why());
  }

  std::string saving() const {
    const double share = finding_.lost_ns / report_.series.wall_ns;
    const bool uneven = names_of(finding_.kind).first == "uneven_load";
    const bool dealt = finding_.shared_ns == finding_.lost_ns;
    std::string text = fmt::format("{} would save {} ({})",
                                   dealt    ? "Dealing that work out evenly"
                                   : uneven ? "Evening it out"
                                            : "Fixing it",
                                   duration_text(finding_.lost_ns), percent_text(share));
    if ((dealt || uneven) && finding_.lost_ns > report_.series.work.imbalance_ns())
      text += ", partly in time spent taking turns";
    if (finding_.shared_ns &&
        *finding_.shared_ns<kNotablyLess * finding_.lost_ns&& * finding_.shared_ns> 0 &&
        !finding_.masked)
      text +=
          fmt::format(", or {} if that work must be dealt out", duration_text(*finding_.shared_ns));
    return text + (finding_.masked ? ", and clears the way for what follows." : ".");
  }

 private:
  std::string period() const {
    if (!by_clock_) return count_text(finding_.period, "step");
    return duration_text(finding_.period * report_.trace.time_of(finding_.steps.first).wall_ns);
  }

  std::string each() const {
    return finding_.touched_steps == 1 ? "" : fmt::format(" a {}", unit_);
  }

  std::string_view others_aside() const {
    return report_.findings.size() > 1 ? " without the other findings" : "";
  }

  std::string when_regridding() const {
    return fmt::format("when {} runs", region_text(report_.trace, finding_.regrid_column));
  }

  std::string longer(std::string_view others = "the others") const {
    // Ticks cut each occasion into pieces.
    if (by_clock_ && finding_.shape == Shape::kPeriodic) {
      const uint64_t occasions = (finding_.steps.count - 1) / finding_.period + 1;
      return fmt::format("{} longer than {}",
                         duration_text(finding_.excess_ns * finding_.touched_steps / occasions),
                         others);
    }
    if (finding_.excess_ns <= kLargestPercentage * finding_.usual_ns)
      return fmt::format("{} longer than {}",
                         percent_text(finding_.excess_ns / std::max(finding_.usual_ns, 1.0)),
                         others);
    return fmt::format("{}{} against {} for {}",
                       duration_text(finding_.usual_ns + finding_.excess_ns), each(),
                       finding_.usual_ns <= 1 ? "none" : duration_text(finding_.usual_ns), others);
  }

  // The scheduler's counts can rule one reason out.
  std::string_view why() const {
    const Range<size_t> blocks = report_.trace.blocks(finding_.steps);
    for (size_t index = blocks.first; index < blocks.end(); ++index) {
      const query::Block& block = report_.trace.block(index);
      if (!block.scheduler_read || !report_.trace.has_clock() || block.more_interference) return "";
      for (const Interference& interval : block.interference) {
        const auto named = [&](RankRange ranks) {
          const auto first = std::ranges::lower_bound(finding_.ranks, ranks.first);
          return first != finding_.ranks.end() && ranks.contains(*first);
        };
        if (interval.steps.overlaps(finding_.steps) && std::ranges::any_of(interval.ranks, named))
          return "";
      }
    }
    return " No core was taken away.";
  }

  const Report& report_;
  const Finding& finding_;
  bool by_clock_;
  std::string_view unit_;
  std::string in_region_;
};

}  // namespace

std::string region_text(const query::Trace& trace, std::optional<size_t> column) {
  return column ? printable(trace.regions()[*column].name) : "";
}

std::string span_text(const query::Trace& trace, StepRange steps) {
  if (!trace.has_clock() || trace.format_version() == 1) return steps_text(steps);
  std::string times = elapsed_text(trace.time_of(steps.first).begin_ns());
  if (steps.count > 1) times += " to " + elapsed_text(trace.time_of(steps.end() - 1).end_ns);
  const bool by_clock = trace.block(trace.blocks(steps).first).cut() == query::Cut::kClock;
  return by_clock ? times : fmt::format("{} ({})", steps_text(steps), times);
}

FindingText describe(const Report& report, const Finding& finding) {
  const Writer writer(report, finding);
  FindingText text;
  std::tie(text.kind, text.title) = names_of(finding.kind);
  if (!finding.ranks.empty()) {
    const Structure structure = structure_of(report.trace, finding.ranks);
    text.who = structure.text;
    if (structure.hosts.size() == 1) text.host = structure.hosts[0];
  }
  text.when = writer.when();
  text.sentences = fmt::format("{}: {} {}", text.title, writer.what(text.who), writer.saving());
  return text;
}

}  // namespace laggard::analysis
