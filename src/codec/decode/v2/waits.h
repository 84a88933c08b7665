// The waits that end a tile's phases, in version 2. Once all work is decoded, each era is
// replayed phase by phase: a rank's wait is predicted from its partners' clocks, moved by an offset
// for the era, and corrected in single windows. For the thread of their pass.
#pragma once

#include "codec/decode/output.h"
#include "codec/decode/v2/clocks.h"
#include "codec/decode/v2/levels.h"
#include "codec/decode/v2/wait_symbols.h"

namespace laggard::codec {

inline constexpr int kMaxSixteenths = 255;

// One phase's wait in one era.
struct EraWait {
  const Phase& phase;
  const Clocks& clocks;
  WindowSet live = {};  // By lane, like the lattices.
  std::vector<Lattice> lattices = {};
};

// The deviations of a phase's decoded work, in sixteenths of its wait's unit.
struct WorkErrors {
  int steady = 0;  // Through an era.
  int noise = 0;   // From window to window.
};

// In sixteenths of the wait's unit.
struct WaitPlan {
  int step = 0;     // Of the offsets, less one.
  int latency = 0;  // The wait of a rank that arrives last. Only on the graph.
};

class WaitChoices : public LevelChoices {
 public:
  virtual Graph graph() { return {}; }
  // `work` holds the sum of the phase's decoded members in each window.
  virtual WorkErrors work_errors(const Phase&, const Lines& /*work*/) { return {}; }
  // The two calls after this one are about that wait, which outlives them.
  virtual WaitPlan begin_wait(const EraWait&) { return {}; }
  virtual int64_t wait_offset(uint32_t /*rank*/, const Strip& /*predicted*/, bool /*open*/) {
    return 0;
  }
  virtual void wait_corrections(uint32_t /*rank*/, const Strip& /*predicted*/, Corrections&) {}
};

// What the regions before the waits leave for a phase.
struct PhaseWork {
  const Lines* work;
  Grain grain;  // Of its wait.
};

// A reader's finished values go to `out`.
void code_waits(const Pass& pass, const Causes& causes, std::span<const PhaseWork> works,
                WaitChoices& choices, Output* out);

}  // namespace laggard::codec
