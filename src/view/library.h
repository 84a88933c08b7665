// Hands out the sketches and planes of one run's blocks, made on all cores and kept in bounded
// caches. Saved blocks never change, so nothing goes stale while a live run grows. What cannot be
// read is left out, and tried again next time. Callable from several threads at once.
#pragma once

#include <cstddef>
#include <functional>
#include <mutex>
#include <span>
#include <tuple>
#include <vector>

#include "view/cache.h"
#include "view/decoding.h"
#include "view/layers.h"

namespace laggard::view {

// Those that overlap `steps`.
std::vector<size_t> blocks_in(const query::Trace& trace, StepRange steps);

class Library {
 public:
  // `sharers` is the number of libraries in the process, which divide the memory.
  explicit Library(size_t sharers = 1)
      : sketches_(kSketchBytes / sharers),
        values_(kValuesBytes / sharers),
        levels_(kLevelsBytes / sharers) {}

  // Visits the blocks: several at once, in any order.
  void for_each_sketch(const query::Trace& trace, std::span<const size_t> blocks, Series series,
                       Scope scope, Attempts& attempts,
                       const std::function<void(size_t block, const Sketch&)>& visit);
  // Of making those over all ranks that are not at hand, as decoding_cost() counts.
  double sketching_cost(const query::Trace& trace, std::span<const size_t> blocks, Series series);
  // Makes some sketches, as prepare_some() does, where they need tiles decoded.
  size_t prepare_sketches(const query::Trace& trace, StepRange steps, Series series, Scope scope,
                          size_t ready);
  // Visits some spans of ranks in one block likewise. Each lies in one tile, and gets a plane that
  // has at least its ranks, or none if it cannot be read.
  void for_each_plane(const query::Trace& trace, size_t block, std::span<const RankRange> spans,
                      Series series, Depth depth, Attempts& attempts,
                      const std::function<void(size_t span, const Plane*)>& visit);
  // How many tiles would have to be decoded for those.
  size_t undecoded(const query::Trace& trace, size_t block, std::span<const RankRange> spans,
                   Series series, Depth depth);

 private:
  // By block and tile.
  using Planes = Cache<std::tuple<size_t, uint32_t, Series>, Plane>;

  // At 32,768 ranks and 12 hours they hold, in turn: the sketches of total work and three regions,
  // 500 ranks over the whole run, and the levels of one series with room to spare.
  static constexpr size_t kSketchBytes = size_t{128} << 20;
  static constexpr size_t kValuesBytes = size_t{96} << 20;
  static constexpr size_t kLevelsBytes = size_t{112} << 20;

  Planes& planes(Depth depth) { return depth == Depth::kLevels ? levels_ : values_; }
  std::shared_ptr<const Plane> find_plane(const query::Trace& trace, size_t block, RankRange span,
                                          Series series, Depth depth);

  std::mutex sketching_;
  Cache<std::tuple<size_t, Series, Scope>, Sketch> sketches_;
  Planes values_;
  Planes levels_;
};

}  // namespace laggard::view
