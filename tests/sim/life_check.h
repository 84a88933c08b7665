// Follows every rank's life through a trace, window by window, and says what was true in each.
// There is one way for programs that hand in rows, and one for timed programs.
#pragma once

#include <memory>
#include <vector>

#include "query/block_reader.h"
#include "sim/trace_check.h"

namespace laggard::sim {

// Ranks start apart, and hosts' clocks drift.
inline constexpr Time kTimesAgreeWithin = 400ms;

using ValuesByRank = std::vector<Values>;

// A trace, and all that it is judged by.
struct Evidence {
  const query::Trace& trace;
  const Scenario& scenario;
  const Application& application;
  const Faults& faults;

  const std::deque<Process>& processes() const { return application.processes(); }
  const Host& host_of(const Process& process) const { return application.hosts()[process.host]; }
  // A run ends when all that can be heard have ended, and the rest stay silent past the deadline.
  bool may_be_cut_short() const;
  // The trace's clock is the age of the oldest rank that still runs, so late ranks can set it back.
  bool has_true_times() const;
  // Whether the faults lasted until the deadline for a row of that time had passed.
  bool is_overdue(Time recorded_at) const;
  // Whether a lost host may have taken along what the process recorded at that time.
  bool may_be_lost(const Process& process, Time recorded_at) const;
  // Whether its host is proven gone, and the trace has it depart for that reason.
  bool is_written_off(const Process& process) const;
  // A lost host may cost no step that the others began after this. Without a proof it is never.
  Time end_of_loss(const Host& host) const;
  // Whether its ranks would have ended that step of the program by then, had they gone on from
  // their last at the pace of the quickest other rank, or as much faster as they had been.
  bool was_in_reach(const Host& host, uint64_t own_step) const;
};

class LifeCheck {
 public:
  virtual ~LifeCheck() = default;

  // One of these two is called for each window, in order.
  virtual void take_gap(const query::Window& window) = 0;
  virtual void take_saved(const query::Window& window, const query::BlockReader& reader) = 0;
  // Of the latest saved window, or one of its steps.
  virtual ValuesByRank truth_of(StepRange steps) const = 0;
  virtual void take_end() = 0;
};

std::unique_ptr<LifeCheck> check_lives_in_rows(const Evidence& evidence);
std::unique_ptr<LifeCheck> check_timed_lives(const Evidence& evidence);

bool names(const query::Gap& gap, uint32_t rank);

}  // namespace laggard::sim
