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

class LadderBuilder {
 public:
  LadderBuilder(const Measured& block, double scale)
      : block_(block),
        scale_(scale),
        notches_(notches_from(block.shape.bounds.region_ppm.value_or(0))),
        regions_(block.shape.regions.size()),
        steps_(block.shape.windows.size()),
        none_(regions_, notches_.size() - 1),
        single_(steps_, 1) {}

  std::vector<Rung> build() && {
    // The first, if the bound that was asked for is looser still.
    const size_t loose =
        (std::ranges::find(notches_, kLoosePpm) - notches_.begin()) % notches_.size();
    const std::vector<Loosening> all = loosenings();
    const std::vector<Widths> widenings = widenings_of(block_.shape, block_.noise);
    Notches notches(regions_, 0);
    const auto loosen_up_to = [&](size_t notch, const Rung& kept, const Widths& widths) {
      for (const Loosening& one : all) {
        if (one.notch > notches[one.region] && one.notch <= notch)
          loosen(one.region, notches, kept, widths);
      }
    };
    add(rung_of(notches, {}, single_));
    end_kind();
    loosen_up_to(loose, {}, single_);
    add(rung_of(Notches(regions_, loose), {}, single_));
    end_kind();
    loosen_up_to(notches_.size(), {}, single_);
    end_kind();
    // What summing the waits saves goes first to the bounds of work, which show its small stalls.
    for (size_t region = 0; region < regions_; ++region) {
      if (is_work(region)) notches[region] = 0;
    }
    Rung work_steps = {.step_shifts = true, .work_steps = true};
    for (const Widths& widths : widenings) {
      add(rung_of(notches, work_steps, widths));
      if (widths.size() * kUsualWaitSteps <= steps_ || &widths == &widenings.back())
        loosen_up_to(notches_.size(), work_steps, widths);
    }
    end_kind();
    // A bound that is looser, but known, still loses less than estimates do.
    for (double looseness = 1;
         ladder_.back().work_steps && (looseness += kLoosenessStep) <= kMostLooseness;) {
      work_steps.step_ppm = std::lround(looseness * block_.shape.bounds.window_ppm);
      add(rung_of(notches, work_steps, widenings.back()));
    }
    for (const Widths& widths : widenings) add(rung_of(notches, {.step_shifts = true}, widths));
    for (const Widths& widths : widenings) add(rung_of(none_, {}, widths));
    end_kind();
    for (const Widths& widths :
         widenings_of(block_.shape, without_sums(block_.noise, block_.shape, block_.tallies)))
      add(rung_of(notches, {.step_lists = false, .step_shifts = true}, widths));
    end_with_least_detail();
    LAGGARD_CHECK(std::ranges::is_sorted(ladder_, std::greater{}, &Rung::bytes));
    return std::move(ladder_);
  }

  double value_bytes_at_full_detail() const { return bytes_at(Notches(regions_, 0)); }

 private:
  using Notches = std::vector<size_t>;  // Each region's place in `notches_`.

  // One region's bound moves on to this notch.
  struct Loosening {
    size_t region;
    size_t notch;
    double cost_bytes;  // Of the bound that it had, over having none.
  };

  bool is_work(size_t region) const {
    return block_.shape.regions[region].kind == RegionKind::kWork;
  }
  double size_of(size_t region) const {
    double sum_ns = 1;
    for (size_t step = 0; step < steps_; ++step)
      sum_ns += static_cast<double>(block_.tallies.at(step, region).max_ns());
    return sum_ns;
  }

  double bytes_at(size_t region, size_t notch) const {
    return scale_ * (block_.noise.bytes(static_cast<int>(region * notches_.size() + notch)) +
                     kQuietRegionBytes * block_.shape.tiling.tiles());
  }
  double bytes_at(const Notches& notches, bool only_work = false) const {
    // A block in which no rank entered any region is as cheap as one with a quiet one.
    double bytes = regions_ == 0 ? scale_ * kQuietRegionBytes * block_.shape.tiling.tiles() : 0;
    for (size_t region = 0; region < regions_; ++region)
      bytes += only_work && !is_work(region) ? 0 : bytes_at(region, notches[region]);
    return bytes;
  }

  // In the order in which they are made.
  std::vector<Loosening> loosenings() const {
    std::vector<Loosening> all;
    std::vector<double> worth(regions_);
    for (size_t region = 0; region < regions_; ++region) {
      for (size_t notch = 1; notch < notches_.size(); ++notch)
        all.push_back(
            {region, notch, bytes_at(region, notch - 1) - bytes_at(region, none_[region])});
      worth[region] = std::pow(size_of(region), kSizePower);
    }
    std::ranges::stable_sort(all, std::greater{}, &Loosening::cost_bytes);
    for (double spare_bytes = kSparedShare * (block_.summary_bytes + bytes_at(none_)); !all.empty();
         all.pop_back()) {
      const auto [region, notch, cost_bytes] = all.back();
      if ((spare_bytes -= bytes_at(region, notch - 1) - bytes_at(region, notch)) < 0) break;
    }
    std::ranges::stable_sort(all, std::greater{}, [&](const Loosening& one) {
      return one.cost_bytes / worth[one.region];
    });
    return all;
  }

  // `kept` says what the steps inside widened windows keep.
  Rung rung_of(const Notches& notches, const Rung& kept, const Widths& widths) const {
    Rung rung = widths == single_ ? Rung{} : kept;
    if (widths != single_) rung.widths = widths;
    for (const size_t notch : notches) rung.region_ppm.push_back(notches_[notch]);
    if (notches.empty()) rung.region_ppm = {notches_[0]};
    rung.other_bytes = block_.manifest_bytes;
    const double step_bytes = bytes_at(notches) / steps_;
    for (const uint32_t width : widths) {
      const double shifts = rung.step_shifts && width > 1 ? kShiftsShare * width : 0;
      rung.value_bytes += step_bytes * (std::pow(width, kWidthPower) + shifts);
      // A window has lists of its own, unless they are those of its only step.
      rung.other_bytes +=
          block_.summary_bytes / steps_ * (rung.step_lists && width > 1 ? width + 1 : 1);
    }
    const double looseness =
        rung.step_ppm == 0 ? 1 : 1.0 * rung.step_ppm / block_.shape.bounds.window_ppm;
    if (rung.work_steps)
      rung.value_bytes += bytes_at(notches, true) * std::pow(looseness, kLoosenessPower);
    return rung;
  }

  // Where one region is much of the block, bounds between its notches make further rungs.
  void loosen(size_t region, Notches& notches, const Rung& kept, const Widths& widths) {
    Rung between = rung_of(notches, kept, widths);
    ++notches[region];
    Rung next = rung_of(notches, kept, widths);
    uint32_t& ppm = between.region_ppm[region];
    const double bytes_per_ppm =
        (between.bytes() - next.bytes()) / (1.0 * next.region_ppm[region] - ppm);
    while ((ppm += kFinestPpm) < next.region_ppm[region]) {
      between.value_bytes -= bytes_per_ppm * kFinestPpm;
      if (between.bytes() < (1 - kRungShare) * ladder_.back().bytes()) add(between);
    }
    add(std::move(next));
  }

  // Whatever the estimates say, it is tried before the block becomes a gap.
  void end_with_least_detail() {
    const std::vector<StepRange>& steps = block_.shape.windows;
    Rung least = least_detail(steps.back().end() - steps.front().first);
    least.value_bytes = std::min(ladder_.back().value_bytes, bytes_at(none_) / steps_);
    least.other_bytes =
        std::min(ladder_.back().other_bytes, block_.manifest_bytes + block_.summary_bytes / steps_);
    ladder_.push_back(std::move(least));
  }

  void add(Rung rung) {
    if (ladder_.empty() || rung.bytes() + 1 < ladder_.back().bytes())
      ladder_.push_back(std::move(rung));
  }
  void end_kind() { ladder_.back().last_of_kind = true; }

  const Measured& block_;
  double scale_;
  std::vector<uint32_t> notches_;
  size_t regions_;
  size_t steps_;
  Notches none_;
  Widths single_;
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
