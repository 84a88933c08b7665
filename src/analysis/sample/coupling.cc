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
// It also makes couplings that are equally true differ by this share of that.
constexpr double kChanceMisfit = 0.4;
// Each candidate is tried on so many of the first values.
constexpr size_t kTriedValues = 2'000'000;

// The groups, and teams of consecutive ranks.
std::vector<Partners> all_teams(const std::vector<Peers>& groups, uint32_t ranks) {
  std::vector<Partners> all = {{.teams = std::vector<uint32_t>(ranks)}};
  for (const Peers& peers : groups) {
    for (const uint32_t rank : peers.ranks) all[0].teams[rank] = peers.ranks[0];
  }
  for (uint32_t size = 1; 2 * size <= ranks; ++size) {
    if (ranks % size == 0 || size == ranks / std::min(ranks / size, 8U))
      all.push_back({false, mapped(indexes(ranks), [&](uint32_t of) { return of - of % size; })});
  }
  return all;
}

// Those of up to three dimensions.
std::vector<Partners> all_grids(uint32_t ranks) {
  std::set<std::set<uint32_t>> grids = {{1, ranks}};
  for (uint32_t size = 1; size < ranks; ++size) {
    for (uint32_t outer = size; ranks % size == 0 && outer < ranks; outer += size) {
      if (ranks % outer == 0) grids.insert({1, size, outer, ranks});
    }
  }
  return mapped(indexes(2 * grids.size()), [&](size_t i) {
    const std::set<uint32_t>& strides = *std::next(grids.begin(), i / 2);
    return Partners{false, {}, {strides.begin(), strides.end()}, i % 2 == 0};
  });
}

// How much was not played of some waits, apart from a transfer that all have.
double misfit_ns(std::span<const float> unplayed_ns, double most_transfer_ns) {
  const auto transfer_ns = static_cast<float>(std::clamp(mean(unplayed_ns), 0.0, most_transfer_ns));
  const auto off_ns = [&](size_t i) { return std::abs(unplayed_ns[i] - transfer_ns); };
  return sum_over(unplayed_ns.size(), off_ns) / unplayed_ns.size();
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

bool fits_clearly_better(double misfit_ns, double other_ns, double floor_ns) {
  return misfit_ns <= std::min(kClearlyLess * other_ns, other_ns - kChanceMisfit * floor_ns);
}

std::vector<Partners> with(std::vector<Partners> kept, const Partners& more) {
  kept.insert(kept.end() - 1, more);
  return kept;
}

// The one that fits best beside those that are `kept`, with its misfit. Each round gives a third of
// them three times as many planes.
std::pair<double, Partners> best_of(std::vector<Partners> all, const std::vector<Partners>& kept,
                                    const Sample& sample, const Order& order, size_t planes) {
  for (size_t tried = std::max(3 * planes / all.size(), kFewestPlanes);; tried *= 3) {
    auto fits = query::parallel_map(all.size(), [&](size_t i) {
      return std::pair(order.follow(sample, std::min(tried, planes), with(kept, all[i])).misfit_ns,
                       i);
    });
    std::ranges::sort(fits);
    if (tried >= planes) return {fits[0].first, all[fits[0].second]};
    all = mapped(indexes(all.size() / 3 + 1), [&](size_t i) { return all[fits[i].second]; });
  }
}

// A program may have both teams and neighbours, so the best of each kind is kept.
Coupling search(const Sample& sample, const std::vector<Peers>& groups, const Order& order,
                size_t planes, double floor_ns) {
  Coupling best = order.follow(sample, planes, Coupling().partners);
  if (best.misfit_ns < floor_ns) return best;
  const std::array kinds = {all_teams(groups, sample.ranks()), all_grids(sample.ranks())};
  const auto best_of_kind = [&](size_t kind) {
    return best_of(kinds.at(kind), best.partners, sample, order, planes);
  };
  const auto keep = [&](const std::pair<double, Partners>& found) {
    if (!fits_clearly_better(found.first, best.misfit_ns, floor_ns)) return false;
    best = order.follow(sample, planes, with(best.partners, found.second));
    return true;
  };
  const std::array alone = {best_of_kind(0), best_of_kind(1)};
  const size_t first = alone[1].first < alone[0].first ? 1 : 0;
  // The best of the other kind by itself may only have stood in for this one.
  if (keep(alone.at(first)) && best.misfit_ns > floor_ns) keep(best_of_kind(1 - first));
  return best;
}

}  // namespace

bool Partners::joins(std::span<const uint32_t> ranks) const {
  return everyone || (!teams.empty() && std::ranges::all_of(ranks, [&](uint32_t rank) {
           return teams[rank] == teams[ranks[0]];
         }));
}

void Partners::wait(std::span<const float> arrivals, float pull, std::span<float> ends) const {
  std::ranges::copy(arrivals, ends.begin());
  for (size_t i = 0; i < teams.size(); ++i) ends[teams[i]] = std::max(ends[teams[i]], arrivals[i]);
  for (size_t i = 0; i < teams.size(); ++i) ends[i] = ends[teams[i]];
  // Each direction's arrivals are lined up first, so that the loop over all ranks uses vectors.
  thread_local std::vector<float> near;
  near.resize(ends.size());
  for (size_t way = 2; way < 2 * strides.size(); ++way) {
    const size_t inner = strides[way / 2 - 1];
    const size_t rest = strides[way / 2] - inner;
    const size_t up = way % 2;
    std::copy_n(&arrivals[up * inner], near.size() - inner, &near[(1 - up) * inner]);
    for (size_t first = 0; first < near.size(); first += inner + rest) {
      const size_t from = first + (wraps ? 1 - up : up) * rest;
      for (size_t i = 0; i < inner; ++i) near[first + up * rest + i] = arrivals[from + i];
    }
    for (size_t i = 0; i < ends.size(); ++i) ends[i] = near[i] > ends[i] ? near[i] : ends[i];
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
  Order barriers = order;
  barriers.work = phases.columns;
  barriers.waits.assign(phases.columns.size(), {});
  barriers.waits.back() = phases.slack;
  const double barriers_ns = barriers.follow(sample, planes, {{true}, {true}}).misfit_ns;
  // Ranks may also meet only now and then, and wait for nobody in the steps between.
  const auto nobody = static_cast<uint8_t>(best.partners.size() - 1);
  const bool skips = std::ranges::any_of(indexes(planes), [&](size_t plane) {
    const auto own = std::span(best.waits).subspan(plane * order.work.size(), order.work.size());
    return std::ranges::count(own, nobody) == std::ssize(own);
  });
  const bool is_loose =
      fits_clearly_better(best.misfit_ns, barriers_ns, floor_ns) && (best.is_loose() || skips);
  // Even work shows no barrier, but one is there if it has a wait of its own.
  const bool fits = best.misfit_ns < floor_ns && !order.waits.back().empty();
  if (!is_loose && (best.is_loose() || (!fits && barriers_ns < kClearlyLess * best.misfit_ns) ||
                    order.work.size() <= phases.columns.size()))
    return {.misfit_ns = scale * barriers_ns};
  phases.columns = order.work;
  if (!is_loose) return {.misfit_ns = scale * best.misfit_ns};
  return order.follow(sample, sample.planes(), best.partners);
}

}  // namespace laggard::analysis
