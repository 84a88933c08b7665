// The cost model for a partitioner. docs/counts.md describes its fields.
#include <nlohmann/json.hpp>

#include "analysis/costs/cost_model.h"
#include "analysis/patterns/statistics.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;

Json cost_json(const query::Trace& trace, std::string_view name, const Cost& cost) {
  Json each = Json::object();
  Json unsure = Json::object();
  for (const size_t count : indexes(cost.unit_ns.size())) {
    const std::string key = valid_utf8(trace.counts()[count]);
    const bool is_unknown = cost.unit_ns[count] == 0 && cost.unsure_ns[count] > cost.miss_ns;
    each[key] = is_unknown ? Json() : Json(cost.unit_ns[count]);
    unsure[key] = std::round(cost.unsure_ns[count]);
  }
  return {{"name", valid_utf8(name)},
          {"fixed_ns", std::round(cost.fixed_ns)},
          {"unit_ns", each},
          {"unsure_ns", unsure},
          {"miss_ns", std::round(cost.miss_ns)}};
}

// By how much decoding can have moved each rank's time away from what its units cost.
std::vector<double> errors_ns(const CountSample& counts, const Cost& cost,
                              std::span<const size_t> columns, std::span<const uint32_t> ranks) {
  const double time_ns = mean(mapped(counts.planes(), [&](size_t plane) {
    return sum_of(columns,
                  [&](size_t of) { return 1.0 * counts.input.sample.error_ns(plane, of); });
  }));
  std::vector all(ranks.size(), time_ns);
  for (const size_t count : indexes(cost.unit_ns.size())) {
    const std::vector<double> units = counts.errors(count, counts.planes(), ranks);
    for (const size_t i : indexes(all.size())) all[i] += cost.unit_ns[count] * units[i];
  }
  return all;
}

// What the model expects of each rank, over what it took. All ranks would wait for one that got
// more work because it only seemed fast, so that must be more than decoding explains.
std::vector<double> speeds_of(const CountSample& counts, const Cost& cost,
                              std::span<const size_t> columns, std::span<const uint32_t> ranks) {
  if (ranks.empty()) return {};
  const std::vector<double> expected = expected_ns(counts, cost, counts.planes(), ranks);
  const std::vector<double> ns = counts.ns(columns, counts.planes(), ranks);
  const std::vector<double> errors = errors_ns(counts, cost, columns, ranks);
  return mapped(indexes(ns.size()), [&](size_t i) {
    const bool only_seems_fast = ns[i] < expected[i] && expected[i] <= ns[i] + errors[i];
    return ns[i] > 0 && !only_seems_fast ? std::round(1000 * expected[i] / ns[i]) / 1000 : 1;
  });
}

}  // namespace

std::string costs_as_json(const query::Trace& trace, const query::Selection& selection) {
  const auto columns =
      filtered(work_columns(trace), [&](size_t of) { return selection.has_column(of); });
  if (columns.empty()) throw Error("costs are those of work regions, and none is selected");
  Series series =
      read_series(trace, selection.steps_of_peers(trace), [](size_t, const Summary&) {});
  if (series.work.max_ns == 0) throw Error("the selected steps have no work");
  const Sample sample(trace, series, {});
  const std::vector<Peers> groups = find_peers(trace, series, sample, selection.group);
  const CountSample counts({trace, series, sample, groups});
  if (counts.planes().empty()) throw Error("the selected steps have no counts");
  Json all = Json::array();
  for (const Peers& peers : groups) {
    const std::vector<Cost> costs = fit_costs(counts, peers);
    const Cost total = cost_of(costs, columns);
    const auto ranks = filtered(counts.staying(counts.planes(), peers.ranks),
                                [&](uint32_t of) { return selection.has_rank(of); });
    Json group = cost_json(trace, peers.name, total);
    group["regions"] = mapped(
        columns, [&](size_t of) { return cost_json(trace, trace.regions()[of].name, costs[of]); });
    group["ranks"] = ranks;
    group["speeds"] = speeds_of(counts, total, columns, ranks);
    all.push_back(std::move(group));
  }
  return Json{{"groups", all}}.dump() + "\n";
}

}  // namespace laggard::analysis
