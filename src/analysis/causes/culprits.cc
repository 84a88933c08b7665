#include "analysis/causes/culprits.h"

#include <algorithm>
#include <unordered_map>

namespace laggard::analysis {
namespace {

// Work this far over the mean earns a listed step.
constexpr double kClearlyOverMean = 0.05;

}  // namespace

std::vector<Culprit> find_culprits(const query::Trace& trace, const Series& series, Unit unit) {
  if (unit == Unit::kHost && trace.hosts().names.empty()) return {};
  struct Record {
    Culprit culprit;
    const Moment* last_listed = nullptr;
  };
  std::unordered_map<uint32_t, Record> records;
  for (uint32_t index = 0; index < series.moments.size(); ++index) {
    const Moment& moment = series.moments[index];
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
      record.culprit.lost_ns += moment.work.imbalance_ns() / tied;
      std::vector<uint32_t>& moments = record.culprit.slowest_moments;
      if (!moments.empty() && moments.back() == index) continue;
      moments.push_back(index);
      record.culprit.slowest_steps += moment.steps.count;
    }
  }
  std::vector<Culprit> culprits;
  for (auto& [id, record] : records) culprits.emplace_back(std::move(record.culprit)).id = id;
  std::ranges::sort(culprits, [](const Culprit& a, const Culprit& b) {
    return std::tie(b.lost_ns, b.listed_steps, a.id) < std::tie(a.lost_ns, a.listed_steps, b.id);
  });
  return culprits;
}

bool is_explained(const Episode& episode, std::span<const Finding> findings) {
  return std::ranges::any_of(findings, [&](const Finding& of) {
    if (!of.steps.overlaps(episode.steps) || (of.kind == Finding::Kind::kStalls && of.work_ns == 0))
      return false;
    if (of.ranks.empty())
      return of.kind == Finding::Kind::kSlowdown && of.steps.count <= episode.steps.count;
    return of.names(episode.rank) && (of.shape != When::Shape::kAlways ||
                                      of.kind == Finding::Kind::kSlowGroup || of.is_interference());
  });
}

}  // namespace laggard::analysis
