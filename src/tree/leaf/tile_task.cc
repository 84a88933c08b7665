#include "tree/leaf/tile_task.h"

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/layers.h"
#include "summary/step_shifts.h"
#include "summary/summary.h"
#include "tree/census/census.h"
#include "tree/fitting/noise.h"
#include "tree/leaf/tile_grid.h"
#include "tree/merge.h"

namespace laggard::tree {
namespace {

wire::Coded encode(const wire::Task& task, const BlockShape& shape, const TileView& tile,
                   const TileGrid& windows) {
  const Summary summary = unpack_summary(shape, task.encode().summary());
  codec::Coded of_windows = codec::encode_tile(shape, summary.windows, windows);
  if (shape.step_shifts) {
    const TileGrid steps(tile, shape.regions, shape.single_steps());
    of_windows.stored.insert(0, StepShifts(shape, summary, steps).stored());
  }
  wire::Coded coded;
  add_coding(coded, task, Layer::kWindows, std::move(of_windows));
  if (shape.work_steps) {
    const LayerFacts work = facts_of(Layer::kWorkSteps, shape, summary);
    const TileGrid steps(tile, shape.regions, work.shape.windows);
    add_coding(coded, task, Layer::kWorkSteps, codec::encode_tile(work.shape, work.tallies, steps));
  }
  return coded;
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
  if (task.has_summarize()) result.set_summary(pack_summary(summarize_tile(shape, windows)));
  if (task.has_measure_noise()) {
    const Summary summary = unpack_summary(shape, task.measure_noise().summary());
    *result.mutable_noise() = measure_noise(shape, summary.windows, windows);
  }
  if (task.has_encode()) *result.mutable_coded() = encode(task, shape, tile, windows);
  return result;
}

}  // namespace laggard::tree
