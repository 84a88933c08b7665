#include "analysis/causes/claims.h"

#include <algorithm>
#include <map>
#include <set>

#include "analysis/causes/band.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;
using Shape = When::Shape;

// A part of the run, or of the work, bears a claim out if it shows this share of the excess.
constexpr double kBorneOut = 0.35;
// Nothing is said of "every" step unless this share shows it.
constexpr double kNearlyAll = 0.8;

// The means of one rank in one step of a plane, which stands for `steps`.
struct Reading {
  uint32_t plane = 0;
  double steps = 1;
  double ns = 0;
  double peers_ns = 0;
};
using Readings = std::vector<Reading>;

// A region with the work inside it, or all work.
std::vector<size_t> columns_in(const query::Trace& trace, Where where) {
  if (where && is_wait(trace, *where)) return {*where};
  std::vector<size_t> columns = work_columns(trace);
  std::erase_if(columns, [&](size_t of) { return where && !lies_within(trace, of, *where); });
  return columns;
}

// The planes that a cause touched. Short ticks have been averaged with those around them, so of
// those it is only the ones that share no tick.
Readings planes_of(const Replay& replay, const Cause& cause) {
  std::map<uint32_t, double> weights;
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.planes.size(); ++i) {
      if (removal.weights[i] > 0 &&
          replay.moment(removal.planes[i]).steps.overlaps(cause.finding.steps))
        weights.emplace(removal.planes[i], removal.weights[i]);
    }
  }
  Readings readings;
  const size_t reach = cause.finding.kind == Kind::kSlowdown ? 0 : replay.blurred_reach();
  for (const auto& [plane, steps] : weights) {
    if (readings.empty() || plane > readings.back().plane + 2 * reach)
      readings.push_back({plane, steps});
  }
  return readings;
}

// The steps whose values went into a plane: those of its window, and of the ticks around it.
StepRange steps_behind(const Replay& replay, size_t plane) {
  const size_t reach = replay.blurred_reach();
  const auto window = [&](size_t of) { return replay.trace.windows(replay.moment(of).steps)[0]; };
  const uint64_t first = window(plane - std::min(plane, reach)).steps.first;
  return {first, window(std::min(plane + reach, replay.planes() - 1)).steps.end() - first};
}

std::vector<StepRange> steps_of(const Replay& replay, const Claim& claim,
                                std::span<const Reading> readings) {
  When when;
  std::vector<StepRange> steps;
  for (const Reading& reading : readings) {
    when.members.push_back(reading.plane);
    steps.push_back(replay.blurred_reach() > 0 && !claim.ranks.empty()
                        ? steps_behind(replay, reading.plane)
                        : replay.moment(reading.plane).steps);
  }
  Removal removal = {claim.ranks, {}};
  const std::vector<double> touched = replay.weigh(when, removal);
  for (size_t i = 0; i < touched.size(); ++i) {
    if (touched[i] > 0) steps.push_back(replay.series.moments[i].steps);
  }
  return merged(std::move(steps));
}

Readings read(const Replay& replay, const Claim& claim, std::span<const size_t> columns,
              Readings readings) {
  for_each_plane(readings.size(), [&](size_t i) {
    std::vector<float> sums(replay.sample.ranks());
    replay.sample.add_up(readings[i].plane, columns, sums);
    readings[i].ns = mean(gather(sums, claim.ranks));
    readings[i].peers_ns = mean(gather(sums, claim.peers));
    if (columns.size() > 1 || replay.blurred_reach() > 0) return;
    // Decoding may miss a small region's level, but its longest and its mean time are exact.
    const size_t moment = replay.sample.moment_of(readings[i].plane);
    const Load exact = replay.series.load_of(moment, columns[0]);
    const double steps = replay.series.moments[moment].steps.count;
    if (replay.groups.size() == 1 && replay.trace.departures().empty() &&
        replay.rank_count() == sums.size() && readings[i].ns < 2 * readings[i].peers_ns) {
      const double missed_ns = exact.mean_ns / steps - mean(sums);
      readings[i].ns += missed_ns;
      readings[i].peers_ns += missed_ns;
    }
    readings[i].ns = std::min(readings[i].ns, exact.max_ns / steps);
  });
  return readings;
}

// All ranks beside their own usual time. The exact series has both.
Readings read_all(const Replay& replay, const Finding& finding, Readings readings) {
  const std::vector<size_t> columns = columns_in(replay.trace, finding.column);
  std::vector<double> means_ns(replay.series.moments.size());
  std::vector<double> usual_ns;
  for (size_t i = 0; i < means_ns.size(); ++i) {
    for (const size_t column : columns)
      means_ns[i] +=
          replay.series.load_of(i, column).mean_ns / replay.series.moments[i].steps.count;
    if (finding.shape == Shape::kDrift
            ? replay.series.moments[i].steps.first <=
                  finding.steps.first + finding.steps.count / kPartsOfDrift
            : !std::ranges::binary_search(readings, replay.sample.plane_for(i), {},
                                          &Reading::plane))
      usual_ns.push_back(means_ns[i]);
  }
  const double peers_ns = median(usual_ns);
  for (Reading& reading : readings)
    reading = {reading.plane, reading.steps, means_ns[replay.sample.moment_of(reading.plane)],
               peers_ns};
  return readings;
}

Reading mean_of(std::span<const Reading> readings) {
  Reading all = {.steps = 0};
  for (const Reading& of : readings) all.steps += of.steps;
  for (const Reading& of : readings) {
    all.ns += of.ns * of.steps / all.steps;
    all.peers_ns += of.peers_ns * of.steps / all.steps;
  }
  return all;
}

double excess_ns(const Reading& reading) { return reading.ns - reading.peers_ns; }

std::vector<double> excess_by_quarter(std::span<const Reading> readings) {
  std::vector<double> quarters;
  for (size_t i = 0, count = std::min<size_t>(readings.size(), 4); i < count; ++i) {
    const size_t first = readings.size() * i / count;
    quarters.push_back(
        excess_ns(mean_of(readings.subspan(first, readings.size() * (i + 1) / count - first))));
  }
  return quarters;
}

// Each quarter lies above the last, and no one step up makes most of the climb.
bool climbs(std::span<const Reading> readings) {
  const std::vector<double> quarters = excess_by_quarter(readings);
  for (size_t i = 1; i < quarters.size(); ++i) {
    const double rise_ns = quarters[i] - quarters[i - 1];
    if (rise_ns <= 0 || rise_ns > (1 - kBorneOut) * (quarters.back() - quarters[0])) return false;
  }
  return readings.size() >= kFewestPlanes;
}

// Nearly every period has the same touched steps as the one before it, and those show it. A sample
// has too few planes for this, but its period is that of the exact series.
bool recurs(const Replay& replay, const Finding& finding, std::span<const Reading> readings) {
  const double least_ns = kBorneOut * excess_ns(mean_of(readings));
  std::vector<uint64_t> steps;
  for (const Reading& reading : readings) {
    if (excess_ns(reading) >= least_ns) steps.push_back(replay.steps()[reading.plane]);
  }
  size_t shown = 0;
  for (uint64_t i = 0; i < finding.periods(); ++i) {
    const uint64_t start = finding.steps.first + i * finding.period;
    const auto next = std::ranges::lower_bound(steps, start);
    const auto end = std::ranges::lower_bound(steps, start + finding.steps_a_period());
    shown += end - next >= kNearlyAlways * finding.steps_a_period() ? 1 : 0;
  }
  return !replay.sample.whole() || shown >= kNearlyAll * finding.periods();
}

// The exact imbalance, laid period upon period, falls once and otherwise does not.
bool is_sawtooth(const Series& series, const Finding& finding) {
  std::vector<double> teeth(finding.period);
  for (size_t i = 0; i < series.moments.size() / teeth.size() * teeth.size(); ++i)
    teeth[i % teeth.size()] += series.load_of(i, finding.column).imbalance_ns();
  const auto [least_ns, most_ns] = std::ranges::minmax(teeth);
  std::rotate(teeth.begin(), std::ranges::min_element(teeth), teeth.end());
  const auto fall = std::ranges::adjacent_find(
      teeth,
      [span_ns = most_ns - least_ns](double a, double b) { return a - b > kLargeLoss * span_ns; });
  return most_ns - least_ns > kBorneOut * most_ns && teeth.end() - fall <= 2;
}

// A slow machine is slow whatever it does.
bool is_slower_in_all(const Replay& replay, const Claim& claim, const Readings& all_planes) {
  const Readings planes = thinned<Reading>(all_planes, kFewPlanes);
  const std::vector<size_t> columns = work_columns(replay.trace);
  const Reading all = mean_of(read(replay, claim, columns, planes));
  return std::ranges::all_of(columns, [&](size_t column) {
    if (replay.series.regions[column].max_ns < kLeastSaving * replay.series.work.mean_ns)
      return true;
    const Reading own = mean_of(read(replay, claim, {&column, 1}, planes));
    return own.peers_ns < kLargeLoss / 2 * all.peers_ns ||
           excess_ns(own) * all.peers_ns >= kBorneOut * excess_ns(all) * own.peers_ns;
  });
}

Kind kind_of_set(const Replay& replay, const Finding& finding, const Readings& planes) {
  if (finding.column && is_wait(replay.trace, *finding.column)) return Kind::kSlowCommunication;
  if (finding.shape == Shape::kScattered
          ? finding.touched_steps <= kYardstickQuantile * replay.counted_steps()
          : finding.shape == Shape::kSpell && finding.touched_steps <= 2 * kStallSteps + 2)
    return Kind::kStalls;
  if (finding.shape == Shape::kDrift) return Kind::kDrift;
  if (finding.shape == Shape::kPeriodic) return Kind::kPeriodicWork;
  // Any wide load covers some hosts.
  const size_t hosts = structure_of(replay.trace, finding.ranks).hosts.size();
  const bool few = hosts <= std::max(kMostCauses, replay.trace.hosts().names.size() / 4);
  return finding.steady && hosts > 0 && few && is_slower_in_all(replay, *finding.claim, planes)
             ? Kind::kSlowHost
             : Kind::kOverloaded;
}

const Peers& busiest_other(const Replay& replay, const Peers& own, const Readings& planes) {
  const std::vector<size_t> columns = work_columns(replay.trace);
  return *std::ranges::max_element(replay.groups, {}, [&](const Peers& of) {
    return &of == &own ? -1 : mean_of(read(replay, {.ranks = of.few}, columns, planes)).ns;
  });
}

// Who is compared with whom.
Claim claim_of(const Replay& replay, const Cause& cause, const Readings& planes,
               const std::set<uint32_t>& named, Finding& finding) {
  if (finding.kind == Kind::kSlowdown) return {finding.column};
  if (finding.kind == Kind::kSlowGroup) {
    const Peers& next = busiest_other(replay, *cause.peers, planes);
    finding.next_group = next.name;
    return {std::nullopt, finding.ranks, next.ranks};
  }
  Claim claim = {finding.column, finding.ranks};
  std::ranges::set_difference(cause.peers->ranks, finding.ranks, std::back_inserter(claim.peers));
  // Ranks that are slow for a reason of their own are no yardstick, if they change it.
  Claim fair = {claim.column, claim.ranks};
  std::ranges::set_difference(claim.peers, named, std::back_inserter(fair.peers));
  if (fair.peers.empty() || fair.peers == claim.peers) return claim;
  const auto measured = [&](const Claim& of) {
    return mean_of(read(replay, of, columns_in(replay.trace, of.column), planes));
  };
  finding.beside_unnamed =
      excess_ns(measured(claim)) < (1 - kLargeLoss) * excess_ns(measured(fair));
  return finding.beside_unnamed ? fair : claim;
}

// Leaves the other regions in which the ranks do lose time, or with no ranks the slowest does.
void check_regions(const Replay& replay, const Readings& all_planes, Finding& finding) {
  const Readings planes = thinned<Reading>(all_planes, 2 * kFewPlanes);
  const auto loss_ns = [&](size_t column) {
    return finding.claim ? excess_ns(mean_of(read(replay, *finding.claim, {&column, 1}, planes)))
                         : replay.series.regions[column].imbalance_ns();
  };
  std::erase_if(finding.other_columns, [&](size_t column) {
    return loss_ns(column) <= (finding.claim ? kLargeLoss * finding.excess_ns : 0);
  });
  if (!finding.top_column || finding.kind >= Kind::kLingering) return;
  const double top_ns = loss_ns(*finding.top_column);
  for (const size_t column : columns_in(replay.trace, finding.column)) {
    if (top_ns < kNearlyAlways * loss_ns(column)) finding.top_column.reset();
  }
}

// Whether what its kind says of the load is so.
bool has_its_habit(const Replay& replay, Cause& cause, const Readings& readings, bool alone) {
  Finding& finding = cause.finding;
  switch (finding.kind) {
    case Kind::kLastingDifferences:
      return habit_of(replay, *cause.peers, finding.column).lasts;
    case Kind::kFront:
    case Kind::kMovingLoad:
      finding.beneath = !habit_of(replay, *cause.peers, finding.column).moves;
      // Ticks catch the ranks at different places in a region that runs only now and then.
      return finding.path.size() > 1 &&
             (!finding.beneath ||
              (!alone && finding.lost_ns >= kLargeLoss * replay.series.wall_ns)) &&
             (!replay.series.in_ticks() ||
              2 * replay.planes_with(finding.column).size() > replay.planes());
    case Kind::kSlowdown:
      // A region that fills most of the run, and hardly runs otherwise, is the program itself.
      return 2 * finding.touched_steps < replay.series.saved_steps ||
             finding.claim->peers_ns > kLeastSaving * finding.claim->ns;
    case Kind::kSlowCommunication:
      return -excess_ns(mean_of(read(replay, *finding.claim, replay.phases.slack, readings))) >
             kNearlyAlways * finding.excess_ns;
    default:
      return true;
  }
}

// A cause is dated from where it is well under way. This counts the steps before that in which
// it already stood clear of the earlier ones, if it climbed through them.
uint64_t climbing_steps(const Replay& replay, const Claim& claim, uint32_t first, Shape shape) {
  Readings before;
  for (uint32_t plane = 0; plane < first; ++plane) before.push_back({plane});
  before = read(replay, claim, columns_in(replay.trace, claim.column), std::move(before));
  std::vector<double> excess;
  std::ranges::transform(before, std::back_inserter(excess), excess_ns);
  const double least_ns = quantile(excess, shape == Shape::kDrift ? kYardstickQuantile : 0.5) +
                          std::max(kLeastExcess * claim.excess_ns(), 2 * jitter(excess));
  while (!excess.empty() && excess.back() > least_ns) excess.pop_back();
  return climbs(std::span(before).subspan(excess.size()))
             ? replay.steps()[first] - replay.steps()[excess.size()]
             : 0;
}

// Fills in the claim. Fails if that does not show them slower.
bool measure(const Replay& replay, const std::set<uint32_t>& named, Cause& cause,
             Readings& readings) {
  Finding& finding = cause.finding;
  const Kind kind = finding.kind;
  const bool compares = kind == Kind::kOverloaded || kind == Kind::kSlowGroup ||
                        kind == Kind::kLastingDifferences || kind == Kind::kSlowdown;
  Claim claim = compares ? claim_of(replay, cause, readings, named, finding) : Claim{};
  if (kind == Kind::kSlowdown) {
    readings = read_all(replay, finding, std::move(readings));
  } else if (compares) {
    if (claim.ranks.empty() || claim.peers.empty()) return false;
    readings = read(replay, claim, columns_in(replay.trace, claim.column), std::move(readings));
  }
  if (finding.shape == Shape::kPeriodic &&
      (finding.period == 0 || !recurs(replay, finding, readings))) {
    finding.shape = Shape::kScattered;
    finding.period = 0;
  }
  if (!compares) return true;

  const uint32_t first_plane = readings.empty() ? 0 : readings[0].plane;
  if (finding.shape == Shape::kDrift && !climbs(readings)) {
    if (kind == Kind::kSlowdown) return false;
    finding.shape = Shape::kSpell;
  }
  if (finding.shape == Shape::kDrift)
    readings.erase(readings.begin(), readings.end() - readings.size() / kPartsOfDrift);
  const Reading all = mean_of(readings);
  if (excess_ns(all) <= kLeastExcess * all.peers_ns) return false;
  finding.excess_ns = excess_ns(all);
  finding.steady = finding.shape == Shape::kDrift ||
                   std::ranges::min(excess_by_quarter(readings)) >= kBorneOut * excess_ns(all);
  claim.steps = steps_of(replay, claim, readings);
  std::tie(claim.ns, claim.peers_ns) = std::pair(all.ns, all.peers_ns);
  for (const Reading& of : readings) {
    const Moment& moment = replay.moment(of.plane);
    claim.step_ns += moment.wall_ns / moment.steps.count * of.steps / all.steps;
  }
  if (kind == Kind::kOverloaded && !replay.series.in_ticks()) {
    const uint64_t steps = climbing_steps(replay, claim, first_plane, finding.shape);
    if (finding.shape == Shape::kSpell) finding.climbing_steps = steps;
    if (finding.shape == Shape::kDrift) {
      finding.steps = {finding.steps.first - steps, finding.steps.count + steps};
      finding.touched_steps += steps;
    }
  }
  finding.claim = std::move(claim);
  if (kind == Kind::kOverloaded) finding.kind = kind_of_set(replay, finding, readings);
  if (finding.kind == Kind::kSlowHost && !cause.must_be_shared) finding.shared_ns.reset();
  return true;
}

// Leaves a set the ranks with more than an even share of the extra work, since the others would get
// more if it were dealt out. In ticks, ranks that are merely out of step have no more work in all.
bool has_heavy_ranks(const Replay& replay, Cause& cause) {
  Finding& finding = cause.finding;
  const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
  const double even_ns = sum(by_rank) / cause.peers->ranks.size();
  std::erase_if(finding.ranks, [&](uint32_t rank) { return by_rank[rank] <= even_ns; });
  if (!replay.series.in_ticks() || (finding.column && is_wait(replay.trace, *finding.column)))
    return true;
  const Reading all = mean_of(read(replay, {{}, finding.ranks, cause.peers->ranks},
                                   work_columns(replay.trace), planes_of(replay, cause)));
  return excess_ns(all) >
         (finding.shape == Shape::kAlways ? -kLeastExcess : kLeastExcess) * all.peers_ns;
}

// Any start-up, and any other program on the host, makes brief losses. Beside a far larger cause,
// values are decoded coarsely, and in ticks its waves of waiting look like differences in work.
bool is_scrap(const Replay& replay, const Cause& cause, double most_ns) {
  const Finding& finding = cause.finding;
  const bool ticks = replay.series.in_ticks();
  // The tracer works at length once in a block.
  const Range<size_t> blocks = replay.trace.blocks(finding.steps);
  if (finding.touched_steps <= blocks.count &&
      is_the_tracers(replay.trace.block(blocks.first), finding.excess_ns) && finding.excess_ns > 0)
    return true;
  if (ticks && finding.kind >= Kind::kLingering) return finding.lost_ns < most_ns;
  if (finding.lost_ns >= kLargeLoss * replay.series.wall_ns) return false;
  if (replay.trace.has_clock() && finding.shape != Shape::kAlways &&
      std::max(finding.lost_ns, finding.excess_ns * finding.touched_steps) < kLeastSpellNs)
    return true;
  return !cause.plain && !finding.is_interference() &&
         finding.lost_ns < (ticks ? 2 : 0.7) * kLargeLoss * most_ns;
}

}  // namespace

Habit habit_of(const Replay& replay, const Peers& peers, Where where) {
  const std::vector<size_t> columns = columns_in(replay.trace, where);
  std::vector halves(2, std::vector<float>(peers.ranks.size()));
  std::array<double, 2> leads_ns{};
  for_each_plane(2, [&](size_t half) {
    std::vector<float> sums(replay.sample.ranks());
    for (size_t plane = half * replay.planes() / 2; plane < (half + 1) * replay.planes() / 2;
         ++plane) {
      if (where) replay.sample.add_up(plane, columns, sums);
      const std::vector<float> line =
          where ? gather(sums, peers.ranks) : replay.read(plane, where, peers.ranks);
      std::ranges::transform(halves[half], line, halves[half].begin(), std::plus{});
      leads_ns[half] += largest(line) - mean(line);
    }
  });
  const bool lasts = correlation(halves[0], halves[1]) > 0.5;
  std::ranges::transform(halves[0], halves[1], halves[0].begin(), std::plus{});
  return {lasts, largest(halves[0]) - mean(halves[0]) < (1 - kYardstickQuantile) * sum(leads_ns)};
}

void measure_path(const Replay& replay, const Peers& peers, Finding& finding) {
  const std::vector<size_t> columns = columns_in(replay.trace, finding.column);
  std::vector<float> sums(replay.sample.ranks());
  const size_t doubtful = std::erase_if(finding.path, [&](Claim& stop) {
    const size_t plane = replay.sample.plane_for(replay.series.moment_from(stop.steps[0].first));
    replay.sample.add_up(plane, columns, sums);
    std::vector<float> all = gather(sums, peers.ranks);
    std::ranges::nth_element(all, all.end() - stop.ranks.size());
    stop.steps = {steps_behind(replay, plane)};
    stop.ns = mean(gather(sums, stop.ranks));
    stop.peers_ns = mean(all);
    const double most_ns = mean(std::span(all).last(stop.ranks.size())) - stop.peers_ns;
    const double exact_ns =
        replay.series.load_of(replay.sample.moment_of(plane), finding.column).imbalance_ns();
    return stop.excess_ns() <= std::max({kNearlyAll * most_ns, 1.5 * kLargeLoss * stop.peers_ns,
                                         replay.blurred_reach() > 0 ? 0 : kBorneOut * exact_ns});
  });
  double most_ns = 0;
  for (const Claim& stop : finding.path) most_ns = std::max(most_ns, stop.excess_ns());
  std::erase_if(finding.path, [&](const Claim& of) { return 4 * of.excess_ns() < most_ns; });
  // Where other load or noise is as high, it decides for how long a rank is heavy.
  const auto is_faint = [](const Claim& stop) {
    return stop.excess_ns() < kNearlyAlways * stop.peers_ns;
  };
  if (doubtful > 1 || std::ranges::count_if(finding.path, is_faint) > 1) finding.stay_steps = 0;
}

void confirm(const Replay& replay, std::vector<Cause>& causes) {
  double most_ns = 0;
  std::set<uint32_t> named;
  std::erase_if(causes, [&](Cause& of) {
    return of.finding.kind == Kind::kOverloaded && !has_heavy_ranks(replay, of);
  });
  for (const Cause& cause : causes) {
    const Finding& of = cause.finding;
    if (of.kind != Kind::kSlowdown && of.kind != Kind::kTurns)
      most_ns = std::max(most_ns, of.lost_ns);
    if (of.kind == Kind::kOverloaded) named.insert(of.ranks.begin(), of.ranks.end());
  }
  const bool alone = causes.size() == 1;
  std::erase_if(causes, [&](Cause& cause) {
    Readings readings = planes_of(replay, cause);
    // A field that was taken before the ticks were averaged has been measured then.
    if (!cause.finding.path.empty() &&
        (replay.blurred_reach() == 0 || cause.finding.path[0].ns == 0))
      measure_path(replay, *cause.peers, cause.finding);
    if (cause.finding.kind == Kind::kGrowsToRegrid && !replay.series.in_ticks() &&
        !is_sawtooth(replay.series, cause.finding))
      cause.finding.kind = Kind::kMovingLoad;
    if (!measure(replay, named, cause, readings) || is_scrap(replay, cause, most_ns)) return true;
    if (!has_its_habit(replay, cause, readings, alone)) {
      // That the work is uneven is still so.
      const Finding old = cause.finding;
      cause.finding = {.kind = Kind::kLingering,
                       .column = old.column,
                       .steps = old.steps,
                       .touched_steps = old.touched_steps};
      return !alone || old.kind < Kind::kGrowsToRegrid;
    }
    check_regions(replay, planes_of(replay, cause), cause.finding);
    return false;
  });
}

}  // namespace laggard::analysis
