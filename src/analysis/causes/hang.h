// A run that was ended while its processes had long been in the same places. That time is no part
// of the program's course, so it is kept from the searches. Pure functions.
#pragma once

#include <optional>

#include "analysis/causes/explanation.h"

namespace laggard::analysis {

// The first moment of the hang that lasts to the series' end, if there is one.
std::optional<size_t> find_hang(const query::Trace& trace, const Series& series);

// `series` is that of the hang alone, among so many ranks.
Explanation explain_hang(const query::Trace& trace, const Series& series, size_t ranks);

// Books all of a stretch's waiting as that of a hang.
void book_hang(Account& account);

}  // namespace laggard::analysis
