// A report as one JSON object. docs/reading.md describes its fields.
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "analysis/causes/excess.h"
#include "analysis/report/decision.h"
#include "analysis/report/unseen.h"
#include "analysis/report/wording.h"
#include "analysis/series/lost_detail.h"
#include "analysis/wording/figures.h"
#include "analysis/wording/places.h"
#include "query/alerts.h"
#include "query/endings.h"
#include "query/whereabouts.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kJsonRows = 20;

template <typename Value>
Json or_null(bool known, const Value& value) {
  return known ? Json(value) : Json();
}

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
  return mapped(first_of(items, most), convert);
}

Json claim_json(const query::Trace& trace, const std::optional<Claim>& claim) {
  if (!claim) return {};
  return {{"region", region_name(trace, claim->column)},
          {"peers", list_text(query::ranges_of(claim->peers))},
          {"steps", list_text(claim->steps)},
          {"ns", std::round(claim->ns)},
          {"peers_ns", std::round(claim->peers_ns)}};
}

Json stop_json(const Claim& stop) {
  return {{"first_step", stop.steps[0].first},
          {"steps", stop.steps[0].count},
          {"ranks", list_text(query::ranges_of(stop.ranks))},
          {"ns", std::round(stop.ns)},
          {"mean_ns", std::round(stop.peers_ns)}};
}

Json remedies_json(const Report& report) {
  if (!report.remedies) return {};
  const Remedies& of = *report.remedies;
  const Regrids& own = of.rebalances;
  return {
      {"first_step", of.steps.first},
      {"steps", of.steps.count},
      {"uneven_ns", std::round(of.uneven_ns)},
      {"weights_ns", std::round(of.weights.ns)},
      {"weights_least_ns", std::round(of.weights.least_ns)},
      {"weights_most_ns", std::round(of.weights.most_ns)},
      {"spot_weights_ns", of.spot ? Json(std::round(of.spot->ns)) : Json()},
      {"unsavable_ns", std::round(of.unsavable_ns)},
      {"intervals",
       array_of(
           of.intervals,
           [](const Interval& interval) {
             return Json{{"steps", interval.steps}, {"saved_ns", std::round(interval.saved_ns)}};
           })},
      {"interval_steps", of.advice ? Json(of.advice->steps) : Json()},
      {"saved_ns", std::round(of.advice ? of.advice->saved_ns : 0)},
      {"least_saved_ns", std::round(of.advice ? of.advised.least_ns : 0)},
      {"most_saved_ns", std::round(of.advice ? of.advised.most_ns : 0)},
      {"current_interval_steps", or_null(own.period != 0, own.period)},
      {"cost_ns", own.cost_ns ? Json(std::round(*own.cost_ns)) : Json()},
      {"region", region_name(report.trace, own.column)},
      {"text", remedies_text(report)}};
}

Json per_unit_json(const query::Trace& trace, const Reason& of) {
  if (!of.count) return nullptr;
  return {{"count", valid_utf8(trace.counts()[*of.count])},
          {"times", or_null(of.times > 0, of.times)},
          {"ns", or_null(of.unit_ns > 0, of.unit_ns)},
          {"peers_ns", or_null(of.peers_unit_ns > 0, of.peers_unit_ns)}};
}

Json sent_json(const std::optional<Finding::Sender>& of) {
  if (!of || !of->is_exact) return nullptr;
  return {{"region", valid_utf8(of->name)}, {"calls", of->calls}, {"bytes", of->bytes}};
}

Json finding_json(const Report& report, const Finding& finding) {
  const FindingText text = describe(report, finding);
  return {
      {"kind", text.kind},
      {"title", text.title},
      {"first_step", finding.steps.first},
      {"steps", finding.steps.count},
      {"touched_steps", finding.touched_steps},
      {"after_steps", finding.follows_steps},
      {"period", or_null(finding.period != 0, finding.period)},
      {"when", text.when},
      {"ranks", finding.ranks},
      {"host", text.host ? Json(valid_utf8(report.trace.hosts().names[*text.host])) : Json()},
      {"who", text.who},
      {"region", region_name(report.trace, finding.column)},
      {"other_regions",
       array_of(finding.other_columns, [&](size_t of) { return region_name(report.trace, of); })},
      {"percent_over_mean", 100 * finding.over_mean()},
      {"lost_ns", std::round(finding.lost_ns)},
      {"least_ns", std::round(finding.lost_ns - finding.less_ns)},
      {"most_ns", std::round(finding.lost_ns + finding.more_ns)},
      {"dealt_out_ns", finding.dealt_out ? Json(std::round(finding.dealt_out->ns)) : Json()},
      {"alone_ns", finding.alone ? Json(std::round(finding.alone->ns)) : Json()},
      {"nature",
       finding.reason ? Json(finding.reason->is_slower ? "slower" : "more_work") : Json()},
      {"per_unit", per_unit_json(report.trace, finding.reason.value_or(Reason{}))},
      {"sent", sent_json(finding.sender)},
      {"doubtful", finding.is_doubtful || finding.reason.value_or(Reason{}).is_supposed},
      {"claim", claim_json(report.trace, finding.claim)},
      {"path", array_of(finding.path, stop_json)},
      {"stay_steps", or_null(finding.stay_steps > 0, std::round(finding.stay_steps))},
      {"worst", finding.worst ? Json{{"rank", finding.worst->rank}, {"times", finding.worst->times}}
                              : Json()},
      {"brief", brief_text(report, finding, decide(report))},
      {"text", text.sentences}};
}

Json with_blame(Json json, const Culprit& culprit) {
  json["slowest_steps"] = culprit.slowest_steps;
  json["listed_steps"] = culprit.listed_steps;
  json["lost_ns"] = std::round(culprit.lost_ns);
  return json;
}

Json process_json(const Report& report, const Culprit& rank) {
  const query::Trace& trace = report.trace;
  const std::string_view host = trace.hosts().name_of(rank.id);
  Json json = {{"rank", rank.id},
               {"host", or_null(!host.empty(), valid_utf8(host))},
               {"region", nullptr},
               {"excess", nullptr}};
  if (const auto excess = report.excess_of(rank)) {
    json["region"] = region_name(trace, excess->column);
    json["excess"] = {{"ns", std::round(excess->ns)},
                      {"least_ns", std::floor(excess->least_ns)},
                      {"most_ns", std::ceil(excess->most_ns)},
                      {"all_work_ns", std::round(excess->all_work_ns)},
                      {"proved", excess->is_proved},
                      {"may_lie_inside", may_lie_inside(trace, excess->column, excess->ns)}};
  }
  return with_blame(std::move(json), rank);
}

Json budget_json(const query::Trace& trace) {
  const LostDetail found = find_lost_detail(trace);
  return {
      {"budget_bytes", trace.header().budget_bytes()},
      {"stored_bytes", trace.stored_bytes()},
      {"loosened_steps", found.steps.loosened},
      {"widened_steps", found.steps.widened},
      {"unlisted_steps", found.steps.unlisted},
      {"gap_steps", found.budget_gap_steps},
      {"needed_budget_bytes", or_null(found.needed_budget_bytes != 0, found.needed_budget_bytes)},
      {"text", describe_lost_detail(trace)}};
}

Json change_json(const std::optional<Change>& change) {
  if (!change) return {};
  return {{"step", change->step},
          {"until_step", change->until ? Json(*change->until) : Json()},
          {"percent_imbalance_before", 100 * change->before.over_mean()},
          {"percent_imbalance_after", 100 * change->after.over_mean()},
          {"hang_step", change->hang ? Json(*change->hang) : Json()},
          {"left_out_steps", list_text(change->spikes)}};
}

void add_answer(const Report& report, Json& json) {
  json["wall_ns"] = std::round(report.series.wall_ns);
  constexpr std::array kSources = {"clock", "sums", "supposed"};
  json["wall_source"] = kSources.at(static_cast<size_t>(report.series.source));
  json["parts"] = array_of(report.parts, [&](const Part& part) {
    return Json{
        {"first_step", part.steps.first},      {"steps", part.steps.count},
        {"wall_ns", std::round(part.wall_ns)}, {"region", region_name(report.trace, part.column)},
        {"horizon_steps", part.horizon_steps}, {"phases", part.phases}};
  });
  const std::optional<Decision> decision = decide(report);
  json["decision"] = decision ? to_json(report, *decision) : Json();
  json["headline"] = headline(report);
  json["account"] = array_of(parts_of(report), [](const AccountPart& part) {
    return Json{{"part", part.name},
                {"label", part.label},
                {"estimate", part.is_estimate},
                {"ns", std::round(part.ns)},
                {"least_ns", std::round(part.least_ns)},
                {"most_ns", std::round(part.most_ns)}};
  });
  json["findings"] =
      array_of(report.findings, [&](const Finding& of) { return finding_json(report, of); });
  json["unexplained_ns"] = std::round(report.leftover.ns);
  json["remedies"] = remedies_json(report);
  json["notes"] = flattened<std::string>({notes(report), caveats(report)});
  json["unseen"] = mapped(find_unseen(report), &Unseen::name);
  json["groups"] = array_of(report.groups, [](const GroupLoad& of) {
    return with_load({{"name", valid_utf8(of.name)},
                      {"ranks", query::describe_ranks(query::ranges_of(of.ranks))}},
                     of.work);
  });
  json["deaths"] = query::describe_deaths(report.trace);
  json["whereabouts"] = query::describe_whereabouts(report.trace.whereabouts());
}

void add_tables(const Report& report, Json& json) {
  const query::Trace& trace = report.trace;
  json["regions"] = array_of(report.columns, [&](size_t column) {
    Json region = with_load(
        {{"name", region_name(trace, column)},
         {"working_ranks", report.working_ranks[column]},
         {"working_groups", report.working_groups[column]},
         {"working_share", report.working_shares[column]},
         {"sampling_error_ns", trace.regions()[column].sampling_error_ns},
         {"may_lie_inside", may_lie_inside(trace, column, report.loads[column].imbalance_ns())},
         {"in_part", trace.may_have_folded(column, report.series.steps)}},
        report.loads[column]);
    region["mean_ns"] = std::round(report.series.regions[column].mean_ns);
    region["working_shares"] = array_of(report.shares_by_stretch[column], [](const ShareFrom& of) {
      return Json{{"first_step", of.first_step}, {"share", of.share}};
    });
    return region;
  });
  json["tree"] = array_of(region_tree(trace, report.series), [&](const Branch& of) {
    return Json{{"name", region_name(trace, of.column)},
                {"parent", region_name(trace, trace.parent_of(of.column))},
                {"kind", query::kind_name(trace.regions()[of.column])},
                {"mean_ns", std::round(report.series.regions[of.column].mean_ns)},
                {"inclusive_ns", std::round(of.inclusive_ns)}};
  });
  json["change"] = change_json(report.change);
  json["processes_exact"] =
      !report.group && !has_decoded_totals(trace, report.series) && !report.series.is_unlisted();
  json["process_count"] = report.ranks.size();
  json["processes"] = array_of(
      report.ranks, [&](const Culprit& of) { return process_json(report, of); }, kJsonRows);
  json["host_count"] = report.hosts.size();
  json["hosts"] = array_of(
      report.hosts,
      [&](const Culprit& of) {
        return with_blame({{"host", valid_utf8(trace.hosts().names[of.id])}}, of);
      },
      kJsonRows);
  json["episode_count"] = report.stragglers.episode_count();
  json["episode_limits"] = describe_limits(report.stragglers);
  json["episodes"] = array_of(
      report.stragglers.episodes,
      [&](const Episode& of) { return Json::parse(to_json_line(trace, of)); }, kJsonRows);
}

void add_coverage(const Report& report, Json& json) {
  const query::Trace& trace = report.trace;
  json["unread_steps"] = report.series.unread_steps;
  json["decoded_windows"] = report.decoded_moments;
  json["gaps"] =
      array_of(filtered(trace.windows(report.series.steps), std::not_fn(&query::Window::saved)),
               [&](const query::Window& of) { return query::describe_window(trace, of); });
  json["unreadable"] = array_of(report.series.unreadable, [](const Unreadable& part) {
    return Json{{"first_step", part.steps.first}, {"steps", part.steps.count}};
  });
  json["damage"] = array_of(list_damage(trace, report.series.unreadable), valid_utf8);
  json["unbalanced_calls"] = report.unbalanced_calls;
  json["budget"] = budget_json(trace);
}

}  // namespace

Json to_json(const Report& report) {
  const query::Trace& trace = report.trace;
  const Series& series = report.series;
  Json json = with_load({{"run", valid_utf8(trace.header().run())},
                         {"state", trace.state()},
                         {"ranks", report.rank_count},
                         {"first_step", series.steps.first},
                         {"steps", series.steps.count},
                         {"saved_steps", series.saved_steps},
                         {"gap_steps", report.gap_steps()}},
                        series.work);
  json["core_hours_lost"] = report.core_hours_lost();
  add_answer(report, json);
  add_tables(report, json);
  add_coverage(report, json);
  json["alerts"] = query::describe_alerts(trace.alerts());
  return json;
}

}  // namespace laggard::analysis
