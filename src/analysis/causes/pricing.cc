// Prices each cause by taking it away, in the order that saves most at each turn.
#include <algorithm>
#include <map>
#include <numeric>

#include "analysis/causes/causes.h"
#include "analysis/causes/regrids.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Two causes of one size hide each other, so that neither saves anything first. This share of what
// each would save alone breaks the tie.
constexpr double kTieBreak = 0.01;
// Ranks that lost their cores are named even if that cost nothing, from this share of the run on.
constexpr double kNotableInterference = 0.03;
// Peers are no yardstick if they are nearly idle, while this share of them does this many times
// their work. That work cannot vanish; it can only be dealt out.
constexpr double kLargeSet = 0.25;
constexpr double kIdlePeers = 2.5;

// So many causes can be believed to hide each other. Any other must save this share of its excess.
constexpr ptrdiff_t kMostHidden = 5;
constexpr double kClear = 0.4;

std::map<uint32_t, double> weights_of(const Cause& cause) {
  std::map<uint32_t, double> weights;
  for (const Removal& removal : cause.removals) {
    for (size_t i = 0; i < removal.planes.size(); ++i)
      weights.emplace(removal.planes[i], removal.weights[i]);
  }
  return weights;
}

// The time of the steps that a cause touched.
double paced_ns(const Replay& replay, const Cause& cause) {
  const std::map<uint32_t, double> weights = weights_of(cause);
  const std::vector<double> times = replay.by_plane([&](size_t plane) {
    const auto found = weights.find(plane);
    return found == weights.end() ? 0 : found->second * replay.paced_ns(plane);
  });
  return std::accumulate(times.begin(), times.end(), 0.0);
}

// The cause must be in the replay, and is left there.
double saving_ns(Replay& replay, const Cause& cause) {
  const double before_ns = paced_ns(replay, cause);
  replay.take_again(cause);
  const double after_ns = paced_ns(replay, cause);
  replay.put_back(cause);
  return std::max(before_ns - after_ns, 0.0) + cause.finding.lost_ns;
}

// Each peer's share of what was taken away.
double dealt_ns(const Cause& cause) {
  double ns = 0;
  for (const Removal& removal : cause.removals) {
    const size_t each = removal.ns.size() / removal.planes.size();
    for (size_t i = 0; i < removal.planes.size(); ++i) {
      const auto own = std::span(removal.ns).subspan(i * each, each);
      ns += removal.weights[i] * std::accumulate(own.begin(), own.end(), 0.0);
    }
  }
  return ns / cause.peers;
}

bool is_worth_telling(const Replay& replay, const Finding& finding, double alone_ns) {
  // The scheduler's counts are facts, and mean that the timings are not the program's own.
  if (finding.is_interference() &&
      finding.excess_ns * finding.touched_steps >= kNotableInterference * replay.series.recorded_ns)
    return true;
  return alone_ns >= kLeastSaving * replay.series.recorded_ns;
}

bool can_only_be_dealt(const Replay& replay, const Cause& cause) {
  const Finding& finding = cause.finding;
  const size_t count = finding.ranks.size();
  return cause.peers > 0 && count >= kLargeSet * cause.peers &&
         finding.shape != When::Shape::kPeriodic &&
         2 * finding.touched_steps > replay.series.saved_steps &&
         finding.work_ns + finding.excess_ns > kIdlePeers * finding.work_ns;
}

Finding priced(const Cause& cause, double saved_ns, double alone_ns, bool dealing) {
  Finding finding = cause.finding;
  finding.lost_ns = saved_ns;
  finding.masked = alone_ns > 2 * saved_ns;
  if (cause.peers == 0) return finding;
  finding.shared_ns = std::max(saved_ns - dealt_ns(cause), 0.0);
  if (dealing) finding.lost_ns = *finding.shared_ns;
  return finding;
}

// Dealing work out evenly mends every lasting difference at once. Of the lighter ranks, only those
// with more than an even share are to blame.
void deal_too(const Finding& lighter, size_t peers, Finding& dealt) {
  dealt.shared_ns = dealt.lost_ns += lighter.lost_ns;
  std::vector<uint32_t> ranks;
  std::ranges::set_union(dealt.ranks, lighter.ranks, std::back_inserter(ranks));
  const double all_ns =
      dealt.excess_ns * dealt.ranks.size() + lighter.excess_ns * lighter.ranks.size();
  if (lighter.excess_ns < all_ns / peers) return;
  dealt.excess_ns = all_ns / ranks.size();
  dealt.ranks = std::move(ranks);
}

// Where imbalance grows between regrids, the ranks that suffer until the next one are no cause.
void drop_teeth(Replay& replay, std::vector<Cause>& causes) {
  const std::optional<When> growth = find_growth(replay.series);
  std::erase_if(causes, [&](const Cause& of) {
    const bool tooth = growth && of.finding.steps.count <= growth->period + 1 &&
                       (of.finding.kind == Kind::kDrift || of.finding.kind == Kind::kOverloaded);
    if (tooth) replay.put_back(of);
    return tooth;
  });
}

// A few causes may hide each other. Where many do, they are slices of a load that is uneven all
// over, and is better told as that. Only those that matter in spite of the rest are causes then.
void drop_slices(Replay& replay, std::vector<Cause>& causes) {
  if (std::ranges::count_if(
          causes, [](const Cause& of) { return !of.finding.is_interference(); }) <= kMostHidden)
    return;
  for (const Cause& cause : causes) replay.put_back(cause);
  std::vector<Cause> kept;
  for (bool more = true; more;) {
    const auto clear = std::ranges::find_if(causes, [&](const Cause& of) {
      return of.finding.is_interference() ||
             saving_ns(replay, of) >=
                 std::max(kClear * of.excess_ns, kLeastExcess * replay.series.recorded_ns);
    });
    more = clear != causes.end();
    if (!more) break;
    replay.take_again(*clear);
    kept.push_back(std::move(*clear));
    causes.erase(clear);
  }
  causes = std::move(kept);
}

}  // namespace

std::vector<Finding> price(Replay& replay, std::vector<Cause> causes) {
  drop_teeth(replay, causes);
  drop_slices(replay, causes);
  std::vector<std::pair<const Cause*, double>> waiting;  // With what each would save alone.
  for (const Cause& cause : causes) {
    replay.put_back(cause);
    const double alone_ns = saving_ns(replay, cause);
    if (!is_worth_telling(replay, cause.finding, alone_ns)) continue;
    replay.take_again(cause);
    waiting.emplace_back(&cause, alone_ns);
  }
  for (const auto& [cause, alone_ns] : waiting) replay.put_back(*cause);

  std::vector<Finding> findings;
  // Once work has been dealt out, the idle ranks are no yardstick for the later causes either.
  std::optional<size_t> dealt;
  while (!waiting.empty()) {
    std::vector<double> savings;
    size_t best = 0;
    const auto worth = [&](size_t i) { return savings[i] + kTieBreak * waiting[i].second; };
    for (size_t i = 0; i < waiting.size(); ++i) {
      savings.push_back(saving_ns(replay, *waiting[i].first));
      if (worth(i) > worth(best)) best = i;
    }
    replay.take_again(*waiting[best].first);

    const Cause& cause = *waiting[best].first;
    const Finding finding = priced(cause, savings[best], waiting[best].second,
                                   dealt.has_value() || can_only_be_dealt(replay, cause));
    if (dealt && cause.peers > 0 && finding.shape == When::Shape::kAlways &&
        findings[*dealt].kind != Kind::kSlowGroup) {
      deal_too(finding, cause.peers, findings[*dealt]);
    } else {
      findings.push_back(finding);
    }
    if (!dealt && can_only_be_dealt(replay, cause)) dealt = findings.size() - 1;
    waiting.erase(waiting.begin() + best);
  }
  return findings;
}

}  // namespace laggard::analysis
