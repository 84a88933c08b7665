#include "summary/layers.h"

#include "model/check.h"

namespace laggard {

LayerFacts facts_of(Layer layer, const BlockShape& shape, const Summary& summary) {
  if (layer == Layer::kWindows) return {shape, summary.windows};
  LAGGARD_CHECK(shape.work_steps && summary.steps.planes() == shape.saved_steps());
  LayerFacts steps = {shape, summary.steps};
  steps.shape.bounds = shape.step_bounds();
  steps.shape.windows = shape.single_steps();
  for (size_t region = 0; region < shape.regions.size(); ++region) {
    if (shape.regions[region].kind == RegionKind::kWork) continue;
    for (size_t step = 0; step < steps.tallies.planes(); ++step) {
      Tally& wait = steps.tallies.at(step, region);
      wait.sum_ns = wait.max_ns();
      for (RankValue& entry : std::span(wait.entries).subspan(1)) entry.ns = 0;
    }
  }
  return steps;
}

}  // namespace laggard
