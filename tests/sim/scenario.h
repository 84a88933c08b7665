// Everything about one simulated run that is fixed before it starts.
#pragma once

#include <string>

#include "sim/random.h"
#include "tree/run_settings.h"

namespace laggard::sim {

struct Scenario {
  enum class Kind {
    kOneFault,  // One store or aggregator fails for long. Saving must resume within 5 s.
    kRoomy,     // Any faults, but rings that hold the whole run: no row may be lost.
    kTight,     // Any faults, with small rings and a short deadline: gaps need a true cause.
    kDuel,      // As kRoomy, but the stores take all the faults, and leases never hold off a rival.
  };
  enum class Ending { kAllFinish, kSomeFinishEarly, kOneDies, kOneHangs };

  Kind kind = Kind::kRoomy;
  Ending ending = Ending::kAllFinish;
  uint32_t ranks = 1;
  uint32_t hosts = 1;
  uint32_t aggregators = 1;
  uint32_t ring_rows = 1;
  bool ranks_in_order = false;  // Or else each is on any host.
  bool patient = false;         // Processes wait for room in their rings.
  bool short_of_budget = false;
  bool noisy_waits = false;  // And nearly even work.
  uint64_t steps = 0;
  Time step_time{};
  tree::RunSettings settings;

  Time tick{};
  uint64_t piece_bytes = 0;
  Time storm{};  // How long faults go on.
  Time between_faults{};

  static Scenario draw(Random& random);
  std::string describe() const;
};

// After faults end, all is well again within this time.
inline constexpr Time kRecoveryTime = 15s;

}  // namespace laggard::sim
