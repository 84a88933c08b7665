#include "analysis/costs/reasons.h"

#include <boost/container/small_vector.hpp>

#include <functional>
#include <map>
#include <set>

#include "analysis/causes/causes.h"
#include "analysis/causes/culprits.h"
#include "analysis/costs/cost_model.h"
#include "analysis/costs/outliers.h"
#include "analysis/patterns/structure.h"
#include "analysis/waits/links.h"
#include "analysis/waits/waits.h"
#include "query/parallel.h"

namespace laggard::analysis {
namespace {

// The counts explain an excess if they leave at most this share of it, and do not if they give at
// most this share. In between it is both, or the cost is not linear, and nothing is said.
constexpr double kLittle = 0.3;
// Sound ranks' numbers differ by less than so many of their deviations.
constexpr double kFarDeviations = 5;

// One group's costs, and its findings.
class Judge {
 public:
  Judge(const CountSample& counts, const Peers& peers, std::vector<Cost> costs,
        std::span<const SlowTransfers> transfers, std::vector<Finding>& findings)
      : counts_(counts),
        trace_(counts.input.trace),
        peers_(peers),
        transfers_(transfers),
        findings_(findings),
        costs_(std::move(costs)),
        unnamed_(filtered(peers.ranks, [&](uint32_t of) { return !is_named(of); })) {}

  void explain_findings() {
    for (Finding& finding : findings_) {
      if (!finding.reason) finding.reason = reason_of(finding);
      if (!finding.counted) finding.counted = counted_share(finding);
      finding.is_uncounted = !finding.counted && (finding.is_uncounted || is_uncounted(finding));
      if (finding.kind == Kind::kSlowHost && finding.reason && !finding.reason->is_slower)
        finding.kind = Kind::kOverloaded;
    }
  }

  // Times alone join ranks that have more work with ranks that are as much slower, and show neither
  // behind a larger cause. So the ranks that have no reason yet are searched by their counts.
  void add_outliers() {
    const std::vector<size_t> work = work_columns(trace_);
    const Cost cost = cost_of(costs_, work);
    for (const size_t count : indexes(counts_.counts())) {
      const auto columns = filtered(work, [&](size_t of) { return costs_[of].unit_ns[count] > 0; });
      if (count != bytes_ && columns.empty()) continue;
      add_each(
          Unit::kRank,
          [&](size_t plane, const auto& ranks) {
            return counts_.units(count, {&plane, 1}, ranks);
          },
          [&](const Sides& sides) {
            if (!may_matter(sides, count, cost)) return std::optional<Reason>();
            return count == bytes_ ? reason_of_wait(sides) : reason_of_work(sides, columns);
          });
    }
    for (const Unit unit : {Unit::kHost, Unit::kRank}) {
      add_each(unit, slowness(cost), [&](const Sides& sides) {
        const std::optional<Reason> sure = reason_of_slowness(sides, work);
        return sure || unit != Unit::kHost ? sure : reason_of_balanced_host(sides, work);
      });
    }
  }

  // Many hosts that were given less hide what a unit costs. Only they are judged by a supposed
  // cost.
  void add_balanced_hosts() {
    const std::vector<size_t> work = work_columns(trace_);
    const std::vector<double> fitted_ns = cost_of(costs_, work).unit_ns;
    allow_for_balanced_hosts(counts_, peers_, costs_);
    if (const Cost cost = cost_of(costs_, work); cost.unit_ns != fitted_ns)
      add_each(Unit::kHost, slowness(cost),
               [&](const Sides& sides) { return reason_of_balanced_host(sides, work); });
  }

  void add_hidden_links() {
    if (transfers_.empty()) return;
    add_each(
        Unit::kHost,
        [&](size_t plane, const auto& ranks) {
          return transfers_ns(plane, ranks, least_delay_ns_);
        },
        [&](const Sides& sides) {
          return shares_a_named_link(sides) ? std::nullopt : reason_of_wait(sides);
        });
  }

 private:
  // Who is compared with whom, and when.
  struct Sides {
    std::span<const size_t> planes;
    std::vector<uint32_t> ranks;
    std::vector<uint32_t> others;
  };

  // Some extra time, and how much of it each count explains.
  struct Lead {
    double ns = 0;
    std::vector<double> parts_ns;
  };

  // Each rank's work in a plane, over what it should take.
  std::function<std::vector<double>(size_t, std::span<const uint32_t>)> slowness(
      const Cost& cost) const {
    return
        [this, cost, work = work_columns(trace_)](size_t plane, std::span<const uint32_t> ranks) {
          std::vector<double> line = expected_ns(counts_, cost, {&plane, 1}, ranks);
          std::ranges::transform(counts_.ns(work, {&plane, 1}, ranks), line, line.begin(),
                                 [](double ns, double due_ns) { return ns / (due_ns + 1); });
          return line;
        };
  }

  bool is_named(uint32_t rank, bool with_reason = false) const {
    return std::ranges::any_of(findings_, [&](const Finding& of) {
      // A slow group has all of its ranks, and so sets none apart from its peers. And ranks that
      // run on were not slow while the others were there.
      return of.kind != Kind::kSlowGroup && of.kind != Kind::kRunsOn && of.names(rank) &&
             (of.reason || !with_reason);
    });
  }

  // Ranks that wait just as long as those of a link are counted with it, with no proof of their
  // own.
  bool shares_a_named_link(const Sides& sides) const {
    return std::ranges::any_of(transfers_, [&](const SlowTransfers& slow) {
      const auto has = [&](uint32_t rank) { return std::ranges::binary_search(slow.ranks, rank); };
      return has(sides.ranks[0]) && std::ranges::any_of(findings_, [&](const Finding& of) {
               return of.kind == Kind::kSlowCommunication && of.reason &&
                      !of.names(sides.ranks[0]) && std::ranges::any_of(of.ranks, has);
             });
    });
  }

  // Each rank's slow transfers, on top of `base_ns`.
  std::vector<double> transfers_ns(size_t plane, std::span<const uint32_t> ranks,
                                   double base_ns) const {
    std::vector<double> ns(trace_.ranks(), base_ns);
    for (const SlowTransfers& of : transfers_) {
      for (size_t i = 0; of.plane == plane && i < of.ranks.size(); ++i) ns[of.ranks[i]] += of.ns[i];
    }
    return pick(ns, ranks);
  }

  // Whether the ranks' further units can take a notable part of a step. The usual bytes take no
  // longer than the shortest waits of the others.
  bool may_matter(const Sides& sides, size_t count, const Cost& cost) const {
    const double usual = counts_.usual_units(count, sides.planes, sides.others);
    const auto shortest_ns = [&, waits = trace_.columns_of_kind(RegionKind::kWait)](size_t plane) {
      return sum_of(waits, [&](size_t of) {
        return std::ranges::min(counts_.ns({&of, 1}, {&plane, 1}, sides.others));
      });
    };
    const double unit_ns =
        count != bytes_
            ? cost.unit_ns[count]
            : median(mapped(thinned(sides.planes, kFewestPlanes), shortest_ns)) / (usual + 1);
    return unit_ns * (mean(counts_.units(count, sides.planes, sides.ranks)) - usual) >
           kLeastExcess * counts_.input.series.step_ns();
  }

  // Adds a finding for each outlier in a figure for which there is a reason.
  void add_each(Unit unit, const auto& figures, const auto& reason_for) {
    if (unit == Unit::kHost && trace_.hosts().of_rank.empty()) return;
    const std::vector<uint32_t> all = counts_.staying(counts_.planes(), peers_.ranks);
    // Places in `all`.
    std::vector<boost::container::small_vector<uint32_t, 2>> units(
        unit == Unit::kHost ? trace_.hosts().names.size() : all.size());
    for (uint32_t i = 0; i < all.size(); ++i)
      units[unit == Unit::kHost ? trace_.hosts().of_rank[all[i]] : i].push_back(i);
    std::erase_if(units, [&](const auto& of) {
      return of.empty() ||
             std::ranges::any_of(of, [&](size_t i) { return is_named(all[i], true); });
    });
    auto lines = query::parallel_map(counts_.planes().size(), [&](size_t i) {
      return mapped(units, [line = figures(counts_.planes()[i], all)](const auto& places) {
        return static_cast<float>(sum_of(places, [&](size_t of) { return line[of]; }) /
                                  places.size());
      });
    });
    // Half of the ranks are no outliers, but a job may well have two kinds of host.
    const size_t most = (std::max<size_t>(units.size(), 1) - (unit == Unit::kHost ? 0 : 1)) / 2;
    for (const Outlier& outlier : find_outliers(std::move(lines), most)) {
      const auto planes =
          std::span(counts_.planes()).subspan(outlier.lines.first, outlier.lines.count);
      Finding found = {.shape = Shape::kSpell};
      found.touch(spanning(steps_of(planes[0]), steps_of(planes.back())));
      for (const size_t member : outlier.members)
        append(found.ranks, mapped(units[member], [&](size_t of) { return all[of]; }));
      std::ranges::sort(found.ranks);
      const Sides sides = {planes, found.ranks,
                           filtered(others(planes), [&](uint32_t of) { return !found.names(of); })};
      if (!sides.others.empty()) found.reason = reason_for(sides);
      if (!found.reason || !found.reason->count) continue;
      Reason& reason = *found.reason;
      if (reason.count == bytes_) {
        found.kind = Kind::kSlowCommunication;
      } else if (reason.is_slower && unit == Unit::kHost) {
        found.kind = Kind::kSlowHost;
      }
      const bool has_less = found.kind == Kind::kSlowHost && reason.times * kEvenRatio < 1;
      reason.scope = std::ranges::all_of(found.ranks, [&](uint32_t of) { return is_named(of); })
                         ? Reason::Scope::kPart
                     : has_less ? Reason::Scope::kMadeUpFor
                                : Reason::Scope::kHidden;
      findings_.push_back(std::move(found));
    }
  }

  std::vector<size_t> planes_of(const Finding& finding) const {
    return filtered(counts_.planes(), [&](size_t plane) {
      const auto has_it = [&](StepRange of) { return of.overlaps(steps_of(plane)); };
      return finding.claim ? std::ranges::any_of(finding.claim->steps, has_it)
                           : has_it(finding.steps);
    });
  }

  std::optional<Reason> reason_of(const Finding& finding) const {
    const std::vector<size_t> planes = planes_of(finding);
    if (planes.empty()) return std::nullopt;
    if (finding.kind == Kind::kStalls && !finding.claim)
      return reason_of_lead(lead_of_stalls(finding, planes), finding);
    if (finding.ranks.empty())
      return is_of_load(finding) ? reason_of_lead(lead_of_load(finding, planes), finding)
                                 : std::nullopt;
    const Sides sides = {planes, counts_.staying(planes, finding.ranks), others(planes)};
    if (!finding.claim || finding.is_interference() || sides.ranks.empty() ||
        sides.others.empty() || !std::ranges::includes(peers_.ranks, finding.ranks))
      return std::nullopt;
    if (finding.column && is_wait(trace_, *finding.column)) return reason_of_wait(sides);
    return reason_of_work(sides, columns_in(trace_, finding.column));
  }

  StepRange steps_of(size_t plane) const {
    return counts_.input.series.moments[counts_.input.sample.moment_of(plane)].steps;
  }

  std::vector<uint32_t> others(std::span<const size_t> planes) const {
    return thinned<uint32_t>(counts_.staying(planes, unnamed_), kFewRanks);
  }

  // The count that has most of the others' time, or with `of_excess` most of what the ranks have
  // more.
  std::optional<size_t> main_count(const Cost& cost, const Sides& sides,
                                   bool of_excess = false) const {
    const auto parts_ns = mapped(indexes(counts_.counts()), [&](size_t count) {
      const double usual = median(counts_.units(count, sides.planes, sides.others));
      return cost.unit_ns[count] *
             (of_excess ? mean(counts_.units(count, sides.planes, sides.ranks)) - usual : usual);
    });
    const auto most = std::ranges::max_element(parts_ns);
    return *most > 0 ? std::optional<size_t>(most - parts_ns.begin()) : std::nullopt;
  }

  // The ranks that have plainly more than the others: bytes, or else units of some other count.
  std::vector<uint32_t> with_more(const Sides& sides, bool of_bytes) const {
    std::set<uint32_t> ranks;
    for (const size_t count : indexes(counts_.counts())) {
      if ((count == bytes_) != of_bytes) continue;
      const std::vector<double> theirs = counts_.units(count, sides.planes, sides.others);
      const double most =
          std::max(kEvenRatio * median(theirs), median(theirs) + kFarDeviations * spread(theirs));
      for (size_t i = 0; const double units : counts_.units(count, sides.planes, sides.ranks)) {
        if (const uint32_t rank = sides.ranks[i++]; units > most) ranks.insert(rank);
      }
    }
    return {ranks.begin(), ranks.end()};
  }

  // Its times are those of the columns in which that count has most of the time.
  Reason measure(const Sides& sides, std::span<const size_t> all, std::optional<size_t> count,
                 bool is_slower) const {
    if (!count) return {is_slower};
    const double units = mean(counts_.units(*count, sides.planes, sides.ranks));
    const double error = mean(counts_.errors(*count, sides.planes, sides.ranks));
    const double usual = counts_.usual_units(*count, sides.planes, sides.others);
    // A slow link needs only a bound on its bytes, since a heavy halo has several times as many.
    const bool is_link = count == bytes_ && is_slower && units + error < 2 * usual;
    // Others that may have none at all give no ratio, and no cost of their own.
    const bool others_have_some =
        usual > (is_slower || count == bytes_
                     ? 0
                     : median(counts_.errors(*count, sides.planes, sides.others)));
    if ((error >= kMostErrorOfUnits * units && !is_link) ||
        (!others_have_some && (is_slower || count == bytes_)))
      return {is_slower};
    if (count == bytes_) return {is_slower, count, units / usual, error / usual};
    const auto columns = filtered(
        all, [&](size_t of) { return main_count(costs_[of], sides, !others_have_some) == count; });
    // Regions that may be this count's as well could make a unit cost far more.
    const double unsure_ns = sum_of(all, [&](size_t of) {
      return main_count(costs_[of], sides, !others_have_some) ? 0 : costs_[of].unsure_ns[*count];
    });
    if (columns.empty() || unsure_ns > middle(counts_.ns(columns, sides.planes, sides.others)))
      return {is_slower};
    const double ns = mean(counts_.ns(columns, sides.planes, sides.ranks));
    const double usual_ns = middle(counts_.ns(columns, sides.planes, sides.others));
    Reason reason = others_have_some ? Reason{is_slower,     count,      units / usual,
                                              error / usual, ns / units, usual_ns / usual}
                                     : Reason{.count = count, .unit_ns = ns / units};
    // A fixed part of the time makes few units seem dearer than many.
    if (is_slower ||
        std::abs(reason.unit_ns - reason.peers_unit_ns) <= kMostErrorOfUnits * reason.unit_ns)
      return reason;
    if (units <= usual || ns <= usual_ns) return {};
    reason.added_ns = (ns - usual_ns) / (units - usual);
    return reason;
  }

  std::optional<Reason> reason_of_work(const Sides& sides, std::span<const size_t> columns) const {
    const Cost cost = cost_of(costs_, columns);
    const double usual_ns = middle(counts_.ns(columns, sides.planes, sides.others));
    const double usually_expected_ns =
        middle(expected_ns(counts_, cost, sides.planes, sides.others));
    const std::vector<double> ns = counts_.ns(columns, sides.planes, sides.ranks);
    std::vector<double> explained = expected_ns(counts_, cost, sides.planes, sides.ranks);
    for (const size_t i : indexes(ns.size()))
      explained[i] =
          ns[i] > usual_ns ? (explained[i] - usually_expected_ns) / (ns[i] - usual_ns) : 0;
    if (quantile(explained, 1 - kNearlyWhole) >= 1 - kLittle)
      return measure(sides, columns, main_count(cost, sides, true), false);
    return std::ranges::max(explained) > kLittle ? std::nullopt
                                                 : reason_of_slowness(sides, columns);
  }

  // This blames the hardware, so it must hold for every rank, even with as many units as their
  // bounds allow. Fewer units count only as far as the trace shows what they cost.
  std::optional<Reason> reason_of_slowness(const Sides& sides,
                                           std::span<const size_t> columns) const {
    const Cost cost = cost_of(costs_, columns);
    const double usually_expected_ns =
        middle(expected_ns(counts_, cost, sides.planes, sides.others));
    if (sum(cost.unit_ns) + sum(cost.unsure_ns) == 0 || !with_more(sides, false).empty())
      return std::nullopt;
    std::vector<double> most_ns = expected_ns(counts_, cost, sides.planes, sides.ranks);
    for (const size_t count : indexes(counts_.counts())) {
      for (size_t i = 0; const double error : counts_.errors(count, sides.planes, sides.ranks))
        most_ns[i++] += cost.unit_ns[count] * error;
    }
    const double usual_ns = middle(counts_.ns(columns, sides.planes, sides.others));
    for (size_t i = 0; const double ns : counts_.ns(columns, sides.planes, sides.ranks)) {
      double due = most_ns[i++] / usually_expected_ns;
      // The time that may be fixed need not be less with fewer units.
      const double unsure = std::ranges::max(cost.unsure_ns) / usually_expected_ns;
      due += (unsure > 1 - kLittle ? 1 : unsure) * std::max(1 - due, 0.0);
      // Peers that hardly run the region give no speed to compare with.
      if (ns < (1 + kLeastExcess) * due * usual_ns || usual_ns < kLeastExcess * ns)
        return std::nullopt;
    }
    return measure(sides, columns, main_count(cost, sides), true);
  }

  // Equal counts on all other ranks cannot show what a unit costs. But a whole host that takes as
  // long with far fewer is slower, whatever part of the time is fixed, unless they cost nothing.
  std::optional<Reason> reason_of_balanced_host(const Sides& sides,
                                                std::span<const size_t> columns) const {
    const std::optional<size_t> count = main_count(cost_of(costs_, columns), sides);
    if (!count || sides.ranks.size() < kLeastStructure || !with_more(sides, false).empty())
      return std::nullopt;
    const double most = std::ranges::max(counts_.units(*count, sides.planes, sides.ranks)) +
                        std::ranges::max(counts_.errors(*count, sides.planes, sides.ranks));
    const double usual_ns = middle(counts_.ns(columns, sides.planes, sides.others));
    if (kEvenRatio * most > counts_.usual_units(*count, sides.planes, sides.others) ||
        std::ranges::min(counts_.ns(columns, sides.planes, sides.ranks)) <
            (1 - kLeastExcess) * usual_ns)
      return std::nullopt;
    Reason reason = measure(sides, columns, count, true);
    reason.is_supposed = true;
    return reason;
  }

  std::optional<Reason> reason_of_wait(const Sides& sides) const {
    if (bytes_ == counts_.counts()) return std::nullopt;
    if (with_more(sides, true).size() >= kNearlyAll * sides.ranks.size())
      return measure(sides, {}, bytes_, false);
    // A bad link is that of one whole host. Other ranks may only be waiting for it, so its delay
    // must also be large without a model of who waits for whom.
    const double delay_ns = median(mapped(thinned(sides.planes, kFewestPlanes), [&](size_t of) {
      return median(transfers_ns(of, sides.ranks, 0));
    }));
    // A host that waits just as long as one with a heavy halo is waiting for that one.
    const auto is_awaited = [&](const Finding& of) {
      return of.kind == Kind::kSlowCommunication && of.claim && of.reason &&
             !of.reason->is_slower && !of.names(sides.ranks[0]) &&
             std::abs(of.excess_ns - delay_ns) < (1 - kNotablyLess) * delay_ns;
    };
    if (std::ranges::any_of(findings_, is_awaited)) return std::nullopt;
    if (std::ranges::max(counts_.units(bytes_, sides.planes, sides.ranks)) -
                mean(counts_.errors(bytes_, sides.planes, sides.ranks)) <
            kEvenRatio * counts_.usual_units(bytes_, sides.planes, sides.others) &&
        structure_of(trace_, sides.ranks).hosts.size() == 1 && delay_ns > least_delay_ns_)
      return measure(sides, {}, bytes_, true);
    return std::nullopt;
  }

  // That of each step's slowest over the mean.
  Lead lead_of_load(const Finding& finding, std::span<const size_t> planes) const {
    const std::vector<size_t> columns = columns_in(trace_, finding.column);
    const Cost cost = cost_of(costs_, columns);
    std::vector<double> parts_ns(counts_.counts());
    double lead_ns = 0;
    for (const size_t plane : thinned(planes, kFewPlanes)) {
      const std::vector<uint32_t> ranks = counts_.staying({&plane, 1}, peers_.ranks);
      if (ranks.empty()) continue;
      const std::vector<double> ns = counts_.ns(columns, {&plane, 1}, ranks);
      const size_t slowest = std::ranges::max_element(ns) - ns.begin();
      lead_ns += ns[slowest] - mean(ns);
      for (const size_t count : indexes(parts_ns.size())) {
        const std::vector<double> units = counts_.units(count, {&plane, 1}, ranks);
        parts_ns[count] += cost.unit_ns[count] * (units[slowest] - mean(units));
      }
    }
    return {lead_ns, parts_ns};
  }

  // That of each rank over its own step before, wherever that is as large as a stall.
  Lead lead_of_stalls(const Finding& finding, std::span<const size_t> planes) const {
    const std::vector<size_t> columns = columns_in(trace_, finding.column);
    const Cost cost = cost_of(costs_, columns);
    const auto ranks = filtered(counts_.staying(planes, peers_.ranks), [&](uint32_t of) {
      return finding.ranks.empty() || finding.names(of);
    });
    Lead lead = {0, std::vector<double>(counts_.counts())};
    for (size_t i = 1; i < planes.size() && !ranks.empty(); ++i) {
      std::vector<double> rises_ns = counts_.ns(columns, planes.subspan(i, 1), ranks);
      std::ranges::transform(rises_ns, counts_.ns(columns, planes.subspan(i - 1, 1), ranks),
                             rises_ns.begin(), std::minus{});
      const auto most = std::ranges::max_element(rises_ns);
      if (2 * *most < finding.excess_ns) continue;
      lead.ns += *most;
      const uint32_t rank = ranks[most - rises_ns.begin()];
      for (const size_t count : indexes(counts_.counts()))
        lead.parts_ns[count] += cost.unit_ns[count] * (counts_.line(planes[i], count)[rank] -
                                                       counts_.line(planes[i - 1], count)[rank]);
    }
    return lead;
  }

  // Time that falls on no fixed ranks is more work if the counts explain it.
  // Empty unless a count explains a good part of a load that has no reason.
  std::optional<CountedShare> counted_share(const Finding& finding) const {
    const std::vector<size_t> planes = planes_of(finding);
    if (finding.reason || !is_of_load(finding) || !finding.ranks.empty() || planes.empty())
      return std::nullopt;
    const Lead lead = lead_of_load(finding, planes);
    const auto most = std::ranges::max_element(lead.parts_ns);
    if (*most <= kYardstickQuantile * lead.ns) return std::nullopt;
    return CountedShare{static_cast<size_t>(most - lead.parts_ns.begin()),
                        std::min(*most / lead.ns, 1.0)};
  }

  std::optional<Reason> reason_of_lead(const Lead& lead, const Finding& finding) const {
    if (sum(lead.parts_ns) <= (1 - kLittle) * lead.ns) return std::nullopt;
    const size_t count = std::ranges::max_element(lead.parts_ns) - lead.parts_ns.begin();
    const double ns = cost_of(costs_, columns_in(trace_, finding.column)).unit_ns[count];
    return Reason{false, count, 0, 0, ns, ns};
  }

  // Bytes are no measure of work.
  bool is_uncounted(const Finding& finding) const {
    if ((finding.kind != Kind::kFront && finding.kind != Kind::kMovingLoad) || finding.reason ||
        counts_.counts() == (bytes_ < counts_.counts() ? 1 : 0) || finding.path.empty() ||
        !std::ranges::includes(peers_.ranks, finding.path[0].ranks))
      return false;
    // This needs no costs, which a fit may have missed.
    return std::ranges::none_of(finding.path, [&](const Claim& stop) {
      const std::vector<size_t> planes = planes_of({.claim = stop});
      return planes.empty() ||
             2 * with_more({planes, stop.ranks, others_than(peers_, stop.ranks)}, false).size() >=
                 stop.ranks.size();
    });
  }

  const CountSample& counts_;
  const query::Trace& trace_;
  const Peers& peers_;
  std::span<const SlowTransfers> transfers_;
  std::vector<Finding>& findings_;
  size_t bytes_ = std::ranges::find(trace_.counts(), kBytesSent) - trace_.counts().begin();
  double least_delay_ns_ =
      kLargeLoss * counts_.input.series.step_ns();  // Of a link that is blamed.
  std::vector<Cost> costs_;
  std::vector<uint32_t> unnamed_;  // The peers that are in no finding.
};

}  // namespace

Reasons::Reasons(const Input& input) {
  if (input.trace.counts().empty()) return;
  const CountSample& counts = counts_.emplace(input);
  if (counts.planes().empty()) return;
  costs_ = mapped(input.groups, [&](const Peers& of) { return fit_costs(counts, of); });
  if (std::ranges::count(input.trace.counts(), kBytesSent) > 0) {
    const Waits waits = learn_waits(input);
    knows_partners_ = waits.are_reproduced;
    transfers_ =
        find_slow_links(input, waits.by_wait.value_or(waits.models[0]).meetings, Hidden::kIncluded)
            .transfers;
  }
}

void Reasons::add_to(std::vector<Finding>& findings) const {
  for (size_t group = 0; counts_ && group < costs_.size(); ++group) {
    Judge judge(*counts_, counts_->input.groups[group], costs_[group], transfers_, findings);
    judge.explain_findings();
    judge.add_outliers();
    judge.add_balanced_hosts();
    // Otherwise a host may only be waiting for a partner that the model lacks.
    if (knows_partners_) judge.add_hidden_links();
  }
}

}  // namespace laggard::analysis
