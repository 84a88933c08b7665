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

// The longest that any rank is known to have gone on after its last saved step. Zero unless the
// series reaches the trace's end.
double time_after_steps_ns(const query::Trace& trace, const Series& series,
                           std::optional<size_t> group);

// A run may well be ended in the middle of a shorter wait.
double least_hang_ns(const Series& series);

// A hang that fills that time, and so is in no moment. Its part has no steps.
std::optional<Explanation> explain_hang_after_steps(const query::Trace& trace, const Series& series,
                                                    std::optional<size_t> group);

// Books all of a stretch's waiting as that of a hang.
void book_hang(Account& account);

}  // namespace laggard::analysis
