// Holds the models of who waits for whom against the time that the run took, and so finds between
// which bounds a saving lies. Uses all workers.
#pragma once

#include <vector>

#include "analysis/causes/finding.h"
#include "analysis/waits/waits.h"

namespace laggard::analysis {

class Replay;

struct Bounds {
  std::vector<WaitModel> models;  // The likeliest first.
  // These are of the likeliest.
  bool reproduces_waits = false;
  bool misses_waits = false;
  bool has_barriers = true;
  double horizon = 1;  // In how many planes all ranks meet once.
                       // By the mean rank, which is the most that dealing work out can save.
  double waited_ns = 0;
  // The waiting that neither the model nor a steady transfer explains.
  double unplayed_ns = 0;
  // So much may be waiting for delays that widened windows or ticks do not show.
  double hidden_ns = 0;
  // In ticks: the most of the played waiting that transfers can have caused.
  double transfers_ns = 0;
  // How far off it is, as a share of the waiting, and so of any saving.
  double doubt = 0;
  // The waiting that it gives to the wrong ranks or the wrong waits. Whatever truly causes that may
  // set the pace once a fix is made.
  double misplaced_ns = 0;
  // One rank's slow transfer can look like a transfer that all have. It then sets the pace, and
  // less work saves nothing. This share of a saving is safe from that, and all but so many
  // nanoseconds of it.
  double safe_share = 1;
  double unsafe_ns = 0;
  bool follows_work = true;  // Unless the steps show that the waiting does not.

  // What the models make of a saving, with room for these.
  Saving widened(const Saving& played) const;
};

// Nothing may have been taken out of the replay.
Bounds find_bounds(const Replay& replay, const Waits& waits);

}  // namespace laggard::analysis
