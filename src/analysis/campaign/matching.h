// Finds which findings of several jobs have one cause, and which hosts are to blame. Pure
// functions.
#pragma once

#include "analysis/campaign/job.h"

namespace laggard::analysis {

// One cause, with a sighting from each job that has it, or several where that job tells it in
// pieces.
struct Recurrence {
  std::vector<Sighting> sightings;  // In the jobs' order.
  Follows follows = Follows::kUnknown;

  StepRange steps() const {
    return spanning(sightings.front().finding.steps, sightings.back().finding.steps);
  }
  // Places in the campaign's jobs, rising.
  std::vector<size_t> jobs() const;
  // Of all its jobs together, if its work goes or if that is dealt out.
  Saving saving(bool keeps_the_work = false) const;
  const Sighting& costliest() const;
  // Whether each unit of work took longer. Empty if the jobs do not tell.
  std::optional<bool> is_slower() const;
};

// The costliest first.
std::vector<Recurrence> match_findings(std::span<const Job> jobs);

struct SlowHost {
  std::string name;
  std::vector<size_t> slow_in = {};  // Places in the jobs, rising.
  size_t ran_in = 0;
  double lost_ns = 0;      // Hosts share the cost of a finding that names several.
  bool is_proven = false;  // It cannot just have had more work.

  // One bad job among good ones may have been a neighbour's doing.
  bool is_worth_excluding() const { return slow_in.size() > 1 || ran_in == 1; }
};

// The costliest first.
std::vector<SlowHost> find_slow_hosts(std::span<const Job> jobs,
                                      std::span<const Recurrence> causes);

}  // namespace laggard::analysis
