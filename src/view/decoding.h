// Decodes tiles for the viewer, within a bound on memory, and says what that costs. Callable from
// several threads at once.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <string>

#include "query/block_reader.h"

namespace laggard::view {

// How much of a tile is decoded.
enum class Depth {
  kLevels,  // Each rank's mean step in the block.
  kValues,
};

// The grid is in the trace's columns, and lasts until `use` returns. It waits while too many others
// are in use, so `use` must not spread work over the workers.
void decode(const query::Trace& trace, const query::BlockReader& reader, uint32_t tile, Depth depth,
            const std::function<void(const Grid&)>& use);

// In values decoded by one worker, which manages some 200 million a second.
double decoding_cost(const query::Trace& trace, size_t block, size_t tiles, Depth depth);
double summary_cost(const query::Trace& trace, size_t block);
// What the workers get through while a user hardly notices.
double quick_cost();

// Takes on a quick share of a long job on `blocks`, of which `ready` were dealt with by earlier
// calls. `cost` is zero for a block that needs nothing. Returns how many have been dealt with now.
size_t prepare_some(Range<size_t> blocks, size_t ready, const std::function<double(size_t)>& cost,
                    const std::function<void(size_t)>& prepare);

// Runs reads on any thread, and remembers why one failed. What can be read is still shown.
class Attempts {
 public:
  // Returns whether it succeeded.
  bool run(const std::function<void()>& read);
  // Empty if none failed. Call it after the reads.
  const std::string& problem() const { return problem_; }

 private:
  std::once_flag failed_;
  std::string problem_;
};

}  // namespace laggard::view
