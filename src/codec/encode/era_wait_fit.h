// The encoder's choices for a wait that ends a phase. One object belongs to one thread, which may
// have only one at a time.
#pragma once

#include "codec/decode/v2/waits.h"
#include "codec/encode/correction_fit.h"

namespace laggard::codec {

// `work` holds the sum of the phase's decoded members in each window.
WorkErrors measure_work_errors(const Pass& pass, const TileSource& source, const Phase& phase,
                               const Lines& work);

class EraWaitFit {
 public:
  // Keeps a reference to all three.
  EraWaitFit(const Tile& tile, const TileSource& source, const EraWait& wait);

  WaitPlan plan() const { return plan_; }
  // Call both for each rank. An offset of zero must leave the prediction as it is.
  int64_t offset(uint32_t rank, const Strip& predicted, bool open);
  void find_corrections(uint32_t rank, const Strip& predicted, Corrections& corrections) const;

 private:
  void choose_step(float unit_ns, float noise);
  float mean_error(const float* values, const Strip& predicted) const;
  bool doubtful(size_t lane, float value_ns, float predicted_ns) const;
  WindowSet doubtful_lanes(uint32_t rank, const Strip& predicted) const;
  int64_t best_offset(uint32_t rank, const Strip& predicted, bool open) const;

  Strip shares_{};  // Of each lane in a mean over the live ones.
  Strip ceilings_ns_{};
  Strip near_ns_{};  // An error below this needs no correction, however floats round.

  const EraWait& wait_;
  Lines& values_;                     // A strip for each rank.
  std::vector<CorrectionFit> lines_;  // By lane.
  size_t windows_;
  WaitPlan plan_;
  float step_ns_ = 0;
  float largest_error_ns_ = 0;  // A window that is further from the others is no guide to them.
  float step_bits_ = 0;         // The price of a squared step of error in an offset.
  float correction_bits_ = 0;
  std::array<size_t, 3> samples_{};  // Live lanes.
  // Of the rank in hand.
  int64_t offset_ = 0;
  WindowSet doubtful_;  // Without the offset.
};

}  // namespace laggard::codec
