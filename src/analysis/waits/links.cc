#include "analysis/waits/links.h"

#include <algorithm>
#include <map>

#include "analysis/causes/finding.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"
#include "analysis/waits/phases.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// Decoding and noise move a rank's mean wait by up to this share of a step.
constexpr double kLeastDelay = 0.025;
// A host that waits for fewer planes in a row may be waiting for a stall.
constexpr size_t kLeastPlanes = 8;
// So many hosts are looked at in each wait, those that waited longest.
constexpr size_t kMostSuspects = 12;
// And so many links are sought in one group.
constexpr size_t kMostLinks = 3;
// A link serves its host and the ranks beside it on a grid, which fill up to this many hosts. More
// ranks that wait alike have been reached by some delay that spreads.
constexpr size_t kMostHostsServed = 4;
// The ranks of one link wait alike, to within this share.
constexpr double kAlike = 0.12;
// Even in a plane that is quick for it, a slow link takes this share of its mean time.
constexpr double kLeastOfMean = 0.55;
// The share of the planes that count as quick. Single steps need few: a rank that only waits for a
// link's ranks does not wait in the step after a barrier. Wider windows blur the ends of a spell.
constexpr double kQuickSteps = 0.02;
constexpr double kQuickWindows = 0.15;
// A typical other rank waits for less than this share of what a link's ranks do.
constexpr double kMostOfOthers = 0.6;
// What a set of ranks waits when no partner is late for it.
constexpr double kUnhindered = 0.25;

// Without a host to show for it, no more than this share of the ranks has slow transfers in the
// wait with the slowest, and the second share in any other.
constexpr double kMostOfSlowestWait = 0.5;
constexpr double kMostOfLesserWait = 0.1;

using Line = std::vector<float>;  // By place among a group's ranks.

// The shortest wait is a sound transfer at most.
Line over_shortest(const Line& waits) {
  return mapped(waits,
                [shortest_ns = std::ranges::min(waits)](float ns) { return ns - shortest_ns; });
}

// Consecutive planes in which a series stays at or above a level.
struct Plateau {
  Range<size_t> planes = {};
  double ns = 0;

  double area() const { return ns * planes.count; }
};

Plateau largest_plateau(std::span<const double> series) {
  Plateau best;
  std::vector<Plateau> open;
  for (size_t end = 0; end <= series.size(); ++end) {
    Plateau next = {{end, 0}, end < series.size() ? series[end] : 0};
    for (; !open.empty() && open.back().ns >= next.ns; open.pop_back()) {
      next.planes.first = open.back().planes.first;
      const Plateau ended = {{next.planes.first, end - next.planes.first}, open.back().ns};
      if (ended.area() > best.area()) best = ended;
    }
    open.push_back(next);
  }
  return best;
}

struct Link {
  size_t meeting = 0;
  std::vector<uint32_t> ranks = {};
  Plateau delay = {};
  double unaccounted_ns = 0;  // Of a step in those planes.
};

// The ranks that pass through the same meetings, one after another.
class Group {
 public:
  Group(const Input& input, std::vector<Meeting> meetings, const Sample& values, Hidden hidden)
      : input_(input),
        values_(values),
        hidden_(hidden),
        meetings_(std::move(meetings)),
        ranks_(meetings_[0].among ? rank_list({*meetings_[0].among}) : ranks_of(input.groups)),
        least_ns_(kLeastDelay * input.series.step_ns()) {
    std::map<uint32_t, std::vector<uint32_t>> hosts;
    for (uint32_t place = 0;
         const uint32_t host : std::vector(placement_of(input.trace, ranks_)[0]))
      hosts[host].push_back(place++);
    for (const auto& [host, places] : hosts) {
      if (places.size() >= kLeastStructure) hosts_.push_back(places);
    }
  }

  // The others must wait for a link in a later meeting. In the last one, any delay that passes on
  // from the step before would look the same.
  std::optional<Link> slowest_link() const {
    std::vector<Link> found;
    for (const size_t meeting : indexes(hosts_.size() > 1 ? meetings_.size() - 1 : 0))
      append(found, links_in(meeting));
    if (found.empty()) return std::nullopt;
    const Link slowest =
        std::ranges::max(found, {}, [](const Link& of) { return of.delay.area(); });
    // A host that also waits for a late partner stands above the rest of its link. Ranks that only
    // wait for the link's lie below the time that it must account for.
    std::erase_if(found, [&](const Link& of) {
      return of.meeting != slowest.meeting || !std::ranges::includes(of.ranks, slowest.ranks) ||
             of.delay.planes.count < kNearlyWhole * slowest.delay.planes.count ||
             of.delay.ns < std::min((1 - kAlike / 2) * of.unaccounted_ns, slowest.delay.ns);
    });
    return std::ranges::max(found, {}, [](const Link& of) { return of.ranks.size(); });
  }

  // Returns the transfers, and moves them in `values` to the work that follows.
  std::vector<SlowTransfers> move_to_work(const Link& link, Sample& values) const {
    const size_t wait = wait_of(link.meeting);
    const std::vector<uint32_t> others = others_than({{}, ranks_, {}}, link.ranks);
    const auto unhindered_ns = [&](std::span<const uint32_t> ranks) {
      return mapped(indexes(values.planes()), [&](size_t plane) {
        return quantile(gather(values.line(plane, wait), ranks), kUnhindered);
      });
    };
    const double sound_ns = quantile(unhindered_ns(others), kUnhindered);
    const std::vector<double> delays_ns =
        mapped(unhindered_ns(link.ranks), [&](float ns) { return std::max(ns - sound_ns, 0.0); });
    const auto shows = [&](double ns) { return ns > kUnhindered * link.delay.ns ? 1.0 : -1.0; };
    return mapped(best_range(mapped(delays_ns, shows)).members, [&](uint32_t plane) {
      const std::span<float> from = values.edit(plane, wait);
      const std::span<float> to = values.edit(plane, meetings_[link.meeting + 1].work[0]);
      return SlowTransfers{plane, wait, link.ranks, mapped(link.ranks, [&](uint32_t rank) {
                             const float ns = std::min<float>(delays_ns[plane], from[rank]);
                             from[rank] -= ns;
                             to[rank] += ns;
                             return ns;
                           })};
    });
  }

 private:
  bool shows_steps() const {
    return !input_.series.in_ticks() && !has_widened_windows(input_.trace, input_.series.steps);
  }

  size_t wait_of(size_t meeting) const {
    return std::ranges::max(meetings_[meeting].waits, {},
                            [&](size_t of) { return input_.series.regions[of].max_ns; });
  }

  Line mean_in(std::span<const uint32_t> planes, std::span<const size_t> columns) const {
    Line means(ranks_.size());
    for (const size_t plane : planes) {
      const Line line = values_.totals(plane, columns, ranks_);
      for (size_t i = 0; i < line.size(); ++i) means[i] += line[i] / planes.size();
    }
    return means;
  }

  // The time of a step that neither the work nor sound transfers can account for, however the ranks
  // wait for each other. Load that moves is judged plane by plane. Noise is judged by its mean,
  // since a slow link hides the noise of the other ranks.
  double unaccounted_ns(std::span<const uint32_t> planes, std::span<const uint32_t> host,
                        bool counts_waits) const {
    const std::vector<size_t> work = flattened(mapped(meetings_, &Meeting::work));
    const std::vector<size_t> own =
        flattened<size_t>({work, flattened(mapped(meetings_, &Meeting::waits))});
    const auto accounted_ns = [&](std::span<const uint32_t> some) {
      return sum_over(counts_waits ? own.size() : work.size(), [&](size_t i) {
        const Line line = mean_in(some, {&own[i], 1});
        return i < work.size() ? largest(line) : std::ranges::min(line);
      });
    };
    const double by_planes_ns = mean(mapped(planes, [&](uint32_t of) {
      return accounted_ns({&of, 1});
    }));
    // A rank with less time in all regions together has done work outside them.
    const Line totals = mean_in(planes, mapped(indexes(values_.columns()), std::identity()));
    const double untimed_ns = mean(gather(totals, host)) - std::ranges::min(totals);
    return mean(gather(mean_in(planes, own), host)) - std::max(untimed_ns - least_ns_, 0.0) -
           std::min(accounted_ns(planes), by_planes_ns);
  }

  // Empty unless the host's waiting in those planes is steady, and is for no other rank's sake.
  Link link_of(size_t meeting, std::span<const uint32_t> host, Range<size_t> spell) const {
    const size_t wait = wait_of(meeting);
    const auto planes =
        thinned<uint32_t>(mapped(indexes(spell.first, spell.end()),
                                 [](size_t of) { return static_cast<uint32_t>(of); }),
                          std::max(kFewestPlanes, kFewValues / ranks_.size()));
    std::vector<size_t> before = meetings_[meeting].work;
    for (const Meeting& of : first_of(meetings_, meeting))
      append(before, flattened<size_t>({of.work, of.waits}));
    const Line arrivals = mean_in(planes, before);
    const Line delays = over_shortest(mean_in(planes, {&wait, 1}));
    auto lines = mapped(planes, [&](size_t of) { return gather(values_.line(of, wait), ranks_); });
    const Line quickest =
        over_shortest(medians_across(lines, shows_steps() ? kQuickSteps : kQuickWindows));
    const double delay_ns = std::ranges::min(gather(delays, host));
    // In a sweep or a queue, a rank goes on when another has done the work after this wait.
    Line done = mean_in(planes, flattened<size_t>({before, {wait}, meetings_[meeting + 1].work}));
    Line come = arrivals;
    std::ranges::sort(done);
    std::ranges::sort(come);
    // Noise makes the last of several partners come later than any of them does on average.
    const auto waits_for_another = [&](size_t i) {
      const double left_ns = arrivals[i] + delays[i];
      return has_any(come, left_ns - std::max(least_ns_, kAlike * delay_ns),
                     left_ns + kAlike * delay_ns);
    };
    const auto is_served = [&](uint32_t i) {
      return delays[i] > (1 - kAlike) * delay_ns && quickest[i] > kLeastOfMean * delay_ns &&
             !waits_for_another(i);
    };
    // To mend only a part of a link saves nothing, so ranks that wait just as long need no proof.
    const double least_share = shows_steps() ? kNearlyAlways : 1 - kAlike;
    const std::vector<uint32_t> served = filtered(all_but({}, ranks_.size()), [&](uint32_t i) {
      return std::ranges::binary_search(host, i) || is_served(i) ||
             (delays[i] > least_share * delay_ns && delays[i] < (1 + kAlike) * delay_ns &&
              quickest[i] > kLeastOfMean * least_share * delay_ns);
    });
    const auto queued = filtered(all_but(served, ranks_.size()),
                                 [&](uint32_t i) { return delays[i] > kAlike * delay_ns; });
    const auto follows_one = [&](uint32_t i) {
      return has_any(done, arrivals[i] + delays[i] - least_ns_,
                     arrivals[i] + delays[i] + least_ns_);
    };
    if (queued.size() >= 2 * served.size() &&
        std::ranges::all_of(flattened<uint32_t>({queued, served}), follows_one))
      return {};
    if (delay_ns < least_ns_ || 2 * std::ranges::count_if(host, is_served) < std::ssize(host) ||
        served.size() > kMostHostsServed * host.size() ||
        kNearlyAlways * median(gather(delays, host)) > delay_ns)
      return {};
    // Where most ranks wait nearly as long, delays are passing through all of them.
    const Line waits = mean_in(planes, {&wait, 1});
    if (std::ranges::min(waits) > delay_ns) return {};
    if (!shows_steps() && median(gather(waits, all_but(served, ranks_.size()))) >
                              kMostOfOthers * std::ranges::min(gather(waits, host)))
      return {};
    const double left_ns = unaccounted_ns(planes, host, true);
    // Beside load that moves, even the shortest of the later waits is in part for the link.
    const auto work_accounts_for_it = [&] {
      return unaccounted_ns(planes, host, false) < kNearlyAlways * delay_ns;
    };
    // Ranks on several hosts that wait alike may well be the neighbours of heavy ranks.
    const bool is_wide = served.size() > host.size();
    if (hidden_ == Hidden::kLeftOut
            ? left_ns < std::max(least_ns_, kAlike * delay_ns) &&
                  (is_wide || left_ns < -kAlike * delay_ns || work_accounts_for_it())
            : is_wide && left_ns < kUnhindered * delay_ns && work_accounts_for_it())
      return {};
    return {
        meeting, mapped(served, [&](size_t i) { return ranks_[i]; }), {spell, delay_ns}, left_ns};
  }

  // The suspects are the hosts all of whose ranks wait in plane after plane.
  std::vector<Link> links_in(size_t meeting) const {
    const Series& series = input_.series;
    const size_t wait = wait_of(meeting);
    if (!is_wait(input_.trace, wait) || meetings_[meeting + 1].work.empty() ||
        series.regions[wait].max_ns < kLeastSaving * series.recorded_ns ||
        growth_by_rank_ns(values_, wait) > 0)
      return {};
    const auto by_host = query::parallel_map(values_.planes(), [&](size_t plane) {
      return mapped(hosts_, [line = gather(values_.line(plane, wait), ranks_)](const auto& of) {
        return std::ranges::min(gather(line, of));
      });
    });
    const double sound_ns =
        quantile(mapped(by_host, [](const Line& of) { return std::ranges::min(of); }), kQuickSteps);
    const auto plateaus = query::parallel_map(hosts_.size(), [&](size_t host) {
      return largest_plateau(
          despiked(mapped(by_host, [&](const Line& of) { return of[host] - sound_ns; }), 1));
    });
    std::vector<size_t> suspects = filtered(indexes(hosts_.size()), [&](size_t of) {
      return plateaus[of].planes.count >= kLeastPlanes &&
             2 * plateaus[of].area() > least_ns_ * values_.planes();
    });
    std::ranges::stable_sort(suspects, std::greater{},
                             [&](size_t of) { return plateaus[of].area(); });
    return filtered(query::parallel_map(std::min(suspects.size(), kMostSuspects),
                                        [&](size_t i) {
                                          return link_of(meeting, hosts_[suspects[i]],
                                                         plateaus[suspects[i]].planes);
                                        }),
                    [](const Link& of) { return !of.ranks.empty(); });
  }

  const Input& input_;
  const Sample& values_;
  Hidden hidden_;
  std::vector<Meeting> meetings_;
  std::vector<uint32_t> ranks_;
  double least_ns_;
  std::vector<std::vector<uint32_t>> hosts_;  // As places in `ranks_`.
};

double usual_ns(std::span<const float> waits) { return median(thinned(waits, kFewRanks)); }

// A model can let a rank leave each barrier late and come to the next as late, and no recorded time
// would differ. A real transfer makes it wait longer than its peers, or makes the busiest rank
// wait.
SlowTransfers visible_part(const Input& input, const SlowTransfers& slow) {
  const Moment& moment = input.series.moments[input.sample.moment_of(slow.plane)];
  const double held_ns = (moment.recorded_ns - moment.work.max_ns) / moment.steps.count;
  const std::span<const float> line = input.sample.line(slow.plane, slow.column);
  const double peers_ns = usual_ns(line);
  SlowTransfers kept = {slow.plane, slow.column};
  for (size_t i = 0; i < slow.ranks.size(); ++i) {
    if (2 * std::max(line[slow.ranks[i]] - peers_ns, held_ns) < slow.ns[i]) continue;
    kept.ranks.push_back(slow.ranks[i]);
    kept.ns.push_back(slow.ns[i]);
  }
  return kept;
}

// Wrong partners or a wrong order of the regions make transfers too. But then the slowest rank of
// each work region accounts both for them and, with the sound transfers, for the whole step.
double proven_part_ns(const Input& input, const SlowTransfers& slow) {
  const size_t place = input.sample.moment_of(slow.plane);
  const Moment& moment = input.series.moments[place];
  const double work_ns = sum_of(work_columns(input.trace),
                                [&](size_t of) { return input.series.load_of(place, of).max_ns; });
  const double ns = largest(slow.ns);
  const double lead_ns = (work_ns - moment.work.mean_ns) / moment.steps.count;
  // Even a wait's quickest rank may wait for the slow transfer, so only a short wait counts as
  // sound.
  const auto waits = filtered(indexes(input.sample.columns()), [&](size_t of) {
    return is_wait(input.trace, of) && input.series.load_of(place, of).max_ns > 0;
  });
  const auto shortest_ns =
      mapped(waits, [&](size_t of) { return std::ranges::min(input.sample.line(slow.plane, of)); });
  const double sound_ns =
      sum_of(shortest_ns, [&](double of) { return std::min(of, kUnhindered * ns); });
  return std::clamp(
      std::max((moment.recorded_ns - work_ns) / moment.steps.count - sound_ns, ns - lead_ns), 0.0,
      ns);
}

// Whether the transfer is just as long as the heaviest rank's lead in the work before it. Hosts
// that are whole rows of a grid then only wait for that rank.
bool matches_a_lead(const Input& input, const SlowTransfers& slow) {
  std::vector<size_t> before;
  for (size_t column = slow.column; column > 0 && !is_wait(input.trace, column - 1); --column)
    before.push_back(column - 1);
  std::vector<float> ns(input.sample.ranks());
  input.sample.add_up(slow.plane, before, ns);
  return std::abs(largest(ns) - usual_ns(ns) - largest(slow.ns)) < kAlike * largest(slow.ns);
}

// Work that no wait follows is counted before the last wait.
std::vector<std::vector<Meeting>> by_group(const std::vector<Meeting>& meetings) {
  std::vector<std::vector<Meeting>> all;
  for (const Meeting& meeting : meetings) {
    if (meeting.waits.empty()) {
      if (!all.empty()) append(all.back().back().work, meeting.work);
      continue;
    }
    if (all.empty() || all.back()[0].among != meeting.among) all.emplace_back();
    all.back().push_back(meeting);
  }
  return all;
}

}  // namespace

SlowLinks find_slow_links(const Input& input, const std::vector<Meeting>& meetings, Hidden hidden) {
  SlowLinks found = {{}, input.sample};
  for (std::vector<Meeting>& own : by_group(meetings)) {
    const Group group(input, std::move(own), found.as_work, hidden);
    for (size_t count = 0; count < kMostLinks; ++count) {
      const std::optional<Link> link = group.slowest_link();
      if (!link) break;
      append(found.transfers, group.move_to_work(*link, found.as_work));
    }
  }
  return found;
}

std::vector<SlowTransfers> borne_out(const Input& input, std::vector<SlowTransfers> all,
                                     bool is_exact) {
  const Sample& sample = input.sample;
  std::vector<double> longest_ns(sample.columns());
  std::vector<double> sums_ns(sample.columns());
  std::vector<double> shown_ns(sample.columns());
  std::vector<double> proven_ns(sample.columns());
  for (SlowTransfers& of : all) {
    of = visible_part(input, of);
    proven_ns[of.column] +=
        sample.weight(of.plane) *
        (is_exact && !on_whole_hosts(input.trace, of.ranks).empty() && !matches_a_lead(input, of)
             ? largest(of.ns)
             : proven_part_ns(input, of));
    const std::span<const float> line = sample.line(of.plane, of.column);
    shown_ns[of.column] +=
        sample.weight(of.plane) * (sum(gather(line, of.ranks)) - of.ranks.size() * usual_ns(line));
    longest_ns[of.column] += sample.weight(of.plane) * largest(of.ns);
    sums_ns[of.column] += sample.weight(of.plane) * sum(of.ns);
  }
  // Many ranks that seem slow in a lesser wait only wait there for the slowest transfers.
  std::erase_if(all, [&, most_ns = std::ranges::max(longest_ns)](const SlowTransfers& of) {
    const double ns = longest_ns[of.column];
    // A barrier that the model lacks makes small transfers, in waits that are no longer than
    // others.
    const bool is_faint =
        2 * shown_ns[of.column] < sums_ns[of.column] && ns < kLargeLoss * input.series.recorded_ns;
    // Unless the busiest rank waits too, its work alone accounts for the run's length.
    const bool is_needless =
        input.series.recorded_ns - input.series.work.max_ns < kUnhindered * ns &&
        on_whole_hosts(input.trace, of.ranks).size() < of.ranks.size();
    return of.ranks.empty() || is_faint || is_needless || proven_ns[of.column] < kUnhindered * ns ||
           sums_ns[of.column] >
               std::max((ns < most_ns ? kMostOfLesserWait : kMostOfSlowestWait) * sample.ranks(),
                        2.0) *
                   ns;
  });
  return all;
}

}  // namespace laggard::analysis
