// Salvage: from a run's log and its hosts' segments to the rest of that log. It is the run's own
// root and leaves, called one after another in one process. It has no socket and reads no clock,
// so the same input always gives the same records. It holds one block's rows at a time. Any thread.
#pragma once

#include <span>
#include <string>

#include "model/error.h"
#include "salvage/kept_rows.h"
#include "store/log_writer.h"

namespace laggard::salvage {

// No root can go on from that log with those rows.
struct Stuck : Error {
  using Error::Error;
};

// Whether every rank has rows here, or has an end in the log. It appends nothing.
bool covers_all_lives(const KeptRows& rows, store::LogWriter& log);

// Whether a stopped agent sealed any of the ranks while it ran. Further rows of it may yet come.
bool may_go_on(const KeptRows& rows);

// Appends records until the log has its end. The steps that lack a rank's rows are gaps, and
// so are those that crash the encoder. `rows` must have some. Throws Stuck, or whatever reading a
// segment or appending throws.
void salvage(const KeptRows& rows, store::LogWriter& log);

// The same in memory, and with no guard against a crash. `log` is whole records, or empty.
std::string complete_log(std::string log, std::span<const std::string> segments);

}  // namespace laggard::salvage
