#include "tree/tile_task.h"

#include "codec/codec.h"
#include "format/manifest.h"
#include "model/error.h"
#include "summary/summary.h"
#include "tree/census.h"
#include "tree/fitting/noise.h"
#include "tree/grid_builder.h"
#include "tree/merge.h"

namespace laggard::tree {

wire::Result do_tile_task(const wire::Task& task, const TileView& tile) {
  wire::Result result;
  result.set_launch(launch_of(tile.processes));
  if (task.has_census()) {
    *result.mutable_census() = take_census(task, tile);
    return result;
  }

  // One pair for each thread, not for each tile: a grid is twice the size of its rows.
  thread_local Grid steps, widened;
  const BlockShape shape = format::shape_of(task.header(), task.block(), task.end_step());
  if (shape.windows.empty()) throw Error("a block without windows has nothing to code");
  const GridBuilder builder(tile, shape);
  if (shape.wide()) {
    builder.build_windows(steps, widened);
  } else {
    builder.build_steps(steps);
    if (shape.widened()) sum_into_windows(steps, shape, widened);
  }
  const Grid& windows = shape.widened() ? widened : steps;

  if (task.has_summarize()) result.set_summary(pack_summary(summarize_tile(shape, steps, windows)));
  if (task.has_measure_noise()) {
    const Summary summary = unpack_summary(shape, task.measure_noise().summary());
    *result.mutable_noise() = measure_noise(shape, summary.windows, steps);
  }
  if (task.has_encode()) {
    const Summary summary = unpack_summary(shape, task.encode().summary());
    add_coding(*result.mutable_coded(), task, codec::encode_tile(shape, summary.windows, windows));
  }
  return result;
}

}  // namespace laggard::tree
