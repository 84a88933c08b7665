#include "analysis/causes/candidate.h"

#include <algorithm>
#include <set>

#include "analysis/causes/causes.h"
#include "analysis/causes/noise.h"
#include "analysis/causes/suspects.h"
#include "analysis/common/pattern.h"
#include "analysis/common/statistics.h"
#include "analysis/common/structure.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

// A rank's profile is the lower quartile of so many planes, so it shows what the rank does in
// nearly all of them, and no other cause that touches only some.
constexpr size_t kProfilePlanes = 128;
constexpr size_t kProfileValues = 1 << 20;  // Fewer planes are taken of very many ranks.
constexpr double kProfileQuantile = 0.25;
constexpr double kUpperRanks = 0.9;
// A series is at rest in its lowest tenth.
constexpr double kRestQuantile = 0.1;
// A lasting cause still has this share of its level then.
constexpr double kNeverAtRest = 0.7;
// Measured noise has far more outliers, and longer spells, than normal noise of its size.
constexpr double kHeavyTails = 1.5;
// The range of noise ends this many deviations short of what is beyond chance.
constexpr double kWithinRange = 0.5;
constexpr uint64_t kLongestBeat = 16;  // In ticks.
// A cause that touches less than this share of the steps, or scattered ones, must make them worse
// than most others by this factor. Otherwise somebody is always that slow, and it was merely these
// ranks' turn.
constexpr double kBrief = 0.2;
constexpr double kWorseThanOthers = 1.3;
// Besides the suspects' own regions, so many of the most uneven are searched for lasting causes.
constexpr size_t kUnevenColumns = 6;

class Search {
 public:
  explicit Search(const Replay& replay) : replay_(replay), suspects_(find_suspects(replay)) {
    for (const Peers& peers : replay.groups) {
      step_ns_ = std::max(step_ns_, replay.over_run([&](size_t plane) {
        return yardstick_ns(replay, plane, std::nullopt, peers);
      }) / replay.series.saved_steps);
    }
    step_ns_ = std::max(step_ns_, replay.series.work.mean_ns / replay.series.saved_steps / 2);
  }

  // Lasting causes go first, since they would blur the times of the others.
  std::optional<Candidate> largest() const {
    std::set<std::pair<size_t, size_t>> columns;
    for (const Suspect& suspect : suspects_.ranks) columns.emplace(suspect.group, suspect.column);
    std::vector<size_t> uneven = replay_.phases.pace_columns();
    std::ranges::stable_sort(uneven, std::greater{},
                             [&](size_t of) { return replay_.series.regions[of].imbalance_ns(); });
    uneven.resize(std::min(uneven.size(), kUnevenColumns));
    for (const Suspect& suspect : suspects_.ranks) {
      for (const size_t column : uneven) columns.emplace(suspect.group, column);
    }
    const std::vector lasting(columns.begin(), columns.end());
    const When always = {Shape::kAlways, all_but({}, replay_.planes())};
    auto found = largest_of(lasting.size(), [&](size_t i) {
      return grow(lasting[i].first, lasting[i].second, always);
    });
    if (!found) {
      found = largest_of(replay_.groups.size(),
                         [&](size_t group) { return grow(group, std::nullopt, always); });
    }
    if (found) return found;
    // Each suspect's own series may show when; so may the upper ranks', if very many are slow.
    return largest_of(suspects_.ranks.size() + lasting.size(), [&](size_t i) {
      if (i >= suspects_.ranks.size()) {
        const auto [group, column] = lasting[i - suspects_.ranks.size()];
        return grow_from(group, column, replay_.groups[group].few);
      }
      const Suspect& suspect = suspects_.ranks[i];
      auto episode = grow_from(suspect.group, suspect.column, {&suspect.rank, 1});
      return episode ? episode : grow_from(suspect.group, std::nullopt, {&suspect.rank, 1});
    });
  }

 private:
  static std::optional<Candidate> largest_of(
      size_t count, const std::function<std::optional<Candidate>(size_t)>& attempt) {
    std::vector<std::optional<Candidate>> tried(count + 1);
    query::parallel_for(count, [&](size_t i) { tried[i] = attempt(i); });
    return *std::ranges::max_element(
        tried, {}, [](const auto& of) { return of ? of->excess_ns * of->who.ranks.size() : 0; });
  }

  std::optional<When> when_raised(std::vector<double> series, bool above_rest,
                                  double noise_ns) const {
    const double rest = above_rest ? quantile(despiked(series, 2), kRestQuantile) : 0;
    for (double& ns : series) ns -= std::max(rest, 0.0);
    return find_when(series, replay_.weights(), replay_.steps(), noise_ns);
  }

  std::optional<Candidate> grow_from(size_t group, Where where,
                                     std::span<const uint32_t> ranks) const {
    const Peers& peers = replay_.groups[group];
    const std::vector<double> series = replay_.by_plane([&](size_t plane) {
      return quantile(replay_.read(plane, where, ranks), kUpperRanks) -
             yardstick_ns(replay_, plane, where, peers);
    });
    const auto when = when_raised(
        series, true, ranks.size() == 1 ? measure_noise(replay_, where, peers.few).step_ns : 0);
    if (!when || when->shape == Shape::kAlways) return std::nullopt;
    return grow(group, where, *when);
  }

  std::vector<double> profile(const Peers& peers, Where where,
                              std::span<const uint32_t> planes) const {
    std::vector<std::vector<float>> lines;
    for (const size_t plane : thinned(planes, std::clamp(kProfileValues / peers.ranks.size(),
                                                         kProfilePlanes / 4, kProfilePlanes))) {
      const auto yardstick = static_cast<float>(yardstick_ns(replay_, plane, where, peers));
      for (float& ns : lines.emplace_back(replay_.read(plane, where, peers.ranks))) ns -= yardstick;
    }
    return quantiles_across(lines, kProfileQuantile);
  }

  // How much more each rank takes in the guessed planes than in the others.
  std::vector<double> contrast(const Peers& peers, Where where, const When& guess) const {
    std::span<const uint32_t> planes = guess.members;
    if (guess.shape == Shape::kDrift) planes = planes.subspan(planes.size() * 2 / 3);
    std::vector<double> raised = profile(peers, where, planes);
    if (const auto rest = all_but(guess.members, replay_.planes()); rest.size() > 2)
      std::ranges::transform(raised, profile(peers, where, rest), raised.begin(), std::minus{});
    return raised;
  }

  // How much more each rank takes in the last third of the run than in the first.
  std::vector<double> growth(const Peers& peers, Where where) const {
    const std::vector<uint32_t> all = all_but({}, replay_.planes());
    const size_t third = (all.size() + 2) / 3;
    std::vector<double> late = profile(peers, where, std::span(all).last(third));
    std::ranges::transform(late, profile(peers, where, std::span(all).first(third)), late.begin(),
                           std::minus{});
    return late;
  }

  std::vector<double> excess_series(const Who& who, Where where) const {
    const std::vector<uint32_t> few = thinned<uint32_t>(who.ranks, kFewRanks);
    return replay_.by_plane([&](size_t plane) {
      return middle(replay_.read(plane, where, few)) - bulk(replay_.read(plane, where, who.others));
    });
  }

  std::optional<When> when_of(const Who& who, const std::vector<double>& excess, const Noise& noise,
                              bool lasting) const {
    std::vector<double> relative = excess;
    for (double& ns : relative) ns /= step_ns_;
    if (auto sawtooth = find_sawtooth(relative, replay_.steps())) return sawtooth;
    std::optional<When> when =
        when_raised(excess, !lasting, noise.of_mean(who.ranks.size(), 1) * std::sqrt(noise.memory));
    // A short period in ticks is the beat of the program's steps against the clock.
    if (when && when->shape == Shape::kPeriodic && replay_.moment(when->members.back()).by_clock &&
        when->members.size() > kBrief * excess.size() && when->period <= kLongestBeat)
      return When{Shape::kAlways, all_but({}, excess.size()), 0, mean(excess)};
    // If it is there even at rest, whatever comes on top of it at times is a cause of its own.
    const bool nearly_all = when && when->shape == Shape::kSpell &&
                            when->members.size() > (1 - 2 * kRestQuantile) * excess.size();
    if (lasting && !nearly_all &&
        quantile(despiked(excess, 2), kRestQuantile) > kNeverAtRest * who.excess_ns)
      return When{Shape::kAlways, all_but({}, excess.size()), 0, median(excess)};
    return when;
  }

  // Ranks and steps that were picked one by one, for being high, must each stand out alone.
  bool beyond_chance(const Peers& peers, const Who& who, const When& when,
                     const Noise& noise) const {
    const size_t ranks = who.scattered ? 1 : who.ranks.size();
    const size_t planes = when.shape == Shape::kScattered ? 1 : when.members.size();
    const double level_ns = when.shape == Shape::kDrift ? when.level / 2 : when.level;
    const double choices = static_cast<double>(peers.ranks.size()) * replay_.planes() / planes;
    const double needed_ns = chance_deviations(choices) * noise.of_mean(ranks, planes);
    if (when.shape == Shape::kAlways) return level_ns > needed_ns;
    // Noise has long spells too. Ranks with nothing else in common must leave its range in each
    // step.
    const double range_ns = (chance_deviations(peers.ranks.size()) - kWithinRange) * noise.step_ns;
    return level_ns > kHeavyTails * needed_ns &&
           (when.level > range_ns || (!who.scattered && ranks >= kLeastStructure));
  }

  // A poor guess at when gives a rough idea of who, so the fit is repeated from the time that it
  // found.
  std::optional<Candidate> grow(size_t group, Where where, const When& guess) const {
    std::optional<Candidate> rough = fit(group, where, guess);
    if (!rough || rough->when.members == guess.members || rough->when.shape == Shape::kSawtooth)
      return rough;
    std::optional<Candidate> better = fit(group, where, rough->when);
    return better ? better : rough;
  }

  // From a guess at when, finds who; and from them, when.
  std::optional<Candidate> fit(size_t group, Where where, const When& guess) const {
    const Peers& peers = replay_.groups[group];
    const bool lasting = guess.shape == Shape::kAlways;
    const std::vector<double> raised = contrast(peers, where, guess);
    std::optional<Who> who = find_who(
        replay_.trace, peers, raised,
        [&] { return lasting ? growth(peers, where) : std::vector<double>(raised.size()); },
        kLeastExcess * step_ns_);
    if (!who) return std::nullopt;
    const std::vector<double> excess = excess_series(*who, where);
    const Noise noise = measure_noise(replay_, where, who->others);
    std::optional<When> when = when_of(*who, excess, noise, lasting);
    if (!when) return std::nullopt;
    if (when->shape == Shape::kSawtooth) when->level *= step_ns_;
    if (!beyond_chance(peers, *who, *when, noise)) return std::nullopt;

    Removal removal = {who->ranks, {}};
    replay_.weigh(*when, removal);
    const std::vector<double> in_all = where ? excess_series(*who, std::nullopt) : excess;
    double excess_ns = 0;
    for (size_t i = 0; i < removal.planes.size(); ++i)
      excess_ns +=
          removal.weights[i] * std::max(excess[removal.planes[i]], in_all[removal.planes[i]]);
    const bool brief =
        when->shape == Shape::kScattered ||
        mean(removal.weights) * removal.weights.size() < kBrief * replay_.series.saved_steps;
    if (excess_ns * std::ranges::max(who->shares) < kLeastSaving * replay_.series.recorded_ns ||
        (brief && !worse_than_others(group, *when)))
      return std::nullopt;
    return Candidate{group, where, std::move(*who), std::move(*when), excess_ns};
  }

  bool worse_than_others(size_t group, const When& when) const {
    const std::vector<double>& lead_ns = suspects_.lead_ns[group];
    const std::vector<double> others = pick(lead_ns, all_but(when.members, lead_ns.size()));
    return median(pick(lead_ns, when.members)) > kWorseThanOthers * quantile(others, 0.75);
  }

  const Replay& replay_;
  Suspects suspects_;
  double step_ns_ = 0;  // The work of a step that no cause touches.
};

}  // namespace

std::optional<Candidate> find_candidate(const Replay& replay) { return Search(replay).largest(); }

}  // namespace laggard::analysis
