#include "analysis/patterns/pattern.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "analysis/patterns/statistics.h"
#include "model/range.h"

namespace laggard::analysis {
namespace {

// Members differ among themselves, so noise is taken as at least this share of their level.
constexpr double kLeastSpread = 0.15;
// How far beyond zero or the level a value still adds evidence, as a share of the level.
constexpr double kOvershoot = 0.25;
constexpr uint64_t kLongestPeriodTried = 64;
constexpr uint64_t kLeastRepeats = 3;
// The ends of a rhythm need this share of its evidence against the beats beyond, and so much in
// all.
constexpr double kPlainlyAbsent = 0.7;
constexpr double kCostOfEnds = 20;

struct Chosen {
  std::vector<bool> classes;
  double score = 0;
};

// The best of the classes with these sums of evidence. Naming k of n costs ln(n choose k).
Chosen choose_classes(std::span<const double> sums) {
  std::vector<size_t> order = filtered(indexes(sums.size()), [&](size_t i) { return sums[i] > 0; });
  std::ranges::sort(order, std::greater{}, [&](size_t i) { return sums[i]; });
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

// A rhythm may begin late, or end early. Noise that lingers may hide some beats too, but does not
// speak as plainly against them as the rest speak for the rhythm.
void trim(std::span<const double> evidence, RankStructure& pattern) {
  const std::vector<double> own = pick(evidence, pattern.members);
  const RankStructure stretch = best_range(own);
  const std::vector<double> outside = pick(own, all_but(stretch.members, own.size()));
  if (stretch.members.empty() || outside.size() < kLeastRepeats ||
      -median(outside) < kPlainlyAbsent * mean(pick(own, stretch.members)) ||
      stretch.score - sum(own) < kCostOfEnds)
    return;
  pattern.members = mapped(stretch.members, [&](uint32_t i) { return pattern.members[i]; });
  pattern.score += stretch.score - sum(own);
}

// `scattered` suggests periods too long to try.
RankStructure best_periodic(std::span<const double> evidence, std::span<const uint64_t> numbers,
                            const RankStructure& scattered) {
  std::set<uint64_t, std::greater<>> periods = {usual_distance(scattered, numbers)};
  for (const uint64_t period : indexes(2, kLongestPeriodTried + 1)) periods.insert(period);
  const std::vector<Range<size_t>> runs = runs_of(numbers);
  std::multimap<double, std::pair<uint64_t, std::vector<bool>>, std::greater<>> by_score;
  // A short period is folded from the sums of its double, so the long ones go first.
  std::map<uint64_t, std::vector<double>> sums;
  for (const uint64_t period : periods) {
    if (period < 2 || period > (numbers.back() - numbers.front()) / (kLeastRepeats - 1)) continue;
    const auto twice = sums.find(2 * period);
    const auto both = [&](size_t i) { return twice->second[i] + twice->second[period + i]; };
    const Chosen chosen = choose_classes(
        sums[period] = twice != sums.end() ? mapped(indexes(period), both)
                                           : folded(evidence, numbers, runs, period));
    by_score.emplace(chosen.score - std::log(period), std::pair(period, chosen.classes));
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
    RankStructure found = {RankStructure::Shape::kPeriodic, std::move(members), period, score};
    trim(evidence, found);
    if (numbers[found.members.back()] - numbers[found.members.front()] >=
        (kLeastRepeats - 1) * period)
      return found;
  }
  return {};
}

}  // namespace

std::vector<double> evidence_for(std::span<const double> values, double level, double noise) {
  const double weight = std::pow(std::max(noise / level, kLeastSpread), -2);
  return mapped(values, [&](double value) {
    return weight * (std::clamp(value / level, -kOvershoot, 1 + kOvershoot) - 0.5);
  });
}

RankStructure best_range(std::span<const double> evidence) {
  const double cost_of_end = std::log(evidence.size());
  Range<size_t> best;
  double most = 0;
  double score = 0;
  for (size_t i = 0, first = 0; i < evidence.size(); ++i) {
    if (score < -cost_of_end) std::tie(score, first) = std::pair(-cost_of_end, i);
    score += evidence[i];
    const double ended = score - (i + 1 < evidence.size() ? cost_of_end : 0);
    if (ended > most) std::tie(most, best) = std::pair(ended, Range<size_t>{first, i + 1 - first});
  }
  const auto members = indexes(best.first, best.end());
  return {RankStructure::Shape::kRange, {members.begin(), members.end()}, 0, most};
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

std::array<RankStructure, 3> best_shapes(std::span<const double> evidence,
                                         std::span<const uint64_t> numbers) {
  const RankStructure scattered =
      best_classes(evidence, all_but({}, evidence.size()), RankStructure::Shape::kScattered);
  return {best_range(evidence), best_periodic(evidence, numbers, scattered), scattered};
}

double cost_of(const RankStructure& pattern, std::span<const double> evidence) {
  return sum(pick(evidence, pattern.members)) - pattern.score;
}

double best_split(std::vector<double> values) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  const double all = sum(values);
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

std::array<std::vector<double>, 2> low_and_high(std::span<const double> values) {
  const double split = best_split({values.begin(), values.end()});
  std::array<std::vector<double>, 2> parts;
  for (const double value : values) parts[value > split ? 1 : 0].push_back(value);
  return parts;
}

std::vector<double> pick(std::span<const double> values, std::span<const uint32_t> members) {
  return mapped(members, [&](uint32_t i) { return values[i]; });
}

std::vector<uint32_t> all_but(std::span<const uint32_t> members, size_t count) {
  const auto all = boost::irange<uint32_t>(count);
  std::vector<uint32_t> rest;
  std::set_difference(all.begin(), all.end(), members.begin(), members.end(),
                      std::back_inserter(rest));
  return rest;
}

}  // namespace laggard::analysis
