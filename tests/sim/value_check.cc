#include "sim/value_check.h"

#include <algorithm>
#include <numeric>

#include "query/step_shares.h"
#include "sim/violation.h"

namespace laggard::sim {
namespace {

void check_tally(const Tally& tally, const std::vector<int64_t>& ns, uint64_t step) {
  require(tally.sum_ns == std::reduce(ns.begin(), ns.end()), "a sum at step {} is wrong", step);
  std::vector<uint32_t> order(ns.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, [&](uint32_t a, uint32_t b) { return ns[a] > ns[b]; });
  order.resize(std::min<size_t>(order.size(), 10));
  const auto is = [&](const RankValue& listed, uint32_t rank) {
    return listed.rank == rank && listed.ns == ns[rank];
  };
  require(std::ranges::equal(tally.slowest(), order, is), "a list at step {} is wrong", step);
}

std::vector<int64_t> region_of(const ValuesByRank& truth, size_t region) {
  std::vector<int64_t> ns;
  for (const Values& values : truth) ns.push_back(values[region]);
  return ns;
}

}  // namespace

ValueCheck::ValueCheck(const Evidence& evidence, const query::BlockReader& reader)
    : evidence_(evidence),
      trace_(evidence.trace),
      reader_(reader),
      tiles_(trace_.tiling().tiles()) {
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile) reader.decode_tile(tile, tiles_[tile]);
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile)
    count_tiles_.push_back(reader.decode_counts(tile));
  if (reader.block().shape.work_steps) decode_work_steps();
}

void ValueCheck::decode_work_steps() {
  query::TileSelection work;
  for (size_t region = 0; region < kRegionNames.size(); ++region) {
    const auto column = trace_.column_of(kRegionNames[region]);
    if (column && region != kWaitRegion) work.columns.push_back(*column);
  }
  for (uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    Grid& steps = work_tiles_.emplace_back(reader_.block().shape.saved_steps(), kRegionNames.size(),
                                           tiles_[tile].ranks());
    query::decode_steps(reader_, tile, work, [&](size_t step, size_t column, auto ns) {
      std::ranges::copy(ns, steps.line(step, column).begin());
    });
  }
}

void ValueCheck::check(const query::Window& window, const LifeCheck& lives) const {
  const BlockShape& shape = reader_.block().shape;
  require(evidence_.scenario.short_of_budget ||
              (!shape.widened() && shape.bounds.region_ppm == 100'000),
          "step {} lost detail to an ample budget", window.steps.first);
  const ValuesByRank truth = lives.truth_of(window.steps);
  check_values(Layer::kWindows, window.plane, window.steps.first, truth);
  check_tallies(reader_.summary().windows, window.plane, window.steps.first, truth);
  for (uint64_t i = 0; i < window.steps.count; ++i) {
    const uint64_t step = window.steps.first + i, plane = window.step_plane + i;
    if (shape.work_steps) check_values(Layer::kWorkSteps, plane, step, lives.truth_of({step, 1}));
    if (shape.widened() && shape.step_lists)
      check_tallies(reader_.summary().steps, plane, step, lives.truth_of({step, 1}));
  }
  check_counts(window, lives);
}

void ValueCheck::check_counts(const query::Window& window, const LifeCheck& lives) const {
  const auto cells_in = [&](StepRange steps) {
    std::vector<int64_t> cells = region_of(lives.truth_of(steps), kAddedRegion);
    for (const Process& process : evidence_.processes())
      cells[process.rank] *= process.cells_for_each_ns;
    return cells;
  };
  const uint64_t first = window.steps.first;
  const std::vector<int64_t> cells = cells_in(window.steps);
  const int64_t most = std::ranges::max(cells);
  // A block that has no room gives up its counts before its times, and readers then know none.
  if (reader_.block().shape.counts.empty() && reader_.block().more_counts)
    return require(evidence_.scenario.short_of_budget, "an ample budget cost step {} its cells",
                   first);
  if (trace_.counts().empty()) return require(most == 0, "the cells of step {} are missing", first);
  require(trace_.counts() == std::vector<std::string>{kCountName},
          "the trace has a count that no rank named");
  for (const Grid& tile : count_tiles_) {
    for (uint32_t rank = tile.ranks().first; const int64_t decoded : tile.line(window.plane, 0)) {
      require(50 * std::abs(decoded - cells[rank]) <= most,
              "rank {} at step {} has {} cells, not {}", rank, first, decoded, cells[rank]);
      ++rank;
    }
  }
  const CountTallies& tallies = reader_.summary().counts;
  check_tally(reader_.count_tally(tallies.windows, window.plane, 0), cells, first);
  const BlockShape& shape = reader_.block().shape;
  for (uint64_t i = 0; shape.widened() && shape.step_lists && i < window.steps.count; ++i)
    check_tally(reader_.count_tally(tallies.steps, window.step_plane + i, 0),
                cells_in({first + i, 1}), first + i);
}

void ValueCheck::check_tallies(const Tallies& tallies, size_t row, uint64_t step,
                               const ValuesByRank& truth) const {
  for (size_t region = 0; region < kRegionNames.size(); ++region) {
    const std::vector<int64_t> ns = region_of(truth, region);
    if (const auto column = trace_.column_of(kRegionNames[region])) {
      check_tally(reader_.tally(tallies, row, *column), ns, step);
    } else {
      require(std::ranges::max(ns) == 0, "a region of step {} is missing", step);
    }
  }
  std::vector<int64_t> work;
  for (const Values& ns : truth)
    work.push_back(std::reduce(ns.begin(), ns.end()) - ns[kWaitRegion]);
  check_tally(tallies.total_work(row), work, step);
}

void ValueCheck::check_values(Layer layer, size_t plane, uint64_t step,
                              const ValuesByRank& truth) const {
  const query::Block& block = reader_.block();
  const bool of_steps = layer == Layer::kWorkSteps;
  int64_t window_max = 0;
  for (const Values& ns : truth) window_max = std::max(window_max, std::ranges::max(ns));
  for (size_t region = 0; region < kRegionNames.size(); ++region) {
    const auto column = trace_.column_of(kRegionNames[region]);
    if (!column || (of_steps && region == kWaitRegion)) continue;
    const std::vector<int64_t> ns = region_of(truth, region);
    double allowed = std::max(0.02, of_steps ? block.shape.step_ppm / 1e6 : 0) * window_max;
    if (const auto ppm = block.shape.bounds.ppm_of(block.region_of(*column).value_or(0))) {
      allowed = std::min(allowed, *ppm / 1e6 * std::ranges::max(ns));
    }
    for (const Grid& tile : of_steps ? work_tiles_ : tiles_) {
      uint32_t rank = tile.ranks().first;
      for (const int64_t decoded : tile.line(plane, *column)) {
        require(std::abs(decoded - ns[rank]) <= allowed * (1 + 1e-12),
                "rank {} at {}step {} reads {}, not {}", rank, of_steps ? "the single " : "", step,
                decoded, ns[rank]);
        ++rank;
      }
    }
  }
}

}  // namespace laggard::sim
