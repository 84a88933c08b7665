// The names that one host's processes have come upon, and which of them are regions. The processes
// share them, so a name that matters on one is kept apart on all. One thread at a time.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "model/block_shape.h"

namespace laggard::paths {

struct Name {
  Region region;
  // The functions that it lay in, innermost first, where it was seen for the longest. The first of
  // them that is a region is its parent.
  std::vector<std::string> callers{};
  double seen_ns = 0;
  std::optional<uint16_t> number{};  // Its place among the regions, if it is one.
  // Its parent otherwise, such as the function that made a wait. That is a region whenever this is,
  // even if no sample falls in it, so the tree does not depend on luck.
  Name* made_by = nullptr;
  // For "f in g", which is a region only if f has another large caller: f.
  Name* whole = nullptr;
  std::unordered_map<std::string, int> samples_of_line{};
};

class Names {
 public:
  Names();

  // The one Name that is so called. It lasts as long as this object.
  Name* intern(Name name);
  Name* other(RegionKind kind) { return kind == RegionKind::kWork ? other_work_ : other_waits_; }
  // The time that a function spent off the processor, or its threads idle.
  Name* part_of(Name& function, Nature nature);

  // A name's source is its hottest line.
  void count_line(Name& name, const std::string& line);
  // Says why the name lacks detail.
  void mark(Name& name, Nature nature);

  // Makes a region of a name that has taken `share` of a process's time, if that is enough. It
  // takes more as the regions run out, so there is always room for a large one.
  void offer(Name& name, double share);
  // The region that takes a name's time: its own, a caller's, or that of all the rest.
  uint16_t number_of(const Name& name);

  size_t count() const { return admitted_.size(); }
  // The same object until something in it changes.
  std::shared_ptr<const std::vector<Region>> regions();

 private:
  void admit(Name& name);
  const Name* enclosing_region(const Name& name) const;

  std::map<std::pair<std::string, RegionKind>, Name> names_;
  std::shared_ptr<const std::vector<Region>> regions_;
  bool may_have_changed_ = false;
  std::vector<const Name*> admitted_;
  Name* other_work_;
  Name* other_waits_;
};

}  // namespace laggard::paths
