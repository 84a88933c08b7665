#include "analysis/report/audit.h"

#include <algorithm>
#include <numeric>

#include "analysis/causes/causes.h"
#include "analysis/costs/cost_model.h"
#include "analysis/patterns/structure.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// A path's ranks lie at least this share as far over the mean as the heaviest ones do.
constexpr double kLeastOfHeaviest = 0.6;
// A large rise is at least this share of those at the second one's quantile.
constexpr double kLeastRise = 0.3;
constexpr double kLargestRises = 0.99;
// A rhythm shows in this share of its steps.
constexpr double kLeastOnBeat = 0.75;

struct Auditor {
  const query::Trace& trace;
  const Series& series;
  const Sample& sample;

  std::vector<size_t> planes_in(StepRange steps) const {
    return filtered(indexes(sample.planes()), [&](size_t of) {
      return series.moments[sample.moment_of(of)].steps.overlaps(steps);
    });
  }

  // "Throughout" needs each quarter to show the named ranks ahead. A claim has measured that.
  void check_steadiness(std::span<const uint32_t> peers, Finding& finding) const {
    if (finding.kind != Kind::kStalls || finding.claim || finding.ranks.empty()) return;
    const std::vector<size_t> planes = planes_in(finding.steps);
    const std::vector<size_t> columns = columns_in(trace, finding.column);
    const auto excess_ns = query::parallel_map(planes.size(), [&](size_t i) {
      return mean(sample.totals(planes[i], columns, finding.ranks)) -
             mean(sample.totals(planes[i], columns, peers));
    });
    // And "every 2 steps" needs them ahead in most of those. Some may stall in one, and others in
    // the next.
    if (finding.shape == Shape::kPeriodic && finding.steps_a_period() == 1 && !series.in_ticks() &&
        sample.whole() && !series.is_unlisted()) {
      std::array<std::vector<double>, 2> by_beat;
      for (const size_t i : indexes(planes.size()))
        by_beat[i % finding.period == 0].push_back(excess_ns[i]);
      const double usual_ns = median(by_beat[0]);
      if (quantile(by_beat[1], 1 - kLeastOnBeat) - usual_ns <
          kYardstickQuantile * (mean(by_beat[1]) - usual_ns))
        std::tie(finding.shape, finding.period) = std::pair(Shape::kScattered, 0);
    }
    const size_t quarter = planes.size() / 4;
    for (size_t i = 0; i < 4 && quarter > 0 && finding.touched_steps == finding.steps.count; ++i)
      finding.steady &=
          mean(std::span(excess_ns).subspan(i * quarter, quarter)) >= kBorneOut * mean(excess_ns);
  }

  // "For 3 steps in every 20" needs the exact longest times to be higher in just those steps.
  void check_rhythm(Finding& finding) const {
    if (finding.kind != Kind::kStalls || finding.claim || finding.shape != Shape::kPeriodic ||
        finding.steps_a_period() == 1 || series.is_unlisted())
      return;
    std::array<std::vector<double>, 2> longest_ns;  // By whether it is said to be touched.
    for (const size_t i : indexes(series.moment_from(finding.steps.first),
                                  series.moment_from(finding.steps.end()))) {
      const uint64_t place = (series.moments[i].steps.first - finding.steps.first) % finding.period;
      longest_ns[place < finding.steps_a_period()].push_back(
          series.load_of(i, finding.column).max_ns);
    }
    if (median(longest_ns[1]) - median(longest_ns[0]) < kBorneOut * finding.excess_ns)
      std::tie(finding.shape, finding.period) = std::pair(Shape::kScattered, 0);
  }

  // "Each does so about every 20 steps" was found with the other causes taken away. It is said only
  // if the large rises of the untouched values keep to that distance too.
  void check_recurrence(std::span<const uint32_t> peers, Finding& finding) const {
    if (finding.kind != Kind::kStalls || finding.claim || finding.period == 0 ||
        finding.shape == Shape::kPeriodic)
      return;
    const std::vector<size_t> planes = planes_in(finding.steps);
    const std::vector<size_t> columns = columns_in(trace, finding.column);
    const auto leads_ns = query::parallel_map(planes.size(), [&](size_t i) {
      const std::vector<float> line = sample.totals(planes[i], columns, peers);
      return mapped(
          line, [usual_ns = static_cast<float>(median(line))](float ns) { return ns - usual_ns; });
    });
    const auto tops_ns = mapped(leads_ns, [](const auto& of) { return largest(of); });
    const double least_ns =
        kLeastRise * std::midpoint<double>(quantile(tops_ns, kLargestRises), largest(tops_ns));
    const auto distances = flattened(query::parallel_map(peers.size(), [&](size_t place) {
      const auto own_ns = mapped(leads_ns, [&](const auto& of) { return of[place]; });
      const double level_ns = median(own_ns) + least_ns;
      auto rises = mapped(
          filtered(indexes(1, planes.size()),
                   [&](size_t i) { return own_ns[i] > level_ns && own_ns[i - 1] <= level_ns; }),
          [&](size_t i) { return 1.0 * series.moments[sample.moment_of(planes[i])].steps.first; });
      std::adjacent_difference(rises.begin(), rises.end(), rises.begin());
      if (!rises.empty()) rises.erase(rises.begin());
      return rises;
    }));
    const auto keeps_to_it = [&](double of) {
      return std::abs(of / finding.period - 1) < kLeastRise;
    };
    finding.beneath =
        filtered(distances, keeps_to_it).size() <= kLeastOfHeaviest * distances.size();
  }

  // Windows that are wider than a quarter of its steps cannot show that each quarter has it.
  void check_resolution(Finding& finding) const {
    if (finding.claim && !finding.ranks.empty() && finding.shape == Shape::kAlways &&
        !series.in_ticks() && has_widened_windows(trace, finding.steps) &&
        trace.windows(finding.steps).size() < 4)
      finding.shape = Shape::kSpell, finding.steady = false;
  }

  // Named ranks must lose time in a further region also over all of the finding's steps, in which
  // the others may stall there.
  void check_other_regions(std::span<const uint32_t> peers, Finding& finding) const {
    if (finding.ranks.empty() || !finding.column || finding.other_columns.empty() ||
        (finding.claim && finding.touched_steps < finding.steps.count))
      return;
    const std::vector<size_t> planes = planes_in(finding.steps);
    const auto others = finding.beside_unnamed
                            ? finding.claim.value().peers
                            : filtered(peers, [&](uint32_t of) { return !finding.names(of); });
    std::erase_if(finding.other_columns, [&](size_t column) {
      const auto total_ns = [&](std::span<const uint32_t> ranks) {
        return sum_of(planes, [&](size_t of) {
          return sample.weight(of) * mean(sample.totals(of, {&column, 1}, ranks));
        });
      };
      return !others.empty() &&
             total_ns(finding.ranks) <= (1 + kLeastSaving / 4) * total_ns(others);
    });
  }

  // The other group does not run a slow group's regions, so "most of all" is its largest.
  void check_group(Finding& finding) const {
    if (finding.kind != Kind::kSlowGroup || !finding.column) return;
    const std::vector<size_t> planes = planes_in(finding.steps);
    const auto lead_ns = [&](size_t column) {
      const auto total_ns = [&](std::span<const uint32_t> ranks) {
        return sum_of(planes, [&, few = thinned(ranks, kFewRanks),
                               columns = columns_in(trace, column)](size_t of) {
          return sample.weight(of) * mean(sample.totals(of, columns, few));
        });
      };
      return total_ns(finding.ranks) - total_ns(finding.claim.value().peers);
    };
    const auto rivals = filtered(
        work_columns(trace), [&](size_t of) { return !lies_within(trace, *finding.column, of); });
    const double own_ns = lead_ns(*finding.column);
    if (std::ranges::any_of(rivals,
                            [&](size_t of) { return own_ns < kLeastOfHeaviest * lead_ns(of); }))
      finding.column.reset();
  }

  // A stop was found in one step, but stands for all of its window.
  void check_path(std::span<const uint32_t> peers, Finding& finding) const {
    if (series.in_ticks()) return;
    const std::vector<size_t> columns = columns_in(trace, finding.column);
    std::erase_if(finding.path, [&](const Claim& stop) {
      const std::vector<size_t> planes = planes_in(stop.steps[0]);
      if (planes.size() < 2) return false;
      std::vector<float> all = sample.totals(planes[0], columns, peers, planes.size());
      std::ranges::sort(all, std::greater{});
      return mean(sample.totals(planes[0], columns, stop.ranks, planes.size())) - mean(all) <
             kLeastOfHeaviest * (mean(first_of(all, stop.ranks.size())) - mean(all));
    });
  }
};

// The ranks that do the same job as the finding's.
std::vector<uint32_t> peers_of(const Report& report, const Finding& finding) {
  const std::vector<uint32_t>& own = finding.path.empty() ? finding.ranks : finding.path[0].ranks;
  for (const GroupLoad& group : report.groups) {
    if (!own.empty() && std::ranges::includes(group.ranks, own)) return group.ranks;
  }
  if (own.empty() && finding.column && report.working_groups[*finding.column].size() == 1 &&
      !report.groups.empty())
    return report.groups[report.working_groups[*finding.column][0]].ranks;
  return report.group ? rank_list(report.trace.groups()[*report.group].ranks)
                      : all_but({}, report.trace.ranks());
}

// More units at the same cost cannot take far more than that many times as long. The claim is
// against the peers' mean and the count against their middle, which idle peers set apart.
void check_count(Finding& finding) {
  if (!finding.claim || !finding.reason) return;
  const Reason& reason = *finding.reason;
  if (reason.is_slower || reason.added_ns > 0 || reason.unit_ns == 0 || reason.times == 0) return;
  if (finding.claim->ns >
      std::max(kEvenRatio * reason.times, 2 * reason.times - 1) * finding.claim->peers_ns)
    finding.reason = Reason{};
}

// What most of a group takes is its usual transfer, and the few others may have less to exchange.
void check_link(const query::Trace& trace, size_t peers, Finding& finding) {
  if (finding.kind == Kind::kSlowCommunication && finding.claim)
    finding.is_doubtful |=
        2 * finding.ranks.size() + (on_whole_hosts(trace, finding.ranks) != finding.ranks) > peers;
}

// What a finding says of those above and below it.
void check_neighbours(std::span<Finding> findings, size_t place, bool is_widened) {
  Finding& finding = findings[place];
  finding.masked &= std::ranges::any_of(findings.subspan(place + 1),
                                        [](const Finding& of) { return of.saving().most_ns > 0; });
  // Widened windows leave a part of another finding's load behind, in that one's region.
  const auto has_it = [&](Where region) {
    return region && std::ranges::any_of(findings.first(place),
                                         [&](const Finding& of) { return of.column == region; });
  };
  if (finding.kind >= Kind::kLingering && is_widened &&
      (has_it(finding.column) || has_it(finding.top_column)))
    finding.column = finding.top_column = std::nullopt;
  // Work that runs in turn takes as long whoever does it.
  const auto runs_it_in_turn = [&](const Finding& of) {
    return of.kind == Kind::kTurns && of.column && of.column == finding.column;
  };
  if (finding.alone && finding.is_dealt_out() &&
      std::ranges::any_of(findings.first(place), runs_it_in_turn))
    finding.alone = Saving{};
}

}  // namespace

void audit(const Sample& sample, Report& report) {
  const Auditor auditor = {report.trace, report.series, sample};
  for (size_t place = 0; Finding & finding : report.findings) {
    const std::vector<uint32_t> peers = peers_of(report, finding);
    auditor.check_rhythm(finding);
    auditor.check_steadiness(peers, finding);
    auditor.check_recurrence(peers, finding);
    auditor.check_resolution(finding);
    auditor.check_other_regions(peers, finding);
    check_link(report.trace, peers.size(), finding);
    auditor.check_group(finding);
    auditor.check_path(peers, finding);
    check_count(finding);
    check_neighbours(report.findings, place++,
                     has_widened_windows(report.trace, report.series.steps));
  }
}

}  // namespace laggard::analysis
