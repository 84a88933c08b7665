// Finds what stands briefly above the low band, on whichever ranks. Each region is judged by its
// own noise, and regions whose stalls are alike make one cause.
#include <algorithm>
#include <map>
#include <set>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/fit/noise.h"
#include "analysis/patterns/statistics.h"
#include "query/parallel.h"
#include "summary/moving_load.h"

namespace laggard::analysis {
namespace {

// Stalls are the tail of the noise, unless most of their time is in ones so many times as high.
constexpr double kClearOfNoise = 1.5;
// Among many ranks, stalls of this share of a step hold up every step.
constexpr double kLeastShareOfStep = 0.06;
// Any machine has a short hiccup now and then, so in under this share of the steps they must be so
// many times the least.
constexpr double kFrequentShare = 0.25;
constexpr double kClearIfSeldom = 5;
// Stalls of one cause differ by less than this ratio.
constexpr double kAlike = 2;
// So many ranks show the noise of one step.
constexpr size_t kRanksOfNoise = 48;
// In ticks, fewer ranks do not show how far being out of step puts one ahead, and fewer long stays
// are spells of their own.
constexpr size_t kFewestPeers = 9;
constexpr size_t kFewestStays = 8;
// Wider spans around a stall still show this share of it.
constexpr double kLeastKept = 0.6;

struct Stall {
  uint32_t plane = 0;
  uint32_t rank = 0;
  size_t column = 0;
  float ns = 0;
  float noise_ns = 0;  // The most that noise would have added.
};
using Stalls = std::vector<Stall>;

double typical_ns(const Stalls& stalls) {
  return typical(mapped(stalls, [](const Stall& of) -> double { return of.ns; }));
}

bool are_alike(double a_ns, double b_ns) {
  return std::max(a_ns, b_ns) < kAlike * std::min(a_ns, b_ns);
}

// Whether most of them are load that passes too quickly for the low band, as a narrow wave does.
bool are_moving_load(const Band& band, const Stalls& stalls) {
  const Replay& replay = band.replay;
  if (!replay.sample.whole() || replay.series.in_ticks()) return false;
  const std::vector<uint32_t>& ranks = band.peers.ranks;
  const auto levels = flattened(mapped(replay.all_planes(), [&](size_t plane) {
    return mapped(gather(replay.recorded.line(plane, stalls[0].column), ranks),
                  [](float ns) { return level_of(std::llround(ns)); });
  }));
  MovingLoad load(levels, ranks.size());
  const Stalls few = thinned<Stall>(stalls, kFewPlanes);
  const auto is_load = [&](const Stall& of) {
    const double ns = replay.recorded.line(of.plane, of.column)[of.rank];
    const size_t place = std::ranges::lower_bound(ranks, of.rank) - ranks.begin();
    // Widened windows blur its trail, but the exact lists still show it next door.
    const auto is_near = [&](size_t plane) {
      return plane < replay.planes() &&
             std::ranges::any_of(
                 indexes(std::max<size_t>(place, 1) - 1, std::min(place + 2, ranks.size())),
                 [&](size_t i) {
                   return replay.recorded.line(plane, of.column)[ranks[i]] > ns - of.ns / 2;
                 });
    };
    if (replay.is_summed() && is_near(of.plane - 1UL) && is_near(of.plane + 1)) return true;
    return load.explains({place, {of.plane, 1}, ns, std::max(ns - of.ns, 1.0)});
  };
  return 2 * sum_of(filtered(few, is_load), &Stall::ns) > sum_of(few, &Stall::ns);
}

// The usual distance between the stalls of one rank, if most keep to it.
uint64_t period_of(const Replay& replay, const Stalls& stalls) {
  std::map<uint32_t, uint64_t> last_steps;
  std::vector<double> distances;
  for (const Stall& stall : stalls) {
    const uint64_t step = replay.steps()[stall.plane];
    const auto [last, first] = last_steps.emplace(stall.rank, step);
    if (step > last->second + 1) distances.push_back(step - last->second);
    last->second = step;
  }
  const auto keeps_to_it = [usual = median(distances)](double of) {
    return usual > kStallSteps && std::abs(of - usual) <= kYardstickQuantile * usual;
  };
  const bool regular = distances.size() >= std::max(2 * last_steps.size(), kFewestPlanes) &&
                       3 * filtered(distances, keeps_to_it).size() > 2 * distances.size();
  return replay.sample.whole() && regular ? std::llround(median(distances)) : 0;
}

// The few ranks that stall again and again, or the one that has it all.
std::vector<uint32_t> usual_ranks(const Replay& replay, const Cause& cause) {
  const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
  std::vector<uint32_t> ranks = ranks_over(by_rank, kLargeLoss);
  const double stalls =
      sum(mapped(cause.removals, [](const Removal& of) { return of.ranks.size(); }));
  const bool few = 4 * ranks.size() <= cause.peers->ranks.size() && 2 * stalls >= 5 * ranks.size();
  if ((!few && ranks.size() > 1) || sum(pick(by_rank, ranks)) < kNearlyWhole * sum(by_rank))
    return {};
  return ranks;
}

// The consecutive planes of its typical spell.
double length_of_spells(const Cause& cause) {
  const std::vector<RankRange> stretches = query::ranges_of(cause.removals[0].planes);
  return typical(mapped(stretches, [](RankRange of) { return 1.0 * of.count; }));
}

double least_stall_ns(const Replay& replay) {
  const Series& series = replay.series;
  return kLeastShareOfStep *
         std::max(series.step_ns() / 2, series.work.mean_ns / series.saved_steps);
}

// By plane and rank. There are none unless they stand clear of the region's noise.
Stalls stalls_in(const Replay& replay, const Peers& peers, size_t column) {
  const double least_ns = least_stall_ns(replay);
  // Widened windows keep no single step of a wait, so its stalls may be those of any other.
  if (replay.is_summed() && is_wait(replay.trace, column)) return {};
  // Most regions are ruled out by their exact figures.
  const auto is_uneven = [&](size_t plane) {
    return 2 * replay.load(plane, column).imbalance_ns() > least_ns;
  };
  if (std::ranges::none_of(replay.all_planes(), is_uneven)) return {};
  const Band band(replay, peers, column);
  const size_t places = band.planes().size();
  std::vector<double> noises_ns(places);
  Stalls stalls = flattened(query::parallel_map(places, [&](size_t place) {
    const uint32_t plane = band.planes()[place];
    // In a region that hardly runs otherwise, a stall would be its own low band.
    std::vector<float> above =
        places > 2 * kStallSteps ? band.low(place) : std::vector<float>(peers.ranks.size());
    std::ranges::transform(band.excess(place), above, above.begin(), std::minus{});
    std::vector<float> noise = thinned<float>(above, kFewRanks);
    for (size_t other = place + 1; noise.size() < kRanksOfNoise && other < place + places;
         ++other) {
      std::ranges::transform(band.excess(other % places), band.excess((other - 1) % places),
                             std::back_inserter(noise), std::minus{});
    }
    const auto noise_ns =
        static_cast<float>(median(noise) + chance_deviations(kFewRanks) * spread(noise));
    noises_ns[place] = noise_ns;
    Stalls own;
    const double most_ns = std::max<double>(noise_ns, least_ns);
    if (replay.weights()[plane] == 0 || largest(above) <= most_ns) return own;
    for (size_t i = 0; i < above.size(); ++i) {
      if (above[i] > most_ns) own.push_back({plane, peers.ranks[i], column, above[i], noise_ns});
    }
    return own;
  }));
  if (stalls.empty()) return {};
  const Stall usual = *std::ranges::find(stalls, typical_ns(stalls), &Stall::ns);
  std::erase_if(stalls, [&](const Stall& of) { return kAlike * of.ns < usual.ns; });
  if (usual.ns < kClearOfNoise * std::max<double>(usual.noise_ns, median(noises_ns)) &&
      period_of(replay, stalls) == 0)
    return {};
  return are_moving_load(band, stalls) ? Stalls() : stalls;
}

// By plane and place among the peers: each one's time there over that of the middle one.
using Leads = std::vector<std::vector<float>>;

std::vector<float> sum_in(const Leads& leads, size_t first, size_t end) {
  std::vector<float> sums(leads[0].size());
  for (const size_t plane : indexes(first, std::min(end, leads.size())))
    std::ranges::transform(sums, leads[plane], sums.begin(), std::plus{});
  return sums;
}

// A rank's unbroken stay in a region, for longer than its peers. Ticks cut it into pieces.
struct Stay {
  Stalls pieces;
  double ns = 0;
};

// Short ticks show any rank ahead now and then, since the ranks are out of step. But its peers make
// up for that within `reach` ticks, and they never make up for a stall.
std::vector<Stay> long_stays_in(const Replay& replay, const Peers& peers, size_t column,
                                size_t reach) {
  const double least_ns = least_stall_ns(replay);
  const Leads leads = query::parallel_map(replay.planes(), [&](size_t plane) {
    const std::vector<float> line = replay.read(plane, column, peers.ranks);
    return mapped(line, [usual_ns = static_cast<float>(median(thinned<float>(line, kFewRanks)))](
                            float ns) { return ns - usual_ns; });
  });
  // What lasts, and how far the ranks differ anyway, in spans of as many ticks as lie around a
  // stay.
  const size_t width = 2 * reach + 1;
  Leads spans = mapped(indexes((leads.size() - 1) / width + 1),
                       [&](size_t i) { return sum_in(leads, i * width, (i + 1) * width); });
  const std::vector<double> noises_ns =
      mapped(spans, [](const auto& of) { return chance_deviations(kFewRanks) * spread(of); });
  const double usual_noise_ns = median(noises_ns);
  const std::vector<float> lasting_ns = medians_across(spans, 0.5);
  const auto few = thinned<uint32_t>(all_but({}, peers.ranks.size()), kRanksOfNoise);
  return flattened(query::parallel_map(peers.ranks.size(), [&](size_t place) {
    const uint32_t rank = peers.ranks[place];
    const auto is_full = [&](size_t plane) {
      const Moment& moment = replay.moment(plane);
      return replay.recorded.line(plane, column)[rank] * moment.steps.count >
             kNearlyWhole * moment.wall_ns;
    };
    const auto ahead = filtered(replay.all_planes(), [&](uint32_t plane) {
      return replay.weights()[plane] > 0 && leads[plane][place] > least_ns;
    });
    std::vector<Stay> own;
    for (const RankRange planes : query::ranges_of(ahead)) {
      const auto lead_ns = [&](size_t whose, size_t beside) {
        return sum_of(indexes(planes.first - std::min<size_t>(planes.first, beside),
                              std::min(planes.end() + beside, leads.size())),
                      [&](size_t of) {
                        return leads[of][whose] - std::max(lasting_ns[whose], 0.0F) / width;
                      });
      };
      const double ns = lead_ns(place, 0);
      if (ns < kClearOfNoise *
                   std::max({noises_ns[planes.first / width], usual_noise_ns, least_ns}) ||
          (planes.count > 2 &&
           !std::ranges::all_of(indexes(planes.first + 1, planes.end() - 1), is_full)))
        continue;
      // Ranks that are far out of step are all ahead of the middle one, each in its turn.
      const auto kept_ns = [&](size_t beside) {
        return lead_ns(place, beside) -
               median(mapped(few, [&](size_t of) { return lead_ns(of, beside); }));
      };
      // Any one span may happen to begin and end where that is in their favour.
      if (kept_ns(reach) < kNearlyAlways * ns ||
          mean(mapped(thinned<uint32_t>(all_but({}, width), kFewestStays),
                      [&](size_t more) { return kept_ns(reach + 1 + more); })) < kLeastKept * ns)
        continue;
      own.push_back(
          {mapped(indexes(planes.first, planes.end()),
                  [&](size_t of) {
                    return Stall{static_cast<uint32_t>(of), rank, column, leads[of][place]};
                  }),
           ns});
    }
    return own;
  }));
}

size_t count_different(const Stalls& stalls, uint32_t Stall::*number) {
  const std::vector<uint32_t> all = mapped(stalls, number);
  return std::set(all.begin(), all.end()).size();
}

void sort_by_plane(Stalls& stalls) {
  std::ranges::sort(stalls, {},
                    [](const Stall& of) { return std::tuple(of.plane, of.rank, of.column); });
}

// Ranks may meet many times in a step, as they do in each layer of a model. The stalls of different
// ranks then add up, though the step's sums show only the longest. The waiting shows whether they
// do.
void add_stalls_in_turn(const Replay& replay, Cause& cause) {
  if (replay.series.in_ticks() || replay.is_summed()) return;
  std::vector<std::map<uint32_t, double>> by_rank(replay.planes());
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.ranks.size(); ++i)
      by_rank[removal.planes[0]][removal.ranks[i]] += removal.ns[i];
  }
  const std::vector<double> beside_longest_ns = mapped(by_rank, [](const auto& stalls) {
    const auto ns = mapped(stalls, [](const auto& of) { return of.second; });
    return ns.empty() ? 0 : sum(ns) - std::ranges::max(ns);
  });
  const std::vector<double> unpaced_ns =
      replay.by_plane([&](size_t of) { return replay.unpaced_ns(of); });
  if (correlation(beside_longest_ns, unpaced_ns) < kNearlyAlways) return;
  const double usual_ns = std::max(quantile(unpaced_ns, kRestQuantile), 0.0);
  for (const uint32_t plane : replay.all_planes()) {
    const double ns = std::clamp(unpaced_ns[plane] - usual_ns, 0.0, beside_longest_ns[plane]);
    cause.unpaced_ns[plane] = ns;
    cause.finding.lost_ns += replay.weights()[plane] * ns;
  }
}

// The stalls are by plane and rank.
std::optional<Cause> cause_of(const Replay& replay, const Peers& peers, const Stalls& all) {
  Cause cause = {.finding = {.kind = Kind::kStalls}, .peers = &peers};
  Finding& finding = cause.finding;
  std::vector<uint32_t> planes;
  std::set<uint32_t> excused;  // Blocks.
  for (const uint32_t plane : replay.all_planes()) {
    const auto stalls = std::span(std::ranges::lower_bound(all, plane, {}, &Stall::plane),
                                  std::ranges::upper_bound(all, plane, {}, &Stall::plane));
    if (stalls.empty()) continue;
    // The tracer works at length once in a block.
    const uint32_t block = replay.moment(plane).block;
    if (is_the_tracers(replay.trace.block(block), std::ranges::max(stalls, {}, &Stall::ns).ns) &&
        excused.insert(block).second)
      continue;
    planes.push_back(plane);
    std::map<size_t, Stalls> by_column;
    for (const Stall& stall : stalls) by_column[stall.column].push_back(stall);
    for (const auto& [column, own] : by_column)
      cause.removals.push_back({mapped(own, &Stall::rank),
                                {plane},
                                {column},
                                {replay.weights()[plane]},
                                mapped(own, &Stall::ns)});
  }
  const Stall usual = *std::ranges::find(all, typical_ns(all), &Stall::ns);
  if (planes.size() < kFrequentShare * replay.planes() &&
      usual.ns < kClearIfSeldom * std::max<double>(usual.noise_ns, least_stall_ns(replay)))
    return std::nullopt;
  if (planes.empty()) return std::nullopt;
  When when = replay.pattern_of(planes);
  const uint64_t own_period = period_of(replay, all);
  // Ranks that take turns within a period have no one step of it.
  if (when.period > 0 && planes.size() * own_period >= kAlike * kNearlyAll * replay.counted_steps())
    when = {Shape::kScattered, planes};
  replay.date(when, finding);
  finding.period = when.period > 0 ? when.period : own_period;
  name_region(replay.trace, cause.by_column(replay.sample.columns()), finding);
  finding.excess_ns = usual.ns;
  finding.ranks = usual_ranks(replay, cause);
  add_stalls_in_turn(replay, cause);
  // Any ranks seem to keep a rhythm if all stalls are in a few steps at such distances, or if ticks
  // show one rank's delay as it passes from each to the next.
  if (finding.ranks.empty() && when.period == 0 &&
      (replay.series.in_ticks() ||
       kNearlyAlways * planes.size() * finding.period < finding.steps.count))
    finding.period = 0;
  return cause;
}

Causes find_stalls(const Replay& replay, const Peers& peers) {
  if (replay.planes() <= 2 * kStallSteps) return {};
  std::vector<Stalls> regions =
      mapped(replay.phases.pace_columns(), [&](size_t of) { return stalls_in(replay, peers, of); });
  std::erase_if(regions, [](const Stalls& of) { return of.empty(); });
  std::ranges::stable_sort(regions, std::greater{},
                           [](const Stalls& of) { return sum_of(of, &Stall::ns); });
  std::vector<std::pair<double, Stalls>> sizes;
  for (const Stalls& stalls : regions) {
    const double ns = typical_ns(stalls);
    const auto like =
        std::ranges::find_if(sizes, [&](const auto& of) { return are_alike(of.first, ns); });
    append((like != sizes.end() ? *like : sizes.emplace_back(ns, Stalls())).second, stalls);
  }
  Causes found;
  for (auto& [ns, stalls] : sizes) {
    sort_by_plane(stalls);
    if (std::optional<Cause> cause = cause_of(replay, peers, stalls))
      found.push_back(std::move(*cause));
  }
  return found;
}

// Whether it is a set of ranks that are slow only briefly.
bool is_brief(const Replay& replay, const Cause& cause) {
  const Finding& of = cause.finding;
  // In a region that skips steps, lasting load comes in single steps too.
  if (of.kind != Kind::kOverloaded ||
      2 * cause.removals[0].planes.size() > replay.planes_with(of.column).size() + kStallSteps)
    return false;
  if (of.shape == Shape::kPeriodic) return of.period > kStallSteps && length_of_spells(cause) == 1;
  return (of.shape == Shape::kScattered && length_of_spells(cause) <= 2 * kStallSteps) ||
         (of.touched_steps <= kStallSteps && of.ranks.size() == 1);
}

}  // namespace

Causes find_stalls_across_ticks(const Replay& replay, size_t reach, bool load_moves) {
  Causes found;
  for (const Peers& peers : replay.groups) {
    if (peers.ranks.size() < kFewestPeers) continue;
    std::vector<Stay> stays;
    for (const size_t column : replay.phases.pace_columns()) {
      if (!is_wait(replay.trace, column) && replay.series.regions[column].imbalance_ns() >
                                                kLeastSaving / 2 * replay.series.recorded_ns)
        append(stays, long_stays_in(replay, peers, column, std::max(reach, kStallSteps)));
    }
    if (stays.empty()) continue;
    const double usual_ns = typical(mapped(stays, &Stay::ns));
    std::erase_if(stays, [&](const Stay& of) { return kAlike * of.ns < usual_ns; });
    const double all_ns = sum_of(stays, &Stay::ns);
    if (stays.size() < kFewestStays || all_ns < kLeastExcess * replay.series.recorded_ns) continue;
    Stalls pieces = flattened(mapped(stays, &Stay::pieces));
    sort_by_plane(pieces);
    const Stalls starts = mapped(stays, [](const Stay& of) { return of.pieces[0]; });
    // Load that moves puts many ranks out of step at once, and for longer than `reach`. And a rank
    // that is ahead again within each such span has load that lasts.
    if ((load_moves && stays.size() > 2 * count_different(starts, &Stall::plane)) ||
        stays.size() * (2 * reach + 1) >
            (pieces.back().plane - pieces[0].plane + 1) * count_different(pieces, &Stall::rank))
      continue;
    std::optional<Cause> cause = cause_of(replay, peers, pieces);
    // The search for slow ranks says more of a few ranks.
    if (!cause || (!cause->finding.ranks.empty() && cause->finding.ranks.size() <= kMostCauses))
      continue;
    cause->finding.excess_ns = usual_ns;
    if (cause->finding.shape != Shape::kPeriodic) cause->finding.period = 0;
    cause->stalled_ns = all_ns;
    cause->plain = true;
    found.push_back(std::move(*cause));
  }
  return found;
}

void take_stalls(Replay& replay, std::vector<Cause>& causes) {
  for (const Peers& peers : replay.groups) {
    Causes found = find_stalls(replay, peers);
    // Sets that stall as others do are merely those whose turn came more often, or at the same
    // time.
    const auto may_join = [&](const Cause& of) {
      return of.peers == &peers && is_brief(replay, of);
    };
    std::vector<Finding> brief = mapped(filtered(causes, may_join), &Cause::finding);
    append(brief, mapped(found, &Cause::finding));
    const size_t absorbed = put_back_if(replay, causes, [&](const Cause& cause) {
      const Finding& own = cause.finding;
      const auto is_alike = [&](const Finding& of) {
        if (own.period > 0 && own.steps_a_period() == 1)
          return of.period == own.period && (!of.column || of.column == own.column);
        return (!own.column || !of.column || of.column == own.column) &&
               are_alike(of.excess_ns, own.excess_ns);
      };
      return may_join(cause) && std::ranges::count_if(brief, is_alike) > 1;
    });
    if (absorbed > 0) found = find_stalls(replay, peers);
    for (Cause& stalls : found) {
      // Stalls are priced as all that stands above the band in their regions, as heavy batches do.
      for (const Cause& of : causes) {
        if (of.kind() == Kind::kUnevenBatches)
          std::erase(stalls.finding.other_columns, of.finding.column);
      }
      replay.take(stalls);
      causes.push_back(std::move(stalls));
    }
  }
}

}  // namespace laggard::analysis
