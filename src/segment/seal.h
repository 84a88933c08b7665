// Makes segments. A segment is an immutable record of what some rings of one host hold unsaved,
// from which their rows can be cut under any schedule. One thread at a time.
#pragma once

#include <map>
#include <string>

#include "recorder/ring.h"
#include "segment/segment.h"

namespace laggard::segment {

using Origin = stored::Origin;

class Sealer {
 public:
  explicit Sealer(const Origin& origin) { *head_.mutable_origin() = origin; }

  // The ring must have its final names, and must not change any more. If its process had not ended,
  // the segment has what it had recorded, and no end.
  void add(Ring& ring);
  // For what no ring can say.
  stored::Head& head() { return head_; }
  size_t piece_bytes() const { return pieces_.size(); }
  // Returns the segment, and begins another.
  std::string seal();

 private:
  stored::Head head_;
  std::map<std::string, uint32_t, std::less<>> table_places_;
  std::string pieces_;
};

// A copy that says that it is from there.
std::string with_origin(const Segment& segment, const Origin& origin);
// A segment of only `count` of its processes, from the place `first` on.
std::string part_of(const Segment& segment, int first, int count);

}  // namespace laggard::segment
