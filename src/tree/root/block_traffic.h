// Adds the ranks' calls, bytes and partners to a record that is otherwise complete, as far as there
// is room. So they never cost the times their detail. Pure functions.
#pragma once

#include "format/trace.pb.h"
#include "tree/wire/task.pb.h"

namespace laggard::tree {

// `before` is the ledger of the trace so far. `is_last` says that no block follows.
void note_traffic(const format::Header& header, const wire::Census& census,
                  const format::Ledger& before, uint64_t body_bytes, bool is_last,
                  format::Manifest& manifest);

}  // namespace laggard::tree
