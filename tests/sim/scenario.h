// Everything about one simulated run that is fixed before it starts.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sim/random.h"
#include "tree/run_settings.h"

namespace laggard::sim {

struct Program;

// How the ranks of a timed program mark steps, until some moment.
struct Phase {
  enum class Gait { kEqual, kUnequal, kNoSteps, kTooFast, kHang };

  Gait gait = Gait::kEqual;
  Time until{};
};

// What the user of the simulation chooses. The seed draws all the rest.
struct Choices {
  bool verbose = false;  // Logs every fault, and what the nodes log.
  bool timed = false;
  bool counts = false;
  bool partners = false;
  bool rough = false;        // Implies `timed`.
  bool segments = false;     // A host is given back, and its segments meet faults of their own.
  bool false_alarm = false;  // A store believes that two disks were lost.
  bool slow_links = false;   // Links are thin or lose packets.
  bool no_deadline = false;  // Silent hosts are waited for while the rings last.
  bool full_hosts = false;   // One with over a hundred ranks is given back, and must seal unasked.
  bool long_blocks = false;  // Blocks have up to 256 steps. It goes with any of the others.
  bool rebooted = false;     // A host is lost and later proven gone, and the program goes on.
};

struct Scenario {
  enum class Kind {
    kOneFault,  // One store or aggregator fails for long. Saving must resume within 5 s.
    kRoomy,     // Any faults, but rings that hold the whole run: no row may be lost.
    kTight,     // Any faults, with small rings and a short deadline: gaps need a true cause.
    kDuel,      // As kRoomy, but the stores take all the faults, and leases never hold off a rival.
  };
  enum class Ending { kAllFinish, kSomeFinishEarly, kOneDies, kOneHangs, kSomeDie, kAllDie };

  Kind kind = Kind::kRoomy;
  Ending ending = Ending::kAllFinish;
  bool gives_back_host = false;  // One whose ranks have ended early. Its rings go with it.
  bool loses_host = false;       // With its ranks and rings, and without a word.
  bool proves_loss = false;      // That host reboots, or the operator says that it is gone.
  bool is_killed =
      false;  // With all its roles, when the faults would end. Salvage then ends the trace.
  uint32_t ranks = 1;
  uint32_t hosts = 1;
  uint32_t aggregators = 1;
  // Of roles that stay where they were started. If not zero, they share the ranks' hosts in order.
  uint32_t aggregators_on_a_host = 0;
  uint32_t ring_rows = 1;
  bool ranks_in_order = false;  // Or else each is on any host.
  bool has_full_hosts = false;
  bool patient = false;  // Processes wait for room in their rings.
  bool has_counts = false;
  bool has_partners = false;  // Ranks that hand in rows state their neighbours, anew now and then.
  bool short_of_budget = false;
  bool noisy_waits = false;  // And nearly even work.
  Time step_time{};
  tree::RunSettings settings;

  // A program either hands in so many rows of drawn values, as `replay` does, or is *timed*: it
  // goes through the phases, and the recorder's clock measures its regions.
  uint64_t steps = 0;
  std::vector<Phase> phases;
  // A rough run has late ranks and agents, ranks without steps or ticks, and slow disks and links.
  bool rough = false;
  bool calendars_agree = true;
  bool deaths_are_timed = true;  // Or else an agent knows only when it last saw a process alive.
  // For a named scenario, which changes the program that was drawn.
  std::function<void(Program&)> adapt;

  Time tick{};
  uint64_t piece_bytes = 0;
  Time storm{};  // How long faults go on.
  Time between_faults{};

  // For roles that stay where they were started, and for a whole job.
  static Scenario draw(Random& random, const Choices& chosen);
  static Scenario draw_job(Random& random, const Choices& chosen);

  bool is_timed() const { return !phases.empty(); }
  bool has_phase(Phase::Gait gait) const;
  // How long the program runs if it never waits for room.
  Time length() const { return is_timed() ? phases.back().until : Time(step_time * steps); }
  void lengthen_blocks(Random& random);
  std::string describe() const;
};

// Every rank that is not late has started by then.
inline constexpr Time kAllStarted = 300ms;
// After faults end, all is well again within this time.
inline constexpr Time kRecoveryTime = 15s;

}  // namespace laggard::sim
