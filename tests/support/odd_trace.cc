#include "support/odd_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "model/sequences.h"
#include "support/trace_builder.h"

namespace laggard::testing {
namespace {

class OddRun {
 public:
  explicit OddRun(uint64_t seed) : random_(seed) {}

  query::Trace draw() {
    draw_regions();
    if (ranks_ > 1 && chance(0.15))
      builder_.set_groups({{"ocean", {{0, half_}}}, {"ice", {{half_, ranks_ - half_}}}});
    const bool ends_in_ticks = has_clock_ && chance(0.35);
    for (int left = pick({1, 1, 1, 2, 3}); left > 0; --left) {
      add_stretch(ends_in_ticks && (left == 1 || in_ticks_ || chance(0.5)));
      if (chance(0.1)) step_ += add_gap();
    }
    if (chance(0.85)) builder_.end(chance(0.8) ? format::End::FINISHED : format::End::INTERRUPTED);
    if (chance(0.08)) builder_.flip_bit(uniform(0.4, 1) * builder_.bytes().size());
    return builder_.open();
  }

 private:
  using Factor = std::function<double(size_t step, uint32_t rank, size_t column)>;

  double uniform(double from, double to) {
    return from + (to - from) * (random_() >> 11) * 0x1p-53;
  }
  bool chance(double share) { return uniform(0, 1) < share; }
  uint32_t below(size_t count) { return random_() % count; }
  template <typename Value>
  Value pick(std::initializer_list<Value> choices) {
    return choices.begin()[below(choices.size())];
  }
  RankRange some_ranks() {
    const uint32_t first = below(ranks_);
    return {first, chance(0.5) ? 1 : 1 + below(ranks_ - first)};
  }
  StepRange some_steps(size_t steps) {
    const uint32_t first = below(steps);
    return {first, chance(0.3) ? 1 : chance(0.4) ? steps - first : 1 + below(steps - first)};
  }

  uint64_t add_gap() {
    const uint64_t steps = pick({1, 2, 64, 500});
    builder_.add_gap(steps);
    return steps;
  }

  void draw_regions() {
    for (size_t column = 0, count = 1 + below(6); column < count; ++column) {
      Region& region = regions_.emplace_back(Region{fmt::format("r{}", column)});
      if (chance(column + 1 == count ? 0.7 : 0.2)) region.kind = RegionKind::kWait;
      if (column > 0 && chance(0.2)) region.parent = regions_[below(column)].name;
      if (region.kind == RegionKind::kWork && chance(0.03)) region.nature = Nature::kIdleThreads;
    }
  }

  std::function<double(size_t)> draw_course(size_t steps) {
    const size_t period = 2 + below(pick({3, 40}));
    const size_t length = 1 + below(period - 1);
    switch (below(6)) {
      case 0:
        return [spell = some_steps(steps)](size_t step) { return spell.contains(step); };
      case 1:
        return [=](size_t step) { return step % period < length; };
      case 2:
        return [=](size_t step) { return 1.0 * step / steps; };
      case 3:
        return [=](size_t step) { return 1.0 * (step % period) / period; };
      default:
        return [](size_t) { return 1; };
    }
  }

  std::function<double(size_t, uint32_t)> draw_shape(size_t steps) {
    switch (below(7)) {
      case 0:
        return [](size_t, uint32_t) { return 1; };
      case 1:
        return [levels = mapped(indexes(ranks_), [&](size_t) { return uniform(0, 1); })](
                   size_t, uint32_t rank) { return levels[rank]; };
      case 2:
        return [speed = uniform(0, 3) * ranks_ / steps, all = ranks_](size_t step, uint32_t rank) {
          return std::exp(-std::pow((std::fmod(step * speed, all) - rank) / (1 + all / 16.0), 2));
        };
      case 3:
        return [this, share = uniform(0, 1.0 / ranks_)](size_t, uint32_t) { return chance(share); };
      default:
        return [ranks = some_ranks()](size_t, uint32_t rank) { return ranks.contains(rank); };
    }
  }

  Factor draw_disturbance(size_t steps) {
    const size_t own = below(regions_.size());
    const bool everywhere = chance(0.3);
    const double rise = pick({-1.0, -1.0, -0.5, 0.05, 0.3, 1.0, 1.0, 3.0, 100.0});
    return [=, course = draw_course(steps), shape = draw_shape(steps)](size_t step, uint32_t rank,
                                                                       size_t column) {
      return everywhere || column == own ? 1 + rise * course(step) * shape(step, rank) : 1;
    };
  }

  // The work, and in a wait the transfer.
  Grid draw_load(size_t steps) {
    const auto factors = mapped(indexes(below(5)), [&](size_t) { return draw_disturbance(steps); });
    const double noise = pick({0.0, 0.01, 0.03, 0.3});
    const bool has_components = chance(0.2);
    Grid grid(steps, regions_.size(), {0, ranks_});
    for (size_t column = 0; column < regions_.size(); ++column) {
      const bool waits = regions_[column].kind == RegionKind::kWait;
      const double usual_ns = chance(0.15) ? 0 : unit_ns_ * uniform(0.1, 1) * (waits ? 0.02 : 1);
      const uint32_t idle_half = has_components && !waits ? below(3) : 2;
      for (size_t step = 0; step < steps; ++step) {
        for (uint32_t rank = 0; rank < ranks_; ++rank) {
          double ns = (rank < half_ ? 0U : 1U) == idle_half ? 0 : usual_ns;
          for (const Factor& factor : factors) ns *= factor(step, rank, column);
          grid.line(step, column)[rank] = std::min(ns * (1 + noise * uniform(-1, 1)), 1e12);
        }
      }
    }
    return grid;
  }

  void let_ranks_leave(size_t steps) {
    const RankRange ranks = some_ranks();
    const uint64_t step = step_ + below(std::min<size_t>(steps, kBlockSteps));
    if (step == 0 || std::ranges::any_of(std::span(ends_).subspan(ranks.first, ranks.count),
                                         [](uint64_t end) { return end != UINT64_MAX; }))
      return;
    std::fill_n(&ends_[ranks.first], ranks.count, step);
    builder_.depart({{ranks}, step, chance(0.2) ? ProcessState::kDied : ProcessState::kFinished});
  }

  // Adds the waiting of one step, and returns its length.
  int64_t play(Grid& grid, size_t step, bool meets) const {
    std::vector<int64_t> clocks(ranks_);
    for (size_t column = 0; column < regions_.size(); ++column) {
      const int64_t last = std::ranges::max(clocks);
      for (uint32_t rank = 0; rank < ranks_; ++rank) {
        int64_t& ns = grid.line(step, column)[rank];
        if (meets && regions_[column].kind == RegionKind::kWait) ns += last - clocks[rank];
        if (step_ + step >= ends_[rank]) ns = 0;
        clocks[rank] += ns;
      }
    }
    return std::ranges::max(clocks);
  }

  query::BlockOptions draw_options(size_t steps) {
    query::BlockOptions options = {.window_steps = pick({1U, 1U, 1U, 1U, 2U, 8U, 64U, 256U})};
    options.region_error_ppm = chance(0.8) ? options.region_error_ppm : 0;
    options.step_lists =
        options.window_steps == 1 || (options.window_steps <= kBlockSteps && chance(0.6));
    const StepRange own = some_steps(std::min<size_t>(steps, kBlockSteps));
    const StepRange some = {step_ + own.first, own.count};
    if (options.window_steps <= kBlockSteps && chance(0.12)) {
      options.gaps = {some};
    } else if (chance(0.12)) {
      const auto ns = static_cast<int64_t>(unit_ns_ * own.count * uniform(0, 3));
      const bool stopped = chance(0.5);
      options.interference = {{{some_ranks()}, some, stopped ? 0 : ns, stopped ? ns : 0}};
    }
    options.work_steps = options.window_steps > 1 && options.gaps.empty() &&
                         steps % kBlockSteps > 7 && options.step_lists && chance(0.5);
    return options;
  }

  void add_stretch(bool in_ticks) {
    in_ticks_ = in_ticks;
    const size_t steps = pick({1, 2, 3, 7, 9, 17, 40, 64, 65, 100, 130, 200});
    if (chance(0.2)) let_ranks_leave(steps);
    Grid grid = draw_load(steps);
    query::BlockOptions options = draw_options(steps);
    const bool meets = chance(0.8);
    const double pace = pick({1.0, 1.0, 1.0, 1.0, 1.0, 1.5, 0.3});
    for (size_t step = 0; step < steps; ++step)
      options.wall_ns.push_back(std::llround(pace * play(grid, step, meets)));
    if (in_ticks) {
      options.tick_ns = (std::ranges::max(options.wall_ns) / 1000 + 1) * 1000;
      options.wall_ns.clear();
    }
    builder_.add_steps(regions_, grid, options);
    step_ += steps;
  }

  std::mt19937_64 random_;
  uint32_t ranks_ = pick({1U, 2U, 2U, 3U, 4U, 4U, 5U, 8U, 8U, 11U, 16U, 33U, 64U});
  uint32_t half_ = (ranks_ + 1) / 2;
  bool has_clock_ = chance(0.6);
  double unit_ns_ = pick({3.0, 1e6, 1e8, 1e8, 1e9});
  query::TraceBuilder builder_{{.ranks = ranks_}, 1 + below(8), {has_clock_, chance(0.7)}};
  std::vector<Region> regions_;
  std::vector<uint64_t> ends_ = std::vector(ranks_, UINT64_MAX);  // Each rank's first empty step.
  uint64_t step_ = 0;
  bool in_ticks_ = false;
};

}  // namespace

query::Trace odd_trace(uint64_t seed) { return OddRun(seed).draw(); }

}  // namespace laggard::testing
