#include "simulate/ocean_work.h"

#include <boost/random/gamma_distribution.hpp>

#include <algorithm>
#include <numeric>
#include <random>

#include "model/vectorised.h"
#include "summary/levels.h"

namespace laggard::simulate {
namespace {

enum class Stream {
  kMesh,
  kCosts,
  kBurdened,
  kHostPace,
  kOwnPace,
  kWander,
  kRankNoise,
  kRegionNoise,
  kDelays,
  kStraggler,
};

constexpr double kWorkNs = 0.62e9;
constexpr float kUsualCells = 200'000;
constexpr uint32_t kFirstRegridStep = 7;
constexpr uint32_t kRanksOfEqualPace = 32;
constexpr uint32_t kWanderSteps = 64;

constexpr uint32_t kHotRanks = 200;
constexpr uint32_t kFrontCrossingSteps = 600;
constexpr uint32_t kSlowHostFirstStep = 16;
constexpr uint32_t kDriftingRanks = 4;
constexpr float kDriftHalfSteps = 500;
constexpr uint32_t kFirstRegularStragglerStep = 10;
constexpr uint32_t kMaxSuspects = 256;

LAGGARD_VECTORISED void compute_loads(const float* __restrict field, float spread,
                                      std::span<const uint32_t> ranks, float* __restrict loads) {
  for (size_t i = 0; i < ranks.size(); ++i) {
    loads[i] = portable_exp(spread * field[static_cast<int32_t>(ranks[i])]);
  }
}

// A rank's pace is its host's, a slow wander between random points, and noise.
LAGGARD_VECTORISED void compute_paces(Draws draws, uint64_t step, float rank_noise,
                                      std::span<const uint32_t> ranks, float* __restrict paces) {
  const Draws host = draws.branch(Stream::kHostPace);
  const Draws from = draws.branch(Stream::kWander).branch(step / kWanderSteps);
  const Draws to = draws.branch(Stream::kWander).branch(step / kWanderSteps + 1);
  const Draws noise = draws.branch(Stream::kRankNoise).branch(step);
  const float along = static_cast<float>(step % kWanderSteps) / kWanderSteps;
  for (size_t i = 0; i < ranks.size(); ++i) {
    const uint32_t rank = ranks[i];
    const float wander = (1 - along) * from.normal(rank) + along * to.normal(rank);
    paces[i] = (1 + 0.015F * host.normal(rank / kRanksOfEqualPace)) *
               (1 + 0.006F * wander + rank_noise * noise.normal(rank));
  }
}

LAGGARD_VECTORISED void compute_regions(Draws draws, uint64_t step, float region_noise,
                                        const OceanWork::Costs& costs, Work& work) {
  const Draws quirks = draws.branch(Stream::kOwnPace);  // The same in every step.
  const Draws noise = draws.branch(Stream::kRegionNoise).branch(step);
  const size_t count = work.ranks.size();
  const uint32_t regions = work.regions;
  const float *const of_cell = costs[0].data(), *const of_face = costs[1].data(),
                     *const of_ice = costs[2].data();
  for (size_t i = 0; i < count; ++i) {
    const float cells = work.paces[i] * work.loads[0][i];
    const float faces = work.paces[i] * work.loads[1][i];
    const float ice = work.paces[i] * work.loads[2][i];
    const uint32_t first_draw = work.ranks[i] * regions;
    int32_t* const ns = work.of(i).data();
    for (uint32_t region = 0; region < regions; ++region) {
      const float usual = cells * of_cell[region] + faces * of_face[region] + ice * of_ice[region];
      const float x = 0.01F * quirks.triangular(first_draw + region) +
                      region_noise * noise.normal(first_draw + region);
      ns[region] = static_cast<int32_t>(usual * (1 + x * (1 + 0.5F * x)));  // exp(x) for small x.
    }
  }
}

LAGGARD_VECTORISED void mark_delayed(Draws draws, float chance, std::span<const uint32_t> ranks,
                                     uint8_t* __restrict marks) {
  for (size_t i = 0; i < ranks.size(); ++i) marks[i] = draws.chance(3 * ranks[i], chance) ? 1 : 0;
}

}  // namespace

OceanWork::OceanWork(const OceanModel& model, const HostLayout& hosts, Draws draws)
    : model_(model),
      ranks_(hosts.ranks()),
      draws_(draws),
      meshes_(model, ranks_, draws.branch(Stream::kMesh)) {
  choose_costs();
  choose_burdened(hosts);
}

// Three times slower, for at most 200 ms of a step of a second.
int32_t OceanWork::straggler_excess_ns(int32_t usual_ns) const {
  return 2 * std::min(usual_ns, static_cast<int32_t>(200e6 / 3 * model_.time_scale));
}

// Shares follow Zipf's law in a random order, and each splits among the causes by a Dirichlet draw.
void OceanWork::choose_costs() {
  const Draws draws = draws_.branch(Stream::kCosts);
  shares_.resize(model_.work_regions);
  costs_.fill(shares_);
  float total = 0;
  for (uint32_t region = 0; region < model_.work_regions; ++region) {
    total += shares_[region] = 1.0F / static_cast<float>(region + 1);
    std::swap(shares_[region], shares_[draws.below(region, region + 1)]);
  }
  std::mt19937 engine(draws.bits(model_.work_regions));
  using Gamma = boost::random::gamma_distribution<>;  // The standard one differs between libraries.
  for (uint32_t region = 0; region < model_.work_regions; ++region) {
    shares_[region] /= total;
    const std::array mix = {Gamma(3.0)(engine), Gamma(0.7)(engine), Gamma(0.4)(engine)};
    for (size_t cause = 0; cause < kCauses; ++cause) {
      costs_[cause][region] = static_cast<float>(kWorkNs * model_.time_scale * shares_[region] *
                                                 mix[cause] / (mix[0] + mix[1] + mix[2]));
    }
  }
}

void OceanWork::choose_burdened(const HostLayout& hosts) {
  if (model_.burden == Burden::kNone || model_.burden == Burden::kFront) return;
  const Draws draws = draws_.branch(Stream::kBurdened);
  excess_.resize(ranks_);
  if (model_.burden == Burden::kSlowHost) {
    const RankRange slow = hosts.ranks_of(draws.below(0, hosts.count()));
    burdened_.resize(slow.count);
    std::iota(burdened_.begin(), burdened_.end(), slow.first);
    std::fill_n(excess_.begin() + slow.first, slow.count, 0.4F);
    return;
  }
  const bool hot = model_.burden == Burden::kHotspots;
  const uint32_t count =
      hot ? std::min(kHotRanks, ranks_) : std::min(kDriftingRanks, (ranks_ + 7) / 8);
  for (uint32_t n = 0; n < count; ++n) {
    uint32_t rank = draws.below(n, ranks_);
    while (excess_[rank] > 0) rank = (rank + 1) % ranks_;
    excess_[rank] = hot ? 2 * portable_exp(-0.7F * portable_log(static_cast<float>(n + 1))) : 1;
    burdened_.push_back(rank);
  }
}

bool OceanWork::regrids_at(uint64_t step) const {
  return step % model_.regrid_every == kFirstRegridStep;
}

std::shared_ptr<const Mesh> OceanWork::mesh_at(uint64_t step) const {
  return meshes_.after((step + model_.regrid_every - kFirstRegridStep) / model_.regrid_every);
}

uint32_t OceanWork::front_rank(uint64_t step) const {
  return step % kFrontCrossingSteps * ranks_ / kFrontCrossingSteps;
}

float OceanWork::burden(uint64_t step, uint32_t rank) const {
  switch (model_.burden) {
    case Burden::kNone:
      break;
    case Burden::kHotspots:
      return excess_[rank];
    case Burden::kSlowHost:
      return step < kSlowHostFirstStep ? 0 : excess_[rank];
    case Burden::kDrift:
      return excess_[rank] * (1 - kDriftHalfSteps / (kDriftHalfSteps + static_cast<float>(step)));
    case Burden::kFront: {
      const float half_width = 1 + static_cast<float>(ranks_) / 128;
      const float off =
          (static_cast<float>(rank) - static_cast<float>(front_rank(step))) / half_width;
      return std::max(0.0F, 1 - off * off);
    }
  }
  return 0;
}

std::optional<OceanWork::Straggler> OceanWork::straggler(uint64_t step) const {
  const Draws draws = draws_.branch(Stream::kStraggler).branch(step);
  Straggler chosen = {.rank = draws.below(0, ranks_), .region = 0};
  if (model_.straggler_every != 0) {
    if (step % model_.straggler_every != kFirstRegularStragglerStep) return std::nullopt;
    chosen.region = std::ranges::max_element(shares_) - shares_.begin();
    return chosen;
  }
  if (!draws.chance(1, model_.straggler_rate)) return std::nullopt;
  float left = draws.uniform(2);
  for (; chosen.region + 1 < model_.work_regions && left > shares_[chosen.region];
       ++chosen.region) {
    left -= shares_[chosen.region];
  }
  return chosen;
}

// Delays follow a Pareto law from 1 ms, cut off at 50 ms.
void OceanWork::add_delays(uint64_t step, Work& work) const {
  const Draws draws = draws_.branch(Stream::kDelays).branch(step);
  work.delayed.resize(work.ranks.size());
  mark_delayed(draws, kUsualWorkRegions * model_.time_scale * model_.delay_rate, work.ranks,
               work.delayed.data());
  for_each_marked(work.delayed, [&](size_t i) {
    const uint32_t draw = 3 * work.ranks[i];
    const float delay_ms =
        std::min(portable_exp(-portable_log(draws.uniform(draw + 1)) / 1.5F), 50.0F);
    work.of(i)[draws.below(draw + 2, model_.work_regions)] += static_cast<int32_t>(1e6F * delay_ms);
  });
}

void OceanWork::compute_without_straggler(uint64_t step, Work& work) const {
  const size_t count = work.ranks.size();
  const std::shared_ptr<const Mesh> mesh = mesh_at(step);
  for (size_t cause = 0; cause < kCauses; ++cause) {
    work.loads[cause].resize(count);
    compute_loads(mesh->fields[cause].data(), model_.spread, work.ranks, work.loads[cause].data());
  }
  if (model_.burden != Burden::kNone) {
    for (size_t i = 0; i < count; ++i) {
      const float factor = 1 + burden(step, work.ranks[i]);
      for (std::vector<float>& loads : work.loads) loads[i] *= factor;
    }
  }
  work.paces.resize(count);
  compute_paces(draws_, step, model_.rank_noise, work.ranks, work.paces.data());
  work.regions = model_.work_regions;
  work.ns.resize(count * work.regions);
  compute_regions(draws_, step, model_.region_noise, costs_, work);
  add_delays(step, work);
}

void OceanWork::compute(uint64_t step, Work& work) const {
  compute_without_straggler(step, work);
  const std::optional<Straggler> slow = straggler(step);
  for (size_t i = 0; slow && i < work.ranks.size(); ++i) {
    if (work.ranks[i] != slow->rank) continue;
    work.of(i)[slow->region] += straggler_excess_ns(work.of(i)[slow->region]);
  }
}

void OceanWork::count_cells(uint64_t step, RankRange ranks, std::span<int64_t> cells) const {
  const std::shared_ptr<const Mesh> mesh = mesh_at(step);
  const bool adds_cells = model_.burden == Burden::kHotspots || model_.burden == Burden::kFront;
  for (uint32_t rank = ranks.first; rank < ranks.end(); ++rank) {
    const float load = portable_exp(model_.spread * mesh->fields[0][rank]);
    cells[rank - ranks.first] =
        static_cast<int64_t>(kUsualCells * load * (1 + (adds_cells ? burden(step, rank) : 0)));
  }
}

std::vector<uint32_t> OceanWork::likely_slowest(uint64_t step) const {
  std::vector<uint32_t> ranks = mesh_at(step)->heaviest_ranks;
  std::copy_n(burdened_.begin(), std::min<size_t>(burdened_.size(), kMaxSuspects),
              std::back_inserter(ranks));
  if (model_.burden == Burden::kFront) {
    const uint32_t first = front_rank(step) - std::min(front_rank(step), kMaxSuspects / 2);
    for (uint32_t rank = first; rank < std::min(first + kMaxSuspects, ranks_); ++rank) {
      ranks.push_back(rank);
    }
  }
  if (const std::optional<Straggler> slow = straggler(step)) ranks.push_back(slow->rank);
  return ranks;
}

void OceanWork::list_planted(uint64_t steps,
                             const std::function<void(const PlantedEvent&)>& take) const {
  if (model_.burden == Burden::kHotspots) take({"hotspots", {0, steps}, burdened_, {}});
  if (model_.burden == Burden::kDrift) take({"drift", {0, steps}, burdened_, {}});
  if (model_.burden == Burden::kSlowHost && steps > kSlowHostFirstStep) {
    take({"slow-host", {kSlowHostFirstStep, steps - kSlowHostFirstStep}, burdened_, {}});
  }
  Work work;
  for (uint64_t step = 0; step < steps; ++step) {
    if (model_.burden == Burden::kFront) take({"front", {step, 1}, {front_rank(step)}, {}});
    if (const std::optional<Straggler> slow = straggler(step)) {
      work.ranks = {slow->rank};
      compute_without_straggler(step, work);
      take({"straggler",
            {step, 1},
            work.ranks,
            slow->region,
            straggler_excess_ns(work.of(0)[slow->region])});
    }
  }
}

}  // namespace laggard::simulate
