#include "analysis/candidate.h"

#include <algorithm>
#include <set>

#include "analysis/causes.h"
#include "analysis/pattern.h"
#include "analysis/statistics.h"
#include "analysis/suspects.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

using Shape = When::Shape;

// A rank's profile is the lower quartile of so many planes, so it shows what the rank does in
// nearly all of them, and no other cause that touches only some.
constexpr size_t kProfilePlanes = 32;
constexpr double kProfileQuantile = 0.25;
// A series is at rest in its lowest tenth.
constexpr double kRestQuantile = 0.1;
// A cause that touches less than this share of the steps, or scattered ones, must make them worse
// than most others by this factor. Otherwise somebody is always that slow, and it was merely these
// ranks' turn.
constexpr double kBrief = 0.2;
constexpr double kWorseThanOthers = 1.3;
// Besides the suspects' own regions, so many of the most uneven are searched for lasting causes.
constexpr size_t kUnevenColumns = 6;

class Search {
 public:
  explicit Search(const Replay& replay) : replay_(replay), suspects_(find_suspects(replay)) {}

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
    return largest_of(suspects_.ranks.size(), [&](size_t i) {
      const Suspect& suspect = suspects_.ranks[i];
      auto episode = grow_from(suspect, suspect.column);
      return episode ? episode : grow_from(suspect, std::nullopt);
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

  std::optional<When> when_raised(std::vector<double> series, bool above_rest) const {
    const double rest = above_rest ? quantile(despiked(series, 2), kRestQuantile) : 0;
    for (double& ns : series) ns -= std::max(rest, 0.0);
    return find_when(series, replay_.weights(), replay_.steps());
  }

  std::optional<Candidate> grow_from(const Suspect& suspect, Where where) const {
    const Peers& peers = replay_.groups[suspect.group];
    const auto when = when_raised(replay_.by_plane([&](size_t plane) {
      return replay_.read(plane, where, {&suspect.rank, 1})[0] -
             yardstick_ns(replay_, plane, where, peers);
    }),
                                  true);
    if (!when || when->shape == Shape::kAlways) return std::nullopt;
    return grow(suspect.group, where, *when);
  }

  std::vector<double> profile(const Peers& peers, Where where, std::span<const uint32_t> planes,
                              double share) const {
    std::vector<std::vector<float>> lines;
    for (const size_t plane : thinned(planes, kProfilePlanes)) {
      const auto yardstick = static_cast<float>(yardstick_ns(replay_, plane, where, peers));
      for (float& ns : lines.emplace_back(replay_.read(plane, where, peers.ranks))) ns -= yardstick;
    }
    return quantiles_across(lines, share);
  }

  // From a guess at when, finds who; and from them, when.
  std::optional<Candidate> grow(size_t group, Where where, When guess) const {
    const Peers& peers = replay_.groups[group];
    const bool lasting = guess.shape == Shape::kAlways;
    if (guess.shape == Shape::kDrift)
      guess.members.erase(guess.members.begin(), guess.members.begin() + guess.members.size() / 2);
    std::vector<double> raised = profile(peers, where, guess.members, kProfileQuantile);
    if (const auto rest = all_but(guess.members, replay_.planes()); rest.size() > 2) {
      const std::vector<double> at_rest = profile(peers, where, rest, kProfileQuantile);
      std::ranges::transform(raised, at_rest, raised.begin(), std::minus{});
    }
    const double step_ns = replay_.series.work.mean_ns / replay_.series.saved_steps;
    std::optional<Who> who = find_who(replay_.trace, peers, raised, kLeastExcess * step_ns);
    if (!who) return std::nullopt;

    const std::vector<uint32_t> few = thinned<uint32_t>(who->ranks, kFewRanks);
    const auto excess_in = [&](Where of) {
      return replay_.by_plane([&](size_t plane) {
        return middle(replay_.read(plane, of, few)) - middle(replay_.read(plane, of, who->others));
      });
    };
    const std::vector<double> excess = excess_in(where);
    std::vector<double> relative = excess;
    for (double& ns : relative) ns /= step_ns;
    std::optional<When> when = find_sawtooth(relative, replay_.steps());
    if (!when) when = when_raised(excess, !lasting);
    if (!when) return std::nullopt;

    Removal removal = {who->ranks, {}};
    Finding dated;
    replay_.date(*when, removal, dated);
    const std::vector<double> in_all = where ? excess_in(std::nullopt) : excess;
    double excess_ns = 0;
    for (size_t i = 0; i < removal.planes.size(); ++i) {
      const size_t plane = removal.planes[i];
      excess_ns += removal.weights[i] * std::max(excess[plane], in_all[plane]);
    }
    const bool brief = when->shape == Shape::kScattered ||
                       dated.touched_steps < kBrief * replay_.series.saved_steps;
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
};

}  // namespace

std::optional<Candidate> find_candidate(const Replay& replay) { return Search(replay).largest(); }

}  // namespace laggard::analysis
