// Which ranks each simulated host holds. Immutable.
#pragma once

#include <cstdint>
#include <vector>

#include "model/range.h"
#include "query/trace.h"

namespace laggard::simulate {

class HostLayout {
 public:
  // Each host holds consecutive ranks, at least one. Uneven hosts differ by up to 16 times.
  // Throws Error if there are more hosts than ranks.
  HostLayout(uint32_t ranks, uint32_t hosts, bool uneven);

  // 32 ranks a host, but past 64 hosts up to 8,192, because each host's agent is a process.
  static uint32_t usual_count(uint32_t ranks);

  uint32_t count() const { return static_cast<uint32_t>(starts_.size() - 1); }
  uint32_t ranks() const { return starts_.back(); }
  RankRange ranks_of(uint32_t host) const;
  // They are called sim0, sim1, ..., with leading zeros to equal length.
  query::Hosts named() const;

 private:
  std::vector<uint32_t> starts_;  // Each host's first rank, and then the rank count.
};

}  // namespace laggard::simulate
