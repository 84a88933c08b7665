// Finds ranks that are slow where no region shows it: in code that is not timed, or after the
// others have finished. Pure functions.
#pragma once

#include <optional>

#include "analysis/causes/account.h"

namespace laggard::analysis {

// Ranks that the others wait for while they are outside any region. It books that waiting as
// imbalance. Nothing may have been taken out of the replay.
std::optional<Finding> find_untimed_work(const Replay& replay, Account& account);

// The same in ticks in which no region works, if the run goes on afterwards.
std::optional<Finding> find_untimed_pause(const query::Trace& trace, const Series& series,
                                          const Sample& sample, std::span<const uint32_t> ranks,
                                          Account& account);

// Ranks that kept the run going after their peers had finished. The sample must still have the
// finished ranks' own zeros.
std::optional<Finding> find_running_on(const query::Trace& trace, const Series& series,
                                       const Sample& sample, const std::vector<Peers>& groups);

}  // namespace laggard::analysis
