// How far one process's total time in each name may be off, since samples divided it. It goes by
// the process's own samples alone, because those of its peers only stand in for them. Plain
// arithmetic.
#pragma once

#include <unordered_map>

#include "paths/names.h"

namespace laggard::paths {

class Uncertainty {
 public:
  // `ns` of the process's time had that many samples and went by `split`. The share `unexplained`
  // of it may have been any of those names'.
  void add(const Split& split, double ns, double samples, double unexplained, Names& names);
  // For time whose bounds are known.
  void add_range(Name& name, double ns);

  // Tells `names` the error of each.
  void report(Names& names) const;

 private:
  struct Tally {
    double ns = 0;         // Of all time that the name had a part of.
    double period_ns = 0;  // Times that.
    double variance = 0;
    double unexplained_ns = 0;
  };

  std::unordered_map<Name*, Tally> tallies_;
};

}  // namespace laggard::paths
