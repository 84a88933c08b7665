// Which region a region lies in, where ranks or blocks disagree. Pure functions.
#pragma once

#include <functional>
#include <string>

namespace laggard {

// What is known of the region around one.
struct Nesting {
  std::string parent;
  bool at_top = false;  // If neither is set, the region was never begun.
};

// What holds for both: the innermost region that lies around both parents, or is one of them.
// `parent_of` gives any region's parent, or an empty name.
Nesting common_nesting(const Nesting& one, const Nesting& other,
                       const std::function<std::string(const std::string&)>& parent_of);

}  // namespace laggard
