// Ending a run that could not be saved in time, from what its stores hold and its hosts have kept.
// It blocks, and throws if it fails. Any thread.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "format/trace.pb.h"
#include "net/cluster.h"
#include "salvage/kept_rows.h"
#include "store/close.h"

namespace laggard::salvage {

// Any of the folders may be absent.
struct Completion {
  std::string run;
  std::string identity;  // If empty, it is that of the rows.
  // What was saved is in the folders of the run's own stores, or on live stores, or both.
  std::vector<std::filesystem::path> folders;
  std::optional<net::Cluster> cluster;
  bool cluster_lasts = false;  // Then the run should end there, and needs no `out`.
  std::filesystem::path out;
  // If nothing of this run is where it should be, a job takes the rows alone. A person has more
  // likely made a slip, and is told so.
  bool makes_do = false;
};

struct Completed {
  enum class OnStores {
    kEnded,     // With the rows, or there are no lasting stores.
    kHadEnded,  // By its root, so the rows were of no use.
    kOpen,      // It still takes them.
    kClosed,    // Without them, so only a file can have them.
  };

  size_t rings = 0;       // So many ranks had rows.
  bool is_stuck = false;  // The trace has only some of those, or none.
  format::End end;        // The trace's, which says what it may lack.
  OnStores on_stores = OnStores::kEnded;
  std::string hindrance;  // Why the run is open.
  std::string damage;     // Which saved record or kept file has no sound copy, if any.
  std::string unread;     // What may hold rows that the trace lacks, and could not be read.
};

// Saves the rows, with any segments that the stores hold, and writes the trace. It changes no
// folder, so it can be done again when more has come. An end on lasting stores is final, so it
// saves one there only with the rows of all ranks, after all that those stores hold.
Completed complete_run(const Completion& completion, KeptRows rows);

// These two end a run after what its stores hold. That includes their segments, which make a gap if
// they lack a rank that had not ended. The first is as store::close_run(), but refuses while a
// segment that it may need cannot be read. It also writes the trace to `out`, unless that is empty.
store::Closed close_on_stores(const net::Cluster& cluster, const std::string& run,
                              const std::filesystem::path& out = {});
// Writes a new trace file from one to three data folders, which are not changed. `run` may be empty
// if they hold only one.
store::Closed close_from_folders(const std::vector<std::filesystem::path>& folders, std::string run,
                                 const std::filesystem::path& out);

}  // namespace laggard::salvage
