// The orders in which the heat map can lay ranks down. Callable from several threads at once.
#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include "view/cache.h"
#include "view/library.h"

namespace laggard::view {

enum class Order { kRank, kHost, kGroup, kSlowness };

// Ties keep the order of ranks.
struct Ordering {
  std::vector<uint32_t> lane_of_rank;

  size_t bytes() const { return lane_of_rank.size() * sizeof(uint32_t); }
};

// The same order, with the scope's ranks before all others.
Ordering with_scope_first(const query::Trace& trace, const Ordering& ordering, Scope scope);

// Each is kept, because a picture and its labels must agree.
class Orderings {
 public:
  explicit Orderings(Library& library) : library_(library) {}

  // Slowness is the time in `series` over `steps`: an estimate, but for one step's ten slowest. The
  // trace must know its hosts if the order is theirs.
  std::shared_ptr<const Ordering> find(const query::Trace& trace, Order order, Series series,
                                       StepRange steps);

 private:
  static constexpr size_t kBytes = size_t{16} << 20;

  Library& library_;
  std::mutex making_;
  Cache<std::tuple<Series, uint64_t, uint64_t, size_t>, Ordering> by_slowness_{kBytes};
};

}  // namespace laggard::view
