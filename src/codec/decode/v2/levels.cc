#include "codec/decode/v2/levels.h"

#include <optional>

#include "codec/decode/frozen/history.h"
#include "codec/decode/frozen/regions.h"

namespace laggard::codec {
namespace {

// A wait that follows from the clocks is predicted less well before they are refined.
constexpr float kStepOfPhaseWait = 6;
constexpr float kLeastStep = 0x1p-12F;  // Of the sum of the ceilings: floats could do no better.

// Predicts each era as if it were one window, and adds the eras up.
class LevelPredictor {
 public:
  LevelPredictor(const Pass& pass, const Causes& causes) : pass_(pass), causes_(causes) {
    const size_t regions = pass.tile.frame.regions();
    levels_.reshape(regions, pass.ranks());
    scratch_.reshape(kFactors + kMaxFactors, pass.ranks());
    for (size_t region = 0; region < regions; ++region) std::ranges::fill(levels_[region], 0);
    for (size_t era = 0; era < pass.factors.eras().size(); ++era) add_era(era);
  }

  Line level(size_t region) const { return levels_[region]; }

 private:
  enum { kPattern, kClock, kFactors };

  void add_era(size_t index) {
    const WindowSet era = pass_.factors.eras()[index];
    average_factors(era);
    std::vector<bool> done(pass_.tile.frame.regions());
    std::ranges::fill(scratch_[kClock], 0);
    for (const Phase& phase : causes_.phases) {
      for (const size_t region : phase.members) {
        add_from_factors(region, era);
        done[region] = true;
      }
      if (on_graph(phase)) {
        partners_.find(phase, &phase - causes_.phases.data(), causes_.graph, index, pass_.ranks());
      }
      add_from_clock(phase, era);
      done[phase.wait] = true;
    }
    for (size_t region = 0; region < done.size(); ++region) {
      if (!done[region]) add_from_factors(region, era);
    }
  }

  void average_factors(WindowSet era) {
    const Factors& factors = pass_.factors;
    std::array<float, kMaxBlockWindows> windows_of_span{};
    era.for_each([&](size_t window) { ++windows_of_span[factors.span_of(window)]; });
    for (size_t k = 0; k < factors.count(); ++k) {
      const Line mean = scratch_[kFactors + k];
      std::ranges::fill(mean, 0);
      for (size_t span = 0; span < kMaxBlockWindows; ++span) {
        if (windows_of_span[span] == 0) continue;
        add_scaled(mean, windows_of_span[span] / era.count(), factors.line(span, k));
      }
    }
  }

  void add_from_factors(size_t region, WindowSet era) {
    const LevelTotals totals = level_totals(pass_.tile, region, era);
    if (totals.ceiling_ns == 0) return;
    mix_factors(
        causes_.loadings[region], [](size_t k) { return scratch_[kFactors + k]; },
        scratch_[kPattern]);
    add_pattern(region, totals.mean_ns, totals.scale_ns, totals.ceiling_ns);
  }

  void add_from_clock(const Phase& phase, WindowSet era) {
    const LevelTotals totals = level_totals(pass_.tile, phase.wait, era);
    const Line wait = scratch_[kPattern];
    const ConstLine clock = scratch_[kClock];
    if (on_graph(phase)) {
      for (uint32_t rank = 0; rank < wait.size(); ++rank) {
        float latest = clock[rank];
        for (const uint32_t other : partners_.of(rank)) latest = greater(latest, clock[other]);
        wait[rank] = latest - clock[rank];
      }
    } else {
      predict_wait(clock, phase, phase.softness_units() * totals.scale_ns, wait);
    }
    add_pattern(phase.wait, totals.mean_ns - sum(wait) / wait.size(), 1, totals.ceiling_ns);
  }

  void add_pattern(size_t region, float shift_ns, float scale, float ceiling_ns) const {
    const ConstLine pattern = scratch_[kPattern];
    const Line clock = scratch_[kClock];
    for_lanes(clock.size(), [=, level = level(region)](size_t i) {
      const float ns = between(shift_ns + scale * pattern[i], 0, ceiling_ns);
      level[i] += ns;
      clock[i] += ns;
    });
  }

  const Pass& pass_;
  const Causes& causes_;
  static inline thread_local Partners partners_;
  static inline thread_local Lines levels_;
  static inline thread_local Lines scratch_;
};

}  // namespace

LevelTotals level_totals(const Tile& tile, size_t region, WindowSet windows) {
  LevelTotals totals;
  for (const size_t window : tile.frame.region(region).live_windows) {
    if (!windows.has(window)) continue;
    totals.mean_ns += tile.mean_ns(window, region);
    totals.scale_ns += tile.frame.scale_ns(window, region);
    totals.ceiling_ns += tile.frame.line(window, region).ceiling_ns;
    totals.tolerance_ns += tile.frame.line(window, region).tolerance_ns;
  }
  return totals;
}

float LevelTotals::step_ns(float tolerances) const {
  return tolerances * tolerance_ns + kLeastStep * ceiling_ns;
}

// The lists give back what the ceilings cut off.
void write_level(const Tile& tile, size_t region, ConstLine capped, float ceiling_ns,
                 std::span<int64_t> out) {
  for_lanes(out.size(),
            [=](size_t i) { out[i] = static_cast<int64_t>(between(capped[i], 0, ceiling_ns)); });
  for (size_t window = 0; window < tile.frame.windows(); ++window) {
    const int64_t cut_at_ns = tile.frame.line(window, region).ceiling_ns;
    for (const auto [rank, ns] : tile.tallies.at(window, region).slowest()) {
      if (tile.ranks.contains(rank)) out[rank - tile.ranks.first] += ns - cut_at_ns;
    }
  }
}

void code_levels(const Pass& pass, const Causes& causes, LevelChoices& choices, Grid* out) {
  const Tile& tile = pass.tile;
  // The corrections' odds do not depend on the predictions, so a reader of values can skip those.
  std::optional<LevelPredictor> predictor;
  if (out != nullptr || pass.channel.writing()) predictor.emplace(pass, causes);
  SymbolCoder coder(pass.channel);
  History history;
  history.clear(pass.ranks());
  for (size_t region = 0; region < tile.frame.regions(); ++region) {
    const LevelTotals totals = level_totals(tile, region, WindowSet::below(tile.frame.windows()));
    const bool ends_phase = std::ranges::count(causes.phases, region, &Phase::wait) > 0;
    const float step_ns = totals.step_ns(ends_phase ? kStepOfPhaseWait : kLevelStep);
    Symbols corrections;
    if (totals.ceiling_ns > 0) {
      if (predictor)
        choices.level_corrections(region, predictor->level(region), step_ns, corrections);
      coder.code(pass.ranks(), corrections, [&](Hints& hints) {
        hints.add(history.activity());
        hints.lean(history.leaning());
      });
      history.note(corrections);
    }
    if (out == nullptr) continue;
    const Line level = predictor->level(region);
    for (const auto [at, steps] : corrections) level[at] += steps * step_ns;
    write_level(tile, region, level, totals.ceiling_ns, out->line(0, region));
  }
}

}  // namespace laggard::codec
