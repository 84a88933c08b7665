#include "analysis/sample/coupling.h"

#include <set>

#include "analysis/causes/finding.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Decoded values are rough, so a looser coupling must leave less than this share of the misfit.
constexpr double kClearlyLess = 0.92;
// Decoding alone leaves this share of a step.
constexpr double kLeastMisfit = 0.012;
// Each candidate is tried on so many of the first values.
constexpr size_t kTriedValues = 2'000'000;

using Strides = std::set<uint32_t>;  // Of a grid's dimensions, and last the number of ranks.

Partners on_grid(const Strides& strides, bool wraps) {
  Partners partners;
  for (auto outer = strides.begin(), inner = outer++; outer != strides.end(); inner = outer++) {
    for (const bool up : {true, false}) {
      const uint32_t move = up ? *inner : *outer - *inner;
      std::vector<uint32_t>& near = partners.neighbours.emplace_back(*strides.rbegin());
      for (uint32_t rank = 0; rank < near.size(); ++rank) {
        const uint32_t other = rank - rank % *outer + (rank + move) % *outer;
        near[rank] = wraps || (other > rank) == up ? other : rank;
      }
    }
  }
  return partners;
}

// The groups, teams of consecutive ranks, and grids of up to three dimensions.
std::vector<std::function<Partners()>> candidates(const std::vector<Peers>& groups,
                                                  uint32_t ranks) {
  std::vector<std::function<Partners()>> all = {[&groups, ranks] {
    Partners partners = {.teams = std::vector<uint32_t>(ranks)};
    for (const Peers& peers : groups) {
      for (const uint32_t rank : peers.ranks) partners.teams[rank] = peers.ranks[0];
    }
    return partners;
  }};
  std::set<Strides> grids;
  for (uint32_t size = 1; 2 * size <= ranks; ++size) {
    if (ranks % size == 0 || size == ranks / std::min(ranks / size, 8U)) {
      all.emplace_back([=] {
        Partners partners;
        for (uint32_t rank = 0; rank < ranks; ++rank) partners.teams.push_back(rank - rank % size);
        return partners;
      });
    }
    for (uint32_t outer = size; ranks % size == 0 && outer < ranks; outer += size) {
      if (ranks % outer == 0) grids.insert({1, size, outer, ranks});
    }
  }
  for (const Strides& strides : grids) {
    for (const bool wraps : {true, false})
      all.emplace_back([=] { return on_grid(strides, wraps); });
  }
  return all;
}

// How much was not played of some waits, apart from a transfer that all have.
double misfit_ns(std::span<const float> unplayed_ns, double most_transfer_ns) {
  const auto transfer_ns = static_cast<float>(std::clamp(mean(unplayed_ns), 0.0, most_transfer_ns));
  float sum = 0;
  for (const float ns : unplayed_ns) sum += std::abs(ns - transfer_ns);
  return sum / unplayed_ns.size();
}

double misfit_of_barriers_ns(const Sample& sample, const Phases& phases, size_t planes) {
  std::vector<double> misfits(planes);
  for_each_plane(planes, [&](size_t plane) {
    std::vector<float> work(sample.ranks());
    std::vector<float> unplayed = work;
    sample.add_up(plane, phases.slack, unplayed);
    const float most_transfer_ns = std::ranges::min(unplayed);
    for (const std::vector<size_t>& columns : phases.columns) {
      sample.add_up(plane, columns, work);
      const float last = largest(work);
      for (size_t i = 0; i < work.size(); ++i) unplayed[i] -= last - work[i];
    }
    misfits[plane] = sample.weight(plane) * misfit_ns(unplayed, most_transfer_ns);
  });
  return sum(misfits);
}

// A step as its columns lie: some work, some waits, and so on.
struct Order {
  Order(const Series& series, const Phases& roles, bool cuts) {
    double waited_ns = 0;
    for (size_t column = 0; column < series.regions.size(); ++column) {
      if (std::ranges::count(roles.slack, column) > 0) {
        waits.back().push_back(column);
        waited_ns += series.regions[column].max_ns;
      } else if (roles.phase_of(column) < roles.columns.size()) {
        if (cuts && 2 * waited_ns > kLeastSaving * series.recorded_ns) {
          work.emplace_back();
          waits.emplace_back();
          waited_ns = 0;
        }
        work.back().push_back(column);
      }
    }
  }

  // Ends each phase of the first planes with whichever partners best give its waits.
  Coupling follow(const Sample& sample, size_t planes, std::vector<Partners> partners) const {
    Coupling coupling = {std::move(partners)};
    std::vector<float> clocks(sample.ranks());
    auto [arrivals, ends, waited, unplayed, best, in_step] =
        std::array{clocks, clocks, clocks, clocks, clocks, clocks};
    for (size_t plane = 0; plane < planes; ++plane) {
      std::ranges::fill(in_step, 0.0F);
      double transfers_ns = 0;
      for (size_t phase = 0; phase < work.size(); ++phase) {
        sample.add_up(plane, work[phase], arrivals);
        sample.add_up(plane, waits[phase], waited);
        const float last = largest(clocks);
        for (size_t i = 0; i < clocks.size(); ++i) arrivals[i] += clocks[i] - last;
        const float most_transfer_ns = std::ranges::min(waited);
        double least_ns = INFINITY;
        uint8_t& chosen = coupling.waits.emplace_back();
        // The last partners are nobody, for a wait that did not run.
        const size_t end = coupling.partners.size() - (largest(waited) > 0 ? 1 : 0);
        for (size_t tried = 0; tried < end; ++tried) {
          coupling.partners[tried].wait(arrivals, 0, ends);
          for (size_t i = 0; i < ends.size(); ++i) unplayed[i] = waited[i] - ends[i] + arrivals[i];
          if (const double ns = misfit_ns(unplayed, most_transfer_ns);
              ns < kClearlyLess * least_ns) {
            std::tie(least_ns, chosen) = std::pair(ns, tried);
            clocks.swap(ends);
            best.swap(unplayed);
          }
        }
        std::ranges::transform(in_step, best, in_step.begin(), std::plus{});
        transfers_ns += most_transfer_ns;
      }
      coupling.misfit_ns += sample.weight(plane) * misfit_ns(in_step, transfers_ns);
    }
    return coupling;
  }

  std::vector<std::vector<size_t>> work = {{}};
  std::vector<std::vector<size_t>> waits = {{}};
};

// A program may have both teams and neighbours, so the best of each kind is kept.
Coupling search(const Sample& sample, const std::vector<Peers>& groups, const Order& order,
                size_t planes, double floor_ns) {
  std::vector<Partners> kept = Coupling().partners;
  Coupling best = order.follow(sample, planes, kept);
  if (best.misfit_ns < floor_ns) return best;
  const auto all = candidates(groups, sample.ranks());
  std::vector<double> misfits(all.size());
  std::vector<uint8_t> has_teams(all.size());
  query::parallel_for(all.size(), [&](size_t i) {
    std::vector<Partners> tried = {kept[0], all[i](), kept[1]};
    has_teams[i] = !tried[1].teams.empty();
    misfits[i] = order.follow(sample, planes, std::move(tried)).misfit_ns;
  });
  for (size_t kind = 0; kind < 2; ++kind) {
    const size_t found = std::ranges::min_element(misfits) - misfits.begin();
    kept.insert(kept.end() - 1, all[found]());
    Coupling tried = order.follow(sample, planes, kept);
    if (tried.misfit_ns > kClearlyLess * best.misfit_ns) break;
    best = std::move(tried);
    for (size_t i = 0; i < all.size(); ++i)
      misfits[i] = has_teams[i] == has_teams[found] ? INFINITY : misfits[i];
  }
  return best;
}

}  // namespace

void Partners::wait(std::span<const float> arrivals, float pull, std::span<float> ends) const {
  std::ranges::copy(arrivals, ends.begin());
  for (size_t i = 0; i < teams.size(); ++i) ends[teams[i]] = std::max(ends[teams[i]], arrivals[i]);
  for (size_t i = 0; i < teams.size(); ++i) ends[i] = ends[teams[i]];
  for (const std::vector<uint32_t>& near : neighbours) {
    for (size_t i = 0; i < near.size(); ++i) ends[i] = std::max(ends[i], arrivals[near[i]]);
  }
  const float share = everyone ? 1 : pull;
  if (share == 0) return;
  for (const float last = largest(ends); float& ns : ends) ns += share * (last - ns);
}

Coupling fit_coupling(const Series& series, const Sample& sample, const std::vector<Peers>& groups,
                      Phases& phases) {
  const size_t planes =
      std::min(std::max(kTriedValues / (sample.ranks() * sample.columns()), kFewestPlanes / 2),
               sample.planes());
  const double scale = 1.0 * sample.planes() / planes;
  const double floor_ns = kLeastMisfit * series.recorded_ns / scale;
  // The order of the columns is that of the program as a rule, so others must be clearly better.
  Order order(series, phases, true);
  Coupling best = search(sample, groups, order, planes, floor_ns);
  if (order.work.size() > 1 && best.misfit_ns > floor_ns) {
    const Order whole(series, phases, false);
    Coupling found = search(sample, groups, whole, planes, floor_ns);
    if (found.is_loose() && found.misfit_ns < kClearlyLess * kClearlyLess * best.misfit_ns)
      std::tie(best, order) = std::pair(std::move(found), whole);
  }
  const double barriers_ns = misfit_of_barriers_ns(sample, phases, planes);
  if (best.is_loose() ? kClearlyLess * barriers_ns < best.misfit_ns
                      : barriers_ns < kClearlyLess * best.misfit_ns ||
                            order.work.size() <= phases.columns.size())
    return {.misfit_ns = scale * barriers_ns};
  phases.columns = order.work;
  if (!best.is_loose()) return {.misfit_ns = scale * best.misfit_ns};
  return order.follow(sample, sample.planes(), best.partners);
}

}  // namespace laggard::analysis
