#include "simulate/ocean.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <cmath>
#include <numeric>

#include "model/vectorised.h"
#include "simulate/ocean_work.h"

namespace laggard::simulate {
namespace {

enum class Stream { kWork, kLatency, kRegrid, kOutput };

constexpr uint32_t kPhases = 4;
// These are counted from the last work region on.
constexpr uint32_t kFirstHalo = 0;
constexpr uint32_t kAllreduce = kFirstHalo + kPhases;
constexpr uint32_t kRegrid = kAllreduce + 1;
constexpr uint32_t kOutput = kRegrid + 1;
constexpr uint32_t kOthers = kOutput + 2;  // The last is never entered.

// Ranks lie on a ring, and exchange halos with those 1 and 32 places away. A delay therefore
// reaches this far within a step.
constexpr uint32_t kFarNeighbour = 32;
constexpr uint32_t kReach = kPhases * kFarNeighbour;

constexpr size_t kKeptFinishes = 65'536;

constexpr uint32_t kOutputEvery = 60;
constexpr uint32_t kRanksPerWriter = 128;

// So many lines of a tile stay in the first-level cache while they are gathered.
constexpr uint32_t kLinesAtOnce = 4;

// A range of ranks and kReach more on each side. Times are in nanoseconds.
struct Stretch {
  Work work;
  // The regions after those of `work`, for each rank.
  std::array<std::vector<float>, kOthers> others;
  std::vector<float> phase_work;  // For each rank and phase.
  std::vector<float> arrivals;
  std::vector<float> clocks;

  float* line(uint32_t region) { return others[region].data(); }
};

LAGGARD_VECTORISED void sum_phases(std::span<const int32_t> ns, size_t regions,
                                   float* __restrict sums) {
  const auto sum_runs_of = [&](size_t count) __attribute__((always_inline)) {
    for (size_t i = 0; i < ns.size() / count; ++i) {
      int32_t sum = 0;  // In units of 2 ns, so that it cannot overflow.
      for (size_t region = 0; region < count; ++region) sum += ns[i * count + region] >> 1;
      sums[i] = 2 * static_cast<float>(sum);
    }
  };
  // A known number makes it several times as fast.
  regions == kUsualWorkRegions ? sum_runs_of(kUsualWorkRegions / kPhases)
                               : sum_runs_of(regions / kPhases);
}

LAGGARD_VECTORISED void run_phase(uint32_t phase, Draws latency, float scale, Stretch& stretch) {
  const size_t count = stretch.clocks.size();
  const uint32_t* const ranks = stretch.work.ranks.data();
  float* __restrict const arrivals = stretch.arrivals.data();
  float* __restrict const clocks = stretch.clocks.data();
  float* __restrict const waits = stretch.line(kFirstHalo + phase);
  for (size_t i = 0; i < count; ++i) {
    arrivals[i] = clocks[i] + stretch.phase_work[i * kPhases + phase];
  }
  for (size_t i = kFarNeighbour; i < count - kFarNeighbour; ++i) {
    const float near = std::max(arrivals[i - 1], arrivals[i + 1]);
    const float far = std::max(arrivals[i - kFarNeighbour], arrivals[i + kFarNeighbour]);
    clocks[i] = std::max(arrivals[i], std::max(near, far));
  }
  for (size_t i = kFarNeighbour; i < count - kFarNeighbour; ++i) {
    clocks[i] += scale * 4e5F * latency.log_normal(ranks[i], 0.2F);
    waits[i] = clocks[i] - arrivals[i];
  }
}

LAGGARD_VECTORISED void run_allreduce(float finish, Draws latency, float scale, RankRange ranks,
                                      Stretch& stretch) {
  const float* __restrict const clocks = stretch.clocks.data() + kReach;
  float* __restrict const waits = stretch.line(kAllreduce) + kReach;
  for (size_t i = 0; i < ranks.count; ++i) {
    waits[i] = std::max(finish - clocks[i], 0.0F) +
               scale * 2e5F * latency.log_normal(ranks.first + static_cast<uint32_t>(i), 0.2F);
  }
}

LAGGARD_VECTORISED void write_rows(Stretch& stretch, size_t ranks, int64_t* __restrict rows) {
  const size_t work_regions = stretch.work.regions;
  for (size_t i = kReach; i < kReach + ranks; ++i, rows += work_regions + kOthers) {
    std::copy_n(stretch.work.of(i).data(), work_regions, rows);
    for (uint32_t region = 0; region < kOthers; ++region) {
      rows[work_regions + region] = static_cast<int64_t>(stretch.line(region)[i]);
    }
  }
}

void write_lines(Stretch& stretch, size_t ranks, const Source::TakeLine& take) {
  // A tile's lines are a power of two long, and would otherwise compete for the cache's sets.
  constexpr size_t kPadding = 24;
  const size_t stride = ranks + kPadding;
  thread_local std::vector<int64_t> room;
  room.resize(kLinesAtOnce * stride);
  int64_t* const lines = room.data();
  const size_t work_regions = stretch.work.regions;
  for (uint32_t first = 0; first < work_regions; first += kLinesAtOnce) {
    const int32_t* const ns = stretch.work.of(kReach).data() + first;
    for (size_t i = 0; i < ranks; ++i) {
      for (size_t k = 0; k < kLinesAtOnce; ++k) lines[k * stride + i] = ns[i * work_regions + k];
    }
    for (size_t k = 0; k < kLinesAtOnce; ++k) take(first + k, {lines + k * stride, ranks});
  }
  for (uint32_t region = 0; region < kOthers; ++region) {
    const float* const ns = stretch.line(region) + kReach;
    for (size_t i = 0; i < ranks; ++i) lines[i] = static_cast<int64_t>(ns[i]);
    take(work_regions + region, {lines, ranks});
  }
}

class Ocean : public Pattern {
 public:
  Ocean(const OceanModel& model, const HostLayout& hosts, uint64_t steps, uint64_t seed)
      : Pattern(steps, hosts.ranks(), ocean_regions(model.work_regions)),
        scale_(model.time_scale),
        draws_(seed),
        work_(model, hosts, draws_.branch(Stream::kWork)) {
    step_ns = std::llround(1e3 * model.time_scale) * 1'000'000;
    counts.push_back({"cells", UINT32_MAX, std::bind_front(&OceanWork::count_cells, &work_)});
  }

  void list_planted(const std::function<void(const PlantedEvent&)>& take) const override {
    work_.list_planted(steps_, take);
  }

  void read(uint64_t step, RankRange ranks, std::span<int64_t> rows) const override {
    write_rows(run_step(step, ranks), ranks.count, rows.data());
  }

  void read_lines(uint64_t step, RankRange ranks, const TakeLine& take) const override {
    write_lines(run_step(step, ranks), ranks.count, take);
  }

 private:
  // The result lasts until this thread's next call.
  Stretch& run_step(uint64_t step, RankRange ranks) const {
    thread_local Stretch stretch;
    run_phases(step, ranks, stretch);
    run_allreduce(finish_of(step), latency(step, kPhases), scale_, ranks, stretch);
    for (uint32_t region = kRegrid; region < kOthers; ++region) {
      std::fill_n(stretch.line(region) + kReach, ranks.count, 0.0F);
    }
    if (work_.regrids_at(step)) add_regrid(step, ranks, stretch);
    if (step % kOutputEvery == kOutputEvery / 2) add_output(step, ranks, stretch);
    return stretch;
  }

  Draws latency(uint64_t step, uint32_t phase) const {
    return draws_.branch(Stream::kLatency).branch(step).branch(phase);
  }

  void run_phases(uint64_t step, RankRange ranks, Stretch& stretch) const {
    const size_t count = ranks.count + 2 * kReach;
    stretch.work.ranks.resize(count);
    uint32_t rank = (ranks.first + kReach * (ranks_ - 1)) % ranks_;
    for (uint32_t& place : stretch.work.ranks) {
      place = rank;
      rank = rank + 1 == ranks_ ? 0 : rank + 1;
    }
    work_.compute(step, stretch.work);
    stretch.phase_work.resize(count * kPhases);
    sum_phases(stretch.work.ns, stretch.work.regions, stretch.phase_work.data());
    stretch.clocks.assign(count, 0);
    stretch.arrivals.resize(count);
    for (std::vector<float>& line : stretch.others) line.resize(count);
    for (uint32_t phase = 0; phase < kPhases; ++phase) {
      run_phase(phase, latency(step, phase), scale_, stretch);
    }
  }

  // When the last rank reaches the allreduce. Looking only around the likely slowest rank keeps a
  // small range cheap. A rank elsewhere that is later still just waits for nobody.
  float find_finish(uint64_t step) const {
    thread_local Stretch stretch;
    stretch.work.ranks = work_.likely_slowest(step);
    work_.compute(step, stretch.work);
    std::pair<int64_t, uint32_t> most_work;
    for (size_t i = 0; i < stretch.work.ranks.size(); ++i) {
      const std::span<const int32_t> ns = stretch.work.of(i);
      most_work = std::max(
          most_work, {std::accumulate(ns.begin(), ns.end(), int64_t{0}), stretch.work.ranks[i]});
    }
    const uint32_t slowest = most_work.second;
    run_phases(step, {(slowest + kReach * (ranks_ - 1)) % ranks_, 2 * kReach + 1}, stretch);
    return *std::max_element(stretch.clocks.begin() + kReach, stretch.clocks.end() - kReach);
  }

  float finish_of(uint64_t step) const {
    auto& slot = static_cast<std::atomic<Finish>*>(finishes_.get_address())[step % kKeptFinishes];
    const auto tag = static_cast<uint32_t>(step / kKeptFinishes + 1);
    Finish finish = slot.load();
    if (finish.tag != tag) slot = finish = {tag, find_finish(step)};
    return finish.ns;
  }

  void add_regrid(uint64_t step, RankRange ranks, Stretch& stretch) const {
    const Draws noise = draws_.branch(Stream::kRegrid).branch(step);
    for (size_t i = 0; i < ranks.count; ++i) {
      stretch.line(kRegrid)[kReach + i] = scale_ * 6e7F * stretch.work.loads[0][kReach + i] *
                                          noise.log_normal(ranks.first + i, 0.05F);
    }
  }

  void add_output(uint64_t step, RankRange ranks, Stretch& stretch) const {
    const Draws noise = draws_.branch(Stream::kOutput).branch(step);
    for (size_t i = 0; i < ranks.count; ++i) {
      if ((ranks.first + i) % kRanksPerWriter != 0) continue;
      stretch.line(kOutput)[kReach + i] = scale_ * 1.5e8F * noise.log_normal(ranks.first + i, 0.3F);
    }
  }

  struct alignas(8) Finish {
    uint32_t tag;  // Tells apart the steps that share a slot. Zero while the slot is empty.
    float ns;
  };

  float scale_;
  Draws draws_;
  OceanWork work_;
  // Shared with forks, so that only the first process to reach a step looks for its end.
  boost::interprocess::mapped_region finishes_ =
      boost::interprocess::anonymous_shared_memory(kKeptFinishes * sizeof(std::atomic<Finish>));
};

}  // namespace

std::vector<Region> ocean_regions(uint32_t work_regions) {
  constexpr std::array<const char*, kUsualWorkRegions + kOthers> kNames = {
      "density",        "pressure",    "coriolis",      "momentum_flux", "viscosity",
      "wind_stress",    "bottom_drag", "velocity",      "free_surface",  "tides",
      "barotropic",     "wetting",     "divergence",    "vertical_flow", "time_filter",
      "open_boundary",  "heat_flux",   "salt_flux",     "limiter",       "mixing",
      "convection",     "radiation",   "rivers",        "plankton",      "ice_growth",
      "ice_stress",     "ice_drift",   "ice_ridging",   "coupling",      "diagnostics",
      "error_estimate", "flag_cells",  "halo_momentum", "halo_surface",  "halo_tracers",
      "halo_ice",       "allreduce",   "regrid",        "output",        "checkpoint"};
  std::vector<Region> named;
  for (uint32_t region = 0; region < work_regions; ++region) {
    named.push_back({kNames[region % kUsualWorkRegions]});
    if (region >= kUsualWorkRegions)
      named.back().name += {'_', static_cast<char>('a' + region / kUsualWorkRegions)};
  }
  for (uint32_t region = 0; region < kOthers; ++region) {
    named.push_back({kNames[kUsualWorkRegions + region],
                     region <= kAllreduce ? RegionKind::kWait : RegionKind::kWork});
  }
  return named;
}

std::unique_ptr<Pattern> make_ocean(const OceanModel& model, const HostLayout& hosts,
                                    uint64_t steps, uint64_t seed) {
  return std::make_unique<Ocean>(model, hosts, steps, seed);
}

}  // namespace laggard::simulate
