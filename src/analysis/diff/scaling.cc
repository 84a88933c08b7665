#include "analysis/diff/scaling.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "analysis/wording/figures.h"

namespace laggard::analysis {
namespace {

// Of the work. A smaller region may shrink at any scaling, as the mean of one rank's output does.
constexpr double kLargeRegion = 0.2;

}  // namespace

Scaling::Scaling(const Comparison& comparison, std::optional<Kind> given) : is_inferred(!given) {
  const size_t large = comparison.runs[1].ranks > comparison.runs[0].ranks ? 1 : 0;
  const RunProfile &few = comparison.runs[1 - large], &many = comparison.runs[large];
  ranks = {few.ranks, many.ranks};
  const double share = 1.0 * few.ranks / many.ranks;
  const double length = comparison.step ? 1.0 * many.steps() / few.steps() : 1;
  // No large region shrinks when the problem grows with the ranks. Total work may not show that,
  // since the regions that do not scale hide it.
  const bool has_shrunk = std::ranges::any_of(comparison.regions, [&](const RegionChange& of) {
    return of.region.kind == RegionKind::kWork && of.step_loads[large] &&
           of.total_ns[1 - large] >= kLargeRegion * few.with_gaps(few.work.mean_ns) &&
           of.total_ns[large] < std::sqrt(share) * length * of.total_ns[1 - large];
  });
  kind =
      given.value_or(has_shrunk || many.with_gaps(many.work.mean_ns) <
                                       std::sqrt(share) * length * few.with_gaps(few.work.mean_ns)
                         ? Kind::kStrong
                         : Kind::kWeak);
  const auto row = [&](const std::string& name, std::array<double, 2> ns, bool is_lone) {
    const double small_ns = length * ns[1 - large];
    return Row{name, small_ns, ns[large], small_ns * (kind == Kind::kStrong ? share : 1), is_lone};
  };
  total = row("", comparison.total.ns, false);
  regions = mapped(comparison.regions, [&](const RegionChange& of) {
    return row(of.region.name, of.total_ns, !of.step_loads[0] || !of.step_loads[1]);
  });
  std::ranges::stable_sort(regions, std::greater{}, &Row::lost_ns);
}

Section to_section(const Scaling& scaling, size_t rows) {
  const auto efficiency = [](const Scaling::Row& of) {
    return of.is_lone || of.large_ns <= 0 ? "-" : percent_text(of.ideal_ns / of.large_ns);
  };
  const std::string few = count_text(scaling.ranks[0]), many = count_text(scaling.ranks[1]);
  Section section = {
      fmt::format("What did not scale from {} to {} processes", few, many),
      {},
      {{"Region", "On " + few, "On " + many, "Ideal", "Lost", "Efficiency"}, "<>>>>>"}};
  for (const Scaling::Row& row : first_of(scaling.regions, rows)) {
    section.table.rows.push_back({printable(row.name), duration_text(row.small_ns),
                                  duration_text(row.large_ns), duration_text(row.ideal_ns),
                                  row.lost_ns() >= 1 ? duration_text(row.lost_ns()) : "-",
                                  efficiency(row)});
  }
  const bool is_strong = scaling.kind == Scaling::Kind::kStrong;
  section.lines.push_back(fmt::format(
      "The whole run's efficiency is {}, if {}.", efficiency(scaling.total),
      is_strong ? "both runs solve the same problem" : "the problem grew with the processes"));
  if (scaling.is_inferred)
    section.lines.back() +=
        fmt::format(" If not, give --scaling {}.", is_strong ? "weak" : "strong");
  return section;
}

nlohmann::ordered_json to_json(const Scaling& scaling) {
  using Json = nlohmann::ordered_json;
  const auto with_figures = [](Json json, const Scaling::Row& of) {
    json["lost_ns"] = of.lost_ns();
    json["efficiency"] = of.is_lone || of.large_ns <= 0 ? Json() : Json(of.ideal_ns / of.large_ns);
    return json;
  };
  Json json = with_figures({{"kind", scaling.kind == Scaling::Kind::kStrong ? "strong" : "weak"}},
                           scaling.total);
  json["regions"] = mapped(scaling.regions, [&](const Scaling::Row& of) {
    return with_figures({{"name", valid_utf8(of.name)}}, of);
  });
  return json;
}

}  // namespace laggard::analysis
