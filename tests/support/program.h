// A made-up parallel program, written region by region in milliseconds, and the report on it. One
// thread at a time.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "analysis/report/wording.h"
#include "support/trace_builder.h"

namespace laggard::testing {

inline constexpr double kMs = 1e6;
inline constexpr size_t kSteps = 128;

class Program {
 public:
  using Times = std::function<double(size_t step, uint32_t rank)>;

  explicit Program(uint32_t ranks, size_t steps = kSteps) : ranks_(ranks), steps_(steps) {}

  // Each time varies by up to 2%.
  Program& add(const Region& region, Times ms) {
    return then(region, [ms = std::move(ms)](size_t step, Clocks& clocks, std::mt19937& random) {
      for (uint32_t rank = 0; rank < clocks.size(); ++rank)
        clocks[rank] += kMs * ms(step, rank) * (0.98 + 0.04 * random() / std::mt19937::max());
    });
  }

  Program& barrier(const Region& region = {"barrier", RegionKind::kWait}) {
    return then(region, [](size_t, Clocks& clocks, std::mt19937&) {
      std::ranges::fill(clocks, std::ranges::max(clocks) + kTransferNs);
    });
  }

  // Each rank waits for the two beside it.
  Program& halo() {
    return then({"halo", RegionKind::kWait}, [](size_t, Clocks& clocks, std::mt19937&) {
      const Clocks ready = clocks;
      for (size_t i = 0, n = ready.size(); i < n; ++i)
        clocks[i] = std::max({ready[i], ready[(i + 1) % n], ready[(i + n - 1) % n]}) + kTransferNs;
    });
  }

  // Each rank waits for those that are its partners in that step.
  Program& wait_for(const std::function<bool(size_t step, uint32_t rank, uint32_t other)>& is_one,
                    const std::string& name = "exchange") {
    return then({name, RegionKind::kWait}, [=](size_t step, Clocks& clocks, std::mt19937&) {
      const Clocks ready = clocks;
      for (uint32_t rank = 0; rank < ready.size(); ++rank) {
        for (uint32_t other = 0; other < ready.size(); ++other)
          clocks[rank] = std::max(clocks[rank], is_one(step, rank, other) ? ready[other] : 0);
        clocks[rank] += kTransferNs;
      }
    });
  }

  // Each rank starts the region once the one before it has finished.
  Program& in_turn(const Region& region, const Times& ms) {
    then({"receive", RegionKind::kWait}, [ms](size_t step, Clocks& clocks, std::mt19937&) {
      for (uint32_t rank = 1; rank < clocks.size() && ms(step, rank) > 0; ++rank)
        clocks[rank] = std::max(clocks[rank], clocks[rank - 1] + kMs * ms(step, rank - 1));
    });
    return add(region, ms);
  }

  double wall_ns() const {
    double ns = 0;
    play([&](size_t, size_t, uint32_t, double, double to) { ns = std::max(ns, to); });
    return ns;
  }

  query::Trace trace(query::TraceBuilder builder, query::BlockOptions options = {}) const {
    Grid grid(steps_, regions_.size(), {0, ranks_});
    std::vector<int64_t> ends(steps_);
    play([&](size_t step, size_t column, uint32_t rank, double from, double to) {
      grid.line(step, column)[rank] += std::llround(to - from);
      ends[step] = std::max<int64_t>(ends[step], std::llround(to));
    });
    if (options.tick_ns == 0)
      std::adjacent_difference(ends.begin(), ends.end(), std::back_inserter(options.wall_ns));
    return builder.add_steps(regions_, grid, options).end().open();
  }
  query::TraceBuilder builder(query::RunOptions options = {.has_clock = false}) const {
    return query::TraceBuilder({.ranks = ranks_}, 8, options);
  }
  query::Trace trace() const { return trace(builder()); }

  // As if the program marked no steps. Each wait is entered once in a step.
  query::Trace trace_in_ticks(double tick_ms) const {
    const double tick_ns = tick_ms * kMs;
    const auto ticks = static_cast<size_t>(wall_ns() / tick_ns);
    Grid grid(ticks, regions_.size(), {0, ranks_});
    play([&](size_t, size_t column, uint32_t rank, double from, double to) {
      for (auto tick = static_cast<size_t>(from / tick_ns); tick < ticks && tick * tick_ns < to;
           ++tick)
        grid.line(tick, column)[rank] +=
            std::llround(std::min(to, (tick + 1) * tick_ns) - std::max(from, tick * tick_ns));
    });
    const query::Calls calls = {.fewest = 1 + kBlockSteps * steps_ / ticks};
    return builder({})
        .add_steps(regions_, grid,
                   {.tick_ns = std::llround(tick_ns), .calls = std::vector(regions_.size(), calls)})
        .end()
        .open();
  }

 private:
  using Clocks = std::vector<double>;
  using Advance = std::function<void(size_t step, Clocks&, std::mt19937&)>;

  static constexpr double kTransferNs = 0.2 * kMs;

  Program& then(const Region& region, Advance advance) {
    const size_t column = std::ranges::find(regions_, region) - regions_.begin();
    if (column == regions_.size()) regions_.push_back(region);
    actions_.emplace_back(column, std::move(advance));
    return *this;
  }

  template <typename Visit>
  void play(const Visit& visit) const {
    std::mt19937 random;
    Clocks clocks(ranks_);
    for (size_t step = 0; step < steps_; ++step) {
      for (const auto& [column, advance] : actions_) {
        const Clocks before = clocks;
        advance(step, clocks, random);
        for (uint32_t rank = 0; rank < ranks_; ++rank)
          visit(step, column, rank, before[rank], clocks[rank]);
      }
    }
  }

  uint32_t ranks_;
  size_t steps_;
  std::vector<Region> regions_;
  std::vector<std::pair<size_t, Advance>> actions_;
};

inline Program::Times all(double ms) {
  return [=](size_t, uint32_t) { return ms; };
}

inline Program::Times some(RankRange ranks, double their_ms, double other_ms) {
  return [=](size_t, uint32_t rank) { return ranks.contains(rank) ? their_ms : other_ms; };
}

// From zero to one, and the same whenever it is drawn.
inline double draw(size_t a, size_t b) {
  std::minstd_rand random((a * 1000 + b + 1) * 2654435761U % 1000003);
  random.discard(2);
  return 1.0 * random() / std::minstd_rand::max();
}

struct Answer {
  using Kind = analysis::Finding::Kind;

  explicit Answer(query::Trace read, const query::SelectionText& selection = {},
                  const analysis::Effort& effort = {})
      : trace(std::move(read)), report(trace, query::select(trace, selection), effort) {}

  std::vector<Kind> kinds() const {
    std::vector<Kind> kinds;
    kinds.reserve(report.findings.size());
    for (const analysis::Finding& finding : report.findings) kinds.push_back(finding.kind);
    return kinds;
  }
  const analysis::Finding& finding(size_t place = 0) const { return report.findings.at(place); }
  std::string text(size_t place = 0) const { return describe(report, finding(place)).sentences; }
  std::string region(size_t place = 0) const {
    return analysis::region_text(trace, finding(place).column);
  }
  double saved_ms_a_step(size_t place = 0) const {
    return finding(place).lost_ns / report.series.saved_steps / kMs;
  }
  // All that a terminal would show.
  std::string page() const { return to_terminal(to_document(report, "t", 9), &report.timeline); }

  query::Trace trace;
  analysis::Report report;
};

}  // namespace laggard::testing
