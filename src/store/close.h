// Ending a run that was killed outright, on live stores or from the folders that they left.
// These calls block, and throw Error if they cannot do it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "format/trace.pb.h"
#include "net/cluster.h"
#include "store/log_writer.h"

namespace laggard::store {

class Remains;

struct Closed {
  std::string run;
  uint64_t steps = 0;
  bool had_ended = false;
  format::End end;              // It says what the trace may lack.
  bool is_from_copies = false;  // Of folders, which the stores may have gone on with.
  std::string damage;           // See Remains::damage(). The file has what is left.
};

// Whether rows that come after this end can still go into a file, which needs the segments too.
inline bool wants_later_rows(const format::End& end) {
  return end.how() == format::End::CLOSED || end.may_lack_rows();
}

// Appends what it can to a log that has no end, perhaps up to one. `is_vouched_for` if two stores
// say that nothing else was saved. Returns whether there were rows to append, saved or not.
using GoOn = std::function<bool(LogWriter& log, bool is_vouched_for)>;

// Ends `run` after its last saved window, unless it has ended. Refuses while it has a live root,
// or if the cluster file is that of another run of this name. Without a record, it refuses unless
// the run `has_rows`.
Closed close_run(const net::Cluster& cluster, const std::string& run, const GoOn& go_on = {},
                 const std::function<bool()>& has_rows = {});

// Writes a new trace file with all of `remains`, and an end. With `go_on`, an end that `close` made
// gives way to any rows that have come after it. So does the first record that `gives_way`, which
// is told the log before it, and so do all later ones. It is also told the log's `end`, unless a
// window lies between them.
using GivesWay =
    std::function<bool(LogWriter& log, const format::Manifest& next, const format::End* end)>;
Closed write_trace_file(Remains& remains, const std::filesystem::path& out, const GoOn& go_on = {},
                        const GivesWay& gives_way = {});

}  // namespace laggard::store
