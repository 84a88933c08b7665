// Says whom a candidate's ranks are to be compared with, and gives it the kind that the sample's
// untouched values suggest. The figures here serve the pricing. Those that a reader gets are
// measured by the last pass.
#include <algorithm>
#include <map>
#include <numeric>

#include "analysis/causes/band.h"
#include "analysis/causes/causes.h"
#include "analysis/fit/noise.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "analysis/sample/readings.h"
#include "analysis/sample/rhythm.h"
#include "analysis/sample/ticks.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The planes that a cause touched. Short ticks have been averaged with those around them, so of
// those it is only the ones that share no tick. A period is that of the first removal alone.
Readings planes_of(const Replay& replay, const Cause& cause) {
  std::map<uint32_t, double> weights;
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.planes.size(); ++i) {
      if (removal.weights[i] > 0 &&
          replay.moment(removal.planes[i]).steps.overlaps(cause.finding.steps))
        weights.emplace(removal.planes[i], removal.weights[i]);
    }
    if (cause.kind() == Kind::kOverloaded && cause.finding.shape == Shape::kPeriodic) break;
  }
  Readings readings;
  const size_t reach = cause.kind() == Kind::kSlowdown ? 0 : replay.blurred_reach();
  for (const auto& [plane, steps] : weights) {
    if (readings.empty() || plane > readings.back().place + 2 * reach)
      readings.push_back({plane, steps, 0, 0, unit_of(replay.series, replay.moment(plane))});
  }
  return readings;
}

std::vector<StepRange> steps_of(const Replay& replay, const Claim& claim,
                                const Readings& readings) {
  std::vector<StepRange> steps = mapped(readings, [&](const Reading& of) {
    return replay.blurred_reach() > 0 && !claim.ranks.empty() ? steps_behind(replay, of.place)
                                                              : replay.moment(of.place).steps;
  });
  Removal removal = {claim.ranks, {}};
  const std::vector<double> touched =
      replay.weigh({{}, mapped(readings, &Reading::place)}, removal);
  for (size_t i = 0; i < touched.size(); ++i) {
    if (touched[i] > 0) steps.push_back(replay.series.moments[i].steps);
  }
  return merged(std::move(steps));
}

Readings read(const Replay& replay, const Claim& claim, std::span<const size_t> columns,
              Readings readings) {
  for_each_plane(readings.size(), [&](size_t i) {
    Reading& of = readings[i];
    // Absent ranks are no evidence, while there is any other.
    const auto witnesses = [&](const std::vector<uint32_t>& ranks) {
      auto running = present(replay.trace, replay.moment(of.place).steps.first, ranks);
      return running.empty() ? ranks : running;
    };
    const std::vector<uint32_t> peers = witnesses(claim.peers);
    of.ns = mean(replay.seen().totals(of.place, columns, witnesses(claim.ranks)));
    of.peers_ns = mean(replay.seen().totals(of.place, columns, peers));
    if (replay.blurred_reach() > 0 || (columns.size() > 1 && claim.column)) return;
    // Decoding may miss a small region's level, but its longest time and its mean are exact. The
    // peers have at least what is left if all others took the longest.
    const Load exact = replay.load(of.place, columns.size() == 1 ? columns[0] : Where());
    const double others = replay.moment(of.place).running_ranks / (peers.size() + 0.0) - 1;
    of.ns = std::min(of.ns, exact.max_ns);
    if (!claim.peers.empty() && others > 0)
      of.peers_ns = std::max(of.peers_ns, exact.mean_ns - others * exact.imbalance_ns());
  });
  return readings;
}

Readings read(const Replay& replay, const Claim& claim, Readings readings) {
  return read(replay, claim, columns_in(replay.trace, claim.column), std::move(readings));
}

// All ranks beside their own usual time. The exact series has both, but of steps that lost their
// lists it has only the mean.
Readings read_all(const Replay& replay, const Finding& finding, Claim& claim, Readings readings) {
  const Series& series = replay.series;
  const auto mean_ns = [&, columns = columns_in(replay.trace, finding.column)](size_t moment) {
    return sum(mapped(columns, [&](size_t of) { return series.load_of(moment, of).mean_ns; })) /
           series.moments[moment].steps.count;
  };
  const StepRange start = {finding.steps.first, finding.steps.count / kPartsOfDrift + 1};
  const auto is_usual = [&](size_t i) {
    return finding.shape == Shape::kDrift
               ? series.moments[i].steps.overlaps(start)
               : !std::ranges::binary_search(readings, replay.sample.plane_for(i), {},
                                             &Reading::place);
  };
  const auto usual = filtered(indexes(series.moments.size()), is_usual);
  claim.usual_steps = merged(mapped(usual, [&](size_t of) { return series.moments[of].steps; }));
  const auto usual_ns =
      mapped(usual, [&](size_t of) { return mean_ns(of) / unit_of(series, series.moments[of]); });
  const auto steps = mapped(usual, [&](size_t of) { return series.moments[of].steps.count; });
  const bool is_widened = series.is_unlisted() && !usual.empty();
  const double peers_ns = is_widened ? dot(usual_ns, steps) / sum(steps) : median(usual_ns);
  for (Reading& of : readings)
    std::tie(of.ns, of.peers_ns) =
        std::pair(mean_ns(replay.sample.moment_of(of.place)), peers_ns * of.unit);
  return readings;
}

// A tick may lie anywhere in a step, and averaging ticks fills the holes. The exact series shows
// them.
bool has_lulls(const Replay& replay, const Claim& claim, const Readings& readings) {
  const double wall_ns = mean_of(readings, [&](const Reading& of) {
    return replay.moment(of.place).wall_ns / replay.moment(of.place).steps.count;
  });
  const double others = 1 - 1.0 * claim.ranks.size() / replay.rank_count();
  const double lead = kBorneOut * others * excess_of(readings) / wall_ns;
  return share_of_lulls(replay.trace, replay.series, claim.column, lead, others) > 1 - kNearlyWhole;
}

// A slow machine is slow whatever it does. Decoding may miss that in a small region, but even there
// the slowest rank, which is exact, must be slow.
bool is_slower_in_all(const Replay& replay, const Claim& claim, const Readings& planes) {
  const std::vector<size_t> columns = work_columns(replay.trace);
  const Readings all = read(replay, claim, columns, planes);
  const double work_ns = mean_of(all, &Reading::peers_ns);
  const double least = kBorneOut * excess_of(all) / work_ns;
  return std::ranges::all_of(columns, [&](size_t column) {
    if (replay.series.regions[column].max_ns < kLeastSaving / 2 * replay.series.work.mean_ns)
      return true;
    const Readings own = read(replay, claim, {&column, 1}, planes);
    const double peers_ns = mean_of(own, &Reading::peers_ns);
    const auto load = [&](const Reading& of) { return replay.load(of.place, column); };
    return 2 * peers_ns >= kLargeLoss * work_ns
               ? excess_of(own) >= least * peers_ns
               : mean_of(own, [&](auto& of) {
                   return load(of).imbalance_ns() - least * load(of).mean_ns;
                 }) >= 0;
  });
}

// The mean of a slow host and an overloaded one is slower in all too.
bool is_each_slower_in_all(const Replay& replay, const Claim& claim, const Readings& planes) {
  const std::vector<uint32_t>& host_of = replay.trace.hosts().of_rank;
  std::map<uint32_t, std::vector<uint32_t>> hosts;
  for (const uint32_t rank : claim.ranks)
    hosts[host_of.empty() ? 0 : host_of[rank]].push_back(rank);
  if (hosts.size() > kMostCauses) return is_slower_in_all(replay, claim, planes);
  return std::ranges::all_of(hosts, [&](const auto& host) {
    return is_slower_in_all(replay, {claim.column, host.second, claim.peers}, planes);
  });
}

// How many hosts a finding's ranks fill, if they fill all of theirs. A rank that has a host to
// itself fills it whatever the cause, so that counts only if its delay is in no one region.
size_t count_filled_hosts(const query::Trace& trace, const Finding& finding) {
  const bool has_one_each = trace.hosts().names.size() == trace.ranks();
  return has_one_each && !finding.column ? finding.ranks.size()
                                         : structure_of(trace, finding.ranks).hosts.size();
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
  const size_t hosts = count_filled_hosts(replay.trace, finding);
  const size_t share = !finding.column && query::ranges_of(finding.ranks).size() > 2 ? 2 : 4;
  const bool few = 2 * finding.ranks.size() <= replay.sample.ranks() &&
                   hosts <= std::max(kMostCauses, replay.trace.hosts().names.size() / share);
  // A stage has the same work on all of its hosts, so that is likelier than that they are all slow.
  const Pipeline pipeline = replay.model().pipeline().value_or(Pipeline());
  const bool is_a_stage = finding.ranks.size() * pipeline.stages == replay.sample.ranks() &&
                          hosts > 1 && std::ranges::all_of(finding.ranks, [&](uint32_t of) {
                            return pipeline.stage_of(of) == pipeline.stage_of(finding.ranks[0]);
                          });
  // So is a load that several hosts have in one region only, or that is as faint as their noise.
  const bool is_a_load =
      hosts > 1 && (finding.claim->excess_ns() < 2 * kLeastExcess * finding.claim->peers_ns ||
                    (finding.column && finding.other_columns.empty() &&
                     replay.series.regions[*finding.column].mean_ns <
                         kNearlyAlways * replay.series.work.mean_ns &&
                     replay.groups.size() == 1));
  return finding.steady && hosts > 0 && few && !is_a_stage && !is_a_load &&
                 is_each_slower_in_all(replay, *finding.claim, thinned<Reading>(planes, kFewPlanes))
             ? Kind::kSlowHost
             : Kind::kOverloaded;
}

uint64_t end_of(const Replay& replay, std::span<const uint32_t> ranks) {
  return ranks.empty() ? 0 : replay.trace.presence().end_of(query::ranges_of(ranks));
}

// Ranks that wait for nobody fill each tick just as a slow one does. They are merely ahead if they
// finish first with no more work in all than their peers.
bool is_only_ahead(const Replay& replay, const Cause& cause) {
  const std::vector<uint32_t>& ranks = cause.finding.ranks;
  const std::vector<uint32_t> others = others_than(*cause.peers, ranks);
  if (end_of(replay, ranks) >= std::min(end_of(replay, others), replay.series.steps.end()))
    return false;
  const std::vector<size_t> columns = columns_in(replay.trace, cause.finding.column);
  const auto totals_ns = [&](std::span<const uint32_t> some) {
    std::vector<double> ns(some.size());
    for (const uint32_t plane : replay.all_planes()) {
      const std::vector<float> line = replay.recorded.totals(plane, columns, some);
      for (size_t i = 0; i < some.size(); ++i) {
        if (replay.trace.presence().has(some[i], replay.steps()[plane]))
          ns[i] += replay.recorded.weight(plane) * line[i];
      }
    }
    return ns;
  };
  return median(totals_ns(ranks)) < (1 + kLeastExcess) * median(totals_ns(others));
}

// A finding names no rank that had finished before it, and ends with the last of its ranks or of
// their peers. Fails if that leaves nothing.
bool keep_to_running_ranks(const Replay& replay, Cause& cause) {
  Finding& finding = cause.finding;
  finding.ranks = present(replay.trace, finding.steps.first, finding.ranks);
  const uint64_t end = std::min(end_of(replay, finding.ranks),
                                end_of(replay, others_than(*cause.peers, finding.ranks)));
  if (end <= finding.steps.first) return false;
  if (end >= finding.steps.end()) return true;
  const uint64_t steps = end - finding.steps.first;
  finding.touched_steps =
      (finding.touched_steps * steps + finding.steps.count - 1) / finding.steps.count;
  finding.steps.count = steps;
  if (finding.shape == Shape::kAlways) finding.shape = Shape::kSpell;
  return true;
}

// Each rank's mean excess over a quick peer, in those of the planes that it ran in.
std::vector<double> excess_by_rank(const Replay& replay, std::span<const size_t> columns,
                                   const Readings& planes, std::span<const uint32_t> ranks,
                                   std::span<const uint32_t> peers) {
  std::vector<double> sums_ns(ranks.size());
  std::vector<double> steps(ranks.size());
  for (const Reading& of : planes) {
    const double peers_ns =
        quantile(replay.seen().totals(of.place, columns, peers), kYardstickQuantile);
    const std::vector<float> line = replay.seen().totals(of.place, columns, ranks);
    for (size_t i = 0; i < ranks.size(); ++i) {
      if (!replay.trace.presence().has(ranks[i], replay.steps()[of.place])) continue;
      sums_ns[i] += of.steps * (line[i] - peers_ns);
      steps[i] += of.steps;
    }
  }
  return mapped(indexes(ranks.size()),
                [&](size_t i) { return steps[i] > 0 ? sums_ns[i] / steps[i] : 0; });
}

// The search prefers ranks that form a pattern, and can so take in one that is no slower at all.
// Many peers may be slow for reasons of their own, so the yardstick is a quick one.
void drop_ordinary_ranks(const Replay& replay, const Readings& planes, Cause& cause) {
  Finding& finding = cause.finding;
  const auto peers = thinned<uint32_t>(others_than(*cause.peers, finding.ranks), kFewRanks);
  const std::vector<size_t> columns = columns_in(replay.trace, finding.column);
  const Readings few = thinned<Reading>(planes, 4 * kFewPlanes);
  const std::vector<double> own_ns = excess_by_rank(replay, columns, few, finding.ranks, peers);
  const double usual_ns = median(own_ns);
  double least_ns = kLargeLoss * usual_ns;
  // Many ranks show their noise. One goes if that sets it apart from them, and not from the peers.
  if (finding.ranks.size() > kFewestPlanes) {
    const double peers_ns =
        quantile(excess_by_rank(replay, columns, few, peers, peers), kYardstickQuantile);
    const double noise_ns = spread(own_ns);
    least_ns = std::min({std::midpoint(peers_ns, usual_ns),
                         peers_ns + std::max(chance_deviations(peers.size()) * noise_ns,
                                             kLargeLoss * (usual_ns - peers_ns)),
                         usual_ns - std::sqrt(2 * std::log(own_ns.size())) * noise_ns});
  }
  if (usual_ns <= 0) return;
  const auto kept =
      filtered(indexes(own_ns.size()), [&](size_t i) { return own_ns[i] >= least_ns; });
  finding.ranks = mapped(kept, [&](size_t i) { return finding.ranks[i]; });
}

// If a set's spells in ticks have a rhythm, dates it by that, and leaves the readings inside them.
void keep_to_rhythm(const Replay& replay, Cause& cause, Readings& readings) {
  Finding& finding = cause.finding;
  if (finding.shape == Shape::kDrift || cause.stalled_ns > 0) return;
  const std::optional<Rhythm> rhythm = find_rhythm(
      replay, columns_in(replay.trace, finding.column), thinned<uint32_t>(finding.ranks, kFewRanks),
      thinned<uint32_t>(others_than(*cause.peers, finding.ranks), kFewRanks));
  if (!rhythm) return;
  Readings inside = filtered(readings, [&](const Reading& of) {
    return std::ranges::binary_search(rhythm->planes, of.place);
  });
  if (inside.empty()) return;
  readings = std::move(inside);
  replay.date({Shape::kPeriodic, rhythm->planes, rhythm->period}, finding);
}

// Who is compared with whom.
Claim claim_of(const Replay& replay, Cause& cause, const Readings& planes,
               const std::vector<bool>& named) {
  Finding& finding = cause.finding;
  if (finding.kind == Kind::kSlowdown) return {finding.column};
  if (finding.kind == Kind::kSlowGroup) {
    const Peers& next = *std::ranges::max_element(replay.groups, {}, [&](const Peers& of) {
      return &of == cause.peers ? -1 : excess_of(read(replay, {.ranks = of.few}, planes));
    });
    finding.next_group = next.name;
    return {std::nullopt, finding.ranks, next.ranks};
  }
  // A stage that has traded some of its layers can be compared only in all its work.
  if (!replay.trades.empty() && !finding.other_columns.empty()) {
    finding.top_column = std::exchange(finding.column, std::nullopt);
    finding.other_columns.clear();
  }
  const Claim claim = {
      finding.column, finding.ranks,
      filtered(cause.peers->ranks, [&](uint32_t of) { return !finding.names(of); })};
  // Ranks that are slow for a reason of their own are no yardstick, if they change it.
  const Claim fair = {claim.column, claim.ranks,
                      filtered(claim.peers, [&](uint32_t of) { return !named[of]; })};
  finding.beside_unnamed = !fair.peers.empty() && fair.peers != claim.peers &&
                           excess_of(read(replay, claim, planes)) <
                               (1 - kLargeLoss / 2) * excess_of(read(replay, fair, planes));
  return finding.beside_unnamed ? fair : claim;
}

// Whether samples can have put the claim's excess in the wrong function. They cannot if it passes
// their error, which grows with the root of the time, or if it is most of all that differs.
bool may_be_misplaced(const Replay& replay, const Claim& claim, size_t column,
                      const Readings& planes) {
  const query::Trace& trace = replay.trace;
  if (is_wait(trace, column) || claim.ranks.empty()) return false;
  const std::vector<size_t> inside = columns_in(trace, column);
  const auto error_ns = static_cast<double>(std::ranges::max(
      mapped(inside, [&](size_t of) { return trace.regions()[of].sampling_error_ns; })));
  if (error_ns == 0) return false;
  const Readings few = thinned<Reading>(planes, 4 * kFewPlanes);
  const double excess_ns = excess_of(read(replay, claim, inside, few));
  // Each of those planes stands for the ticks that were averaged into it.
  const double steps =
      std::min<double>(sum(mapped(planes, &Reading::steps)) * (2.0 * replay.blurred_reach() + 1),
                       replay.series.saved_steps);
  const auto ranks = static_cast<double>(std::min(claim.ranks.size(), claim.peers.size()));
  if (excess_ns * steps > error_ns * std::sqrt(steps / replay.series.saved_steps / ranks))
    return false;
  const double elsewhere_ns = sum(mapped(work_columns(trace), [&](size_t other) {
    const bool is_apart = !lies_within(trace, other, column) && !lies_within(trace, column, other);
    return is_apart && trace.regions()[other].is_sampled()
               ? std::abs(excess_of(read(replay, claim, {&other, 1}, few)))
               : 0;
  }));
  return excess_ns < 2 * elsewhere_ns;
}

// The sampled function inside the claim's that has most of its excess, if the samples bear that
// out. The fit misses one in which the peers differ much among themselves.
Where sure_function_inside(const Replay& replay, const Claim& claim, const Readings& planes) {
  if (!claim.column || claim.ranks.empty() ||
      !replay.trace.regions()[*claim.column].is_sampled_work())
    return {};
  const Readings few = thinned<Reading>(planes, 4 * kFewPlanes);
  const std::vector<size_t> inside = columns_in(replay.trace, claim.column);
  const auto excess_ns = mapped(inside, [&](size_t of) {
    return excess_of(read(replay, claim, {&of, 1}, few));
  });
  const auto most = std::ranges::max_element(excess_ns);
  const size_t column = inside[most - excess_ns.begin()];
  const bool is_sure =
      2 * *most > sum(excess_ns) && *most > 0 && !may_be_misplaced(replay, claim, column, planes);
  return is_sure ? Where(column) : Where();
}

// A name that the samples do not bear out gives way to that of the function around it.
void check_sampled_names(const Replay& replay, const Readings& planes, Claim& claim,
                         Finding& finding) {
  const auto is_unsure = [&](Where of) {
    return of && may_be_misplaced(replay, claim, *of, planes);
  };
  while (is_unsure(finding.column))
    claim.column = finding.column = replay.trace.parent_of(*finding.column);
  if (is_unsure(finding.top_column)) finding.top_column.reset();
  if (const Where inner = sure_function_inside(replay, claim, planes);
      inner && inner != claim.column) {
    claim.column = finding.column = inner;
    finding.top_column.reset();
  }
  std::erase_if(finding.other_columns, is_unsure);
}

// Whether some of the ranks have next to none of the excess in these planes.
bool has_late_ranks(const Replay& replay, const Claim& claim, std::span<const Reading> readings) {
  const Readings some = thinned(readings, kFewestPlanes);
  // Another cause's stall in one of the planes must not decide it.
  const auto usual_ns = [](const Readings& of) { return median(mapped(of, &Reading::excess_ns)); };
  const auto is_late = [&](uint32_t rank) {
    const Readings own =
        read(replay, {claim.column, {rank}, thinned<uint32_t>(claim.peers, kFewRanks)}, some);
    return excess_of(own) < 2 * kLargeLoss * excess_of(some) &&
           usual_ns(own) < kBorneOut * usual_ns(some);
  };
  return std::ranges::any_of(thinned<uint32_t>(claim.ranks, kFewestPlanes), is_late);
}

// A cause is dated from where it is well under way. This counts the steps before that in which
// it already stood clear of the earlier ones, if it climbed through them.
uint64_t climbing_steps(const Replay& replay, const Claim& claim, uint32_t first, Shape shape) {
  const Readings before =
      read(replay, claim, mapped(indexes(first), [](uint32_t of) { return Reading{of}; }));
  std::vector<double> excess = mapped(before, &Reading::excess_ns);
  // It may have been climbing since the start.
  const bool all_along = climbs(before) && 2 * std::abs(excess[0]) < median(excess);
  const double least_ns =
      (all_along ? 0 : quantile(excess, shape == Shape::kDrift ? kYardstickQuantile : 0.5)) +
      std::max(kLeastSaving / 2 * claim.excess_ns(), 2 * jitter(excess));
  while (!excess.empty() && excess.back() > least_ns) excess.pop_back();
  const auto climb = std::span(before).subspan(excess.size());
  // The drift of some of the ranks is another cause, and so is one that comes nowhere near a spell.
  const auto leads_to_spell = [&] {
    return excess_by_quarter(climb).back() > kLargeLoss * claim.excess_ns() &&
           !has_late_ranks(replay, claim, climb);
  };
  return climbs(climb) && (shape == Shape::kDrift || leads_to_spell())
             ? replay.steps()[first] - replay.steps()[excess.size()]
             : 0;
}

// The search saw values from which other causes had been taken. Those of a step that was set aside
// are gone, but it was long for all.
bool are_all_slower(const Replay& replay, const Finding& finding, const Readings& readings) {
  std::vector<uint32_t> then = mapped(readings, &Reading::place);
  const auto usual = filtered(all_but(then, replay.planes()), [&](size_t of) {
    return finding.shape != Shape::kDrift ||
           (replay.steps()[of] >= finding.steps.first &&
            replay.steps()[of] <= finding.steps.first + finding.steps.count / kPartsOfDrift);
  });
  std::erase_if(then, [&](uint32_t of) { return replay.weights()[of] == 0; });
  if (then.empty() || usual.empty()) return true;
  const auto ranks = thinned<uint32_t>(flattened(mapped(replay.groups, &Peers::ranks)), kFewRanks);
  const auto lines = [&, columns = columns_in(replay.trace, finding.column)](const auto& planes) {
    return mapped(thinned<uint32_t>(planes, kFewPlanes), [&](size_t of) {
      std::vector<float> line = replay.seen().totals(of, columns, ranks);
      for (float& ns : line) ns /= static_cast<float>(unit_of(replay.series, replay.moment(of)));
      return line;
    });
  };
  auto before = lines(usual);
  std::vector<float> rises = mapped(medians_across(before), std::negate{});
  const auto during = lines(then);
  for (const std::vector<float>& line : during) {
    for (size_t i = 0; i < line.size(); ++i)
      rises[i] += line[i] / static_cast<float>(during.size());
  }
  return quantile(rises, kRestQuantile) > 0;
}

// Whether the peers do as much in a spell's region just before or after it.
bool is_made_up(const Replay& replay, const Cause& cause) {
  const Finding& finding = cause.finding;
  const Claim claim = {finding.column, finding.ranks, others_than(*cause.peers, finding.ranks)};
  const auto excess_in = [&](StepRange steps) {
    Readings readings;
    for (const uint32_t plane : replay.all_planes()) {
      if (replay.moment(plane).steps.overlaps(steps))
        readings.push_back({plane, replay.weights()[plane]});
    }
    return excess_of(read(replay, claim, readings)) * sum_of(readings, &Reading::steps);
  };
  const StepRange spell = finding.steps;
  const uint64_t first = spell.first - std::min(spell.first, 2 * spell.count);
  return finding.column && !claim.ranks.empty() && !claim.peers.empty() &&
         excess_in({first, spell.end() + 2 * spell.count - first}) <
             kYardstickQuantile * excess_in(spell);
}

// A peer that comes late hardly waits, and that alone puts all others over the peers' mean. So the
// yardstick is the middle one of those that have about as little work.
bool wait_longer_than_most(const Replay& replay, const Claim& claim, const Readings& readings) {
  const Readings few = thinned<Reading>(readings, kFewPlanes);
  const auto mean_ns = [&](uint32_t rank) {
    return mean_of(
        few, [&](const Reading& of) { return replay.seen().line(of.place, *claim.column)[rank]; });
  };
  const auto work_ns = [&, columns = work_columns(replay.trace)](uint32_t rank) {
    return mean_of(few, [&](const Reading& of) {
      return replay.seen().totals(of.place, columns, {&rank, 1})[0];
    });
  };
  const auto ranks = thinned<uint32_t>(claim.ranks, kFewRanks);
  const double most_ns = mean(mapped(ranks, work_ns)) + claim.excess_ns() / 2;
  // A stage's place in its pipeline decides when it comes, more than its work does.
  const bool has_stages = replay.model().pipeline().has_value();
  std::vector<double> peers_ns =
      mapped(filtered(thinned<uint32_t>(claim.peers, kFewRanks),
                      [&](uint32_t of) { return has_stages || work_ns(of) < most_ns; }),
             mean_ns);
  if (peers_ns.empty()) return false;
  std::ranges::sort(peers_ns);
  return mean(mapped(ranks, mean_ns)) - peers_ns[peers_ns.size() / 2] >
         kBorneOut * claim.excess_ns();
}

bool has_slow_transfers(const Replay& replay, const Finding& finding, const Readings& readings) {
  // The stages of a pipeline wait unequally by design, and its schedule has allowed for that.
  const bool has_stages = replay.model().pipeline().has_value();
  const bool are_few = finding.ranks.size() <= kYardstickQuantile * replay.rank_count();
  if (!(has_stages && are_few) && !wait_longer_than_most(replay, finding.claim.value(), readings))
    return false;
  // Those that wait for a slower rank's work are not slow themselves. The model has ruled that out
  // if it told their transfers from the rest of the wait. But with the wrong partners it blames a
  // heavy rank's neighbours, which fill no host.
  const bool has_a_host = has_stages || replay.trace.hosts().of_rank.empty() ||
                          !on_whole_hosts(replay.trace, finding.ranks).empty();
  if (has_a_host && std::ranges::count(replay.phases.slack, finding.column) > 0) return true;
  // Widened windows hide the stalls for which scattered ranks may have waited.
  const bool comes_and_goes =
      finding.shape == Shape::kScattered || finding.shape == Shape::kPeriodic;
  if (replay.is_summed() && (!replay.reproduces_waits() || comes_and_goes) &&
      finding.ranks.size() > 1 && !may_share_a_link(replay.trace, finding.ranks))
    return false;
  const auto late_ns = [&](const Reading& of) { return replay.load(of.place, {}).imbalance_ns(); };
  return quantile(mapped(readings, late_ns), kYardstickQuantile) <
         kNearlyAlways * finding.excess_ns;
}

// What its kind needs beyond the excess itself.
bool is_borne_out(const Replay& replay, const Finding& finding, const Readings& readings) {
  if (finding.kind == Kind::kSlowCommunication)
    return has_slow_transfers(replay, finding, readings);
  // A region that fills most of the run, and hardly runs otherwise, is the program itself.
  return finding.kind != Kind::kSlowdown ||
         ((finding.steady || finding.shape == Shape::kDrift ||
           finding.excess_ns > finding.claim->peers_ns / 2) &&
          (2 * finding.touched_steps < replay.series.saved_steps ||
           finding.claim->peers_ns > kLeastSaving * finding.claim->ns) &&
          are_all_slower(replay, finding, readings));
}

// Fills in the claim. Fails if that does not show them slower.
bool compare(const Replay& replay, Claim claim, Readings readings, Finding& finding) {
  if (finding.shape == Shape::kDrift && !claim.ranks.empty() && !climbs(readings)) {
    // It is a spell then, which begins where it shows.
    const double least_ns = kLargeLoss / 2 * excess_of(readings);
    auto sums =
        mapped(readings, [&](const Reading& of) { return of.excess_ns() / of.unit - least_ns; });
    std::exclusive_scan(sums.begin(), sums.end(), sums.begin(), 0.0);
    readings.erase(readings.begin(),
                   readings.begin() + (std::ranges::min_element(sums) - sums.begin()));
    const uint64_t first = replay.steps()[readings[0].place];
    finding.steps = {first, finding.steps.end() - first};
    std::tie(finding.shape, finding.touched_steps) =
        std::pair(Shape::kSpell, std::min(finding.touched_steps, finding.steps.count));
  }
  const uint32_t first_plane = readings[0].place;
  finding.steady = finding.shape == Shape::kDrift ? climbs(readings) : is_steady(readings);
  finding.has_holes =
      finding.shape == Shape::kAlways &&
      (replay.series.in_ticks() ? has_lulls(replay, claim, readings) : has_holes(readings));
  if (finding.shape == Shape::kDrift) {
    // One that has stopped climbing by the middle was only a set-up.
    const std::vector<double> quarters = excess_by_quarter(readings);
    if (quarters.back() <= (1 + kLeastExcess) * quarters[quarters.size() / 3]) return false;
    readings.erase(readings.begin(), readings.end() - readings.size() / kPartsOfDrift);
  }
  claim.ns = mean_of(readings, &Reading::ns);
  claim.peers_ns = mean_of(readings, &Reading::peers_ns);
  if (claim.excess_ns() <= kLeastExcess * claim.peers_ns) return false;
  finding.excess_ns = claim.excess_ns();
  claim.steps = steps_of(replay, claim, readings);
  if (finding.kind == Kind::kOverloaded && !replay.series.in_ticks()) {
    const uint64_t steps = climbing_steps(replay, claim, first_plane, finding.shape);
    if (finding.shape == Shape::kSpell) finding.climbing_steps = steps;
    if (finding.shape == Shape::kDrift) {
      finding.steps = {finding.steps.first - steps, finding.steps.count + steps};
      finding.touched_steps += steps;
    }
  }
  finding.claim = std::move(claim);
  if (finding.kind == Kind::kOverloaded) finding.kind = kind_of_set(replay, finding, readings);
  return is_borne_out(replay, finding, readings);
}

}  // namespace

std::vector<size_t> columns_in(const query::Trace& trace, Where where) {
  if (where && is_wait(trace, *where)) return {*where};
  return filtered(work_columns(trace),
                  [&](size_t of) { return !where || lies_within(trace, of, *where); });
}

StepRange steps_behind(const Replay& replay, size_t plane) {
  const size_t reach = replay.blurred_reach();
  const auto window = [&](size_t of) { return replay.trace.windows(replay.moment(of).steps)[0]; };
  const uint64_t first = window(plane - std::min(plane, reach)).steps.first;
  return {first, window(std::min(plane + reach, replay.planes() - 1)).steps.end() - first};
}

bool keep_heavy_ranks(const Replay& replay, Cause& cause) {
  Finding& finding = cause.finding;
  // If nearly all lie just a little over the rest, it is the rest that stand out.
  if (3 * finding.ranks.size() > 2 * std::max(cause.peers->ranks.size(), kFewestPlanes) &&
      finding.excess_ns < 2 * kLeastExcess * finding.work_ns)
    return false;
  const std::vector<double> by_rank = cause.by_rank(replay.sample.ranks());
  const double even_ns = sum(by_rank) / cause.peers->ranks.size();
  std::erase_if(finding.ranks, [&](uint32_t rank) { return by_rank[rank] <= even_ns; });
  if (!replay.series.in_ticks() || (finding.column && is_wait(replay.trace, *finding.column)))
    return true;
  if (is_only_ahead(replay, cause) || (finding.shape == Shape::kSpell && is_made_up(replay, cause)))
    return false;
  const Readings all =
      read(replay, {{}, finding.ranks, cause.peers->ranks}, planes_of(replay, cause));
  return excess_of(all) > (finding.shape == Shape::kAlways ? -kLeastExcess : kLeastExcess) *
                              mean_of(all, &Reading::peers_ns);
}

bool measure_claim(const Replay& replay, const std::vector<bool>& named, Cause& cause) {
  Finding& finding = cause.finding;
  const Kind kind = finding.kind;
  if ((kind == Kind::kOverloaded || kind == Kind::kLastingDifferences) &&
      !keep_to_running_ranks(replay, cause))
    return false;
  Readings readings = planes_of(replay, cause);
  if (kind == Kind::kOverloaded) drop_ordinary_ranks(replay, readings, cause);
  if (kind == Kind::kOverloaded) keep_to_rhythm(replay, cause, readings);
  if (kind != Kind::kOverloaded && kind != Kind::kSlowGroup && kind != Kind::kLastingDifferences &&
      kind != Kind::kSlowdown)
    return true;
  Claim claim = claim_of(replay, cause, readings, named);
  if (readings.empty() || (kind != Kind::kSlowdown && (claim.ranks.empty() || claim.peers.empty())))
    return false;
  check_sampled_names(replay, readings, claim, finding);
  readings = kind == Kind::kSlowdown ? read_all(replay, finding, claim, readings)
                                     : read(replay, claim, readings);
  return compare(replay, std::move(claim), readings, finding);
}

}  // namespace laggard::analysis
