#include "analysis/causes/culprits.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "analysis/causes/causes.h"

namespace laggard::analysis {
namespace {

// Work this far over the mean earns a listed step.
constexpr double kClearlyOverMean = 0.05;
// Of the recorded time.
constexpr double kLeastCostOfStalls = 0.001;
// A rank with most of the stalls, and at least so many, is named.
constexpr double kMostOfThem = 0.75;
constexpr size_t kLeastRecurrences = 4;

// As far as the stall made its rank slower than any that did not stall with it.
double cost_ns(const Series& series, const Episode& episode) {
  double ns = 0;
  auto moment = series.moments.begin() + series.moment_from(episode.steps.first);
  const auto stalled = [&](const RankValue& entry) {
    return std::ranges::binary_search(episode.ranks, entry.rank);
  };
  for (; moment != series.moments.end() && moment->steps.overlaps(episode.steps); ++moment) {
    const auto next = std::ranges::find_if_not(moment->slowest(), stalled);
    ns += moment->work.max_ns - (next == moment->slowest().end() ? moment->work.mean_ns : next->ns);
  }
  return std::min<double>(ns, episode.excess_ns());
}

}  // namespace

std::vector<Culprit> find_culprits(const query::Trace& trace, const Series& series, Unit unit) {
  if (unit == Unit::kHost && trace.hosts().names.empty()) return {};
  struct Record {
    Culprit culprit;
    const Moment* last_slowest = nullptr;
    const Moment* last_listed = nullptr;
    std::map<size_t, double> lost_by_column;
  };
  std::unordered_map<uint32_t, Record> records;
  for (const Moment& moment : series.moments) {
    const std::span<const RankValue> listed = moment.slowest();
    const size_t tied = std::ranges::count(listed, listed[0].ns, &RankValue::ns);
    // Which of the ranks that tie for the last places are listed is an accident of their numbers.
    const int64_t cut_ns =
        moment.running_ranks > listed.size() && listed[kSlowest - 2].ns == listed.back().ns
            ? listed.back().ns
            : -1;
    for (size_t place = 0; place < listed.size() && listed[place].ns > cut_ns; ++place) {
      const bool slowest = place < tied && moment.work.imbalance_ns() > 0;
      const bool clear = listed[place].ns > (1 + kClearlyOverMean) * moment.work.mean_ns;
      if (!slowest && !clear) break;
      const uint32_t rank = listed[place].rank;
      Record& record = records[unit == Unit::kRank ? rank : trace.hosts().of_rank[rank]];
      if (clear && std::exchange(record.last_listed, &moment) != &moment)
        record.culprit.listed_steps += moment.steps.count;
      if (!slowest) continue;
      if (std::exchange(record.last_slowest, &moment) != &moment)
        record.culprit.slowest_steps += moment.steps.count;
      record.culprit.lost_ns += moment.work.imbalance_ns() / tied;
      if (moment.slowest_column)
        record.lost_by_column[*moment.slowest_column] += moment.work.imbalance_ns();
    }
  }
  std::vector<Culprit> culprits;
  for (const auto& [id, record] : records) {
    Culprit& culprit = culprits.emplace_back(record.culprit);
    culprit.id = id;
    const auto most = std::ranges::max_element(record.lost_by_column, {},
                                               [](const auto& of) { return of.second; });
    if (most != record.lost_by_column.end()) culprit.column = most->first;
  }
  std::ranges::sort(culprits, [](const Culprit& a, const Culprit& b) {
    return std::tie(b.lost_ns, b.listed_steps, a.id) < std::tie(a.lost_ns, a.listed_steps, b.id);
  });
  return culprits;
}

bool is_explained(const Episode& episode, std::span<const Finding> findings) {
  return std::ranges::any_of(findings, [&](const Finding& of) {
    if (!of.steps.overlaps(episode.steps) || of.work_ns == 0) return false;
    if (of.ranks.empty())
      return of.kind == Finding::Kind::kSlowdown && of.steps.count <= episode.steps.count;
    return std::ranges::binary_search(of.ranks, episode.worst_rank) &&
           (of.shape != When::Shape::kAlways || of.kind == Finding::Kind::kSlowGroup ||
            of.is_interference());
  });
}

std::optional<Finding> price_stalls(const Series& series, std::span<const Episode> episodes,
                                    std::span<const Finding> findings) {
  Finding stalls = {.kind = Finding::Kind::kStalls, .shape = When::Shape::kScattered};
  std::map<uint32_t, size_t> counts;
  std::vector<StepRange> touched;
  for (const Episode& episode : episodes) {
    // In ticks, a rank that is always slow seems to stall at the end of each long step.
    const auto is_slow = [&](const Finding& of) {
      return series.moments.back().by_clock && !of.is_interference() &&
             std::ranges::binary_search(of.ranks, episode.worst_rank);
    };
    if (is_explained(episode, findings) || std::ranges::any_of(findings, is_slow)) continue;
    const double ns = cost_ns(series, episode);
    if (ns <= 0) continue;
    stalls.lost_ns += ns;
    stalls.excess_ns = std::max<double>(stalls.excess_ns, episode.excess_ns());
    ++counts[episode.worst_rank];
    touched.push_back(episode.steps);
  }
  if (touched.empty() || stalls.lost_ns < kLeastCostOfStalls * series.recorded_ns)
    return std::nullopt;
  for (const auto& [rank, count] : counts) {
    if (stalls.lost_ns >= kLeastSaving * series.recorded_ns && count >= kLeastRecurrences &&
        count > kMostOfThem * touched.size())
      stalls.ranks = {rank};
  }
  touched = merged(std::move(touched));
  stalls.steps = {touched.front().first, touched.back().end() - touched.front().first};
  stalls.touched_steps = count_of(touched);
  return stalls;
}

}  // namespace laggard::analysis
