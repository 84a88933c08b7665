// What ranks that have finished count as in a sample. See stand_in_for_finished().
#include <algorithm>
#include <cmath>
#include <map>

#include "analysis/patterns/statistics.h"
#include "analysis/sample/peers.h"
#include "model/quantile.h"
#include "model/sequences.h"

namespace laggard::analysis {
namespace {

// Ranks whose work is within this ratio are equally loaded.
constexpr double kEqualLoad = 1.05;
// Of a finished rank's equals, this share may have fallen idle later without it.
constexpr double kIdleShare = 0.1;
// A model that takes this many times the median is in a stall of its own.
constexpr double kStalled = 1.5;

// One group's finished ranks. Each follows the group's median, or else those that had its load
// before and the least load since, if that is lower. The median alone would make a light rank heavy
// at its finish, wherever most are.
class StandIns {
 public:
  StandIns(const Peers& peers, std::span<const size_t> ends, std::vector<size_t> work,
           const Sample& sample)
      : peers_(peers), ends_(ends), work_(std::move(work)) {
    std::vector<size_t> own_ends = mapped(peers.ranks, [&](uint32_t of) { return ends[of]; });
    const size_t first_end = std::ranges::min(own_ends);
    std::erase(own_ends, first_end);
    if (first_end == 0 || own_ends.empty()) return;
    const size_t last_end = models_end_ = quantile(std::move(own_ends), 0.5);
    const std::vector<uint32_t> lasting = thinned<uint32_t>(
        filtered(peers.ranks, [&](uint32_t of) { return ends[of] >= last_end; }), kFewRanks);
    const std::vector<uint32_t> gone =
        filtered(peers.ranks, [&](uint32_t of) { return ends[of] < last_end; });
    const std::vector<float> before = sample.totals(0, work_, lasting, first_end);
    const std::vector<float> since = sample.totals(first_end, work_, lasting, last_end - first_end);
    const std::vector<float> own_before = sample.totals(0, work_, gone, first_end);
    for (size_t i = 0; i < gone.size(); ++i) {
      Kind& kind = kinds_[std::lround(std::log1p(own_before[i]) / std::log(kEqualLoad))];
      kind.ranks.push_back(gone[i]);
      if (kind.ranks.size() > 1) continue;
      const auto equals = filtered(indexes(lasting.size()), [&](size_t of) {
        return before[of] <= kEqualLoad * own_before[i] && own_before[i] <= kEqualLoad * before[of];
      });
      const float least_ns =
          quantile(mapped(equals, [&](size_t of) { return since[of]; }), kIdleShare);
      if (kEqualLoad * least_ns >= median(since)) continue;
      for (const size_t of : equals) {
        if (since[of] >= least_ns && since[of] <= kEqualLoad * least_ns)
          kind.models.push_back(lasting[of]);
      }
    }
  }

  void fill(size_t plane, Sample& sample) const {
    const auto runs = [&](uint32_t rank) { return plane < ends_[rank]; };
    const std::vector<uint32_t> running = filtered(peers_.ranks, runs);
    if (running.empty() || running.size() == peers_.ranks.size()) return;
    const auto row_of = [&](const std::vector<uint32_t>& ranks, auto middle_of) {
      return mapped(indexes(sample.columns()), [&](size_t column) {
        return static_cast<float>(middle_of(gather(sample.line(plane, column), ranks)));
      });
    };
    const auto work_in = [&](const std::vector<float>& row) {
      return sum_of(work_, [&](size_t column) { return row[column]; });
    };
    const auto give = [&](const std::vector<float>& row, const std::vector<uint32_t>& ranks) {
      for (size_t column = 0; column < row.size(); ++column) {
        const std::span<float> line = sample.line(plane, column);
        for (const uint32_t rank : ranks) line[rank] = runs(rank) ? line[rank] : row[column];
      }
    };
    const std::vector<float> usual =
        row_of(thinned<uint32_t>(running, kFewRanks), [](const auto& ns) { return median(ns); });
    give(usual, peers_.ranks);
    for (const auto& [load, kind] : kinds_) {
      if (kind.models.empty() || plane >= models_end_) continue;
      const std::vector<float> row = row_of(kind.models, [](const auto& ns) { return mean(ns); });
      if (work_in(row) < kStalled * work_in(usual)) give(row, kind.ranks);
    }
  }

 private:
  struct Kind {
    std::vector<uint32_t> ranks;
    std::vector<uint32_t> models;
  };

  const Peers& peers_;
  std::span<const size_t> ends_;  // For each rank, the first plane that it does not fill.
  std::vector<size_t> work_;
  size_t models_end_ = 0;          // All models run until this plane.
  std::map<int64_t, Kind> kinds_;  // By their load before any finished.
};

}  // namespace

void stand_in_for_finished(const query::Trace& trace, const Series& series,
                           const std::vector<Peers>& groups, Sample& sample) {
  if (trace.departures().empty()) return;
  std::vector<size_t> ends(sample.ranks(), sample.planes());
  for (const Departure& departure : trace.departures()) {
    const auto planes = indexes(sample.planes());
    const auto end = std::ranges::partition_point(planes, [&](size_t plane) {
      const Moment& moment = series.moments[sample.moment_of(plane)];
      // A tick in which a rank finishes is only partly filled.
      return moment.steps.end() + (moment.by_clock ? 1 : 0) <= departure.step;
    });
    for (const uint32_t rank : rank_list(departure.ranks)) ends[rank] = end - planes.begin();
  }
  for (const Peers& peers : groups) {
    const StandIns stand_ins(peers, ends, trace.columns_of_kind(RegionKind::kWork), sample);
    for_each_plane(sample.planes(), [&](size_t plane) { stand_ins.fill(plane, sample); });
  }
}

}  // namespace laggard::analysis
