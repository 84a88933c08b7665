// Nothing in a trace can be decoded without its first record, the header. So some later records
// carry a copy, and for format 1, which has none, the reader rebuilds it. Pure functions.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "format/record.h"
#include "format/trace.pb.h"

namespace laggard::format {

// Gives a copy to each block in which the run's length doubles, and to its end if the budget has
// room. The manifest's ledger must be set.
void copy_header_if_due(const Header& header, Manifest& manifest);

// `remains` is what lies before the first of the `later` records, of which there must be some.
// Empty unless all that decoding needs is certain.
std::optional<RecordHead> rebuild_first_record(std::string_view remains,
                                               std::span<const RecordHead> later);

}  // namespace laggard::format
