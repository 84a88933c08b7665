#include "tree/leaf/tile_task.h"

#include <optional>

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/step_shifts.h"
#include "summary/summary.h"
#include "tree/census/census.h"
#include "tree/fitting/noise.h"
#include "tree/leaf/tile_grid.h"
#include "tree/merge.h"

namespace laggard::tree {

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
  // Nothing reads the single steps of a wide block.
  std::optional<TileGrid> single;
  if (shape.widened() && !shape.wide()) single.emplace(tile, shape.regions, shape.single_steps());
  const TileGrid& steps = single ? *single : windows;

  if (task.has_summarize()) result.set_summary(pack_summary(summarize_tile(shape, steps, windows)));
  if (task.has_measure_noise()) {
    const Summary summary = unpack_summary(shape, task.measure_noise().summary());
    *result.mutable_noise() = measure_noise(shape, summary.windows, steps);
  }
  if (task.has_encode()) {
    const Summary summary = unpack_summary(shape, task.encode().summary());
    codec::Coded coded = codec::encode_tile(shape, summary.windows, windows);
    if (shape.step_shifts) coded.stored.insert(0, StepShifts(shape, summary, steps).stored());
    add_coding(*result.mutable_coded(), task, std::move(coded));
  }
  return result;
}

}  // namespace laggard::tree
