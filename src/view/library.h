// Hands out the sketches and planes of one run's blocks, made on all cores and kept in bounded
// caches. Saved blocks never change, so nothing goes stale while a live run grows. What cannot be
// read is left out, and tried again next time. Callable from several threads at once.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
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
  // For a run of so many ranks. `sharers` is the number of libraries in the process, which divide
  // the memory.
  explicit Library(uint32_t ranks, size_t sharers = 1);

  // Keeps only what the first picture needs while the result lasts, to leave room for an analysis.
  // One caller at a time.
  std::shared_ptr<void> shrink();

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
                      Series series, const Content& content, Attempts& attempts,
                      const std::function<void(size_t span, const Plane*)>& visit);
  // How many tiles would have to be decoded for those.
  size_t undecoded(const query::Trace& trace, size_t block, std::span<const RankRange> spans,
                   Series series, const Content& content);

 private:
  // A block, a series and a scope, with the digest of the groups that the scope is one of, and
  // whether a kind has been settled otherwise since the block.
  using SketchKey = std::tuple<size_t, Series, Scope, uint32_t, bool>;

  static SketchKey key_of(const query::Trace& trace, size_t block, Series series, Scope scope) {
    return {block, series, scope, scope ? trace.groups_digest() : 0,
            trace.has_outdated_totals(block)};
  }
  void set_limits(bool shrunk);
  std::shared_ptr<const Plane> find_plane(const query::Trace& trace, size_t block, RankRange span,
                                          Series series, const Content& content);

  const uint32_t ranks_;
  const size_t sharers_;
  std::mutex sketching_;
  Cache<SketchKey, Sketch> sketches_{0};
  // By block and tile, and last as for sketches.
  Cache<std::tuple<size_t, uint32_t, Series, Content, bool>, Plane> planes_{0};
};

}  // namespace laggard::view
