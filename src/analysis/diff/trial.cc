#include "analysis/diff/trial.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

using Sides = std::array<std::vector<ComparedRun>, 2>;

void require_alike(const Comparison& first, const Comparison& other) {
  for (size_t side = 0; side < 2; ++side) {
    const RunProfile &a = first.runs[side], &b = other.runs[side];
    if (a.ranks == b.ranks) continue;
    throw Error("the runs of one side must be of one size, but {} has {} and {} has {}",
                printable(a.name), count_text(a.ranks, "process"), printable(b.name),
                count_text(b.ranks));
  }
  if (first.by_wall_clock != other.by_wall_clock || first.by_busiest != other.by_busiest)
    throw Error(
        "these runs have no measure of time in common: only some have a clock, or single steps");
}

size_t place_of_median(const std::vector<double>& ns) {
  std::vector<double> sorted = ns;
  std::ranges::sort(sorted);
  return std::ranges::find(ns, sorted[(ns.size() - 1) / 2]) - ns.begin();
}

// Each run is in at least one of them.
std::vector<Comparison> pairs_of(const Sides& sides) {
  const auto& [a, b] = sides;
  std::vector<Comparison> pairs;
  for (const size_t i : indexes(std::max(a.size(), b.size()))) {
    Comparison& pair = pairs.emplace_back(a[i % a.size()], b[i % b.size()]);
    require_alike(pairs[0], pair);
    // Nothing reads single steps again, and those of many long runs would fill the memory.
    for (RunProfile& run : pair.runs) run.rows = std::vector<RunProfile::Row>();
  }
  return pairs;
}

// The spread of the runs cannot settle what their traces leave open.
bool is_in_doubt(const std::vector<Comparison>& pairs, const Spread& spread, bool by_step) {
  return std::ranges::any_of(pairs, [&](const Comparison& pair) {
    TimeChange change = by_step ? *pair.step : pair.total;
    change.ns = spread.mean_ns;
    change.noise_ns = spread.allowance * std::ranges::min(spread.mean_ns);
    return change.verdict() == "unknown";
  });
}

std::string verdict_text(const Trial& trial, const Spread& spread) {
  if (trial.verdict == "unknown")
    return "Which side is faster is unknown, since neither the totals nor the steps of all these "
           "runs can be compared.";
  return fmt::format(
      "B {}: on average {} took {} against {} ({}{}). Given how these runs vary, up to {} may be "
      "chance.",
      trial.verdict == "same" ? "shows no clear change" : fmt::format("is {}", trial.verdict),
      trial.by_step ? "a step" : "a run", duration_text(spread.mean_ns[1]),
      duration_text(spread.mean_ns[0]), spread.change() >= 0 ? "+" : "",
      percent_text(spread.change()), percent_text(spread.allowance));
}

std::array<uint64_t, 2> fewest_steps_in(const std::vector<Comparison>& pairs) {
  std::array<uint64_t, 2> fewest = {UINT64_MAX, UINT64_MAX};
  for (const Comparison& pair : pairs) {
    for (size_t side = 0; side < 2; ++side) {
      if (!pair.runs[side].counts_steps) return {};
      fewest[side] = std::min(fewest[side], pair.runs[side].steps());
    }
  }
  return fewest;
}

std::string steps_sentence(const Trial& trial) {
  const auto [a, b] = trial.fewest_steps;
  if (a == b) return "";
  return fmt::format(" The runs differ in their steps: B's shortest has {} against {} for A's.",
                     count_text(b), count_text(a));
}

std::string disturbed_sentence(const Trial& trial, const Spread& spread) {
  if (!spread.disturbed) return "";
  const auto [side, run] = *spread.disturbed;
  return fmt::format(
      " {} took {} longer than the rest of its side, so it was probably disturbed, and is left "
      "out.",
      printable(trial.names[side][run]),
      percent_text(trial.ns[side][run] / spread.mean_ns[side] - 1));
}

Section runs_section(const Trial& trial) {
  Section section = {"The runs",
                     {"The tables below compare the two middle runs."},
                     {{"Side", "Runs", "Fastest", "Slowest", "Middle run"}, "<>>><"}};
  for (size_t side = 0; side < 2; ++side) {
    const std::vector<double>& ns = trial.ns[side];
    section.table.rows.push_back(
        {side == 0 ? "A" : "B", count_text(ns.size()), duration_text(std::ranges::min(ns)),
         duration_text(std::ranges::max(ns)), printable(trial.middle.runs[side].name)});
  }
  return section;
}

}  // namespace

Trial judge(const Sides& sides, std::optional<Scaling::Kind> scaling, double plain_change) {
  const std::vector<Comparison> pairs = pairs_of(sides);
  Trial trial = {pairs[0], pairs[0].verdict()};
  trial.fewest_steps = fewest_steps_in(pairs);
  const bool by_totals = std::ranges::all_of(pairs, &Comparison::by_totals);
  trial.by_step =
      !by_totals && std::ranges::all_of(pairs, [](auto& of) { return of.step.has_value(); });
  for (size_t side = 0; side < 2; ++side) {
    trial.names[side] = mapped(sides[side], &ComparedRun::name);
    trial.ns[side] = mapped(first_of(pairs, sides[side].size()), [&](const Comparison& of) {
      return (trial.by_step ? of.step.value_or(of.total) : of.total).ns[side];
    });
    for (const Comparison& pair : first_of(pairs, sides[side].size()))
      trial.unreadable.push_back(pair.runs[side].unreadable);
  }
  if (pairs.size() > 1) {
    const Spread& spread = trial.spread.emplace(trial.ns, plain_change);
    const bool is_known = (by_totals || trial.by_step) &&
                          std::ranges::none_of(pairs, &Comparison::is_blind) &&
                          !is_in_doubt(pairs, spread, trial.by_step);
    trial.verdict = is_known ? spread.verdict() : "unknown";
    Comparison& middle = trial.middle = {sides[0][place_of_median(trial.ns[0])],
                                         sides[1][place_of_median(trial.ns[1])]};
    middle.total.noise_ns = spread.allowance * middle.total.ns[0];
    if (middle.step) middle.step->noise_ns = spread.allowance * middle.step->ns[0];
  }
  if (trial.middle.runs[0].ranks != trial.middle.runs[1].ranks && trial.verdict != "unknown")
    trial.scaling.emplace(trial.middle, scaling);
  return trial;
}

Document to_document(const Trial& trial, size_t rows) {
  Document document = to_document(trial.middle, rows);
  std::vector<Section>& sections = document.sections;
  if (trial.scaling) sections.insert(sections.begin() + 1, to_section(*trial.scaling, rows));
  if (!trial.spread) return document;
  document.title = fmt::format("A: {}\nB: {}", fmt::join(mapped(trial.names[0], printable), " "),
                               fmt::join(mapped(trial.names[1], printable), " "));
  sections[0].lines = {verdict_text(trial, *trial.spread) +
                       disturbed_sentence(trial, *trial.spread) + steps_sentence(trial)};
  sections.insert(sections.begin() + 1, runs_section(trial));
  // The last note is of the noise that a single pair of runs suggests.
  sections.back().lines.pop_back();
  if (sections.back().lines.empty()) sections.pop_back();
  return document;
}

nlohmann::ordered_json to_json(const Trial& trial) {
  using Json = nlohmann::ordered_json;
  Json json = to_json(trial.middle);
  json["verdict"] = trial.verdict;
  json["basis"] = trial.by_step ? "step" : "total";
  json["change"] = trial.change();
  json["allowance"] = trial.middle.total.noise_ns / std::max(trial.middle.total.ns[0], 1.0);
  for (size_t side = 0; side < 2; ++side) {
    json[side == 0 ? "a" : "b"]["runs"] = mapped(indexes(trial.ns[side].size()), [&](size_t i) {
      return Json{
          {"trace", valid_utf8(trial.names[side][i])},
          {"ns", trial.ns[side][i]},
          {"left_out", trial.spread && trial.spread->disturbed == Spread::Disturbed{side, i}}};
    });
  }
  json["scaling"] = trial.scaling ? to_json(*trial.scaling) : Json();
  return json;
}

}  // namespace laggard::analysis
