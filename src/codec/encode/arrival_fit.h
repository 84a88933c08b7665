// The encoder's choice of arrivals: it refines a clock where that saves more bits than it costs.
// One object belongs to one thread, which may have only one at a time.
#pragma once

#include <span>

#include "codec/decode/v1/pass.h"
#include "codec/encode/price.h"
#include "codec/encode/tile_source.h"

namespace laggard::codec {

class ArrivalFit {
 public:
  // Follows the true clocks through the phases, and back to find how many waits hang on each.
  ArrivalFit(const Pass& pass, const TileSource& source, std::span<const Phase> phases);

  // In sixteenths of the wait's unit. Zero if single windows are too alike to need arrivals.
  static constexpr int kEpochStep = 9;
  int window_step(size_t phase) const;

  void choose_for_epoch(size_t phase, WindowSet epoch, float step_ns, Symbols& arrivals);
  // `surcharges` are from the symbol coder.
  void choose_for_window(size_t phase, size_t window, float step_ns, ConstLine surcharges,
                         Symbols& arrivals);

 private:
  struct Stage {
    float price = 0;         // Of the phase's own wait, in bits for a squared nanosecond.
    float window_share = 0;  // How much of all later prices is paid in each window, not each epoch.
  };

  void trace(size_t window);
  void count_savings(const Phase& phase, size_t window, ConstLine moves, Line savings);
  Line truth(size_t phase, size_t window);
  // The bits that a squared nanosecond of error in each clock costs in this wait and the later
  // ones.
  Line influence(size_t phase, size_t window);

  const Pass& pass_;
  const TileSource& source_;
  std::span<const Phase> phases_;
  std::vector<Stage> stages_;
};

}  // namespace laggard::codec
