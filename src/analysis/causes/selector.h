// The selector: the only code that takes a candidate's time out of the values. Each detector sees
// what the admitted candidates have left, so no time is in two causes. Uses all workers.
#pragma once

#include "analysis/causes/causes.h"

namespace laggard::analysis {

struct Selection {
  Causes causes;
  // The candidates that rest on the scheduler's counts or on a queue. They change the account even
  // if they save too little to be told.
  Causes booked = {};
  Regrids regrids = {};
};

// Afterwards the replay has all its time again, but for the planes that were set aside, and ticks
// that are shorter than a step have been averaged.
Selection select_causes(Replay& replay);

// The selector's rules for candidates that tell of the same thing.

// Joins those that a reader would take for one, such as two fits of the same ranks.
void join_causes(const Replay& replay, Causes& causes);
// Several wide sets that last in one region are the grades of one load, and several spells of
// neighbouring ranks are load that spreads or moves. Sets that lead while a delay passes are its
// echoes.
void put_back_slices(Replay& replay, Causes& causes);
// Gives a field the causes in its region that stand no higher. They are its scraps.
void join_scraps(const Replay& replay, Cause& field, Causes& causes);
// Those that would save too little are put back and dropped, and the rest stay taken away.
void drop_slight_causes(Replay& replay, Causes& causes);

}  // namespace laggard::analysis
