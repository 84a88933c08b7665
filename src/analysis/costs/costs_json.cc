// The cost model for a partitioner. docs/counts.md describes its fields.
#include <nlohmann/json.hpp>

#include <map>

#include "analysis/costs/cost_model.h"
#include "analysis/patterns/statistics.h"
#include "model/error.h"
#include "model/text.h"

namespace laggard::analysis {
namespace {

using Json = nlohmann::ordered_json;

// A rank with less than this share of the mean work shows nothing of its speed.
constexpr double kLeastWork = 0.05;
// With a larger share of error, a quotient is only a bound.
constexpr double kMostError = 0.25;
// A region is regular if it runs in this share of the steps.
constexpr double kLeastShareOfSteps = 0.1;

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
                              std::span<const size_t> columns, std::span<const size_t> planes,
                              std::span<const uint32_t> ranks) {
  const double time_ns = mean(mapped(planes, [&](size_t plane) {
    return sum_of(columns,
                  [&](size_t of) { return 1.0 * counts.input.sample.error_ns(plane, of); });
  }));
  std::vector all(ranks.size(), time_ns);
  for (const size_t count : indexes(cost.unit_ns.size())) {
    const std::vector<double> units = counts.errors(count, planes, ranks);
    for (const size_t i : indexes(all.size())) all[i] += cost.unit_ns[count] * units[i];
  }
  return all;
}

// What the model expects of a rank, over what it took. All ranks would wait for one that got more
// work because it only seemed fast, so that must be more than decoding explains.
std::optional<double> speed_of(double expected_ns, double ns, double error_ns) {
  const double least = expected_ns / (ns + error_ns);
  if (error_ns < kMostError * std::min(ns, expected_ns))
    return ns < expected_ns && least <= 1 ? 1 : expected_ns / ns;
  if (expected_ns > error_ns && expected_ns + error_ns < ns) return (expected_ns + error_ns) / ns;
  return ns > error_ns && least > 1 ? std::optional(least) : std::nullopt;
}

// Those that stay after most have left are measured for as long as they count. The very last step
// may be a final output.
std::span<const size_t> counted_planes(const CountSample& counts, const Peers& peers) {
  const std::span all(counts.planes());
  const size_t common = common_planes(counts, peers).size();
  const auto has_units = [&](size_t plane) {
    const std::vector<uint32_t> ranks = counts.staying({&plane, 1}, peers.ranks);
    return sum_of(indexes(counts.counts()), [&](size_t count) {
             return counts.input.trace.counts()[count] == kBytesSent
                        ? 0
                        : sum(counts.units(count, {&plane, 1}, ranks));
           }) > 0;
  };
  size_t end = std::max(common, all.size() - 1);
  while (end > common && !has_units(all[end - 1])) --end;
  return all.first(end);
}

// A region that runs only now and then says nothing of a rank's speed, unless it follows a count
// and runs more often than input and output at the run's ends do.
std::vector<size_t> regular_columns(const Series& series, std::span<const Cost> costs,
                                    const std::vector<size_t>& columns) {
  const auto regular = filtered(columns, [&](size_t column) {
    const auto moments = filtered(boost::irange<uint32_t>(series.moments.size()),
                                  [&](size_t of) { return series.load_of(of, column).max_ns > 0; });
    const bool has_a_count = sum(costs[column].unit_ns) + sum(costs[column].unsure_ns) > 0;
    return moments.size() >= kLeastShareOfSteps * series.moments.size() ||
           (has_a_count && query::ranges_of(moments).size() > 2);
  });
  return regular.empty() ? columns : regular;
}

// Of the peers whose speed shows. Each goes by the planes in which it ran.
std::map<uint32_t, double> speeds_of(const CountSample& counts, const Cost& cost,
                                     std::span<const size_t> columns, const Peers& peers) {
  const std::span all = counted_planes(counts, peers);
  std::map<size_t, std::vector<uint32_t>> by_planes;
  for (const uint32_t rank : peers.ranks) {
    const auto end = std::ranges::partition_point(all, [&](size_t plane) {
      return !counts.staying({&plane, 1}, {&rank, 1}).empty();
    });
    if (end != all.begin()) by_planes[end - all.begin()].push_back(rank);
  }
  const double least_ns = kLeastWork * mean(expected_ns(counts, cost, all, peers.ranks));
  std::map<uint32_t, double> speeds;
  for (const auto& [size, ranks] : by_planes) {
    const std::vector<double> expected = expected_ns(counts, cost, all.first(size), ranks);
    const std::vector<double> ns = counts.ns(columns, all.first(size), ranks);
    const std::vector<double> errors = errors_ns(counts, cost, columns, all.first(size), ranks);
    for (const size_t i : indexes(ranks.size())) {
      if (expected[i] <= least_ns || ns[i] == 0) continue;
      if (const auto speed = speed_of(expected[i], ns[i], errors[i])) speeds[ranks[i]] = *speed;
    }
  }
  return speeds;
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
  if (!series.unreadable.empty()) throw Error("{}", series.unreadable[0].complaint);
  if (!counts.damage().empty()) throw Error("{}", counts.damage());
  if (counts.planes().empty()) throw Error("the selected steps have no counts");
  Json all = Json::array();
  for (const Peers& peers : groups) {
    std::vector<Cost> costs = fit_costs(counts, peers);
    allow_for_balanced_hosts(counts, peers, costs);
    const Cost total = cost_of(costs, columns);
    const auto ranks = filtered(peers.ranks, [&](uint32_t of) { return selection.has_rank(of); });
    Json group = cost_json(trace, peers.name, total);
    group["regions"] = mapped(
        columns, [&](size_t of) { return cost_json(trace, trace.regions()[of].name, costs[of]); });
    group["ranks"] = ranks;
    const std::vector<size_t> regular = regular_columns(series, costs, columns);
    const std::map<uint32_t, double> speeds =
        speeds_of(counts, cost_of(costs, regular), regular, peers);
    group["speeds"] = mapped(ranks, [&](uint32_t of) {
      return speeds.contains(of) ? std::max(std::round(1000 * speeds.at(of)), 1.0) / 1000 : 1;
    });
    group["unmeasured"] = filtered(ranks, [&](uint32_t of) { return !speeds.contains(of); });
    all.push_back(std::move(group));
  }
  return Json{{"groups", all}}.dump() + "\n";
}

}  // namespace laggard::analysis
