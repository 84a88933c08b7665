// Explains the grid as who x where x when: fits the largest cause, takes it out, and goes on.
#include <algorithm>

#include "analysis/causes/candidate.h"
#include "analysis/causes/causes.h"
#include "analysis/common/statistics.h"
#include "analysis/common/structure.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using Shape = When::Shape;

constexpr size_t kMostRounds = 10;
constexpr size_t kPlanesToLocate = 127;
// A drift's size is that of this last share of its steps.
constexpr double kEndOfDrift = 0.125;
// A region belongs to a cause if it has this share of the excess, or is raised by this share of
// what the main one is.
constexpr double kLeastShareOfExcess = 0.08;
constexpr double kLeastShareOfRise = 0.4;
// And if even the lower quarter of the ranks have this share of its excess there. Otherwise that is
// another cause's, which touches only some of them.
constexpr double kLowerQuarter = 0.25;
constexpr double kLeastShareOfRanks = 0.3;
// One region is named if it has this share, or where all regions are raised alike, the second.
constexpr double kMainShare = 0.5;
constexpr double kMainShareOfAll = 0.9;
// Up to so many steps of a spell are a stall, and so are scattered steps up to this share of all.
constexpr uint64_t kLongestStall = 8;
constexpr double kMostStalled = 0.2;
// Two causes have the same time if they share this much of it, and the very same with the second.
constexpr double kSameTime = 0.7;
constexpr double kVeryTime = 0.93;
// A value gives up no more than this many times the excess, so that another cause keeps its own.
// One that dwarfs the usual time varies more, and may give up more.
constexpr double kMostOfOwn = 1.4;
// What is left of a lost core is under this share of it.
constexpr double kMostLeftOfCore = 0.5;
// Sizes within these factors of each other are the same, or alike.
constexpr double kSameSize = 1.1;
constexpr double kLikeSize = 1.6;

// By column: what the peers take in a step that the candidate touches, and what it takes more.
struct Location {
  std::vector<double> usual_ns;
  std::vector<double> excess_ns;  // Zero where it is not raised.
};

double sum(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

Location locate(const Replay& replay, const Candidate& found) {
  const std::vector<uint32_t> few = thinned<uint32_t>(found.who.ranks, kFewRanks);
  std::span<const uint32_t> touched = found.when.members;
  if (found.when.shape == Shape::kDrift)
    touched = touched.last(std::ceil(kEndOfDrift * touched.size()));
  std::vector<double> usual(replay.sample.columns());
  std::vector<double> excess(replay.sample.columns());
  for (const size_t column : replay.phases.pace_columns()) {
    std::vector<double> theirs;
    std::vector<std::vector<float>> extras;
    for (const size_t plane : thinned(touched, kPlanesToLocate)) {
      theirs.push_back(bulk(replay.read(plane, column, found.who.others)));
      for (float& ns : extras.emplace_back(replay.read(plane, column, few))) ns -= theirs.back();
    }
    const std::vector<double> by_rank = quantiles_across(extras, 0.5);
    usual[column] = median(theirs);
    excess[column] = std::max(middle(by_rank), 0.0);
    if (column != found.where &&
        quantile(by_rank, kLowerQuarter) < kLeastShareOfRanks * excess[column])
      excess[column] = 0;
  }
  const size_t main = std::ranges::max_element(excess) - excess.begin();
  const double all_ns = sum(excess);
  const double main_ns = excess[main];
  for (size_t column = 0; column < excess.size(); ++column) {
    if (excess[column] < kLeastShareOfExcess * all_ns &&
        excess[column] * usual[main] <= kLeastShareOfRise * main_ns * usual[column])
      excess[column] = 0;
  }
  return {usual, excess};
}

// The innermost region that holds most of the excess, with those inside it. The whole program would
// say nothing, so then it is the main one after all.
std::optional<size_t> enclosing_column(const query::Trace& trace, std::span<const double> excess,
                                       size_t main) {
  if (!trace.parent_of(main)) return main_column(excess);
  for (std::optional<size_t> outer = main; outer && trace.parent_of(*outer);
       outer = trace.parent_of(*outer)) {
    double inside_ns = 0;
    for (size_t column = 0; column < excess.size(); ++column)
      inside_ns += lies_within(trace, column, *outer) ? excess[column] : 0;
    if (inside_ns >= kMainShare * sum(excess)) return outer;
  }
  return main;
}

void note_location(const query::Trace& trace, const Location& location, Finding& finding) {
  const std::vector<double>& excess = location.excess_ns;
  finding.work_ns = std::max(sum(location.usual_ns), 1.0);
  finding.excess_ns = sum(excess);
  for (size_t column = 0; column < excess.size(); ++column)
    finding.usual_ns += excess[column] > 0 ? location.usual_ns[column] : 0;
  const bool everywhere = finding.usual_ns > kMainShareOfAll * finding.work_ns;
  const size_t main = std::ranges::max_element(excess) - excess.begin();
  // Functions are told apart by samples, so there a program is always slower in several.
  if (!everywhere || trace.parent_of(main) || excess[main] >= kMainShareOfAll * finding.excess_ns)
    finding.column = enclosing_column(trace, excess, main);
  if (finding.column != main) finding.top_column = main;
}

Kind kind_of(const Replay& replay, const Finding& finding) {
  const bool brief = finding.shape == Shape::kScattered
                         ? finding.touched_steps <= kMostStalled * replay.series.saved_steps
                         : finding.shape == Shape::kSpell && finding.touched_steps <= kLongestStall;
  if (finding.column && is_wait(replay.trace, *finding.column)) return Kind::kSlowCommunication;
  if (finding.shape == Shape::kSawtooth) return Kind::kGrowsToRegrid;
  if (brief) return Kind::kStalls;
  if (finding.shape == Shape::kDrift) return Kind::kDrift;
  if (finding.shape == Shape::kPeriodic) return Kind::kPeriodicWork;
  return structure_of(replay.trace, finding.ranks).hosts.empty() ? Kind::kOverloaded
                                                                 : Kind::kSlowHost;
}

// Scaling keeps each rank's own noise, and what other causes add at some times or to some ranks.
Cause take_away(Replay& replay, const Candidate& found) {
  const Who& who = found.who;
  Cause cause = {{.ranks = who.ranks},
                 {{who.ranks, {}}},
                 replay.groups[found.group].ranks.size(),
                 found.excess_ns};
  const Location location = locate(replay, found);
  note_location(replay.trace, location, cause.finding);
  replay.date(found.when, cause.removals[0], cause.finding);
  const Shape shape = found.when.shape;
  // In a tick, how much a rank works depends on how long the others keep it waiting.
  const bool steady =
      (shape == Shape::kAlways || shape == Shape::kSpell || shape == Shape::kPeriodic) &&
      !replay.moment(found.when.members.back()).by_clock;
  replay.take_away(cause.removals[0], [&](size_t plane, size_t column, std::span<float> values) {
    if (location.excess_ns[column] == 0) return;
    const double usual_ns =
        steady ? location.usual_ns[column] : bulk(replay.read(plane, column, who.others));
    const double excess_ns =
        steady ? location.excess_ns[column] : middle(thinned<float>(values, kFewRanks)) - usual_ns;
    for (size_t i = 0; i < values.size(); ++i) {
      const double own_ns = who.shares[i] * excess_ns;
      if (own_ns <= 0) continue;
      const double most_ns = kMostOfOwn * own_ns * std::max(own_ns / std::max(usual_ns, 1.0), 1.0);
      values[i] -= static_cast<float>(std::min(values[i] * own_ns / (usual_ns + own_ns), most_ns));
    }
  });
  return cause;
}

bool lies_in(const Cause& part, const Cause& whole) {
  return std::ranges::includes(whole.finding.ranks, part.finding.ranks);
}

// The share of the first one's planes that the second has too.
double common_time(const Cause& a, const Cause& b) {
  std::vector<uint32_t> common;
  std::ranges::set_intersection(a.removals[0].planes, b.removals[0].planes,
                                std::back_inserter(common));
  return static_cast<double>(common.size()) / std::max<size_t>(a.removals[0].planes.size(), 1);
}

// Whether two fits are one cause: what the first left of the same ranks, or ranks that were told
// from their like only because a third cause touches them too.
bool are_one(const Cause& first, const Cause& second, std::span<const Cause> all) {
  const Finding& a = first.finding;
  const Finding& b = second.finding;
  const bool within = common_time(second, first) >= kSameTime;
  // A rank that has lost its core may well be overloaded too. Only a small rest is the same cause.
  if (a.is_interference())
    return within && lies_in(second, first) &&
           second.excess_ns < kMostLeftOfCore * a.excess_ns * a.touched_steps;
  if (a.column != b.column && a.column && b.column) return false;
  const bool meet =
      a.steps.first <= b.steps.end() && b.steps.first <= a.steps.end() && a.period == b.period;
  if (a.ranks == b.ranks) return within || a.shape == b.shape || (meet && a.column == b.column);
  if (!within || common_time(first, second) < kSameTime) return false;
  // Two causes hardly ever begin and end together.
  if (a.shape != Shape::kAlways && a.shape != Shape::kDrift && a.shape == b.shape &&
      a.period == b.period && common_time(first, second) * common_time(second, first) >= kVeryTime)
    return true;
  const auto in_third = [&](const Cause& of) {
    return std::ranges::any_of(all, [&](const Cause& third) {
      return &third != &first && &third != &second && lies_in(of, third);
    });
  };
  if (a.column != b.column || a.shape != b.shape) return false;
  if (lies_in(second, first)) return in_third(second);
  const double ratio = std::max(a.excess_ns / b.excess_ns, b.excess_ns / a.excess_ns);
  return ratio < kSameSize || (ratio < kLikeSize && (in_third(first) || in_third(second)));
}

void join(Cause& first, Cause second) {
  std::vector<uint32_t> ranks;
  std::ranges::set_union(first.finding.ranks, second.finding.ranks, std::back_inserter(ranks));
  const auto size = [](const Cause& of) { return of.excess_ns * of.finding.ranks.size(); };
  if (first.finding.kind == second.finding.kind && size(second) > size(first))
    std::swap(first, second);
  first.finding.ranks = std::move(ranks);
  Finding& kept = first.finding;
  const Finding& other = second.finding;
  if (kept.ranks == other.ranks && !kept.is_interference() &&
      kept.steps.within(other.steps).count < other.steps.count / 2 + 1) {
    const uint64_t from = std::min(kept.steps.first, other.steps.first);
    const StepRange both = {from, std::max(kept.steps.end(), other.steps.end()) - from};
    kept.touched_steps = std::min(kept.touched_steps + other.touched_steps, both.count);
    kept.steps = both;
    if (other.shape == Shape::kDrift) kept.shape = Shape::kDrift;
    if (kept.shape == Shape::kSpell && kept.touched_steps < both.count)
      kept.shape = Shape::kScattered;
  }
  std::ranges::move(second.removals, std::back_inserter(first.removals));
}

}  // namespace

std::optional<size_t> main_column(std::span<const double> ns_by_column) {
  double all_ns = 0;
  for (const double ns : ns_by_column) all_ns += std::max(ns, 0.0);
  const auto most = std::ranges::max_element(ns_by_column);
  if (all_ns == 0 || *most < kMainShare * all_ns) return std::nullopt;
  return most - ns_by_column.begin();
}

void take_slow_ranks(Replay& replay, std::vector<Cause>& causes) {
  const size_t known = causes.size();
  for (size_t round = 0; round < kMostRounds; ++round) {
    const std::optional<Candidate> found = find_candidate(replay);
    if (!found) break;
    causes.push_back(take_away(replay, *found));
  }
  for (size_t second = known; second < causes.size();) {
    const auto end = causes.begin() + second;
    const auto first = std::find_if(causes.begin(), end,
                                    [&](const Cause& of) { return are_one(of, *end, causes); });
    if (first == end) {
      ++second;
      continue;
    }
    join(*first, std::move(*end));
    causes.erase(end);
  }
  for (Cause& cause : std::span(causes).subspan(known)) {
    cause.finding.kind = kind_of(replay, cause.finding);
    if (cause.finding.kind == Kind::kSlowCommunication ||
        structure_of(replay.trace, cause.finding.ranks).placed)
      cause.peers = 0;
  }
}

}  // namespace laggard::analysis
