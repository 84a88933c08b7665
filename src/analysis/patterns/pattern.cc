#include "analysis/patterns/pattern.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <tuple>
#include <utility>

#include "model/range.h"

namespace laggard::analysis {
namespace {

// Members differ among themselves, so noise is taken as at least this share of their level.
constexpr double kLeastSpread = 0.15;
// How far beyond zero or the level a value still adds evidence, as a share of the level.
constexpr double kOvershoot = 0.25;
constexpr uint64_t kLongestPeriodTried = 64;
constexpr uint64_t kLeastRepeats = 3;

struct Chosen {
  std::vector<bool> classes;
  double score = 0;
};

// The best of the classes with these sums of evidence. Naming k of n costs ln(n choose k).
Chosen choose_classes(std::span<const double> sums) {
  std::vector<uint32_t> order;
  for (uint32_t i = 0; i < sums.size(); ++i) {
    if (sums[i] > 0) order.push_back(i);
  }
  std::ranges::sort(order, std::greater{}, [&](uint32_t i) { return sums[i]; });
  Chosen chosen = {std::vector<bool>(sums.size())};
  size_t count = 0;
  double score = 0;
  for (size_t k = 0; k < order.size(); ++k) {
    score += sums[order[k]] - std::log(static_cast<double>(sums.size() - k) / (k + 1));
    if (score > chosen.score) std::tie(chosen.score, count) = std::pair(score, k + 1);
  }
  for (size_t k = 0; k < count; ++k) chosen.classes[order[k]] = true;
  return chosen;
}

// The commonest distance from the start of one run of members to the start of the next.
uint64_t usual_distance(const RankStructure& scattered, std::span<const uint64_t> numbers) {
  std::map<uint64_t, size_t> counts;
  uint64_t last_start = 0;
  for (size_t i = 0; i < scattered.members.size(); ++i) {
    if (i > 0 && scattered.members[i] == scattered.members[i - 1] + 1) continue;
    const uint64_t start = numbers[scattered.members[i]];
    if (i > 0) ++counts[start - last_start];
    last_start = start;
  }
  if (counts.empty()) return 0;
  return std::ranges::max_element(counts, {}, [](const auto& of) { return of.second; })->first;
}

// The places of consecutive numbers.
std::vector<Range<size_t>> runs_of(std::span<const uint64_t> numbers) {
  std::vector<Range<size_t>> runs;
  for (size_t i = 0; i < numbers.size(); ++i) {
    if (i == 0 || numbers[i] != numbers[i - 1] + 1) runs.push_back({i, 0});
    ++runs.back().count;
  }
  return runs;
}

// The sum of the evidence at each place in a period.
std::vector<double> folded(std::span<const double> evidence, std::span<const uint64_t> numbers,
                           std::span<const Range<size_t>> runs, uint64_t period) {
  std::vector<double> sums(period);
  for (const Range<size_t> run : runs) {
    for (size_t i = run.first, place = numbers[i] % period; i < run.end(); place = 0) {
      const size_t count = std::min<size_t>(period - place, run.end() - i);
      for (size_t k = 0; k < count; ++k) sums[place + k] += evidence[i + k];
      i += count;
    }
  }
  return sums;
}

}  // namespace

std::vector<double> evidence_for(std::span<const double> values, double level, double noise) {
  const double weight = std::pow(std::max(noise / level, kLeastSpread), -2);
  std::vector<double> evidence(values.size());
  std::ranges::transform(values, evidence.begin(), [&](double value) {
    return weight * (std::clamp(value / level, -kOvershoot, 1 + kOvershoot) - 0.5);
  });
  return evidence;
}

RankStructure best_range(std::span<const double> evidence) {
  RankStructure best = {.shape = RankStructure::Shape::kRange, .members = {}};
  const double cost_of_end = std::log(evidence.size());
  size_t best_first = 0;
  size_t best_end = 0;
  double score = 0;
  for (size_t i = 0, first = 0; i < evidence.size(); ++i) {
    if (score < -cost_of_end) std::tie(score, first) = std::pair(-cost_of_end, i);
    score += evidence[i];
    const double ended = score - (i + 1 < evidence.size() ? cost_of_end : 0);
    if (ended > best.score)
      std::tie(best.score, best_first, best_end) = std::tuple(ended, first, i + 1);
  }
  best.members.resize(best_end - best_first);
  std::iota(best.members.begin(), best.members.end(), best_first);
  return best;
}

RankStructure best_classes(std::span<const double> evidence, std::span<const uint32_t> classes,
                           RankStructure::Shape shape) {
  std::vector<double> sums(classes.empty() ? 0 : std::ranges::max(classes) + 1);
  for (size_t i = 0; i < classes.size(); ++i) sums[classes[i]] += evidence[i];
  const Chosen chosen = choose_classes(sums);
  RankStructure pattern = {.shape = shape, .members = {}, .score = chosen.score};
  for (uint32_t i = 0; i < classes.size(); ++i) {
    if (chosen.classes[classes[i]]) pattern.members.push_back(i);
  }
  return pattern;
}

RankStructure best_scattered(std::span<const double> evidence) {
  return best_classes(evidence, all_but({}, evidence.size()), RankStructure::Shape::kScattered);
}

RankStructure best_periodic(std::span<const double> evidence, std::span<const uint64_t> numbers,
                            const RankStructure& scattered) {
  std::vector<uint64_t> periods(kLongestPeriodTried - 1);
  std::iota(periods.begin(), periods.end(), 2);
  periods.push_back(usual_distance(scattered, numbers));
  const std::vector<Range<size_t>> runs = runs_of(numbers);
  std::multimap<double, std::pair<uint64_t, std::vector<bool>>, std::greater<>> by_score;
  // A short period is folded from the sums of its double, so the long ones go first.
  std::map<uint64_t, std::vector<double>> sums;
  std::ranges::sort(periods, std::greater{});
  for (const uint64_t period : periods) {
    if (period < 2 || period > (numbers.back() - numbers.front()) / (kLeastRepeats - 1)) continue;
    std::vector<double>& own = sums[period];
    if (const auto twice = sums.find(2 * period); twice != sums.end()) {
      own.resize(period);
      for (size_t i = 0; i < period; ++i) own[i] = twice->second[i] + twice->second[period + i];
    } else {
      own = folded(evidence, numbers, runs, period);
    }
    Chosen chosen = choose_classes(own);
    by_score.emplace(chosen.score - std::log(period), std::pair(period, std::move(chosen.classes)));
  }
  for (const auto& [score, choice] : by_score) {
    if (score <= 0) break;
    const auto& [period, classes] = choice;
    std::vector<uint32_t> members;
    for (const Range<size_t> run : runs) {
      for (size_t i = run.first, place = numbers[i] % period; i < run.end(); ++i) {
        if (classes[place]) members.push_back(i);
        place = place + 1 < period ? place + 1 : 0;
      }
    }
    if (numbers[members.back()] - numbers[members.front()] >= (kLeastRepeats - 1) * period)
      return {RankStructure::Shape::kPeriodic, std::move(members), period, score};
  }
  return {};
}

double cost_of(const RankStructure& pattern, std::span<const double> evidence) {
  double held = 0;
  for (const uint32_t i : pattern.members) held += evidence[i];
  return held - pattern.score;
}

RankStructure best_of(std::vector<RankStructure> patterns) {
  return std::move(*std::ranges::max_element(patterns, {}, &RankStructure::score));
}

double best_split(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  const double all = std::accumulate(values.begin(), values.end(), 0.0);
  double split = values.back();
  double best = 0;
  double low = 0;
  for (size_t count = 1; count < values.size(); ++count) {
    low += values[count - 1];
    const auto high_count = static_cast<double>(values.size() - count);
    const double apart = std::pow((all - low) / high_count - low / count, 2) * count * high_count;
    if (apart > best)
      std::tie(best, split) = std::pair(apart, (values[count - 1] + values[count]) / 2);
  }
  return split;
}

std::vector<double> pick(std::span<const double> values, std::span<const uint32_t> members) {
  std::vector<double> picked(members.size());
  std::ranges::transform(members, picked.begin(), [&](uint32_t i) { return values[i]; });
  return picked;
}

std::vector<uint32_t> all_but(std::span<const uint32_t> members, size_t count) {
  std::vector<uint32_t> rest;
  auto next = members.begin();
  for (uint32_t i = 0; i < count; ++i) {
    if (next != members.end() && *next == i) {
      ++next;
    } else {
      rest.push_back(i);
    }
  }
  return rest;
}

}  // namespace laggard::analysis
