#include "model/nesting.h"

#include <set>

namespace laggard {

Nesting common_nesting(const Nesting& one, const Nesting& other,
                       const std::function<std::string(const std::string&)>& parent_of) {
  if (one.at_top || other.at_top) return {"", true};
  if (one.parent.empty() || other.parent.empty()) return one.parent.empty() ? other : one;
  if (one.parent == other.parent) return one;
  // Parents may form a cycle.
  std::set<std::string> around_one, around_other;
  for (std::string at = one.parent; !at.empty() && around_one.insert(at).second;)
    at = parent_of(at);
  for (std::string at = other.parent; !at.empty() && around_other.insert(at).second;
       at = parent_of(at)) {
    if (around_one.contains(at)) return {at};
  }
  return {"", true};
}

}  // namespace laggard
