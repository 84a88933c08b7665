// The work regions of the simulated ocean code, which a rank computes without its neighbours.
// Thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "simulate/hosts.h"
#include "simulate/mesh.h"
#include "simulate/pattern.h"
#include "simulate/random.h"

namespace laggard::simulate {

// One step's work for a list of ranks.
struct Work {
  std::vector<uint32_t> ranks;
  std::array<std::vector<float>, kCauses> loads;
  std::vector<float> paces;  // Common to all regions of a rank. Larger is slower.
  uint32_t regions = 0;
  std::vector<int32_t> ns;
  std::vector<uint8_t> delayed;

  // The regions of ranks[i].
  std::span<int32_t> of(size_t i) { return {&ns[i * regions], regions}; }
};

class OceanWork {
 public:
  OceanWork(const OceanModel& model, const HostLayout& hosts, Draws draws);

  bool regrids_at(uint64_t step) const;
  // Fills in the rest of `work` for its ranks.
  void compute(uint64_t step, Work& work) const;
  // How many cells each rank has. They change only at regrids, unless a front moves over them.
  void count_cells(uint64_t step, RankRange ranks, std::span<int64_t> cells) const;
  // A few hundred ranks, among which the one with the most work almost always is.
  std::vector<uint32_t> likely_slowest(uint64_t step) const;
  void list_planted(uint64_t steps, const std::function<void(const PlantedEvent&)>& take) const;

  // Nanoseconds in each region for a unit of each cause.
  using Costs = std::array<std::vector<float>, kCauses>;

 private:
  struct Straggler {
    uint32_t rank;
    uint32_t region;
  };

  int32_t straggler_excess_ns(int32_t usual_ns) const;
  void choose_costs();
  void choose_burdened(const HostLayout& hosts);
  std::shared_ptr<const Mesh> mesh_at(uint64_t step) const;
  uint32_t front_rank(uint64_t step) const;
  float burden(uint64_t step, uint32_t rank) const;
  std::optional<Straggler> straggler(uint64_t step) const;
  void compute_without_straggler(uint64_t step, Work& work) const;
  void add_delays(uint64_t step, Work& work) const;

  OceanModel model_;
  uint32_t ranks_;
  Draws draws_;
  Meshes meshes_;
  Costs costs_{};
  std::vector<float> shares_;  // Of all work. They add up to one.
  std::vector<uint32_t> burdened_;
  std::vector<float> excess_;  // For each rank if any is burdened: its extra work, relative.
};

}  // namespace laggard::simulate
