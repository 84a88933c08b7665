// Decodes tiles for the viewer, and says what that costs. Callable from
// several threads at once.
#pragma once

#include <cstdint>
#include <functional>

#include "query/attempts.h"
#include "query/block_reader.h"
#include "view/subject.h"

namespace laggard::view {

// How much of a tile is decoded.
enum class Depth {
  kLevels,  // Each rank's mean step in the block.
  kValues,
};

// Before codec version 2, levels are no quicker than the values that they are the means of.
Depth depth_for(const query::Block& block, Depth wanted);

// In values decoded by one worker, which manages some 200 million a second.
double decoding_cost(const query::Trace& trace, size_t block, size_t tiles, Depth depth);
double summary_cost(const query::Trace& trace, size_t block);
// What a scope's figures cost beyond the block's summary.
double scope_cost(const query::Trace& trace, size_t block, Scope scope);
// What the workers get through while a user hardly notices.
double quick_cost();

// Takes on a quick share of a long job on `blocks`, of which `ready` were dealt with by earlier
// calls. `cost` is zero for a block that needs nothing. Returns how many have been dealt with now.
size_t prepare_some(Range<size_t> blocks, size_t ready, const std::function<double(size_t)>& cost,
                    const std::function<void(size_t)>& prepare);

// A view shows what is at hand, also while the stores are away.
struct Attempts : query::Attempts {
  Attempts() { notes_outages = true; }
};

}  // namespace laggard::view
