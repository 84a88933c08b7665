#include "tree/census/loss_dater.h"

#include <algorithm>

namespace laggard::tree {
namespace {

constexpr uint32_t kPeers = 8;
// The rows must show this much of a loss, since part of it may have fallen into a wait.
constexpr double kLeastShareShown = 0.5;

}  // namespace

double LossDater::load_ns(uint32_t place, uint64_t step) const {
  const RowRun& run = *std::ranges::partition_point(
      tile_.runs_of(step), [place](const RowRun& each) { return each.places.end() <= place; });
  if (!run.slab) return 0;
  const uint32_t row = run.first_row + place - run.places.first;
  if (!by_clock_) return static_cast<double>(run.slab.field(Field::kWallNs).at(row));
  double ns = 0;
  const RegionTable& table = *tile_.processes[place].table;
  for (size_t region = 0; region < std::min<size_t>(table.size(), run.slab.regions()); ++region) {
    if (table[region].kind == RegionKind::kWork)
      ns += static_cast<double>(run.slab.values(region).at(row));
  }
  return ns;
}

double LossDater::peers_ns(uint64_t step) {
  if (!by_clock_) return 0;
  const uint32_t peers = std::min(kPeers, tile_.ranks.count);
  for (uint64_t next = tile_.steps.first + peers_ns_.size(); next <= step; ++next) {
    double& ns = peers_ns_.emplace_back();
    for (uint32_t peer = 0; peer < peers; ++peer)
      ns += load_ns(peer * tile_.ranks.count / peers, next) / peers;
  }
  return peers_ns_[step - tile_.steps.first];
}

StepRange LossDater::narrow(uint32_t place, StepRange steps, int64_t lost_ns) {
  const StepRange inside = steps.within(tile_.steps);
  if (steps.count < 2 || inside.count == 0) return steps;
  // What is usual is the lower quartile of these steps, and of as many on either side.
  const uint64_t before = std::min(steps.count, inside.first - tile_.steps.first);
  const StepRange around =
      StepRange{inside.first - before, before + inside.count + steps.count}.within(tile_.steps);
  std::vector<double> loads;
  for (uint64_t step = around.first; step < around.end(); ++step)
    loads.push_back(load_ns(place, step) - peers_ns(step));
  std::vector<double> sorted = loads;
  std::ranges::sort(sorted);
  const double usual_ns = sorted[sorted.size() / 4];

  // The run of steps that lie furthest above half of an even share of the loss.
  const double half_share_ns = static_cast<double>(lost_ns) / static_cast<double>(2 * steps.count);
  StepRange best, run{inside.first, 0};
  double best_ns = 0, run_ns = 0;
  for (uint64_t step = inside.first; step < inside.end(); ++step) {
    if (run_ns <= 0) run = {step, 0};
    run_ns = std::max(run_ns, 0.0) + loads[step - around.first] - usual_ns - half_share_ns;
    ++run.count;
    if (run_ns > best_ns) best = run;
    best_ns = std::max(best_ns, run_ns);
  }
  const double shown_ns = best_ns + half_share_ns * static_cast<double>(best.count);
  return best.count > 0 && shown_ns >= kLeastShareShown * static_cast<double>(lost_ns) ? best
                                                                                       : steps;
}

}  // namespace laggard::tree
