#include "analysis/sample/workers.h"

#include <cmath>

#include "analysis/patterns/statistics.h"
#include "query/figures.h"
#include "query/means.h"

namespace laggard::analysis {
namespace {

// A run has at most 2 to the power of this many stretches.
constexpr int kMostSplits = 6;

// The time of some ranks and of all in a region, summed up to each plane. The others' values are
// too small to survive decoding, so that of all is the exact sum.
class Shares {
 public:
  Shares(const Series& series, const Sample& sample, std::span<const uint32_t> ranks,
         size_t column) {
    const size_t unlisted = ranks.size() - std::min<size_t>(ranks.size(), kSlowest);
    for (const size_t plane : indexes(sample.planes())) {
      const Moment& moment = series.moments[sample.moment_of(plane)];
      const double all_ns = series.load_of(sample.moment_of(plane), column).mean_ns *
                            moment.running_ranks / moment.steps.count;
      const double own_ns = sum(sample.totals(plane, {&column, 1}, ranks));
      first_steps_.push_back(plane == 0 ? 0 : moment.steps.first);
      all_ns_.push_back(all_ns_.back() + sample.weight(plane) * all_ns);
      slack_ns_.push_back(slack_ns_.back() +
                          sample.weight(plane) * unlisted * sample.error_ns(plane, column) / 2);
      own_ns_.push_back(own_ns_.back() + sample.weight(plane) * own_ns);
    }
  }

  double of(size_t first, size_t end) const {
    const double own_ns = own_ns_[end] - own_ns_[first];
    const double all_ns = all_ns_[end] - all_ns_[first];
    const double doubt_ns =
        std::max(kLeastShareOfRegion * all_ns, slack_ns_[end] - slack_ns_[first]);
    return own_ns < all_ns - doubt_ns ? own_ns / all_ns : 1;
  }

  // Splits those planes where one share for them all errs most, if the two sides differ.
  void add_stretches(size_t first, size_t end, int splits, std::vector<ShareFrom>& into) const {
    if (first == end) return;
    const auto error_ns = [&](size_t at) {
      return std::abs(own_ns_[at] - own_ns_[first] -
                      of(first, end) * (all_ns_[at] - all_ns_[first]));
    };
    const size_t at = std::ranges::max(indexes(first, end), {}, error_ns);
    if (splits == 0 || at == first || std::abs(of(first, at) - of(at, end)) < kLeastShareOfRegion)
      return into.push_back({first_steps_[first], of(first, end)});
    add_stretches(first, at, splits - 1, into);
    add_stretches(at, end, splits - 1, into);
  }

 private:
  std::vector<uint64_t> first_steps_;
  std::vector<double> own_ns_ = {0};
  std::vector<double> all_ns_ = {0};
  std::vector<double> slack_ns_ = {
      0};  // What decoding may well have taken from those ranks themselves.
};

}  // namespace

std::vector<size_t> groups_in(const Sample& sample, const std::vector<Peers>& groups,
                              size_t column) {
  const auto means_ns = mapped(groups, [&](const Peers& of) {
    return std::max(mean(sample.over_run({&column, 1}, of.few)), 0.0);
  });
  const std::vector<uint32_t> places = ranks_over(means_ns, kLeastShareOfRegion);
  return {places.begin(), places.end()};
}

Workers workers_in(const query::Trace& trace, const Series& series, const Sample& sample,
                   const std::vector<Peers>& groups, size_t column) {
  Workers workers = {groups_in(sample, groups, column)};
  const std::vector<uint32_t> ranks =
      ranks_of(mapped(workers.groups, [&](size_t i) { return groups[i]; }));
  workers.ranks = ranks.size();
  if (workers.groups.size() < groups.size()) {
    const Shares shares(series, sample, ranks, column);
    workers.share = shares.of(0, sample.planes());
    shares.add_stretches(0, sample.planes(), kMostSplits, workers.shares);
  }
  const std::vector<RankRange> ranges = query::ranges_of(ranks);
  double all_ns = 0;
  double own_ns = 0;
  for (size_t i = 0; i < series.moments.size(); ++i) {
    const Moment& moment = series.moments[i];
    const double ns = series.load_of(i, column).mean_ns;
    all_ns += ns;
    own_ns += query::mean_among(trace, ranges, moment.steps, ns * moment.running_ranks);
  }
  if (all_ns > 0) workers.over_all = workers.share * own_ns / all_ns;
  return workers;
}

}  // namespace laggard::analysis
