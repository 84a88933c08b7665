// Where the values of a simulated run come from: a pattern, or a file of timings.
// Every method may be called from several threads at once, and in a forked child.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "model/block_shape.h"
#include "model/limits.h"
#include "model/range.h"
#include "query/trace.h"

namespace laggard {

class Source {
 public:
  virtual ~Source() = default;

  virtual uint64_t steps() const = 0;
  virtual uint32_t ranks() const = 0;
  virtual const std::vector<Region>& regions() const = 0;
  // The application's own number for a step.
  virtual int64_t label(uint64_t step) const { return static_cast<int64_t>(step); }
  // False for a step whose values are unknown, as in an exported gap. It is never read.
  virtual bool has_step(uint64_t /*step*/) const { return true; }
  // No value is larger. It sizes the rings.
  virtual int64_t largest_ns() const { return kMaxStepNs; }
  // Writes a row of regions().size() values, each from 0 to kMaxStepNs, for each of `ranks`.
  // It cannot fail: a source checks its whole input when it is opened.
  virtual void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const = 0;
  // The same values, as a line for each region in turn. A line lasts only during its call.
  using TakeLine = std::function<void(size_t region, std::span<const int64_t> line)>;
  virtual void read_lines(uint64_t step, RankRange ranks, const TakeLine& take) const;

  query::Hosts hosts;  // Empty unless the user's files name them.
};

}  // namespace laggard
