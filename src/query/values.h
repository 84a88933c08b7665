// Decodes the values of a selection on all workers. Callable from any thread.
#pragma once

#include <functional>
#include <span>

#include "query/block_reader.h"
#include "query/selection.h"

namespace laggard::query {

// Fills `ns`, indexed by selected window, rank and column, with NaN for gaps. `error_ns`, unless it
// is empty, gets the most by which each value can be off: zero where it is exact. If the two
// are one array, it is left with the errors.
void read_values(const Trace& trace, const Selection& selection, std::span<double> ns,
                 std::span<double> error_ns = {});

// Visits every value of a selection once, in any order and several pieces at once. A piece is
// consecutive in the layout of read_values(), and starts at its element `first`.
void for_each_run(const Trace& trace, const Selection& selection,
                  const std::function<void(size_t first, std::span<const double> ns)>& visit);

inline std::string_view bytes_of(std::span<const double> ns) {
  return {reinterpret_cast<const char*>(ns.data()), ns.size_bytes()};
}

// A piece of a selection with its values, laid out as by read_values().
struct Portion {
  std::span<const Window> windows;
  std::span<const uint32_t> ranks;
  std::span<const double> ns;
  std::span<const double> error_ns;
};

// Visits a selection of any size piece by piece, in order of window and then rank, holding at most
// about `most_bytes` of values at a time. A wide one needs room for a block in a temporary file.
void for_each_portion(const Trace& trace, const Selection& selection, bool with_errors,
                      const std::function<void(const Portion&)>& visit,
                      size_t most_bytes = 256 << 20);

}  // namespace laggard::query
