// The table, notes and JSON of `laggard stragglers`.
#include <fmt/format.h>

#include <set>
#include <tuple>

#include "analysis/stalls/stragglers.h"
#include "analysis/wording/figures.h"
#include "analysis/wording/places.h"
#include "query/describe.h"

namespace laggard::analysis {

bool is_ongoing(const query::Trace& trace, const Episode& episode) {
  return episode.steps.end() == trace.block(trace.block_count() - 1).steps().end();
}

bool may_be_tracer(const query::Trace& trace, const Episode& episode) {
  return trace.has_clock() &&
         episode.excess_ns() <= trace.block(trace.blocks(episode.steps).first).tracer_burst_ns;
}

namespace {

std::string hosts_text(const query::Hosts& hosts, const Episode& episode) {
  std::set<uint32_t> places;
  for (const uint32_t rank : episode.ranks) places.insert(hosts.of_rank[rank]);
  return places.size() > 1 ? count_text(places.size(), "host")
                           : printable(hosts.name_of(episode.rank));
}

std::string region_text(const query::Trace& trace, const Episode& episode) {
  std::string text = place_of(trace, episode.column, episode.excess_ns());
  if (episode.elsewhere_ns > 0) text += " and others";
  if (episode.period != 0) text += fmt::format(" (every {} steps)", episode.period);
  if (is_ongoing(trace, episode)) text += " (to the end)";
  if (may_be_tracer(trace, episode)) text += " (tracer?)";
  return text;
}

}  // namespace

Table episode_table(const query::Trace& trace, std::span<const Episode> episodes, size_t most,
                    const query::RankGrid& grid) {
  Table table;
  const auto add_head = [&](const char* head, char side) {
    table.heads.emplace_back(head);
    table.sides += side;
  };
  const bool hosts = !trace.hosts().names.empty();
  add_head("Steps", '>');
  if (trace.has_clock()) add_head("At", '>');
  add_head("Ranks", '>');
  if (!grid.sides.empty()) add_head("Place", '<');
  if (hosts) add_head("Host", '<');
  add_head("Region", '<');
  for (const char* head : {"Took", "Usually", "Excess"}) add_head(head, '>');

  std::set<std::tuple<size_t, uint32_t, uint64_t>> series;
  for (const Episode& episode : episodes) {
    if (table.rows.size() == most) break;
    if (episode.period != 0 &&
        !series.emplace(episode.column, episode.ranks[0], episode.period).second)
      continue;
    if (trace.block(trace.blocks(episode.steps).first).cut() == query::Cut::kClock)
      table.heads[0] = "Ticks";
    std::vector<std::string>& row = table.rows.emplace_back(1, to_text(episode.steps));
    if (trace.has_clock())
      row.push_back(elapsed_text(trace.time_of(episode.steps.first).begin_ns()));
    row.push_back(ranks_text(episode.rank_span(), 2));
    if (!grid.sides.empty()) row.push_back(grid.describe(episode.rank_span()));
    if (hosts) row.push_back(hosts_text(trace.hosts(), episode));
    row.insert(row.end(), {region_text(trace, episode),
                           fmt::format("{}{}", episode.exact ? "" : "~", duration_text(episode.ns)),
                           duration_text(episode.usual_ns), duration_text(episode.excess_ns())});
  }
  return table;
}

std::string describe_periodic(const Stragglers& found) {
  return fmt::format("Left out as periodic output: {}. --periodic lists them.",
                     count_text(found.periodic_count(), "episode"));
}

std::vector<std::string> describe_limits(const Stragglers& found) {
  std::vector<std::string> sentences;
  if (found.blind_steps > 0) {
    sentences.push_back(
        fmt::format("In {} only the very worst stalls can be found, because the budget made whole "
                    "blocks into single windows.",
                    count_text(found.blind_steps, "step")));
  }
  if (found.summed_steps > 0) {
    sentences.push_back(
        fmt::format("In {} the budget summed the work into windows, so all but the worst stalls "
                    "may be missing.",
                    count_text(found.summed_steps, "step")));
  }
  if (found.ticks > 0) {
    sentences.push_back(
        fmt::format("In {} of the clock, a stall cannot be found unless it is as long as two.",
                    count_text(found.ticks, "tick")));
  }
  if (found.overfull_steps > 0) {
    sentences.push_back(fmt::format(
        "In {} there were more stalls than the trace keeps exactly, so mild ones, or some ranks of "
        "a large one, may be missing.",
        count_text(found.overfull_steps, "step")));
  }
  if (found.load_steps > 0) {
    sentences.push_back(fmt::format(
        "In {} some rises were left out as load that moves, since other processes had the like at "
        "about that time. So are long stalls that are too frequent to leave a pause. `laggard "
        "report` "
        "has what they cost.",
        count_text(found.load_steps, "step")));
  }
  if (found.unsearched_steps > 0) {
    sentences.push_back(fmt::format(
        "In {} only the stalls that were found while recording are listed. --thorough, or a "
        "selection of fewer steps, searches all values.",
        count_text(found.unsearched_steps, "step")));
  }
  return sentences;
}

// Written by hand, because a long run has hundreds of thousands and a JSON tree for each is slow.
std::string to_json_line(const query::Trace& trace, const Episode& episode) {
  const query::StepTime& time = trace.time_of(episode.steps.first);
  return fmt::format(
      R"({{"first_step":{},"steps":{},"ranks":[{}],"region":{},"excess_ns":{},"worst_rank":{},"ns":{},)"
      R"("exact":{},"usual_ns":{},"elsewhere_ns":{},"all_ranks_excess_ns":{},"host":{},"label":{},)"
      R"("end_unix_ms":{}{}{}{}}})"
      "\n",
      episode.steps.first, episode.steps.count, fmt::join(episode.ranks, ","),
      query::json_string(trace.regions()[episode.column].name), episode.excess_ns(), episode.rank,
      episode.ns, episode.exact, episode.usual_ns, episode.elsewhere_ns,
      episode.all_ranks_excess_ns, query::json_string(trace.hosts().name_of(episode.rank)),
      time.label, time.end_unix_ms,
      episode.period != 0 ? fmt::format(R"(,"period":{})", episode.period) : "",
      is_ongoing(trace, episode) ? R"(,"ongoing":true)" : "",
      may_be_tracer(trace, episode) ? R"(,"may_be_tracer":true)" : "");
}

}  // namespace laggard::analysis
