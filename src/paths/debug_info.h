// What a program's DWARF says of its code. All places are locations in the Dwfl. One thread at a
// time.
#pragma once

#include <elfutils/libdwfl.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace laggard::paths {

class DebugInfo {
 public:
  struct Line {
    std::string file;  // Empty if it is not known.
    int number = 0;
  };
  struct Definition {
    std::string symbol;
    Line line;
  };
  struct InlinedCall {
    Definition function;
    Line call;
  };

  explicit DebugInfo(Dwfl* dwfl) : dwfl_(dwfl) {}

  Line line_at(uint64_t location);
  // Those that hold the location, outermost first.
  std::vector<InlinedCall> inlined_calls(uint64_t location);
  // The function in whose source an outlined one begins.
  std::optional<Definition> origin_of_outlined(uint64_t location);

 private:
  struct Extent {
    uint64_t start;
    Dwarf_Die entry;
    Dwarf_Addr bias;
  };
  using Extents = std::map<uint64_t, Extent>;  // By their ends.

  static void add(Dwarf_Die& entry, Dwarf_Addr bias, Extents& extents);
  static Extent* find(uint64_t location, Extents& extents);
  Extent* unit_at(uint64_t location);
  Extent* function_at(uint64_t location);

  Dwfl* const dwfl_;
  std::set<const void*> read_;  // The modules and units that are in these two.
  Extents units_;
  Extents functions_;
};

}  // namespace laggard::paths
