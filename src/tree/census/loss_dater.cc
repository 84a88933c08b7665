#include "tree/census/loss_dater.h"

#include <algorithm>

namespace laggard::tree {
namespace {

constexpr uint32_t kPeers = 8;
// The rows must show this much of a loss, since part of it may have fallen into a wait.
constexpr double kLeastShareShown = 0.5;

// How long the step took the rank, or in a tick how long it worked.
double load_ns(const TileView& tile, bool by_clock, uint32_t place, uint64_t step) {
  const RowRun& run = *std::ranges::partition_point(
      tile.runs_of(step), [place](const RowRun& each) { return each.places.end() <= place; });
  if (!run.slab) return 0;
  const uint32_t row = run.first_row + place - run.places.first;
  if (!by_clock) return static_cast<double>(run.slab.field(Field::kWallNs).at(row));
  double ns = 0;
  const RegionTable& table = *tile.processes[place].table;
  for (size_t region = 0; region < std::min<size_t>(table.size(), run.slab.regions()); ++region) {
    if (table[region].kind == RegionKind::kWork)
      ns += static_cast<double>(run.slab.values(region).at(row));
  }
  return ns;
}

}  // namespace

std::vector<double> peers_work_ns(const TileView& tile) {
  const uint32_t peers = std::min(kPeers, tile.ranks.count);
  std::vector<double> ns(tile.steps.count);
  for (size_t i = 0; i < ns.size(); ++i) {
    for (uint32_t peer = 0; peer < peers; ++peer)
      ns[i] += load_ns(tile, true, peer * tile.ranks.count / peers, tile.steps.first + i) / peers;
  }
  return ns;
}

StepRange date_loss(const TileView& tile, std::span<const double> peers_ns, uint32_t place,
                    StepRange steps, int64_t lost_ns) {
  const StepRange inside = steps.within(tile.steps);
  if (steps.count < 2 || inside.count == 0) return steps;
  // What is usual is the lower quartile of these steps, and of as many on either side.
  const uint64_t before = std::min(steps.count, inside.first - tile.steps.first);
  const StepRange around =
      StepRange{inside.first - before, before + inside.count + steps.count}.within(tile.steps);
  std::vector<double> loads;
  for (uint64_t step = around.first; step < around.end(); ++step)
    loads.push_back(peers_ns.empty()
                        ? load_ns(tile, false, place, step)
                        : load_ns(tile, true, place, step) - peers_ns[step - tile.steps.first]);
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
