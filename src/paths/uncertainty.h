// How far one process's total time in each name may be off, since samples divided it. It goes by
// the process's own samples alone, because those of its peers only stand in for them. Plain
// arithmetic.
#pragma once

#include <bitset>
#include <map>
#include <unordered_map>

#include "paths/names.h"

namespace laggard::paths {

class Uncertainty {
 public:
  // `ns` of a meter's time had that many samples and went by `split`. The share `unexplained` of it
  // may have been that of any name which the meter has at any time.
  void add(uint16_t meter, const Split& split, double ns, double samples, double unexplained,
           Names& names);
  // For time whose bounds are known.
  void add_range(Name& name, double ns);

  // Tells `names` the error of each.
  void report(Names& names) const;

 private:
  struct Tally {
    double ns = 0;         // Of all time that the name had a part of.
    double period_ns = 0;  // Times that.
    double variance = 0;
    double range_ns = 0;
    std::bitset<kMaxRegions + 1> meters;
  };

  std::unordered_map<Name*, Tally> tallies_;
  std::map<size_t, double> unexplained_ns_;  // The last of the meters stands for one unknown.
};

}  // namespace laggard::paths
