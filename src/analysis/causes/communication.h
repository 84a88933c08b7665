// Finds the MPI call sites in which communication itself is a large cost: those in which even the
// rank that waits least stays long, and not for the others' work. Uses all workers.
#pragma once

#include <vector>

#include "analysis/causes/account.h"

namespace laggard::analysis {

// The largest first. The account is then sure of that much of its communication.
std::vector<Finding> find_communication(const query::Trace& trace, const Series& series,
                                        const Sample& sample, Account& account);

}  // namespace laggard::analysis
