#include "analysis/campaign/episodes.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <set>
#include <tuple>

#include "analysis/sums/run_sums.h"
#include "model/sequences.h"
#include "model/text.h"
#include "query/campaign.h"

namespace laggard::analysis {
namespace {

// Adds the one row of `own` under the same heads. A trace without a clock or hosts lacks some.
void add_row(const Table& own, Table& table) {
  table.rows.emplace_back(table.heads.size());
  ptrdiff_t next = 0;
  for (const size_t i : indexes(own.heads.size())) {
    if (std::ranges::count(table.heads, own.heads[i]) == 0) {
      table.heads.insert(table.heads.begin() + next, own.heads[i]);
      table.sides.insert(table.sides.begin() + next, own.sides[i]);
      for (auto& row : table.rows) row.emplace(row.begin() + next);
    }
    next = std::ranges::find(table.heads, own.heads[i]) - table.heads.begin();
    table.rows.back()[next++] = own.rows[0][i];
  }
}

}  // namespace

EpisodeList::EpisodeList(std::span<const query::Subject> jobs, bool thorough, bool periodic,
                         size_t wanted)
    : jobs_(jobs), first_steps_(query::first_steps(jobs)), found_(jobs.size()) {
  for (const size_t job : indexes(jobs.size())) {
    if (jobs[job].selection.steps.count == 0) continue;
    found_[job] = thorough ? find_stragglers(jobs[job].trace, jobs[job].selection, INFINITY)
                           : find_worst_stalls(jobs[job].trace, jobs[job].selection, wanted);
    count_ += periodic ? found_[job].periodic_count() : found_[job].episode_count();
    for (const Episode& episode : periodic ? found_[job].periodic : found_[job].episodes)
      worst_first_.emplace_back(job, &episode);
  }
  if (jobs.size() > 1)
    std::ranges::stable_sort(worst_first_, std::greater{},
                             [](auto& of) { return of.second->excess_ns(); });
}

std::string EpisodeList::json_line(size_t place) const {
  const auto [job, episode] = worst_first_[place];
  std::string line = to_json_line(jobs_[job].trace, *episode);
  if (jobs_.size() == 1) return line;
  auto json = nlohmann::ordered_json::parse(line);
  json["first_step"] = first_steps_[job] + episode->steps.first;
  json["job"] = job + 1;
  return json.dump(-1, ' ', /*ensure_ascii=*/true) + '\n';
}

Table EpisodeList::table(size_t most_rows) const {
  if (size() == 0) return {};
  if (jobs_.size() == 1)
    return episode_table(jobs_[0].trace, {worst_first_[0].second, size()}, most_rows,
                         jobs_[0].selection.grid);
  Table table;
  std::set<std::tuple<size_t, size_t, uint32_t, uint64_t>> series;
  for (const auto& [job, episode] : worst_first_) {
    if (table.rows.size() == most_rows) break;
    if (episode->period != 0 &&
        !series.emplace(job, episode->column, episode->ranks[0], episode->period).second)
      continue;
    Table own = episode_table(jobs_[job].trace, {episode, 1}, 1, jobs_[job].selection.grid);
    own.heads[0] = "Steps";
    own.rows[0][0] =
        to_text(StepRange{first_steps_[job] + episode->steps.first, episode->steps.count});
    own.heads.insert(own.heads.begin() + 1, "Job");
    own.sides.insert(1, 1, '>');
    own.rows[0].insert(own.rows[0].begin() + 1, std::to_string(job + 1));
    add_row(own, table);
  }
  return table;
}

}  // namespace laggard::analysis
