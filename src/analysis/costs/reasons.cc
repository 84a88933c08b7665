#include "analysis/costs/reasons.h"

#include <map>
#include <set>

#include "analysis/causes/causes.h"
#include "analysis/costs/cost_model.h"
#include "analysis/patterns/structure.h"

namespace laggard::analysis {
namespace {

// The counts explain an excess if they leave at most this share of it, and do not if they give at
// most this share. In between it is both, or the cost is not linear, and nothing is said.
constexpr double kLittle = 0.3;
// Numbers within this ratio are even: it is more than twice what decoding can change.
constexpr double kEvenRatio = 1.1;
// Sound hosts differ by less than this for each unit, and by less than so many of their deviations.
constexpr double kLeastSlowness = 1.15;
constexpr double kSlowDeviations = 5;

Finding unpriced(Kind kind, std::vector<uint32_t> ranks, StepRange steps, const Reason& reason) {
  return {.kind = kind,
          .ranks = std::move(ranks),
          .shape = Shape::kSpell,
          .steps = steps,
          .touched_steps = steps.count,
          .reason = reason};
}

// One group's costs, and its findings.
class Judge {
 public:
  Judge(const CountSample& counts, const Peers& peers, std::span<const Finding> findings)
      : counts_(counts),
        trace_(counts.input.trace),
        peers_(peers),
        costs_(fit_costs(counts, peers)) {
    unnamed_ = filtered(peers.ranks, [&](uint32_t rank) {
      return std::ranges::none_of(findings, [&](const Finding& of) { return of.names(rank); });
    });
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
    if (finding.ranks.empty())
      return finding.kind >= Kind::kGrowsToRegrid ? reason_of_load(finding, planes) : std::nullopt;
    const Sides sides = {planes, counts_.staying(planes, finding.ranks), others(planes)};
    if (!finding.claim || finding.is_interference() || sides.ranks.empty() ||
        sides.others.empty() || !std::ranges::includes(peers_.ranks, finding.ranks))
      return std::nullopt;
    if (finding.column && is_wait(trace_, *finding.column)) return reason_of_wait(sides);
    return reason_of_work(sides, columns_in(trace_, finding.column));
  }

  // Times alone join ranks that have more work with ranks that are as much slower. These are those
  // of the two parts for which the counts show a reason.
  std::vector<Finding> parts_of(const Finding& whole) const {
    const std::vector<size_t> planes = planes_of(whole);
    if (planes.empty() || others(planes).empty()) return {};
    const std::vector<uint32_t> more =
        with_more({planes, whole.ranks, others(planes)}, whole.kind == Kind::kSlowCommunication);
    if (more.empty() || more == whole.ranks) return {};
    std::vector<Finding> parts;
    for (const bool has_more : {true, false}) {
      Finding part = whole;
      std::erase_if(part.ranks,
                    [&](uint32_t of) { return std::ranges::binary_search(more, of) != has_more; });
      Reason reason = reason_of(part).value_or(Reason{});
      if (!reason.count) continue;
      reason.scope = Reason::Scope::kPart;
      parts.push_back(
          unpriced(whole.kind == Kind::kSlowHost && has_more ? Kind::kOverloaded : whole.kind,
                   part.ranks, whole.steps, reason));
      parts.back().column = whole.column;
      parts.back().other_columns = whole.other_columns;
    }
    return parts;
  }

  std::vector<Finding> find_hidden_hosts() const {
    const std::vector<size_t> columns = work_columns(trace_);
    const Cost cost = cost_of(costs_, columns);
    if (trace_.hosts().of_rank.empty() || sum(cost.unit_ns) == 0) return {};
    std::map<uint32_t, std::vector<uint32_t>> by_host;
    for (const uint32_t rank : counts_.staying(counts_.planes(), unnamed_))
      by_host[trace_.hosts().of_rank[rank]].push_back(rank);
    const auto hosts = mapped(by_host, [](const auto& of) { return of.second; });
    // By plane and host: whether it takes far longer than the model expects of its counts.
    const auto is_slow = mapped(counts_.planes(), [&](size_t plane) {
      const auto slowness = mapped(hosts, [&](const auto& ranks) {
        return mean(counts_.ns(columns, {&plane, 1}, ranks)) /
               (mean(expected_ns(counts_, cost, {&plane, 1}, ranks)) + 1);
      });
      const double least = std::max(kLeastSlowness * median(slowness),
                                    median(slowness) + kSlowDeviations * spread(slowness));
      return mapped(slowness, [&](double of) { return of > least ? 1 : 0; });
    });
    std::vector<Finding> found;
    for (const size_t host : indexes(hosts.size())) {
      const auto places =
          filtered(indexes(is_slow.size()), [&](size_t of) { return is_slow[of][host] != 0; });
      if (places.size() < std::max(2 * kLargeLoss * is_slow.size(), 2.0) ||
          places.size() < kNearlyAll * (places.back() + 1 - places[0]))
        continue;
      const auto planes = mapped(places, [&](size_t of) { return counts_.planes()[of]; });
      const auto elsewhere = [&](uint32_t rank) {
        return !std::ranges::binary_search(hosts[host], rank);
      };
      const Sides sides = {planes, hosts[host], filtered(others(planes), elsewhere)};
      if (sides.others.empty()) continue;
      Reason reason = measure(sides, columns, main_count(cost, sides), true);
      if (!reason.count || reason.times * kEvenRatio > 1) continue;
      reason.scope = Reason::Scope::kMadeUpFor;
      found.push_back(unpriced(Kind::kSlowHost, hosts[host],
                               spanning(steps_of(planes[0]), steps_of(planes.back())), reason));
    }
    return found;
  }

 private:
  // Who is compared with whom, and when.
  struct Sides {
    std::span<const size_t> planes;
    std::vector<uint32_t> ranks;
    std::vector<uint32_t> others;
  };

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
      if ((trace_.counts()[count] == kBytesSent) != of_bytes) continue;
      const std::vector<double> theirs = counts_.units(count, sides.planes, sides.others);
      const double most =
          std::max(kEvenRatio * median(theirs), median(theirs) + kSlowDeviations * spread(theirs));
      for (size_t i = 0; const double units : counts_.units(count, sides.planes, sides.ranks)) {
        if (const uint32_t rank = sides.ranks[i++]; units > most) ranks.insert(rank);
      }
    }
    return {ranks.begin(), ranks.end()};
  }

  // Those that are too even to show their cost, and of which the ranks have no more.
  std::vector<size_t> even_counts(const Sides& sides) const {
    return filtered(indexes(counts_.counts()), [&](size_t count) {
      const double most = kEvenRatio * median(counts_.units(count, sides.planes, sides.others));
      return trace_.counts()[count] != kBytesSent &&
             std::ranges::all_of(sides.planes, [&](size_t plane) {
               return largest(gather(counts_.line(plane, count), peers_.ranks)) < most;
             });
    });
  }

  // Its times are those of the columns that no other count explains better.
  Reason measure(const Sides& sides, std::span<const size_t> all, std::optional<size_t> count,
                 bool is_slower) const {
    if (!count) return {is_slower};
    auto columns = filtered(all, [&](size_t of) { return main_count(costs_[of], sides) == count; });
    if (std::ranges::all_of(even_counts(sides), [&](size_t of) { return of == count; }))
      columns = filtered(
          all, [&](size_t of) { return main_count(costs_[of], sides).value_or(*count) == count; });
    const double units = mean(counts_.units(*count, sides.planes, sides.ranks));
    const double usual = middle(counts_.units(*count, sides.planes, sides.others));
    if (units == 0 || usual == 0 || columns.empty()) return {is_slower};
    return {is_slower, count, units / usual,
            mean(counts_.ns(columns, sides.planes, sides.ranks)) / units,
            middle(counts_.ns(columns, sides.planes, sides.others)) / usual};
  }

  std::optional<Reason> reason_of_work(const Sides& sides, std::span<const size_t> columns) const {
    const Cost cost = cost_of(costs_, columns);
    const double usual_ns = middle(counts_.ns(columns, sides.planes, sides.others));
    const double usually_expected_ns =
        middle(expected_ns(counts_, cost, sides.planes, sides.others));
    const std::vector<double> ns = counts_.ns(columns, sides.planes, sides.ranks);
    std::vector<double> explained = expected_ns(counts_, cost, sides.planes, sides.ranks);
    for (const size_t i : indexes(ns.size()))
      explained[i] = (explained[i] - usually_expected_ns) / std::max(ns[i] - usual_ns, 1.0);
    if (quantile(explained, 1 - kNearlyWhole) >= 1 - kLittle)
      return measure(sides, columns, main_count(cost, sides, true), false);
    // This blames the hardware, so it must hold for every rank.
    if (!with_more(sides, false).empty() || std::ranges::max(explained) > kLittle ||
        std::ranges::min(ns) < (1 + kLeastExcess) * usual_ns)
      return std::nullopt;
    if (const std::optional<size_t> count = main_count(cost, sides))
      return measure(sides, columns, count, true);
    const std::vector<size_t> even = even_counts(sides);
    if (even.empty()) return std::nullopt;
    // Which of several counts the time depends on is then a guess.
    const bool is_sole = counts_.counts() - std::ranges::count(trace_.counts(), kBytesSent) == 1;
    return measure(sides, columns, is_sole ? std::optional(even[0]) : std::nullopt, true);
  }

  std::optional<Reason> reason_of_wait(const Sides& sides) const {
    const size_t count = std::ranges::find(trace_.counts(), kBytesSent) - trace_.counts().begin();
    if (count == counts_.counts()) return std::nullopt;
    const std::vector<double> bytes = counts_.units(count, sides.planes, sides.ranks);
    const double usual = middle(counts_.units(count, sides.planes, sides.others));
    if (usual == 0) return std::nullopt;
    const double times = mean(bytes) / usual;
    if (with_more(sides, true).size() >= kNearlyAll * sides.ranks.size())
      return Reason{false, count, times};
    // A bad link is that of one whole host. Other ranks may only be waiting for it.
    if (std::ranges::max(bytes) < kEvenRatio * usual &&
        structure_of(trace_, sides.ranks).hosts.size() == 1)
      return Reason{true, count, times};
    return std::nullopt;
  }

  // Load on no fixed ranks is more work if the counts explain the lead of each step's slowest.
  std::optional<Reason> reason_of_load(const Finding& finding,
                                       std::span<const size_t> planes) const {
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
    if (sum(parts_ns) <= (1 - kLittle) * lead_ns) return std::nullopt;
    const size_t count = std::ranges::max_element(parts_ns) - parts_ns.begin();
    return Reason{false, count, 0, cost.unit_ns[count], cost.unit_ns[count]};
  }

  const CountSample& counts_;
  const query::Trace& trace_;
  const Peers& peers_;
  std::vector<Cost> costs_;
  std::vector<uint32_t> unnamed_;  // The peers that are in no finding.
};

}  // namespace

void add_reasons(const Input& input, std::vector<Finding>& findings) {
  // Every MPI run counts its bytes, which are not worth decoding unless a wait is slow.
  const auto is_of_work = [](const std::string& name) { return name != kBytesSent; };
  if (input.trace.counts().empty() ||
      (std::ranges::none_of(input.trace.counts(), is_of_work) &&
       std::ranges::count(findings, Kind::kSlowCommunication, &Finding::kind) == 0))
    return;
  const CountSample counts(input);
  if (counts.planes().empty()) return;
  for (const Peers& peers : input.groups) {
    const Judge judge(counts, peers, findings);
    std::vector<Finding> added = judge.find_hidden_hosts();
    for (Finding& finding : findings) {
      if (!finding.reason) finding.reason = judge.reason_of(finding);
      if (!finding.reason) append(added, judge.parts_of(finding));
      if (finding.kind == Kind::kSlowHost && finding.reason && !finding.reason->is_slower)
        finding.kind = Kind::kOverloaded;
    }
    append(findings, added);
  }
}

}  // namespace laggard::analysis
