// Some ranks' time in each region, summed over steps, beside that of their peers. Callable from
// several threads at once.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "query/trace.h"
#include "view/cache.h"
#include "view/library.h"

namespace laggard::view {

// Both are for one rank, on average.
struct RegionShare {
  double ns = 0;
  double peers_ns = 0;
  double mean_ns = 0;   // Of all ranks.
  double error_ns = 0;  // The most by which `ns` is off, unless the profile is estimated.
};

struct Profile {
  StepRange steps;  // Whole windows.
  uint64_t saved_steps = 0;
  std::vector<RegionShare> regions;  // By column.
  bool estimated = false;            // Some of it is from levels, which have no certain bound.
  std::string problem;               // Why some steps are left out.

  size_t bytes() const { return sizeof(Profile) + regions.size() * sizeof(RegionShare); }
};

// The other ranks of the same groups, or all other ranks if the groups have no others.
std::vector<RankRange> peers_of(const query::Trace& trace, const std::vector<RankRange>& ranks);

// The first of `steps`, as long as both some of `ranks` and, if any begins them, some of their
// peers are present. Past that, one side's sum would cover more steps than the other's.
StepRange comparable_steps(const query::Trace& trace, const std::vector<RankRange>& ranks,
                           StepRange steps);

// Each block's share is kept, so a pan repeats little. The ranks must rise, and not be empty.
class Profiles {
 public:
  explicit Profiles(Library& library) : library_(library) {}

  // Works out some of the shares, as prepare_some() does.
  size_t prepare(const query::Trace& trace, const std::vector<RankRange>& ranks, StepRange steps,
                 size_t ready);
  Profile sum(const query::Trace& trace, const std::vector<RankRange>& ranks, StepRange steps);

 private:
  class Job;
  // A checksum of the ranks, the digest of the groups, and a range of steps in one block.
  using Key = std::tuple<uint64_t, uint32_t, uint64_t, uint64_t, Depth>;
  using Shares = Cache<Key, Profile>;

  static constexpr size_t kBytes = size_t{16} << 20;

  Library& library_;
  Shares shares_{kBytes};
};

}  // namespace laggard::view
