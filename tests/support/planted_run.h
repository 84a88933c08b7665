// A made-up run with up to three planted causes, which knows what removing each would save, and
// marks a report against that. It shares no code with the analysis. One thread at a time.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <cstdint>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "support/trace_builder.h"

namespace laggard::testing {

struct PlantOptions {
  uint32_t ranks = 0;  // Zero to draw them.
  uint32_t window_steps = 1;
  // Measured factors around one, a row of steps for each rank. If empty, noise is made up.
  std::span<const std::vector<float>> noise = {};
};

struct PlantedCause {
  std::string who;
  std::string when;
  std::vector<uint32_t> ranks;
  std::vector<size_t> columns;  // Work regions, or one wait.
  std::vector<float> strength;  // For each step, the share by which those values are raised.
  uint64_t period = 0;
};

struct Marks {
  int causes = 0;     // Those worth 3% of the run or more.
  int named = 0;      // With their ranks, region and time.
  int priced = 0;     // Named, and with a saving within 20%.
  int unplanted = 0;  // Findings that blame ranks or a time for which nothing was planted.
  // Those of them that are right all the same, since measured noise has slow spells of its own:
  // with their peers' noise instead, those ranks save what the finding says, within 20%.
  int true_of_noise = 0;
  std::string remarks;
};

class PlantedRun {
 public:
  PlantedRun(uint64_t seed, const PlantOptions& options);

  const std::vector<PlantedCause>& causes() const { return causes_; }
  std::string description() const;
  query::TraceBuilder build() const;
  // `report` is as `report --json` prints it.
  Marks mark(const nlohmann::ordered_json& report) const;

 private:
  struct WorkRegion {
    size_t phase = 0;
    RankRange ranks;
    double ns = 0;
  };

  double uniform(double from, double to) {
    return from + (to - from) * (random_() >> 11) * 0x1p-53;
  }
  uint32_t below(uint32_t count) { return random_() % count; }
  double normal();
  void draw_program();
  void draw_values();
  void draw_cause();
  void draw_who(RankRange group, PlantedCause& cause);
  double draw_when(PlantedCause& cause);

  size_t link_column() const { return work_.size(); }
  std::vector<Region> regions() const;
  // Plays the run without the causes in the mask `removed`, and returns its wall time.
  double play(unsigned removed, Grid* grid) const;
  // The share of the wall time saved by giving the finding's ranks their peers' noise in its steps,
  // once the causes in the mask `removed` are gone.
  double saving_in_noise(const nlohmann::ordered_json& finding, unsigned removed) const;
  bool matches(const nlohmann::ordered_json& finding, const PlantedCause& cause,
               std::string& flaw) const;

  std::mt19937_64 random_;
  PlantOptions options_;
  uint32_t ranks_per_host_ = 0;
  size_t steps_ = 0;
  size_t phases_ = 0;
  bool shared_wait_ = false;
  bool causes_multiply_ = false;  // Where two touch one value. Otherwise they add.
  double noise_ = 0;
  double spread_ = 0;
  std::vector<RankRange> groups_;
  std::vector<WorkRegion> work_;
  std::vector<double> transfer_ns_;  // By step and phase.
  std::vector<float> values_;        // By step, column and rank, before any cause.
  std::vector<PlantedCause> causes_;
};

}  // namespace laggard::testing
