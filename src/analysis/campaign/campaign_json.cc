// A campaign as one JSON object, with a report's fields. docs/spec/json-output.md describes it.
#include <algorithm>
#include <cmath>
#include <set>

#include "analysis/campaign/campaign.h"
#include "model/sequences.h"
#include "model/text.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;

// Null if any of them is.
Json total(const std::vector<const Json*>& objects, const char* field) {
  double all = 0;
  for (const Json* object : objects) {
    if (object->at(field).is_null()) return {};
    all += object->at(field).get<double>();
  }
  return objects[0]->at(field).is_number_integer() ? Json(std::llround(all)) : Json(all);
}

void sort_by(const char* field, Json& rows) {
  std::ranges::stable_sort(rows.get_ref<Json::array_t&>(), std::greater{},
                           [&](const Json& of) { return of.at(field).get<double>(); });
}

void set_load(const Load& load, Json& json) {
  json["imbalance_ns"] = std::round(load.imbalance_ns());
  json["load_balance"] = load.balance();
  json["percent_imbalance"] = 100 * load.over_mean();
}

Json follows_json(Follows follows) {
  if (follows == Follows::kUnknown) return {};
  return follows == Follows::kHost ? "host" : follows == Follows::kRanks ? "ranks" : "both";
}

// A job's pieces of one cause lie in the same steps.
uint64_t touched_steps(const Recurrence& cause) {
  std::vector<uint64_t> by_job(cause.sightings.back().job + 1);
  for (const Sighting& of : cause.sightings)
    by_job[of.job] = std::max(by_job[of.job], of.finding.touched_steps);
  return sum_of(by_job, std::identity());
}

// What cannot be added up is that of the costliest job.
Json finding_json(const Campaign& campaign, const Recurrence& cause) {
  const auto own = [&](const Sighting& of) {
    return &campaign.jobs[of.job].report.at("findings").at(of.place);
  };
  const Sighting& worst = cause.costliest();
  const uint64_t first_step = campaign.jobs[worst.job].first_step;
  Json json = *own(worst);
  for (const char* field : {"lost_ns", "least_ns", "most_ns", "dealt_out_ns", "alone_ns"})
    json[field] = total(mapped(cause.sightings, own), field);
  // What pieces save by themselves says nothing of what they save together.
  if (cause.jobs().size() < cause.sightings.size()) json["alone_ns"] = nullptr;
  if (const std::optional<Claim>& claim = worst.finding.claim) {
    const auto shifted = [&](StepRange of) {
      return to_text(StepRange{first_step + of.first, of.count});
    };
    json["claim"]["steps"] = fmt::format("{}", fmt::join(mapped(claim->steps, shifted), ","));
  }
  for (Json& stop : json["path"])
    stop["first_step"] = first_step + stop["first_step"].get<uint64_t>();
  std::set<uint32_t> ranks;
  Json jobs;
  for (const Sighting& sighting : cause.sightings) {
    const Finding& finding = sighting.finding;
    ranks.insert(finding.ranks.begin(), finding.ranks.end());
    if (own(sighting)->at("host") != json["host"]) json["host"] = nullptr;
    jobs.push_back({{"job", campaign.jobs[sighting.job].number},
                    {"first_step", finding.steps.first},
                    {"steps", finding.steps.count},
                    {"ranks", finding.ranks},
                    {"hosts", mapped(sighting.hosts, valid_utf8)},
                    {"lost_ns", std::round(finding.lost_ns)}});
    if (sighting.region != worst.region) json["region"] = nullptr;
  }
  if (cause.follows == Follows::kRanks && worst.finding.kind == Finding::Kind::kSlowHost)
    json["kind"] = "overloaded";
  if (const std::optional<bool> is_slower = cause.is_slower())
    json["nature"] = *is_slower ? "slower" : "more_work";
  json.update({{"title", title_of(cause)},
               {"first_step", cause.steps().first},
               {"steps", cause.steps().count},
               {"touched_steps", touched_steps(cause)},
               {"when", when_text(campaign, cause)},
               {"ranks", ranks},
               {"brief", describe(campaign, cause)},
               {"text", describe(campaign, cause)},
               {"follows", follows_json(cause.follows)},
               {"jobs", jobs}});
  return json;
}

// The jobs' lists of that name one after another, with the campaign's steps.
Json joined_rows(const Campaign& campaign, const char* list) {
  Json rows = Json::array();
  for (const Job& job : campaign.jobs) {
    for (Json row : job.report.at(list)) {
      row["first_step"] = job.first_step + row["first_step"].get<uint64_t>();
      row["job"] = job.number;
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

Json job_json(const Job& job) {
  return {{"job", job.number},
          {"trace", valid_utf8(job.subject->name)},
          {"first_step", job.first_step},
          {"steps", job.subject->trace.steps()},
          {"pause_ns", job.pause_ns ? Json(std::round(*job.pause_ns)) : Json()},
          {"left_out_ns", std::round(job.left_out_ns)},
          {"set_up_ns", std::round(job.set_up_ns)},
          {"redone_steps", job.redone_steps},
          {"redone_ns", std::round(job.redone_ns)},
          {"report", job.report}};
}

void add_tables(const Campaign& campaign, Json& json) {
  json["regions"] = summed_rows(campaign, "regions", "name", {"max_ns", "mean_ns", "imbalance_ns"});
  for (Json& region : json["regions"]) {
    const double max_ns = region["max_ns"];
    set_load({max_ns, max_ns - region["imbalance_ns"].get<double>()}, region);
  }
  sort_by("imbalance_ns", json["regions"]);
  json["hosts"] =
      summed_rows(campaign, "hosts", "host", {"slowest_steps", "listed_steps", "lost_ns"});
  sort_by("lost_ns", json["hosts"]);
  for (const char* list : {"parts", "episodes", "gaps", "unreadable"})
    json[list] = joined_rows(campaign, list);
  sort_by("excess_ns", json["episodes"]);
  json["damage"] = Json::array();
  for (const Job& job : campaign.jobs) {
    for (const Json& flaw : job.report.at("damage"))
      json["damage"].push_back(fmt::format("job {}: {}", job.number, flaw.get<std::string>()));
  }
}

void add_restarts_and_hosts(const Campaign& campaign, Json& json) {
  const std::optional<double> pause_ns = campaign.pause_ns();
  const bool knows = campaign.knows_redone_steps;
  json["pause_ns"] = pause_ns ? Json(std::round(*pause_ns)) : Json();
  json["set_up_ns"] = std::round(sum_of(campaign.jobs, &Job::set_up_ns));
  json["redone_steps"] = knows ? Json(sum_of(campaign.jobs, &Job::redone_steps)) : Json();
  json["redone_ns"] = knows ? Json(std::round(sum_of(campaign.jobs, &Job::redone_ns))) : Json();
  json["slow_hosts"] = mapped(campaign.slow_hosts, [&](const SlowHost& host) {
    return Json{
        {"host", valid_utf8(host.name)},
        {"slow_in", mapped(host.slow_in, [&](size_t of) { return campaign.jobs[of].number; })},
        {"ran_in", host.ran_in},
        {"lost_ns", std::round(host.lost_ns)},
        {"proven", host.is_proven}};
  });
  json["exclude"] = campaign.excluded();
}

}  // namespace

Json summed_rows(const Campaign& campaign, const char* list, const char* key,
                 std::initializer_list<const char*> figures) {
  nlohmann::ordered_map<std::string, std::vector<const Json*>> alike;
  for (const Job& job : campaign.jobs) {
    for (const Json& row : job.report.at(list))
      alike[row.at(key).get<std::string>()].push_back(&row);
  }
  return mapped(alike, [&](const auto& rows) {
    Json sum = {{key, rows.first}};
    if (rows.second[0]->contains("label")) {
      // The words and the doubt of a part are those of the job that has most of it.
      const Json& most = **std::ranges::max_element(
          rows.second, {}, [](const Json* of) { return of->at("ns").get<double>(); });
      sum.update({{"label", most.at("label")}, {"estimate", most.at("estimate")}});
    }
    for (const char* figure : figures) sum[figure] = total(rows.second, figure);
    return sum;
  });
}

Json to_json(const Campaign& campaign) {
  const auto reports = mapped(campaign.jobs, [](const Job& of) { return &of.report; });
  const Load work = sum_of(campaign.jobs, &Job::work);
  Json json = {
      {"run", reports.front()->at("run")},
      {"state", reports.back()->at("state")},
      {"ranks", std::ranges::max(mapped(
                    reports, [](const Json* of) { return of->at("ranks").get<uint32_t>(); }))},
      {"first_step", campaign.steps().first},
      {"steps", campaign.steps().count},
      {"max_ns", std::round(work.max_ns)},
      {"mean_ns", std::round(work.mean_ns)}};
  set_load(work, json);
  for (const char* field : {"saved_steps", "gap_steps", "core_hours_lost", "wall_ns",
                            "unexplained_ns", "episode_count", "unbalanced_calls"})
    json[field] = total(reports, field);
  json["headline"] = headline(campaign);
  json["account"] = summed_rows(campaign, "account", "part", {"ns", "least_ns", "most_ns"});
  json["findings"] =
      mapped(campaign.causes, [&](const Recurrence& of) { return finding_json(campaign, of); });
  json["notes"] = notes(campaign);
  add_tables(campaign, json);
  add_restarts_and_hosts(campaign, json);
  json["jobs"] = mapped(campaign.jobs, job_json);
  return json;
}

}  // namespace laggard::analysis
