// The words, tables and JSON of `laggard diff`.
#include <nlohmann/json.hpp>

#include <cmath>

#include "analysis/diff/comparison.h"
#include "analysis/wording/figures.h"
#include "query/describe.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;
using Pair = std::array<double, 2>;

// Time off the core is mentioned from this share of the change. The others wait for whichever
// process loses its core, so it is that of the process with the most.
constexpr double kTellingOffCoreShare = 0.1;
// Regions overlap if they hold this share more than the total.
constexpr double kTellingOverlap = 0.1;

std::string change_text(Pair of) {
  if (of[0] <= 0) return of[1] > 0 ? "new" : "";
  return fmt::format("{}{}", of[1] >= of[0] ? "+" : "", percent_text(of[1] / of[0] - 1));
}

std::string difference_text(Pair ns) {
  return fmt::format("{}{}", ns[1] >= ns[0] ? '+' : '-', duration_text(std::abs(ns[1] - ns[0])));
}

std::string against_text(Pair ns) {
  return fmt::format("{} against {} ({})", duration_text(ns[1]), duration_text(ns[0]),
                     change_text(ns));
}

Pair both(const Comparison& comparison, auto of) {
  return {of(comparison.runs[0]), of(comparison.runs[1])};
}

std::string steps_sentence(const Comparison& comparison) {
  const auto& [a, b] = comparison.runs;
  if (!a.counts_steps || !b.counts_steps) return "";
  if (a.steps() == b.steps())
    return comparison.step ? "" : " Its steps hold other work, so they are not compared.";
  const std::string counts =
      fmt::format(" It has {} against {}", count_text(b.steps(), "step"), count_text(a.steps()));
  if (!comparison.step) return counts + ", with other work in each, so steps are not compared.";
  if (comparison.decided_by_step()) return counts + ".";
  return fmt::format("{}, and a step takes {}.", counts, against_text(comparison.step->ns));
}

Section totals_section(const Comparison& comparison) {
  Table table = {{"", "A", "B", "Difference", "Change"}, "<>>>>"};
  const auto add = [&](std::string name, Pair ns) {
    table.rows.push_back({std::move(name), duration_text(ns[0]), duration_text(ns[1]),
                          difference_text(ns), change_text(ns)});
  };
  add(comparison.by_wall_clock ? "Wall time" : "Total time", comparison.total.ns);
  add("  Work", both(comparison, [](const RunProfile& run) { return run.total_ns(run.work); }));
  const Pair waits = both(comparison, [](const RunProfile& run) {
    return std::round(run.total_ns(run.all_regions) - run.total_ns(run.work));
  });
  const bool is_undecided = comparison.runs[0].has_undecided || comparison.runs[1].has_undecided;
  if (waits[0] + waits[1] > 0) add(is_undecided ? "  Waits or undecided" : "  Waits", waits);
  const Pair outside = comparison.outside.ns;
  if (std::max(outside[0], outside[1]) > comparison.total.noise_ns) add("  In no region", outside);
  const Pair after = comparison.after_steps.ns;
  if (after[0] + after[1] > 0) add("After the last step", after);
  if (comparison.step) add("A step", comparison.step->ns);
  if (comparison.runs[0].ranks != comparison.runs[1].ranks) {
    add("Time of all processes", {comparison.total.ns[0] * comparison.runs[0].ranks,
                                  comparison.total.ns[1] * comparison.runs[1].ranks});
  }
  if (!comparison.runs[0].coarse && !comparison.runs[1].coarse) {
    const Pair balance =
        both(comparison, [](const RunProfile& run) { return run.work.among_running.balance(); });
    table.rows.push_back({"Load balance", fmt::format("{:.2f}", balance[0]),
                          fmt::format("{:.2f}", balance[1]), "", change_text(balance)});
  }
  return {"The mean process", {}, table};
}

Section region_section(const Comparison& comparison, size_t rows) {
  const bool balances = !comparison.runs[0].coarse && !comparison.runs[1].coarse;
  Section section = {"Where the time changed",
                     {},
                     {{"Region", "Kind", "A", "B", "Difference", "", "Change"}, "<<>>>>>"}};
  if (balances) {
    section.table.heads.insert(section.table.heads.end(), {"Balance A", "Balance B"});
    section.table.sides += ">>";
  }
  Pair rest = {};
  bool doubts = false;
  for (const RegionChange& change : comparison.regions) {
    if (section.table.rows.size() == rows) {
      rest = {rest[0] + change.total_ns[0], rest[1] + change.total_ns[1]};
      continue;
    }
    const std::string inside =
        change.included.empty() ? "" : fmt::format(" and {} inside", change.included.size());
    std::vector<std::string> row = {printable(change.region.name) + inside,
                                    std::string(query::kind_name(change.region))};
    for (size_t side = 0; side < 2; ++side)
      row.push_back(change.step_loads[side] ? duration_text(change.total_ns[side]) : "-");
    row.push_back(difference_text(change.total_ns));
    row.push_back(change.error_ns == 0          ? ""
                  : std::isinf(change.error_ns) ? "?"
                                                : "±" + duration_text(change.error_ns));
    if (change.error_ns > 0) section.table.heads[row.size() - 1] = "Error";
    // An exact time is in doubt only if it may be another region's, and then a share misleads.
    const bool is_renamed = change.doubtful && !change.region.is_sampled();
    row.push_back(!change.step_loads[1] ? "gone" : is_renamed ? "?" : change_text(change.total_ns));
    doubts |= change.doubtful;
    for (size_t side = 0; side < 2; ++side) {
      const bool shown =
          change.step_loads[side] && change.region.kind == RegionKind::kWork && inside.empty();
      if (balances)
        row.push_back(shown ? fmt::format("{:.2f}", change.workers_loads[side].balance()) : "");
    }
    section.table.rows.push_back(std::move(row));
  }
  if (comparison.regions.size() > rows) {
    section.lines.push_back(fmt::format("{} more changed less, by {} together; --top shows them.",
                                        comparison.regions.size() - rows, difference_text(rest)));
  }
  if (doubts)
    section.lines.emplace_back(
        "The two runs may give the same time to different regions, so a difference within its "
        "error is not sure.");
  return section;
}

Section notes_section(const Comparison& comparison) {
  Section notes = {"What the traces hold"};
  for (size_t side = 0; side < 2; ++side) {
    const RunProfile& run = comparison.runs[side];
    const auto note = [&](const std::string& text) {
      notes.lines.push_back(fmt::format("{}: {}", "AB"[side], text));
    };
    for (const std::string& gap : run.gaps) note(gap);
    if (run.gap_steps > 0) note("Its regions' totals count each step in a gap as an average one.");
    if (run.unlisted_tail_ns > 0) {
      note(fmt::format(
          "The group may have gone on for up to {} more: other ranks fill the lists of tails.",
          duration_text(run.unlisted_tail_ns)));
    }
    if (run.untimed_end_ns > run.unlisted_tail_ns) {
      note(fmt::format(
          "The group may have gone on for up to {} more: some process did so in no region.",
          duration_text(run.untimed_end_ns)));
    }
    if (const RunProfile& other = comparison.runs[1 - side];
        comparison.step && !comparison.by_busiest && run.outlasts(other))
      note(fmt::format("Its average step is of the first {}, which the other run got to.",
                       count_text(other.steps(), "step")));
    if (run.decoded) note("A group's figures are estimates, from decoded values.");
    if (-comparison.outside.ns[side] > kTellingOverlap * comparison.total.ns[side])
      note("Its regions overlap, so they and their differences come to more than the total.");
  }
  notes.lines.push_back(fmt::format(
      "The total is {}. A difference of up to {} counts as noise; repeat a run to see "
      "if yours vary more.",
      comparison.by_wall_clock ? "wall time"
      : comparison.by_busiest
          ? "the busiest process's work, because widened windows hide single steps"
      : comparison.lacks_waits ? "the busiest process's work where most waits are missing"
                               : "the time that regions recorded",
      percent_text(comparison.total.noise_ns / std::max(comparison.total.ns[0], 1.0))));
  return notes;
}

Json load_json(const Load& load) {
  return {{"max_ns", load.max_ns},
          {"mean_ns", load.mean_ns},
          {"imbalance_ns", load.imbalance_ns()},
          {"load_balance", load.balance()}};
}

constexpr std::array kSides = {"a", "b"};

Json region_json(const RegionChange& change) {
  const auto step_ns = [&](size_t side) {
    const Load load = change.step_loads[side].value_or(Load{});
    return change.region.kind == RegionKind::kWork ? load.max_ns : load.mean_ns;
  };
  Json json = {{"name", valid_utf8(change.region.name)},
               {"kind", query::kind_name(change.region)},
               {"total_change_ns", change.change_ns()},
               {"change_ns", step_ns(1) - step_ns(0)},
               {"includes", Json::array()},
               {"error_ns", std::isinf(change.error_ns) ? Json() : Json(change.error_ns)},
               {"doubtful", change.doubtful}};
  for (const std::string& name : change.included) json["includes"].push_back(valid_utf8(name));
  for (size_t side = 0; side < 2; ++side) {
    const std::optional<Load>& load = change.step_loads[side];
    json[kSides[side]] = load ? load_json(change.workers_loads[side]) : Json();
    if (load)
      json[kSides[side]].update({{"mean_ns", load->mean_ns}, {"total_ns", change.total_ns[side]}});
  }
  return json;
}

}  // namespace

std::string describe_verdict(const Comparison& comparison) {
  const auto& [a, b] = comparison.runs;
  const bool by_step = comparison.decided_by_step();
  const std::string times = by_step
                                ? "a step takes " + against_text(comparison.step->ns)
                                : fmt::format("{} took {}",
                                              comparison.by_wall_clock || comparison.lacks_waits ||
                                                      !(a.has_waits && b.has_waits)
                                                  ? "it"
                                                  : "the mean process",
                                              against_text(comparison.total.ns));
  std::string text = comparison.verdict() == "unknown"
                         ? fmt::format("Which run is faster is unknown: for B, {}.", times)
                     : comparison.verdict() == "same"
                         ? fmt::format("B shows no clear change: {}.", times)
                         : fmt::format("B is {}: {}.", comparison.verdict(), times);
  text += steps_sentence(comparison);
  if (a.cut_short || b.cut_short) {
    text += fmt::format(" {} finish, so the totals say only how long each was traced.",
                        !a.cut_short   ? "B did not"
                        : !b.cut_short ? "A did not"
                                       : "Neither run was seen to");
  } else if (!comparison.by_totals) {
    text += " The selection is not the same steps in both, so the totals say only how long it is.";
  }
  for (size_t side = 0; side < 2; ++side) {
    if (const double ns = comparison.runs[side].hung_ns; ns > 0)
      text += fmt::format(" {} hung for {} after its last step.", "AB"[side], duration_text(ns));
  }
  if (comparison.is_blind)
    text += " That is only the busiest process's work, which is all that one trace can tell.";
  const double off_core_ns = b.most_off_core_ns - a.most_off_core_ns;
  if (comparison.verdict() != "same" && comparison.verdict() != "unknown" &&
      off_core_ns / comparison.total.change_ns() >= kTellingOffCoreShare) {
    text += fmt::format(
        " The machine has a part in that: a process was kept off its core for {} against {}.",
        duration_text(b.most_off_core_ns), duration_text(a.most_off_core_ns));
  }
  if (a.ranks != b.ranks) {
    text +=
        fmt::format(" It has {} against {}.", count_text(b.ranks, "process"), count_text(a.ranks));
  }
  return text;
}

Document to_document(const Comparison& comparison, size_t rows) {
  const auto intro = [](const RunProfile& run) {
    return fmt::format("{} ({}{}, {})", printable(run.name), count_text(run.ranks, "process"),
                       run.group.empty() ? "" : " in group " + printable(run.group),
                       count_text(run.steps(), run.counts_steps ? "step" : "tick"));
  };
  return {fmt::format("A: {}\nB: {}", intro(comparison.runs[0]), intro(comparison.runs[1])),
          {{"", {describe_verdict(comparison)}},
           totals_section(comparison),
           region_section(comparison, rows),
           notes_section(comparison)}};
}

Json to_json(const Comparison& comparison) {
  Json json = {{"verdict", comparison.verdict()},
               {"basis", comparison.decided_by_step() ? "step" : "total"},
               {"wall_clock", comparison.by_wall_clock},
               {"exact", comparison.exact()},
               {"total_change_ns", comparison.total.change_ns()},
               {"noise_ns", comparison.total.noise_ns},
               {"step_verdict", comparison.step ? Json(comparison.step->verdict()) : Json()}};
  for (size_t side = 0; side < 2; ++side) {
    const RunProfile& run = comparison.runs[side];
    const double after_ns = comparison.after_steps.ns[side];
    json[kSides[side]] = {{"trace", valid_utf8(run.name)},
                          {"ranks", run.ranks},
                          {"saved_steps", run.saved_steps},
                          {"gap_steps", run.gap_steps},
                          {"total_ns", comparison.total.ns[side]},
                          {"outside_ns", comparison.outside.ns[side]},
                          {"off_core_ns", run.off_core_ns},
                          {"most_off_core_ns", run.most_off_core_ns},
                          {"after_steps_ns", after_ns},
                          {"step_ns", (comparison.total.ns[side] - after_ns) / run.steps()}};
    const Load& work = run.work.among_running;
    json[kSides[side]].update(
        load_json({work.max_ns / run.saved_steps, work.mean_ns / run.saved_steps}));
  }
  json["regions"] = Json::array();
  for (const RegionChange& change : comparison.regions)
    json["regions"].push_back(region_json(change));
  return json;
}

}  // namespace laggard::analysis
