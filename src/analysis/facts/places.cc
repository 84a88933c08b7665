// The facts of where: the regions that have a loss, and the ranks that moving load lies on.
#include <algorithm>

#include "analysis/causes/causes.h"
#include "analysis/facts/facts.h"

namespace laggard::analysis {
namespace {

// The ranks of a path, or the region that has "most of all", have this share of the most that any
// have.
constexpr double kLeastOfMost = 0.6;

// A slow group is compared in all its work, so its region is only where most of that lies.
Where& main_column_of(Finding& finding) {
  return finding.kind == Kind::kSlowGroup ? finding.column : finding.top_column;
}

// Whether a stop's ranks lie about as far over the mean as any do. It gets their figures.
bool measure_stop(const Evidence& evidence, std::span<const uint32_t> peers, Claim& stop) {
  if (evidence.readings.empty()) return false;
  const std::vector<float> totals = evidence.totals_ns();
  const double steps = sum_of(evidence.readings, &Reading::steps);
  std::vector<float> all = gather(totals, peers);
  std::ranges::sort(all, std::greater{});
  stop.ns = mean(gather(totals, stop.ranks)) / steps;
  stop.peers_ns = mean(all) / steps;
  return stop.excess_ns() >
         kLeastOfMost * (mean(first_of(all, stop.ranks.size())) / steps - stop.peers_ns);
}

}  // namespace

std::vector<size_t> rival_columns(const query::Trace& trace, const Finding& finding) {
  const bool of_group = finding.kind == Kind::kSlowGroup;
  std::vector<size_t> columns = finding.other_columns;
  if (of_group ? finding.column : finding.top_column)
    append(columns, columns_in(trace, of_group ? Where() : finding.column));
  std::ranges::sort(columns);
  columns.erase(std::unique(columns.begin(), columns.end()), columns.end());
  return columns;
}

void check_regions(const query::Trace& trace, std::span<const double> loss_ns, Finding& finding) {
  const std::vector<size_t> rivals = rival_columns(trace, finding);
  const auto loss_in = [&](size_t outer) {
    return sum_over(rivals.size(), [&](size_t i) {
      return lies_within(trace, rivals[i], outer) ? loss_ns[i] : 0;
    });
  };
  if (Where& main = main_column_of(finding);
      main && !rivals.empty() && loss_in(*main) < kLeastOfMost * std::ranges::max(loss_ns))
    main.reset();
  if (const Where main = main_column_of(finding); main && !rivals.empty()) {
    const double all_ns = sum_of(loss_ns, [](double of) { return std::max(of, 0.0); });
    finding.top_share = loss_in(*main) / std::max(all_ns, 1.0);
  }
  std::erase_if(finding.other_columns, [&](size_t column) {
    return loss_in(column) <= (finding.claim ? kLargeLoss / 2 * finding.excess_ns : 0);
  });
}

std::vector<double> leads_in(const Evidence& evidence, std::span<const Reading> readings) {
  return mapped(indexes(evidence.details[0].leads_ns.size()), [&](size_t column) {
    return mean_of(readings, [&](const Reading& of) {
      const auto own = std::ranges::lower_bound(evidence.readings, of.place, {}, &Reading::place);
      return evidence.details[own - evidence.readings.begin()].leads_ns[column];
    });
  });
}

std::vector<Question> questions_of_load(const Run& run, const Finding& finding,
                                        std::span<const uint32_t> peers) {
  const Question all = {columns_in(run.trace, finding.column), {}, {peers.begin(), peers.end()}};
  std::vector<Question> questions(finding.path.size() + 1, all);
  for (const size_t i : indexes(finding.path.size()))
    questions[i].moments = moments_in(run.series, finding.path[i].steps);
  questions.back().asks_only_for_totals = true;
  if (finding.kind == Kind::kFront || finding.kind == Kind::kMovingLoad)
    questions.back().moments = filtered(moments_in(run.series, {&finding.steps, 1}),
                                        [&](uint32_t of) { return !run.has_a_stop({of}); });
  return questions;
}

void check_load(const Run& run, std::span<const Evidence> evidence, std::span<const uint32_t> peers,
                Finding& finding) {
  std::vector<Claim> stops = std::exchange(finding.path, {});
  for (const size_t i : indexes(stops.size())) {
    if (measure_stop(evidence[i], present(run.trace, stops[i].steps[0].first, peers), stops[i]))
      finding.path.push_back(std::move(stops[i]));
  }
  // If one rank is nearly as far ahead in all as each step's slowest are, the load moves only
  // beneath that.
  if (const Evidence& all = evidence.back(); !all.readings.empty()) {
    const std::vector<float> totals = gather(all.totals_ns(), peers);
    finding.beneath =
        largest(totals) - mean(totals) >= kNearlyAll * sum_over(all.readings.size(), [&](size_t i) {
                                            return all.readings[i].steps * all.details[i].top_ns;
                                          });
  }
  // That the work is uneven is still so.
  if (finding.beneath && !finding.path_moves()) {
    finding.kind = Kind::kLingering;
    finding.path.clear();
    finding.other_columns.clear();
  }
}

}  // namespace laggard::analysis
