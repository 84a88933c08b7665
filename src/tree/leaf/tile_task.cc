#include "tree/leaf/tile_task.h"

#include <algorithm>
#include <optional>

#include "codec/codec.h"
#include "codec/counts.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/layers.h"
#include "summary/step_shifts.h"
#include "summary/summary.h"
#include "tree/census/census.h"
#include "tree/fitting/noise.h"
#include "tree/leaf/tile_grid.h"
#include "tree/leaf/wide_stalls.h"
#include "tree/merge.h"
#include "tree/wire/plan.h"

namespace laggard::tree {
namespace {

// Starts from the root's word on the tile's last trial, and passes the latest back.
codec::Coded encode_layer(const wire::Task& task, Layer layer, const LayerFacts& facts,
                          const GridSource& grid, wire::Coded& result) {
  wire::Trial& trial = *result.add_trials();
  trial.set_place(format::section_of(facts.shape.tiling, node_of(task.node()), layer));
  const auto& known = task.encode().trials();
  const auto last = std::ranges::find(known, trial.place(), &wire::Trial::place);
  if (last != known.end()) trial = *last;
  codec::Coded coded =
      codec::encode_tile(facts.shape, facts.tallies, grid,
                         {trial.stepwise() ? codec::Mode::kStepwise : codec::Mode::kWavelet,
                          trial.bytes(), !trial.no_phases()});
  trial.set_stepwise(coded.trial.winner == codec::Mode::kStepwise);
  trial.set_no_phases(!coded.trial.phases);
  trial.set_bytes(coded.trial.bytes);
  return coded;
}

wire::Coded encode(const wire::Task& task, const BlockShape& shape, const TileView& tile,
                   const TileGrid& windows) {
  const Summary summary = unpack_summary(shape, task.encode().summary());
  std::optional<TileGrid> steps;
  if (shape.step_shifts || shape.work_steps)
    steps.emplace(tile, shape.regions, shape.single_steps());
  wire::Coded result;
  for (const Layer layer : shape.layers()) {
    const bool of_windows = layer == Layer::kWindows;
    codec::Coded coded = encode_layer(task, layer, facts_of(layer, shape, summary),
                                      of_windows ? windows : *steps, result);
    if (of_windows && !shape.counts.empty()) {
      const uint32_t index = task.node().index();
      add_section(
          result, task, format::section_of_counts(shape, index),
          codec::encode_counts(shape, summary, TileGrid(tile, shape.counts, shape.windows), windows,
                               codec::decoder_of_own(shape, summary.windows, index, coded)));
    }
    if (of_windows && shape.step_shifts)
      coded.stored.insert(0, StepShifts(shape, summary, *steps).stored());
    add_coding(result, task, layer, std::move(coded));
  }
  return result;
}

Summary summarize(const wire::Task& task, const BlockShape& shape, const TileView& tile,
                  const TileGrid& windows) {
  Summary summary = summarize_tile(shape, windows);
  if (shape.widened() && !shape.step_lists && !shape.step_shifts &&
      task.end_step() - task.block().first_step() > kBlockSteps && task.block().tick_us() == 0)
    add_wide_stalls(shape, tile, summary);
  if (!shape.counts.empty())
    summary.counts.windows = tally_counts(TileGrid(tile, shape.counts, shape.windows));
  return summary;
}

}  // namespace

wire::Result do_tile_task(const wire::Task& task, const TileView& tile) {
  wire::Result result;
  result.set_launch(launch_of(tile.processes));
  if (task.has_census()) {
    *result.mutable_census() = take_census(task, tile);
    return result;
  }

  const BlockShape shape = format::shape_of(task.header(), task.block(), task.end_step());
  if (shape.windows.empty()) throw Error("a block without windows has nothing to code");
  const TileGrid windows(tile, shape.regions, shape.windows);
  if (task.has_summarize()) result.set_summary(pack_summary(summarize(task, shape, tile, windows)));
  if (task.has_measure_noise()) {
    const Summary summary = unpack_summary(shape, task.measure_noise().summary());
    *result.mutable_noise() = measure_noise(shape, summary.windows, windows);
  }
  if (task.has_encode()) *result.mutable_coded() = encode(task, shape, tile, windows);
  return result;
}

}  // namespace laggard::tree
