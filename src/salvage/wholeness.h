// The one rule for whether a trace is whole. It is whole only if it has this run's identity, all
// that the stores saved, on the word of two current ones or of an end, and every rank's last rows.
// A trace that may lack either says so in its end. Kept rows and stores' folders are deleted only
// on the strength of an outcome that is `verified`, which takes require_whole() and
// require_rows_in().
#pragma once

#include <string>
#include <vector>

#include "format/trace.pb.h"
#include "query/trace.h"
#include "salvage/kept_rows.h"
#include "store/log_writer.h"

namespace laggard::salvage {

// The rings are a witness too: they have freed only what the stores held. So if they have freed
// more than this log has, it is an old copy, whoever vouches for it.
bool rings_know_more(const KeptRows& rows, const store::LogWriter& log);

// What could not be read, if it may hold rows that these lack. Until that is empty, nothing may be
// ended for good. `covers_all` is the result of covers_all_lives().
std::string needed_but_unread(const KeptRows& rows, bool covers_all);

// How far salvage goes. After an end that `close` makes in its place, a file can still have the
// rows that come later.
enum class Reach {
  kWholeSteps,  // Up to the first record that gives up on any row.
  kGaps,        // Up to the end.
  kEnd,
};

// As salvage(), and writes into the trace what it may lack. `is_vouched_for` if two stores say that
// nothing was saved after `log`.
void salvage_and_mark(const KeptRows& rows, bool is_vouched_for, store::LogWriter& log,
                      Reach reach = Reach::kEnd);

bool gives_up_rows(const format::Manifest& manifest);

// Whether the log's last record gave up on its last steps, and none of the rings had freed those.
// Salvage of that log goes on after the gap, so only a file can have them.
bool may_fill_last_gap(const KeptRows& rows, const store::LogWriter& log);

// Whether `next` gives up on steps after `log`, though these rows have all that any rank recorded
// from there on. Salvage can then make that record, and all later ones, anew. If no window
// follows, ranks may also have been sealed while they ran.
bool can_fill_gap(const KeptRows& rows, store::LogWriter& log, const format::Manifest& next,
                  bool is_last_gap = false);

// Throws Error unless each kept row is in a saved window of `trace`, or in a gap that the rows
// cannot fill. It calls `read_rows` only if the trace has given up on any.
void require_rows_in(format::LogSource& trace, const std::function<KeptRows()>& read_rows);

// One sentence for each thing that a trace with this end may lack.
std::vector<std::string> doubts_about(const format::End& end);

// Throws Error, with what is wrong or lacking. It reads no bodies. `identity` may be unknown.
void require_whole(const query::Trace& trace, const std::string& identity);

}  // namespace laggard::salvage
