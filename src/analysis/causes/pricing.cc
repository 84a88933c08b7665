// Prices each cause by taking it away, in the order that saves most at each turn.
#include <algorithm>
#include <map>
#include <numeric>
#include <utility>

#include "analysis/causes/causes.h"
#include "analysis/causes/levels.h"
#include "analysis/causes/regrids.h"
#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"
#include "analysis/patterns/structure.h"

namespace laggard::analysis {
namespace {

using Kind = Finding::Kind;

// Two causes of one size hide each other, so that neither saves anything first. This share of what
// each would save alone breaks the tie.
constexpr double kTieBreak = 0.01;
// Ranks that lost their cores are named even if that cost nothing, from this share of the run on.
constexpr double kNotableInterference = 0.03;
// A cause that noise might just have made must save this share of the run.
constexpr double kLeastIfUnsure = 0.03;
// Peers are no yardstick if they are nearly idle, while this share of them does this many times
// their work. That work cannot vanish; it can only be dealt out.
constexpr double kLargeSet = 0.25;
constexpr double kIdlePeers = 2.5;

// So many causes can be believed to hide each other, and the second number if they leave this share
// of the run uneven all the same. Among more, a cause must save this share of its excess.
constexpr ptrdiff_t kMostHidden = 5;
constexpr ptrdiff_t kMostAmongRest = 3;
constexpr double kLargeRest = 0.1;
constexpr double kClear = 0.4;
// Lasting differences of this share of the run are large.
constexpr double kLargeLasting = 0.2;
// A wide set that is raised by less than this share of them is a part of them.
constexpr double kShareOfLasting = 0.6;
// Where such a rest is left, one that is not sure must also save this share of that. Among few
// causes, only one that passes as moving load does must, and the second share.
constexpr double kShareOfRest = 0.5;
constexpr double kShareOfRestIfPassing = 0.2;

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

bool is_worth_telling(const Replay& replay, const Cause& cause, double alone_ns) {
  const Finding& finding = cause.finding;
  // The scheduler's counts are facts, and mean that the timings are not the program's own.
  if (finding.is_interference() &&
      finding.excess_ns * finding.touched_steps >= kNotableInterference * replay.series.recorded_ns)
    return true;
  return alone_ns >= (cause.sure ? kLeastSaving : kLeastIfUnsure) * replay.series.recorded_ns;
}

bool lasts(const Replay& replay, const Finding& finding) {
  return finding.shape != When::Shape::kPeriodic &&
         2 * finding.touched_steps > replay.counted_steps();
}

bool can_only_be_dealt(const Replay& replay, const Cause& cause) {
  const Finding& finding = cause.finding;
  return cause.peers > 0 && finding.ranks.size() >= kLargeSet * cause.peers &&
         lasts(replay, finding) &&
         finding.work_ns + finding.excess_ns > kIdlePeers * finding.work_ns;
}

// Its excess follows the ranks that are named. `before_ns` is their mean in `by_rank` so far.
void rename(std::span<const double> by_rank, double before_ns, size_t peers, Finding& finding) {
  if (before_ns <= 0) return;
  name_the_heavier(by_rank, peers, finding);
  finding.excess_ns *= mean(pick(by_rank, finding.ranks)) / before_ns;
}

// Lists findings as they are priced.
class Bill {
 public:
  explicit Bill(const Replay& replay) : replay_(replay) {}

  void add(const Cause& cause, double saved_ns, double alone_ns) {
    Finding finding = cause.finding;
    finding.lost_ns = saved_ns;
    if (finding
            .is_interference())  // Whatever was joined to it, its steps cannot take less than none.
      finding.lost_ns = std::min(saved_ns, finding.work_ns * finding.touched_steps);
    finding.masked = alone_ns > 2 * saved_ns;
    if (cause.peers == 0) return findings_.push_back(finding);
    std::vector<double> by_rank(replay_.sample.ranks());
    cause.add_by_rank(by_rank);
    const double shared_ns = saved_ns - sum(by_rank) / cause.peers;
    const bool of_ranks = finding.kind != Kind::kSlowGroup;
    if (dealt_ && of_ranks && lasts(replay_, finding) &&
        findings_[*dealt_].kind != Kind::kSlowGroup) {
      // Dealing work out evenly mends every lasting difference at once.
      Finding& dealt = findings_[*dealt_];
      dealt.shared_ns = dealt.lost_ns = std::max(dealt.lost_ns + shared_ns, 0.0);
      const double before_ns = mean(pick(dealt_by_rank_, dealt.ranks));
      cause.add_by_rank(dealt_by_rank_);
      return rename(dealt_by_rank_, before_ns, cause.peers, dealt);
    }
    finding.shared_ns = std::max(shared_ns, 0.0);
    if (of_ranks) rename(by_rank, mean(pick(by_rank, finding.ranks)), cause.peers, finding);
    if (!dealt_ && can_only_be_dealt(replay_, cause)) {
      dealt_ = findings_.size();
      dealt_by_rank_ = std::move(by_rank);
    }
    if (dealt_) finding.lost_ns = *finding.shared_ns;
    if (!dealt_ || finding.lost_ns >= kLeastSaving * replay_.series.recorded_ns ||
        dealt_ == findings_.size())
      findings_.push_back(finding);
  }

  std::vector<Finding> findings() && { return std::move(findings_); }

 private:
  const Replay& replay_;
  std::vector<Finding> findings_;
  // Once work has been dealt out, the idle ranks are no yardstick for the later causes either.
  std::optional<size_t> dealt_;
  std::vector<double> dealt_by_rank_;
};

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

// Many ranks, in no regular places, that are raised far less than the others differ anyway.
bool is_upper_part(const Replay& replay, const Cause& cause, double lasting_ns) {
  const std::vector<uint32_t>& ranks = cause.finding.ranks;
  const Structure structure = structure_of(replay.trace, ranks);
  return cause.excess_ns < kShareOfLasting * lasting_ns && ranks.size() > kFewRanks &&
         (!structure.placed || !structure.hosts.empty());
}

// Where the ranks that are left still differ greatly, the load has no set apart from the rest.
// Dealing it out evenly mends the smaller lasting causes too.
void drop_grades(Replay& replay, std::vector<Cause>& causes) {
  if (causes.empty()) return;
  const double lasting_ns = Levels(replay).heaviest_ns();
  const bool large = lasting_ns >= kLargeLasting * replay.series.recorded_ns;
  std::erase_if(causes, [&](const Cause& of) {
    const Kind kind = of.finding.kind;
    if ((kind != Kind::kDrift && kind != Kind::kOverloaded && kind != Kind::kSlowHost) ||
        !lasts(replay, of.finding))
      return false;
    const bool upper_part = is_upper_part(replay, of, lasting_ns);
    if (!upper_part && (!large || of.peers == 0)) return false;
    replay.put_back(of);
    if (upper_part || saving_ns(replay, of) < lasting_ns) return true;
    replay.take_again(of);
    return false;
  });
}

// A few causes may hide each other. Where many do, they are slices of a load that is uneven all
// over, and is better told as that. Only those that matter in spite of the rest are causes then.
void drop_slices(Replay& replay, std::vector<Cause>& causes) {
  const auto count =
      std::ranges::count_if(causes, [](const Cause& of) { return !of.finding.is_interference(); });
  if (count == 0) return;
  const auto sure = std::ranges::count_if(
      causes, [](const Cause& of) { return of.sure && !of.finding.is_interference(); });
  const Levels levels(replay);
  const double rest_ns =
      replay.over_run([&](size_t plane) { return replay.paced_ns(plane) - levels.even_ns(plane); });
  const bool large_rest = rest_ns > kLargeRest * replay.series.recorded_ns;
  const bool many = count > (large_rest ? kMostAmongRest : kMostHidden);
  if (!many && !large_rest) return;
  const auto least_ns = [&](const Cause& of) {
    if (sure <= kMostHidden && of.sure) return 0.0;
    const bool passes = of.finding.steps.end() < replay.series.moments.back().steps.end();
    if (!many) return passes ? kShareOfRestIfPassing * rest_ns : 0;
    return std::max({kClear * of.excess_ns, kLeastExcess * replay.series.recorded_ns,
                     large_rest && !of.sure ? kShareOfRest * rest_ns : 0});
  };
  for (const Cause& cause : causes) replay.put_back(cause);
  std::vector<Cause> kept;
  for (bool more = true; more;) {
    const auto clear = std::ranges::find_if(causes, [&](const Cause& of) {
      const double ns = of.finding.is_interference() ? 0 : least_ns(of);
      return ns == 0 || saving_ns(replay, of) >= ns;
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
  drop_grades(replay, causes);
  std::vector<std::pair<const Cause*, double>> waiting;  // With what each would save alone.
  waiting.reserve(causes.size());
  for (const Cause& cause : causes) waiting.emplace_back(&cause, 0);
  // One that is put back may hide those that were judged before it.
  for (size_t before = 0; std::exchange(before, waiting.size()) != waiting.size();) {
    for (auto next = waiting.begin(); next != waiting.end();) {
      auto& [cause, alone_ns] = *next;
      replay.put_back(*cause);
      alone_ns = saving_ns(replay, *cause);
      const bool kept = is_worth_telling(replay, *cause, alone_ns);
      if (kept) replay.take_again(*cause);
      next = kept ? next + 1 : waiting.erase(next);
    }
  }
  for (const auto& [cause, alone_ns] : waiting) replay.put_back(*cause);

  Bill bill(replay);
  while (!waiting.empty()) {
    std::vector<double> savings;
    size_t best = 0;
    const auto worth = [&](size_t i) { return savings[i] + kTieBreak * waiting[i].second; };
    for (size_t i = 0; i < waiting.size(); ++i) {
      savings.push_back(saving_ns(replay, *waiting[i].first));
      if (worth(i) > worth(best)) best = i;
    }
    replay.take_again(*waiting[best].first);
    bill.add(*waiting[best].first, savings[best], waiting[best].second);
    waiting.erase(waiting.begin() + best);
  }
  return std::move(bill).findings();
}

}  // namespace laggard::analysis
