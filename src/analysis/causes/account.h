// Where a run's wall time went, for an average process. The parts are the POP centre's: useful
// work, load balance, serialisation and transfer. Uses all workers.
#pragma once

#include "analysis/sample/replay.h"

namespace laggard::analysis {

// The ten times add up to the wall time.
struct Account {
  double work_ns = 0;
  double imbalance_ns = 0;      // Waiting for the processes with the most work.
  double turns_ns = 0;          // Waiting because processes take turns, or their phases cancel.
  double communication_ns = 0;  // The rest of the waiting.
  double held_ns = 0;           // Stopped, or waiting for a process that could not run.
  double hung_ns = 0;           // Waiting while the whole run stood still.
  double undecided_ns = 0;      // Work or waiting: the tracer could not tell.
  double untimed_ns = 0;        // In no region.
  double dead_ns = 0;           // After a process had died.
  double finished_ns = 0;       // After a process's own end.
  // So much of the communication may be turns that the trace cannot see.
  double doubtful_ns = 0;
  // So much of both may be imbalance, in windows that lost their steps' lists.
  double unlisted_ns = 0;
  // So much of the imbalance may have cost nothing.
  double harmless_ns = 0;
  // So much of `held_ns` lies in work regions.
  double stopped_at_work_ns = 0;
  // So much of the work is waiting for heavier processes.
  double hidden_ns = 0;
  // What even work would save. Teams that run ahead may do their waiting in a later part of the
  // run.
  double uneven_ns = 0;

  Account& operator+=(const Account& other);
  Account& operator*=(double factor);
};

// From the exact series of so many ranks alone, in which no turns can be seen.
Account take_account(const query::Trace& trace, const Series& series, size_t ranks);

// Before anything is taken out of the replay.
Account take_account(const Replay& replay);

// How much of one step's waiting counts as turns in that account.
double least_turns_ns(const Replay& replay, size_t plane);

// Moves the waiting that a cause explains to the turns, or to that for ranks that could not run.
void book(const Cause& cause, Account& account);

}  // namespace laggard::analysis
