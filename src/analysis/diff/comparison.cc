#include "analysis/diff/comparison.h"

#include <algorithm>
#include <cmath>

#include "analysis/diff/hidden_time.h"
#include "model/quantile.h"

namespace laggard::analysis {
namespace {

// Smaller differences than this share are never a change. Wall time also holds start-up and
// whatever else the machine did, which no run shows the variation of.
constexpr double kLeastChange = 0.005;
constexpr double kLeastWallChange = 0.02;
// Larger ones always are, however unlike the runs' parts are.
constexpr double kSureChange = 0.2;
constexpr double kStandardErrors = 3;
// Neighbouring steps are alike, so noise is judged from this many long parts of each run.
constexpr size_t kParts = 16;
constexpr size_t kLeastParts = 4;
// One part that changed for good reason, as a warm-up may, counts as this many usual differences.
constexpr double kLargestPartDifference = 4;
// With more or fewer steps, a step is still the same thing if its work is within this ratio.
constexpr double kLikeWork = 1.1;

double time_of(const RunProfile::Row& row, bool by_wall_clock) {
  return by_wall_clock ? std::max(row.wall_ns, row.recorded_ns) : row.recorded_ns;
}

// The share of the run's time in each of `parts` equal numbers of steps. All ticks are equally
// long, so there it is the share of its work.
std::vector<double> shares_of_parts(const RunProfile& run, size_t parts, bool by_wall_clock) {
  std::vector<double> shares(parts);
  const double part_steps = static_cast<double>(run.saved_steps) / static_cast<double>(parts);
  double first = 0;
  double total_ns = 0;
  for (const RunProfile::Row& row : run.rows) {
    const double length = static_cast<double>(row.steps.count) / part_steps;
    const double ns = run.counts_steps ? time_of(row, by_wall_clock) : row.work_ns;
    for (auto part = static_cast<size_t>(first); part < parts && part < first + length; ++part)
      shares[part] +=
          ns / length * (std::min(first + length, part + 1.0) - std::max<double>(first, part));
    first += length;
    total_ns += ns;
  }
  for (double& share : shares) share /= std::max(total_ns, 1.0);
  return shares;
}

// The standard error of the total, as a share, if each step varies alone and in proportion to its
// length. That is most of the noise where a few long steps are much of the run.
double error_of_long_steps(const std::array<RunProfile, 2>& runs, bool by_wall_clock) {
  if (runs[0].rows.size() != runs[1].rows.size()) return 0;
  std::vector<double> differences;
  double before = 0;
  double sum_ns = 0;
  double squares = 0;
  for (size_t row = 0; row < runs[0].rows.size(); ++row) {
    const double a_ns = time_of(runs[0].rows[row], by_wall_clock) + 1;
    const double b_ns = time_of(runs[1].rows[row], by_wall_clock) + 1;
    const double ratio = std::log(b_ns / a_ns);
    if (row > 0) differences.push_back(std::abs(ratio - before));
    before = ratio;
    sum_ns += std::min(a_ns, b_ns);
    squares += std::pow(std::min(a_ns, b_ns), 2);
  }
  // The median difference of two normal draws is about their standard deviation.
  return quantile(std::move(differences), 0.5) * std::sqrt(squares) / sum_ns;
}

// The share by which two such runs may differ by chance. Taking B's parts from A's removes the
// phases that both have, and taking each difference from the next removes a trend.
double noise_share(const std::array<RunProfile, 2>& runs, bool by_wall_clock) {
  const size_t parts = std::min({kParts, runs[0].rows.size(), runs[1].rows.size()});
  const double least = by_wall_clock ? kLeastWallChange : kLeastChange;
  if (parts < kLeastParts) return least;
  const std::vector<double> a = shares_of_parts(runs[0], parts, by_wall_clock);
  const std::vector<double> b = shares_of_parts(runs[1], parts, by_wall_clock);
  std::vector<double> differences;
  for (size_t part = 1; part < parts; ++part)
    differences.push_back(std::abs(b[part] - a[part] - (b[part - 1] - a[part - 1])));
  const double largest = kLargestPartDifference * quantile(differences, 0.5);
  double squares = 0;
  for (const double difference : differences) squares += std::pow(std::min(difference, largest), 2);
  const double error =
      std::sqrt(squares / 2 / static_cast<double>(parts - 1) * static_cast<double>(parts));
  return std::clamp(kStandardErrors * std::max(error, error_of_long_steps(runs, by_wall_clock)),
                    least, kSureChange);
}

// Where a library guesses the steps, a change to the program can cut the same job differently.
bool steps_are_alike(const RunProfile& a, const RunProfile& b) {
  if (!a.counts_steps || !b.counts_steps) return false;
  if (a.steps() == b.steps()) return true;
  const auto alike = [](double x, double y) { return x <= y * kLikeWork && y <= x * kLikeWork; };
  const double a_ns = a.work.mean_ns / static_cast<double>(a.saved_steps);
  const double b_ns = b.work.mean_ns / static_cast<double>(b.saved_steps);
  if (alike(a_ns, b_ns) || alike(a_ns * a.ranks, b_ns * b.ranks)) return true;
  // How far an unfinished run got is all that tells its speed.
  return a.cut_short || b.cut_short;
}

std::vector<RegionChange> match_regions(const std::array<RunProfile, 2>& runs) {
  std::vector<RegionChange> regions;
  for (size_t side = 0; side < runs.size(); ++side) {
    const auto steps = static_cast<double>(runs[side].saved_steps);
    for (const auto& [region, load] : runs[side].regions) {
      auto found = std::ranges::find(regions, region.name,
                                     [](const RegionChange& of) { return of.region.name; });
      if (found == regions.end()) found = regions.insert(found, {region});
      found->total_ns[side] = runs[side].with_gaps(load.mean_ns);
      found->step_loads[side] = {load.max_ns / steps, load.mean_ns / steps};
    }
  }
  // Work that was only dealt out differently has the same mean, but its slowest process shows it.
  const bool knows_slowest = !runs[0].coarse && !runs[1].coarse;
  std::ranges::stable_sort(regions, std::greater{}, [&](const RegionChange& of) {
    const auto slowest_ns = [&](size_t side) {
      return of.step_loads[side].value_or(Load{}).max_ns * static_cast<double>(runs[side].steps());
    };
    const bool counts = knows_slowest && of.region.kind == RegionKind::kWork;
    return std::max(std::abs(of.change_ns()), counts ? std::abs(slowest_ns(1) - slowest_ns(0)) : 0);
  });
  return regions;
}

}  // namespace

std::string_view TimeChange::verdict() const {
  if (std::abs(change_ns()) <= noise_ns) return "same";
  return change_ns() < 0 ? "faster" : "slower";
}

Comparison::Comparison(const ComparedRun& a, const ComparedRun& b)
    : runs{RunProfile(a.trace, a.selection, a.name), RunProfile(b.trace, b.selection, b.name)},
      by_wall_clock(runs[0].has_wall_clock && runs[1].has_wall_clock),
      regions(match_regions(runs)) {
  TimeChange each_step;
  for (size_t side = 0; side < runs.size(); ++side) {
    const RunProfile& run = runs[side];
    if (run.coarse && !by_wall_clock && runs[1 - side].group.empty())
      hidden_ns[side] = analysis::hidden_ns(run, runs[1 - side], (side == 0 ? b : a).trace);
    double ns = hidden_ns[side];
    for (const RunProfile::Row& row : run.rows) ns += time_of(row, by_wall_clock);
    each_step.ns[side] = by_wall_clock
                             ? (ns + run.inner_gap_ns) / (run.saved_steps + run.inner_gap_steps)
                             : ns / run.saved_steps;
    total.ns[side] = each_step.ns[side] * run.steps();
    outside.ns[side] = std::round(total.ns[side] - run.with_gaps(run.all_regions_ns));
  }
  const double noise = noise_share(runs, by_wall_clock);
  total.noise_ns = noise * total.ns[0];
  each_step.noise_ns = noise * each_step.ns[0];
  if (steps_are_alike(runs[0], runs[1])) step = each_step;
}

bool Comparison::exact() const {
  return std::ranges::none_of(runs, [&](const RunProfile& run) {
    return run.gap_steps > 0 || run.decoded || (run.coarse && !by_wall_clock);
  });
}

}  // namespace laggard::analysis
