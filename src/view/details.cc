#include "view/details.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include "model/error.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/alerts.h"
#include "query/describe.h"
#include "query/endings.h"
#include "query/means.h"
#include "query/whereabouts.h"

namespace laggard::view {
namespace {

using nlohmann::json;

constexpr size_t kListedWhereabouts = 5;
// A process holds the run up if it stays in one region for this long, and for this many steps.
constexpr int64_t kLongStayMs = 5000;
constexpr int64_t kLongStaySteps = 3;
constexpr size_t kListedDepartures = 20;
constexpr size_t kDeparturesInASentence = 3;
constexpr size_t kListedGaps = 200;
constexpr int64_t kStretchesOfARun = 256;
constexpr double kMostDriftInTicks = 0.01;  // A tick beside a change of the schedule may be odd.

json describe_gap(StepRange steps, std::string_view reason, std::span<const std::string> missing) {
  return {{"state", "gap"},
          {"first_step", steps.first},
          {"steps", steps.count},
          {"reason", reason},
          {"missing", fmt::format("{}", fmt::join(missing, ", "))}};
}

json describe_gap(const query::Window& window) {
  std::vector<std::string> missing;
  for (const RankRange ranks : window.gap->missing) missing.push_back(to_text(ranks));
  if (window.gap->more_missing) missing.emplace_back("and more");
  return describe_gap(window.steps, window.gap->explanation(), missing);
}

json describe_regions(const query::Trace& trace) {
  json regions = json::array();
  for (size_t column = 0; column < trace.regions().size(); ++column) {
    const Region& region = trace.regions()[column];
    const std::optional<size_t> parent = trace.parent_of(column);
    regions.push_back({{"name", valid_utf8(region.name)},
                       {"kind", query::kind_name(region)},
                       {"partly_folded", trace.may_have_folded(column, {0, trace.steps()})},
                       {"parent", parent ? json(*parent) : json()},
                       {"source", valid_utf8(region.source)},
                       {"sampling_error_ns", region.sampling_error_ns}});
  }
  return regions;
}

json describe_groups(const query::Trace& trace) {
  return mapped(trace.groups(), [](const Group& group) {
    const auto ranks =
        mapped(group.ranks, [](RankRange of) { return std::pair(of.first, of.count); });
    return json{{"name", valid_utf8(group.name)}, {"ranks", ranks}};
  });
}

bool is_held_up(const query::Trace& trace, const std::vector<Whereabouts>& all) {
  const int64_t step_ns =
      trace.block_count() > 0 ? trace.block(trace.block_count() - 1).times.back().wall_ns : 0;
  const int64_t long_ms = std::max(kLongStayMs, kLongStaySteps * (step_ns / kNsPerMs));
  return std::ranges::any_of(all, [&](const Whereabouts& some) {
    // A death holds the run up only if the others wait for it, which their own stays show.
    return some.state == Whereabouts::State::kStopped ||
           (some.state == Whereabouts::State::kRunning && some.longest_ms >= long_ms);
  });
}

// Where the processes are, or were last seen. In a run that is going well that changes from moment
// to moment and says nothing, but for the dead.
std::vector<Whereabouts> notable_whereabouts(const RunState& state) {
  const query::Trace& trace = state.trace;
  if (trace.ended()) return trace.whereabouts();
  if (is_held_up(trace, state.pulse.whereabouts)) return state.pulse.whereabouts;
  if (!state.pulse.recording) return trace.whereabouts_at_last_block();
  return filtered(state.pulse.whereabouts, &Whereabouts::broke_off);
}

json describe_alerts(const query::Trace& trace) {
  json lines = json::array();
  for (const format::Alert& alert : trace.alerts()) {
    const std::vector<RankRange> ranks = format::ranks_of(alert);
    lines.push_back(
        {{"text", query::alert_story(alert)}, {"rank", ranks.empty() ? 0 : ranks[0].first}});
  }
  return lines;
}

// The fewest come first.
json describe_processes(const query::Trace& trace, std::vector<Whereabouts> all) {
  json lines = json::array();
  std::ranges::stable_sort(all, {}, &Whereabouts::count);
  for (const Whereabouts& some : all) {
    if (some.ranks.empty() || lines.size() == kListedWhereabouts) continue;
    lines.push_back({{"text", query::places_text({some}, /*is_replayed=*/!trace.has_clock())},
                     {"rank", some.ranks[0].first}});
  }
  return lines;
}

// The earliest few.
json describe_departures(const query::Trace& trace) {
  const auto describe = [&](const Departure& left) {
    return json{{"text", query::departure_text(trace, left)},
                {"rank", left.ranks[0].first},
                {"step", left.step}};
  };
  return mapped(first_of(trace.departures(), kListedDepartures), describe);
}

json elapsed_ms(const query::Trace& trace, int64_t ns) {
  return trace.has_clock() ? json(static_cast<double>(ns) / kNsPerMs) : json();
}

// Cuts a run with ticks into stretches whose steps are alike in length, or that are too short for
// it to show. The last entry is the end of the last saved step.
json describe_stretches(const query::Trace& trace) {
  json stretches = json::array();
  const int64_t short_ns = trace.elapsed_ns() / kStretchesOfARun;
  struct Moment {
    uint64_t step = 0;
    int64_t ns = 0;  // When it begins.
  } start, next;
  int64_t tick_ns = 0;
  const auto begin = [&](Moment at, int64_t own_tick_ns) {
    if (!stretches.empty() && at.step == start.step) stretches.erase(stretches.size() - 1);
    stretches.push_back({{"step", at.step}, {"ns", at.ns}, {"tick_ns", own_tick_ns}});
    start = at;
    tick_ns = own_tick_ns;
  };
  begin({}, 0);
  for (size_t index = 0; index < trace.block_count(); ++index) {
    const query::Block& block = trace.block(index);
    for (const query::StepTime& time : block.times) {
      const bool after_long_gap = time.step > next.step && time.begin_ns() - next.ns > short_ns;
      if (after_long_gap) begin(next, 0);
      const auto steps = static_cast<int64_t>(time.step + 1 - start.step);
      const double drift_ns = std::abs(time.end_ns - start.ns - 1.0 * steps * tick_ns);
      if (after_long_gap || block.tick_ns != tick_ns ||
          drift_ns > (tick_ns > 0 ? kMostDriftInTicks * tick_ns : short_ns)) {
        begin({time.step, time.begin_ns()}, block.tick_ns);
      }
      next = {time.step + 1, time.end_ns};
    }
  }
  begin(next, tick_ns);
  return stretches;
}

json describe_saved(const query::Trace& trace, const query::Window& window, uint64_t step,
                    Series series, Scope scope) {
  const query::Figures figures(trace, window.block, scope);
  const query::BlockReader& reader = figures.reader();
  const Summary& summary = figures.summary();
  const size_t offset = step - window.steps.first;
  const bool own_list = summary.steps.planes() > 0;
  const StepRange steps = own_list ? StepRange{step, 1} : window.steps;
  const size_t plane = own_list ? window.step_plane + offset : window.plane;
  const Tally& tally = figures.tally(figures.finest(), plane, series);
  const double running = query::ranks_in_mean(trace, steps, scope, figures.finest(), plane);
  const query::StepTime& time = trace.time_of(steps.first);
  const auto slowest = filtered(tally.slowest(), [&](const RankValue& of) {
    return trace.presence().has(of.rank, steps.first);
  });
  return {
      {"state", "saved"},
      {"first_step", steps.first},
      {"steps", steps.count},
      {"label", time.label},
      {"end_unix_ms", trace.time_of(steps.end() - 1).end_unix_ms},
      {"elapsed_ms", elapsed_ms(trace, time.begin_ns())},
      {"clock", reader.block().cut() == query::Cut::kClock},
      {"mean_ns", analysis::Load::of(tally, running).mean_ns},
      {"of_ranks", slowest.empty() ? 0 : trace.running_ranks(steps.first, scope)},
      {"exact", is_exact(trace, scope) && !is_sampled(trace, series) &&
                    !(series ? reader.block().may_have_folded(*series) : figures.decodes_totals())},
      {"ranks", mapped(slowest, &RankValue::rank)},
      {"ns", mapped(slowest, &RankValue::ns)}};
}

}  // namespace

json describe_run(const RunState& state, std::string_view name) {
  const query::Trace& trace = state.trace;
  const query::StepCounts steps = query::count_steps(trace);
  const auto damage = mapped(state.damage.empty() ? trace.damage() : state.damage, valid_utf8);
  const std::vector<Whereabouts> whereabouts = notable_whereabouts(state);
  std::string_view standing = damage.empty() ? trace.state() : "damaged";
  if (state.pulse.recording) standing = is_held_up(trace, whereabouts) ? "held up" : "live";
  return {{"name", valid_utf8(name)},
          {"ranks", trace.ranks()},
          {"hosts", trace.hosts().names.size()},
          {"steps", trace.steps()},
          {"gap_steps", steps.gap},
          {"clock_steps", steps.ticks},
          {"elapsed_ms", elapsed_ms(trace, trace.elapsed_ns())},
          {"stretches",
           steps.ticks > 0 && trace.has_clock() ? describe_stretches(trace) : json::array()},
          {"ends_in_gap", trace.steps() > 0 && !trace.windows().back().saved()},
          {"regions", describe_regions(trace)},
          {"counts", mapped(trace.counts(), valid_utf8)},
          {"groups", describe_groups(trace)},
          {"whereabouts", describe_processes(trace, whereabouts)},
          {"deaths", query::deaths_text(trace)},
          {"tails", query::tails_text(trace.endings())},
          {"alerts", describe_alerts(trace)},
          {"hang_note", query::tails_text({.tails = trace.hang_note()})},
          {"departures", describe_departures(trace)},
          {"ended_ranks", count_of(trace.presence().gone())},
          {"live", state.may_grow},
          {"state", standing},
          {"advice", valid_utf8(state.advice)},
          {"damage", damage}};
}

json describe_gaps(const query::Trace& trace) {
  auto gaps = filtered(trace.windows(), std::not_fn(&query::Window::saved));
  const size_t count = gaps.size();
  std::ranges::stable_sort(gaps, std::greater(), [](const auto& gap) { return gap.steps.count; });
  gaps.resize(std::min(count, kListedGaps));
  std::ranges::sort(gaps, {}, [](const auto& gap) { return gap.steps.first; });
  return {{"count", count},
          {"gaps", mapped(gaps, [](const auto& gap) { return describe_gap(gap); })}};
}

json describe_hosts(const query::Trace& trace) {
  std::vector<uint32_t> hosts;
  std::vector<uint32_t> counts;
  for (const uint32_t host : trace.hosts().of_rank) {
    if (hosts.empty() || hosts.back() != host) {
      hosts.push_back(host);
      counts.push_back(0);
    }
    ++counts.back();
  }
  return {{"names", mapped(trace.hosts().names, valid_utf8)}, {"hosts", hosts}, {"counts", counts}};
}

json describe_step(const query::Trace& trace, uint64_t step, Series series, Scope scope) {
  const query::Window& window = trace.windows({step, 1}).front();
  if (!window.saved()) return describe_gap(window);
  try {
    return describe_saved(trace, window, step, series, scope);
  } catch (const Error& error) {
    return describe_gap(trace.block(window.block).steps(), valid_utf8(error.what()), {});
  }
}

std::string describe_ends(const query::Trace& trace, const std::vector<RankRange>& ranks,
                          StepRange steps) {
  std::vector<std::string> clauses;
  for (Departure left : trace.departures()) {
    if (left.step >= steps.end() || clauses.size() > kDeparturesInASentence) break;
    left.ranks = overlap(left.ranks, ranks);
    if (left.ranks.empty()) continue;
    clauses.push_back(clauses.size() < kDeparturesInASentence ? query::departure_text(trace, left)
                                                              : "others later");
  }
  return fmt::format("{}", fmt::join(clauses, "; "));
}

uint64_t step_at(const query::Trace& trace, int64_t elapsed_ns) {
  size_t block = 0;
  while (block + 1 < trace.block_count() && trace.block(block).times.back().end_ns <= elapsed_ns) {
    ++block;
  }
  const std::vector<query::StepTime>& times = trace.block(block).times;
  return std::ranges::upper_bound(times.begin(), times.end() - 1, elapsed_ns, {},
                                  &query::StepTime::end_ns)
      ->step;
}

}  // namespace laggard::view
