#include "analysis/report.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "analysis/lost_detail.h"
#include "model/text.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kJsonRows = 20;

Json region_name(const query::Trace& trace, std::optional<size_t> column) {
  return column ? Json(valid_utf8(trace.regions()[*column].name)) : Json();
}

Json with_load(Json json, const Load& load) {
  json["max_ns"] = std::round(load.max_ns);
  json["mean_ns"] = std::round(load.mean_ns);
  json["imbalance_ns"] = std::round(load.imbalance_ns());
  json["load_balance"] = load.balance();
  json["percent_imbalance"] = 100 * load.over_mean();
  return json;
}

template <typename Item, typename Convert>
Json array_of(const std::vector<Item>& items, Convert convert, size_t most = SIZE_MAX) {
  Json array = Json::array();
  for (size_t i = 0; i < std::min(items.size(), most); ++i) array.push_back(convert(items[i]));
  return array;
}

Json finding_json(const Report& report, const Finding& finding) {
  return {
      {"kind", kind_name(finding.kind)},
      {"first_step", finding.steps.first},
      {"steps", finding.steps.count},
      {"ranks", finding.ranks},
      {"host", finding.host ? Json(valid_utf8(report.trace.hosts().names[*finding.host])) : Json()},
      {"region", region_name(report.trace, finding.column)},
      {"percent_over_mean", 100 * finding.over_mean},
      {"lost_ns", std::round(finding.lost_ns)},
      {"text", describe(report, finding)}};
}

Json with_blame(Json json, const Culprit& culprit) {
  json["slowest_steps"] = culprit.slowest_steps;
  json["listed_steps"] = culprit.listed_steps;
  json["lost_ns"] = std::round(culprit.lost_ns);
  return json;
}

Json budget_json(const query::Trace& trace) {
  const LostDetail found = find_lost_detail(trace);
  return {{"budget_bytes", trace.header().budget_bytes()},
          {"stored_bytes", trace.stored_bytes()},
          {"loosened_steps", found.steps.loosened},
          {"widened_steps", found.steps.widened},
          {"unlisted_steps", found.steps.unlisted},
          {"gap_steps", found.budget_gap_steps},
          {"needed_budget_bytes",
           found.needed_budget_bytes != 0 ? Json(found.needed_budget_bytes) : Json()},
          {"text", describe_lost_detail(trace)}};
}

}  // namespace

std::vector<size_t> costliest_columns(const query::Trace& trace, const Survey& survey) {
  std::vector<size_t> columns;
  for (size_t column = 0; column < survey.regions.size(); ++column) {
    const bool is_work = trace.regions()[column].kind == RegionKind::kWork;
    if (is_work && survey.regions[column].max_ns > 0) columns.push_back(column);
  }
  std::ranges::stable_sort(columns, std::greater{},
                           [&](size_t of) { return survey.regions[of].imbalance_ns(); });
  return columns;
}

Report::Report(const query::Trace& trace, const query::Selection& selection)
    : trace(trace),
      survey(take_survey(trace, selection.steps)),
      columns(costliest_columns(trace, survey)),
      change(find_change(survey.rows)),
      ranks(find_culprits(trace, survey, Unit::kRank)),
      hosts(find_culprits(trace, survey, Unit::kHost)) {
  query::parallel_for(2, [&](size_t task) {
    if (task == 0) findings = diagnose(trace, survey);
    if (task == 1) stragglers = find_stragglers(trace, survey, selection);
  });
  std::erase_if(columns, [&](size_t column) { return !selection.has_column(column); });
  std::erase_if(ranks, [&](const Culprit& rank) { return !selection.has_rank(rank.id); });
  if (stragglers.episodes.empty() && stragglers.periodic.empty()) {
    std::erase_if(findings, [](const Finding& of) { return of.kind == Finding::Kind::kStalls; });
  }
  for (const query::Window& window : trace.windows(survey.steps)) {
    if (!window.saved()) gaps.push_back(window);
  }
  gap_steps = survey.steps.count - survey.saved_steps;
  const Range<size_t> blocks = trace.blocks(survey.steps);
  for (size_t i = blocks.first; i < blocks.end(); ++i)
    unbalanced_calls += trace.block(i).unbalanced_calls;
}

Json to_json(const Report& report) {
  const query::Trace& trace = report.trace;
  const Survey& survey = report.survey;
  Json json = with_load({{"run", valid_utf8(trace.header().run())},
                         {"state", trace.state()},
                         {"ranks", trace.ranks()},
                         {"first_step", survey.steps.first},
                         {"steps", survey.steps.count},
                         {"saved_steps", survey.saved_steps},
                         {"gap_steps", report.gap_steps}},
                        survey.work);
  json["core_hours_lost"] = report.core_hours_lost();
  json["findings"] =
      array_of(report.findings, [&](const Finding& of) { return finding_json(report, of); });
  json["regions"] = array_of(report.columns, [&](size_t column) {
    return with_load({{"name", region_name(trace, column)}}, survey.regions[column]);
  });
  json["change"] =
      report.change
          ? Json{{"step", report.change->step},
                 {"until_step", report.change->until ? Json(*report.change->until) : Json()},
                 {"percent_imbalance_before", 100 * report.change->before.over_mean()},
                 {"percent_imbalance_after", 100 * report.change->after.over_mean()}}
          : Json();
  json["processes"] = array_of(
      report.ranks,
      [&](const Culprit& of) {
        return with_blame({{"rank", of.id},
                           {"host", valid_utf8(trace.hosts().name_of(of.id))},
                           {"region", region_name(trace, main_column(survey, {&of.id, 1}))}},
                          of);
      },
      kJsonRows);
  json["hosts"] = array_of(
      report.hosts,
      [&](const Culprit& of) {
        return with_blame({{"host", valid_utf8(trace.hosts().names[of.id])}}, of);
      },
      kJsonRows);
  json["episode_count"] = report.stragglers.episodes.size();
  json["episodes"] = array_of(
      report.stragglers.episodes,
      [&](const Episode& of) { return Json::parse(to_json_line(trace, of)); }, kJsonRows);
  json["gaps"] = array_of(
      report.gaps, [&](const query::Window& gap) { return query::describe_window(trace, gap); });
  json["unreadable"] = array_of(survey.unreadable, [](const Unreadable& part) {
    return Json{{"first_step", part.steps.first}, {"steps", part.steps.count}};
  });
  json["unbalanced_calls"] = report.unbalanced_calls;
  json["budget"] = budget_json(trace);
  return json;
}

}  // namespace laggard::analysis
