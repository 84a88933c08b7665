#include "tree/fitting/ladder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/check.h"
#include "tree/fitting/noise.h"
#include "tree/fitting/widening.h"

namespace laggard::tree {
namespace {

// No region's bound passes this unless this bound for all is too dear.
constexpr uint32_t kLoosePpm = 250'000;
// Rungs between a region's notches lie this share of the block apart, at multiples of this bound.
constexpr double kRungShare = 0.015;
constexpr uint32_t kFinestPpm = 1'000;
// The cheapest bounds, which together take this share of a block, stay even when windows widen.
constexpr double kSparedShare = 0.03;
// A bound is worth as many bytes as this power of its region's size, so small regions go first.
constexpr double kSizePower = 0.5;
// Summing steps evens out their noise, so a window costs this power of its steps, times one step.
constexpr double kWidthPower = -0.1;
// A step's shifts take about this share of what its values would.
constexpr double kShiftsShare = 0.02;
// Summed waits widen to windows of about so many steps before work gives up its own bounds again.
constexpr uint32_t kUsualWaitSteps = 8;
// Then the bound on a step's work grows by this share at a time, up to so many times a window's.
// Its bytes go with the power.
constexpr double kLoosenessStep = 0.05;
constexpr double kMostLooseness = 3;
constexpr double kLoosenessPower = -1.5;
// What a region takes in a tile even without noise.
constexpr double kQuietRegionBytes = 8;

// The first, if the bound that was asked for is looser still.
size_t notch_of_loose(const std::vector<uint32_t>& notches) {
  return (std::ranges::find(notches, kLoosePpm) - notches.begin()) % notches.size();
}

class LadderBuilder {
 public:
  LadderBuilder(const Measured& block, double scale)
      : block_(block),
        scale_(scale),
        notches_(notches_from(block.shape.bounds.region_ppm.value_or(0))),
        loose_notch_(notch_of_loose(notches_)),
        regions_(block.shape.regions.size()),
        steps_(static_cast<double>(block.shape.windows.size())) {}

  std::vector<Rung> build() && {
    Notches notches(regions_, 0);
    const Notches none(regions_, notches_.size() - 1);
    add(single_steps(notches));
    end_kind();
    const std::vector<Loosening> all = loosenings();
    const auto first_past_loose = std::ranges::find_if(all, &Loosening::passes_loose);
    for (const Loosening& loosening : std::span(all.begin(), first_past_loose))
      loosen(loosening, notches);
    add(single_steps(Notches(regions_, loose_notch_)));
    end_kind();
    for (const Loosening& loosening : std::span(first_past_loose, all.end()))
      loosen(loosening, notches);
    end_kind();
    sum_waits(all, notches);
    end_kind();
    if (ladder_.back().work_steps) loosen_work_steps(notches);
    add_widenings(notches, {.step_shifts = true});
    add_widenings(none, {.step_lists = true});
    end_kind();
    add_widenings(notches, {.step_lists = false, .step_shifts = true});
    end_with_least_detail(none);
    LAGGARD_CHECK(std::ranges::is_sorted(ladder_, std::greater{}, &Rung::bytes));
    return std::move(ladder_);
  }

  double value_bytes_at_full_detail() const { return bytes_at(Notches(regions_, 0)).all(); }

 private:
  using Notches = std::vector<size_t>;  // Each region's place in `notches_`.

  // One region's bound becomes one notch looser.
  struct Loosening {
    size_t region;
    bool passes_loose;
    double cost_bytes;  // Of the bound that it had, over having none.
    double saved_bytes;
  };

  struct Bytes {
    double of_steps = 0;
    double of_levels = 0;  // No widening saves these.

    double all() const { return of_steps + of_levels; }
  };

  bool is_work(size_t region) const {
    return block_.shape.regions[region].kind == RegionKind::kWork;
  }
  Bytes bytes_at(size_t region, size_t notch) const {
    const int place = static_cast<int>(region * notches_.size() + notch);
    return {scale_ * block_.noise.step_bytes(place),
            scale_ * (block_.noise.level_bytes(place) +
                      kQuietRegionBytes * block_.shape.tiling.tiles())};
  }
  Bytes bytes_at(const Notches& notches, bool only_work = false) const {
    Bytes sum;
    for (size_t region = 0; region < regions_; ++region) {
      if (only_work && !is_work(region)) continue;
      const Bytes own = bytes_at(region, notches[region]);
      sum = {sum.of_steps + own.of_steps, sum.of_levels + own.of_levels};
    }
    return sum;
  }

  std::vector<Loosening> loosenings() const {
    std::vector<Loosening> all;
    std::vector<double> worth(regions_);
    for (size_t region = 0; region < regions_; ++region) {
      for (size_t notch = 1; notch < notches_.size(); ++notch) {
        const double before = bytes_at(region, notch - 1).all();
        all.push_back({region, notch > loose_notch_,
                       before - bytes_at(region, notches_.size() - 1).all(),
                       before - bytes_at(region, notch).all()});
      }
      worth[region] = std::pow(size_of(region), kSizePower);
    }

    std::ranges::stable_sort(all, std::greater{}, &Loosening::cost_bytes);
    const Notches none(regions_, notches_.size() - 1);
    double spare_bytes = kSparedShare * (block_.summary_bytes + bytes_at(none).all());
    while (!all.empty() && (spare_bytes -= all.back().saved_bytes) >= 0) all.pop_back();
    std::ranges::stable_sort(all, std::greater{}, [&](const Loosening& one) {
      return std::pair(!one.passes_loose, one.cost_bytes / worth[one.region]);
    });
    return all;
  }

  double size_of(size_t region) const {
    double sum_ns = 1;
    for (size_t step = 0; step < block_.tallies.planes(); ++step) {
      sum_ns += static_cast<double>(block_.tallies.at(step, region).max_ns());
    }
    return sum_ns;
  }

  Rung rung_of(const Notches& notches, Rung rung = {}) const {
    rung.other_bytes = block_.manifest_bytes;
    for (const size_t notch : notches) rung.region_ppm.push_back(notches_[notch]);
    return rung;
  }

  Rung single_steps(const Notches& notches) const {
    Rung rung = rung_of(notches);
    rung.value_bytes = bytes_at(notches).all();
    rung.other_bytes += block_.summary_bytes;
    return rung;
  }

  // Where one region is much of the block, bounds between its notches make further rungs.
  void loosen(const Loosening& loosening, Notches& notches) {
    Rung between = single_steps(notches);
    const uint32_t next_ppm = notches_[++notches[loosening.region]];
    uint32_t& ppm = between.region_ppm[loosening.region];
    const double bytes_per_ppm = loosening.saved_bytes / (1.0 * next_ppm - ppm);
    while ((ppm += kFinestPpm) < next_ppm) {
      between.value_bytes -= bytes_per_ppm * kFinestPpm;
      if (between.bytes() < (1 - kRungShare) * ladder_.back().bytes()) add(between);
    }
    add(single_steps(notches));
  }

  // Of one window of so many steps, if a single step's values take `one_step_bytes`.
  static double window_bytes(double one_step_bytes, const Rung& kept, uint32_t width) {
    const double shifts = kept.step_shifts && width > 1 ? kShiftsShare * width : 0;
    return one_step_bytes * (std::pow(width, kWidthPower) + shifts);
  }
  // A window has lists of its own, unless they are those of its only step.
  double list_bytes(const Rung& kept, uint32_t width) const {
    return block_.summary_bytes / steps_ * (kept.step_lists && width > 1 ? width + 1 : 1);
  }

  std::vector<Widening> widenings(const Notches& notches, const Rung& kept) const {
    const double one_step_bytes = bytes_at(notches).of_steps / steps_;
    return widenings_of(
        block_.shape,
        kept.step_lists ? block_.noise : without_sums(block_.noise, block_.shape, block_.tallies),
        [&](uint32_t width) {
          return window_bytes(one_step_bytes, kept, width) + list_bytes(kept, width);
        });
  }

  // `kept` says what the steps inside its windows keep. `looseness` is of the bound on their work.
  void add_widened(const Notches& notches, const Rung& kept, const Widening& widening,
                   double looseness = 1) {
    if (widening.widths.size() == block_.shape.windows.size()) return add(single_steps(notches));
    const double one_step_bytes = bytes_at(notches).of_steps / steps_;
    Rung rung = rung_of(notches, kept);
    rung.widths = widening.widths;
    if (looseness > 1) rung.step_ppm = std::lround(looseness * block_.shape.bounds.window_ppm);
    rung.value_bytes = bytes_at(notches).of_levels;
    if (kept.work_steps)
      rung.value_bytes += bytes_at(notches, true).all() * std::pow(looseness, kLoosenessPower);
    for (const uint32_t width : widening.widths) {
      rung.value_bytes += window_bytes(one_step_bytes, kept, width);
      rung.other_bytes += list_bytes(kept, width);
    }
    add(std::move(rung));
  }

  void add_widenings(const Notches& notches, const Rung& kept) {
    for (const Widening& widening : widenings(notches, kept)) add_widened(notches, kept, widening);
  }

  // What that saves goes first to the bounds of work regions, which show their small stalls.
  void sum_waits(std::span<const Loosening> loosenings, Notches notches) {
    for (size_t region = 0; region < regions_; ++region) {
      if (is_work(region)) notches[region] = 0;
    }
    const std::vector<Widening> all = widenings(notches, work_steps_);
    for (const Widening& widening : all) {
      add_widened(notches, work_steps_, widening);
      if (widening.widths.size() * kUsualWaitSteps > steps_ && &widening != &all.back()) continue;
      for (const Loosening& loosening : std::exchange(loosenings, {})) {
        if (!is_work(loosening.region)) continue;
        ++notches[loosening.region];
        add_widened(notches, work_steps_, widening);
      }
    }
  }

  // A bound that is looser, but known, still loses less than estimates do.
  void loosen_work_steps(const Notches& notches) {
    const Widening widest = widenings(notches, work_steps_).back();
    for (double looseness = 1; (looseness += kLoosenessStep) <= kMostLooseness;)
      add_widened(notches, work_steps_, widest, looseness);
  }

  // Whatever the estimates say, it is tried before the block becomes a gap.
  void end_with_least_detail(const Notches& none) {
    const std::vector<StepRange>& steps = block_.shape.windows;
    Rung least = least_detail(steps.back().end() - steps.front().first);
    least.value_bytes = std::min(ladder_.back().value_bytes,
                                 bytes_at(none).of_levels + bytes_at(none).of_steps / steps_);
    least.other_bytes =
        std::min(ladder_.back().other_bytes, block_.manifest_bytes + block_.summary_bytes / steps_);
    ladder_.push_back(std::move(least));
  }

  void add(Rung rung) {
    if (ladder_.empty() || rung.bytes() + 1 < ladder_.back().bytes()) {
      ladder_.push_back(std::move(rung));
    }
  }
  void end_kind() { ladder_.back().last_of_kind = true; }

  const Rung work_steps_{.step_shifts = true, .work_steps = true};
  const Measured& block_;
  double scale_;
  std::vector<uint32_t> notches_;
  size_t loose_notch_;
  size_t regions_;
  double steps_;
  std::vector<Rung> ladder_;
};

}  // namespace

void Rung::write_to(format::Block& block) const {
  const bool all_bounded = std::ranges::count(region_ppm, 0U) == 0;
  const uint32_t loosest_ppm = all_bounded ? std::ranges::max(region_ppm) : 0;
  block.set_region_error_ppm(loosest_ppm);
  block.clear_own_error_ppm();
  if (std::ranges::any_of(region_ppm, [&](uint32_t ppm) { return ppm != loosest_ppm; })) {
    for (const uint32_t ppm : region_ppm) block.add_own_error_ppm(ppm == loosest_ppm ? 0 : ppm);
  }
  block.set_window_steps(widths.empty() ? window_steps : 0);
  block.mutable_window_widths()->Assign(widths.begin(), widths.end());
  block.set_step_lists(step_lists);
  block.set_step_shifts(step_shifts);
  block.set_work_steps(work_steps);
  block.set_step_error_ppm(step_ppm);
}

Rung full_detail(const format::Header& header) {
  return {.region_ppm = {header.region_error_ppm()}};
}

Rung least_detail(uint32_t steps) {
  return {.region_ppm = {0}, .window_steps = steps, .step_lists = steps == 1};
}

double Measured::noise_bytes() const {
  return LadderBuilder(*this, 1).value_bytes_at_full_detail();
}

std::vector<Rung> ladder_for(const Measured& block, double scale) {
  return LadderBuilder(block, scale).build();
}

}  // namespace laggard::tree
