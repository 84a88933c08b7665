// What the user and the batch system say of a run. It reaches the aggregators as one word of their
// command line. The word is hexadecimal, or a search for the application's processes by name would
// find theirs too. Pure functions.
#pragma once

#include <cstdint>
#include <string>

#include "format/trace.pb.h"

namespace laggard::format {

// Cuts the command, so that the description is next to nothing of the budget. Throws Error if the
// tags alone are more than that.
std::string to_word(Description description, uint64_t budget_bytes);

// Gives the description to the run's first block and to its end, if the budget has room. The
// manifest's ledger must be set. A word that to_word() did not make is no reason to lose a run, and
// is left out.
void describe_if_due(const std::string& word, const Header& header, Manifest& manifest);

}  // namespace laggard::format
