// What the codec is told about each layer of a block. A pure function.
#pragma once

#include "model/block_shape.h"
#include "summary/summary.h"

namespace laggard {

// A layer as the codec sees it: a block of its own.
struct LayerFacts {
  BlockShape shape;
  Tallies tallies;
};

// Among the work steps, a wait keeps only its maximum, which bears on the step's tolerance. That
// leaves the codec nothing to store for it.
LayerFacts facts_of(Layer layer, const BlockShape& shape, const Summary& summary);

}  // namespace laggard
