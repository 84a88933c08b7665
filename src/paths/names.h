// The names that one host's processes have come upon, and which of them are regions. The processes
// share them, so a name that matters on one is kept apart on all. One thread at a time.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "paths/naming.h"

namespace laggard::paths {

// Where a function begins: its file, and its line unless that says nothing.
using Definition = std::pair<std::string, std::string>;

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
  // For "f in g": f. The root decides whether it stays a region apart from that.
  Name* whole = nullptr;
  // For "MPI_Wait in halo in advect": the wait of all phases, which has its time if it is small.
  Name* undivided = nullptr;
  // For that wait: its parent in place of the routine, and the time that speaks for this choice.
  Name* placed_in = nullptr;
  double placed_ns = 0;
  std::unordered_map<std::string, int> samples_of_line{};
  std::map<Definition, int> samples_of_definition{};
  double error_ns = 0;           // The largest of any process's total in it.
  double earlier_error_ns = 0;   // The same under earlier agents.
  std::optional<uint32_t> id{};  // By which splits know it.
  bool is_rest = false;          // It is undecided time for which a function was blocked.

  // What samples take it for.
  Nature nature() const { return is_rest ? Nature::kOffProcessor : region.nature; }
};

inline Name* whole_of(Name* name) {
  return name != nullptr && name->whole != nullptr ? name->whole : name;
}

class Names {
 public:
  // The one Name that is so called. It lasts as long as this object.
  Name* intern(Name name);
  // The time that a function spent off the processor, or its threads idle.
  Name* part_of(Name& function, Nature nature);
  // That wait or undecided time, as far as it lay in the function.
  Name* within(Region region, Name& function);
  // The time for which a function was blocked between two polls, in a call that awaits an event.
  Name* rest_in(Name& function);
  // Time in a function that may have been its untimed polls, or a loop's waiting between them.
  Name* polling_in(Name& function) { return within(undecided("polling"), function); }
  // That part of a routine's wait which belongs to one phase.
  Name* wait_in_phase(Name& wait, Name& phase);
  // Gives the wait of all phases that parent, unless more time speaks for another. Null undoes it.
  void place(Name& wait, Name* parent, double ns);
  // The time that a function spent in a GPU's library. Null stands for all small or unknown ones.
  Name* gpu_part_of(Name* function);

  // A name's source is its hottest line, unless it stands for several functions, such as overloads.
  void count_line(Name& name, const std::string& line, const Definition& definition);
  // Some process's total in it may be off by so much.
  void note_error(Name& name, double ns);
  // Says why the name lacks detail.
  void mark(Name& name, Nature nature);

  // Makes a region of a name that has taken `share` of a process's time, if that is enough. It
  // takes more as the regions run out, so there is always room for a large one.
  void offer(Name& name, double share);
  // The same for the waits among these that have no region: together, under a function around them.
  void offer_small_waits(const ByName& shares);
  // Asks the root to keep a caller's part apart, if it is a region here. It has taken `ns` so far.
  void want(Name& part, double ns);
  uint32_t id_of(Name& name);
  Name& with_id(uint32_t id) { return *by_id_[id]; }

  // Makes regions of those of an earlier agent, under the same numbers. Call it before any other
  // is.
  void inherit(const std::vector<Region>& regions);
  // Throws std::out_of_range if there is none.
  Name& region_numbered(size_t number) { return *admitted_.at(number); }
  bool is_region(const std::string& name, RegionKind kind) const;
  // Without the callers' parts.
  size_t region_count() const { return admitted_.size() - parts_; }
  const SharedList& regions() const { return regions_; }

  // Gives `naming` the regions, and says which of them takes each name's time: its own, a caller's,
  // or that of all the rest. These are the same objects until something in them changes.
  void describe(Naming& naming);

 private:
  void admit(Name& name);
  void restate_errors();
  void renew_lists();
  const Name* enclosing_region(const Name& name) const;
  // "other waits in f", where f is the next region around a wait or around such a pool. Null if
  // there is none.
  Name* pool_around(const Name& wait);
  uint16_t number_of(const Name& name);

  std::map<std::pair<std::string, RegionKind>, Name> names_;
  SharedList regions_ = std::make_shared<std::vector<Region>>();
  std::shared_ptr<const std::vector<uint16_t>> region_of_name_;
  std::vector<Name*> by_id_;
  bool may_have_changed_ = true;
  bool errors_have_grown_ = false;
  std::vector<Name*> admitted_;
  size_t parts_ = 0;
};

}  // namespace laggard::paths
