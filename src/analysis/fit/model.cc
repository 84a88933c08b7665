#include "analysis/fit/model.h"

#include <algorithm>
#include <cmath>

#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// A cushion is this share of a step, and the second share of what the slowest rank often takes,
// beside which the peers' values are decoded.
constexpr double kCushionOfStep = 0.005;
constexpr double kCushionOfSlowest = 0.03;
// The significance that a term needs. Noise that lingers makes spells with clean edges, but seldom
// one that holds to the end of the run, and more seldom one that holds throughout.
constexpr double kLeastSignificance = 1;
constexpr double kCostOfStart = 3;
constexpr double kCostOfEnd = 6;
// On any machine, ranks differ by up to this share.
constexpr double kSlight = 0.08;
constexpr double kCostOfSlightness = 5;
// Noise very seldom reaches this and so many times what a term needs.
constexpr double kSure = 15;
constexpr double kSureTimes = 3;

}  // namespace

Team::Team(const Replay& replay, const Peers& peers) : replay(replay), peers(peers) {
  const Series& series = replay.series;
  step_ns_ = std::max(replay.over_run([&](size_t plane) {
    return replay.yardstick_ns(plane, std::nullopt, peers);
  }),
                      series.work.mean_ns / 2);
  step_ns_ /= replay.counted_steps();
  for (size_t column = 0; column <= columns(); ++column) {
    const Where where = column < columns() ? Where(column) : std::nullopt;
    const auto slowest = mapped(replay.all_planes(), [&](size_t plane) {
      return series.load_of(replay.sample.moment_of(plane), where).max_ns /
             replay.moment(plane).steps.count;
    });
    cushions_ns_.push_back(kCushionOfStep * step_ns_ +
                           kCushionOfSlowest * quantile(slowest, 1 - kRestQuantile));
  }
}

double Term::rise(const Team& team, Where in, const Term* other) const {
  const auto times = [&](size_t column) { return other != nullptr ? other->rises[column] : 1; };
  if (in) return rises[*in] * times(*in);
  return sum_over(team.columns(), [&](size_t of) { return extra_ns(team, of) * times(of); }) /
         (sum(usual_ns) + team.cushion_ns(in));
}

bool Term::shares_ranks_with(const Term& other) const {
  return std::ranges::any_of(who.ranks, [&](uint32_t rank) { return other.shares[rank] > 0; });
}

double Term::significance_needed() const {
  const bool starts = course.when.members.front() > 0;
  const bool ends = course.when.members.back() + 1 < course.heights.size();
  const bool slight = course.when.level < kSlight;
  return kLeastSignificance + (slight ? kCostOfSlightness : 0) + (starts ? kCostOfStart : 0) +
         (ends ? kCostOfEnd : 0);
}

// Among many ranks, some have always had the same spell by chance.
bool Term::is_sure_at(double significance) const {
  return significance >=
         kSure + kSureTimes * significance_needed() + (course.lasts() ? 0 : who.cost);
}

Residual::Residual(const Team& team, const Model& model, Where where)
    : team(team), model(model), where(where), yardsticks_(team.replay.planes()) {
  for (const auto& term : model.terms) {
    const double rise = term->rise(team, where);
    if (rise == 0) continue;
    for (const Part& earlier : std::vector(parts_)) {
      if (model.multiplies && earlier.other == nullptr && term->shares_ranks_with(*earlier.term))
        parts_.push_back({earlier.term, term.get(), term->rise(team, where, earlier.term)});
    }
    parts_.push_back({term.get(), nullptr, rise});
  }
}

std::vector<float> Residual::factors(size_t plane, std::span<const uint32_t> ranks) const {
  std::vector<float> factors(ranks.size(), 1);
  for (const auto& [term, other, rise] : parts_) {
    const auto now = static_cast<float>(rise * term->course.heights[plane] *
                                        (other ? other->course.heights[plane] : 1));
    for (size_t i = 0; now > 0 && i < ranks.size(); ++i)
      factors[i] += now * term->shares[ranks[i]] * (other ? other->shares[ranks[i]] : 1);
  }
  return factors;
}

std::vector<float> Residual::read(size_t plane, std::span<const uint32_t> ranks) const {
  std::vector<float> values = team.replay.read(plane, where, ranks);
  const auto cushion_ns = static_cast<float>(team.cushion_ns(where));
  for (float& ns : values) ns = std::max(ns, 0.0F) + cushion_ns;
  if (!parts_.empty())
    std::ranges::transform(values, factors(plane, ranks), values.begin(), std::divides{});
  return values;
}

double Residual::yardstick(size_t plane) const {
  if (yardsticks_[plane] == 0)
    yardsticks_[plane] = quantile(read(plane, team.peers.few), kYardstickQuantile);
  return yardsticks_[plane];
}

double Residual::usual_ns() const {
  return mean(mapped(thinned<uint32_t>(team.replay.all_planes(), kFewestPlanes),
                     [&](size_t plane) { return yardstick(plane); }));
}

std::vector<std::vector<double>> Residual::lines(std::span<const uint32_t> ranks,
                                                 std::span<const uint32_t> others) const {
  std::vector<std::vector<double>> lines(ranks.size(), std::vector<double>(team.replay.planes()));
  for (size_t plane = 0; plane < team.replay.planes(); ++plane) {
    const auto usual_ns = static_cast<float>(middle(read(plane, others)));
    const std::vector<float> values = read(plane, ranks);
    for (size_t i = 0; i < ranks.size(); ++i) lines[i][plane] = std::log(values[i] / usual_ns);
  }
  return lines;
}

Noise Residual::noise(Outliers outliers, const Who& who, const Course& course) const {
  const size_t planes = team.replay.planes();
  const std::vector<uint32_t> ranks = thinned<uint32_t>(
      team.peers.few, std::clamp(kFewValues / planes, 2 * kMostCauses, kFewestRanks));
  const auto rises =
      mapped(ranks, [&](uint32_t of) { return who.share_of(of) * course.when.level; });
  std::vector<std::vector<double>> lines(ranks.size(), std::vector<double>(planes));
  for (size_t plane = 0; plane < planes; ++plane) {
    std::vector<float> values = read(plane, ranks);
    for (size_t i = 0; i < ranks.size(); ++i) {
      if (rises[i] > 0) values[i] /= static_cast<float>(1 + rises[i] * course.heights[plane]);
    }
    const double usual_ns = middle(values);
    for (size_t i = 0; i < ranks.size(); ++i) lines[i][plane] = values[i] / usual_ns - 1;
  }
  // Their middle, and the fit, follow a few ranks' noise in part.
  const double free = std::max(ranks.size() - 1 - (who.ranks.empty() ? 0 : 0.5), 1.0);
  return measure_noise(lines, outliers)
      .times(std::sqrt(ranks.size() / free))
      .at_least(std::max(kLeastNoise, kLeastNoise / 2 * team.step_ns() / usual_ns()));
}

std::vector<double> Residual::excess(const Who& who) const {
  const std::vector<uint32_t> ranks = thinned<uint32_t>(who.ranks, kFewestRanks);
  const std::vector<uint32_t> others = thinned<uint32_t>(who.others, kFewestRanks);
  const double share = mean(mapped(ranks, [&](uint32_t rank) { return who.share_of(rank); }));
  return mapped(indexes(team.replay.planes()), [&](size_t plane) {
    const auto usual_ns = static_cast<float>(bulk(read(plane, others)));
    std::vector<float> values = read(plane, ranks);
    for (float& value : values) value = value / usual_ns - 1;
    if (!model.multiplies)
      std::ranges::transform(values, factors(plane, ranks), values.begin(), std::multiplies{});
    return who.graded ? mean(values) / share : middle(std::move(values));
  });
}

}  // namespace laggard::analysis
