// Which ranks do the same job, and how many threads each has, as one block says. Immutable once
// built, so any thread may read it.
#pragma once

#include <cstdint>
#include <vector>

#include "format/trace.pb.h"
#include "model/process_facts.h"

namespace laggard::query {

class Groups {
 public:
  // The name of a run's only group, unless it was given one.
  static constexpr const char* kAll = "all";

  // One group of all ranks, whose threads are unknown.
  explicit Groups(uint32_t ranks);
  explicit Groups(const format::Profiles& profiles);

  // In order of their lowest ranks. Each rank is in exactly one, and their names differ.
  const std::vector<Group>& all() const { return groups_; }
  size_t place_of(uint32_t rank) const { return run_of(rank).group; }
  // One if unknown.
  uint32_t threads_of(uint32_t rank) const { return run_of(rank).threads; }
  // The ranks from this one up to there have its group and threads.
  uint32_t alike_until(uint32_t rank) const { return run_of(rank).end_rank; }
  // On how many cores they may run, if it is known that those are too few for them. Otherwise zero.
  uint32_t cores_of(uint32_t rank) const { return run_of(rank).cores; }

 private:
  struct Run {
    uint32_t end_rank = 0;
    uint32_t group = 0;
    uint32_t threads = 1;
    uint32_t cores = 0;
  };

  const Run& run_of(uint32_t rank) const;

  std::vector<Group> groups_;
  std::vector<Run> runs_;
};

}  // namespace laggard::query
