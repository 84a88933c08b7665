#include "analysis/sample/peers.h"

#include <algorithm>

#include "analysis/patterns/pattern.h"
#include "analysis/patterns/statistics.h"

namespace laggard::analysis {
namespace {

// Ranks are alike if either does this share of its work in regions that the other works in.
constexpr float kLeastCommonWork = 0.4F;
// With more kinds than this, regions are tasks rather than jobs.
constexpr size_t kMostKinds = 8;

// Where each rank does its work.
class Habits {
 public:
  Habits(const query::Trace& trace, const Series& series, const Sample& sample) {
    std::vector<uint32_t> planes = all_but({}, sample.planes());
    // A stopped rank stays in whatever region it was in.
    const auto is_stopped = [&](uint32_t plane) {
      const Moment& moment = series.moments[sample.moment_of(plane)];
      return std::ranges::any_of(trace.block(moment.block).interference, [&](const auto& of) {
        return of.stopped_ns > 0 && of.steps.overlaps(moment.steps);
      });
    };
    if (!std::ranges::all_of(planes, is_stopped)) std::erase_if(planes, is_stopped);
    planes = thinned<uint32_t>(
        planes, std::max(kFewestPlanes, kFewValues / (sample.ranks() * sample.columns())));
    columns_ = work_columns(trace);
    sums_.assign(columns_.size(), std::vector<float>(sample.ranks()));
    for_each_plane(columns_.size(), [&](size_t i) {
      for (const size_t plane : planes)
        std::ranges::transform(sums_[i], sample.line(plane, columns_[i]), sums_[i].begin(),
                               std::plus{});
    });
  }

  // Zero if they are not alike.
  float likeness(uint32_t a, uint32_t b) const {
    const auto [less, more] = std::minmax({covered(a, b), covered(b, a)});
    return more < kLeastCommonWork ? 0 : more + less;
  }
  float total(uint32_t rank) const {
    float sum = 0;
    for (const auto& sums : sums_) sum += sums[rank];
    return sum;
  }
  // The outermost region around a rank's main one in which none of `others` does much.
  size_t own_column(const query::Trace& trace, uint32_t rank,
                    std::span<const uint32_t> others) const {
    const auto most = std::ranges::max_element(sums_, {}, [&](auto& sums) { return sums[rank]; });
    size_t own = columns_[most - sums_.begin()];
    for (auto outer = trace.parent_of(own); outer; outer = trace.parent_of(*outer)) {
      const auto works_there = [&](uint32_t other) {
        float inside = 0;
        for (size_t i = 0; i < columns_.size(); ++i)
          inside += lies_within(trace, columns_[i], *outer) ? sums_[i][other] : 0;
        return other != rank && inside > kLeastShareOfRegion * total(other);
      };
      if (std::ranges::any_of(others, works_there)) break;
      own = *outer;
    }
    return own;
  }

 private:
  float covered(uint32_t rank, uint32_t by) const {
    // An idle rank has no job of its own, wherever it spends the little time that it has.
    if (total(rank) < kLeastShareOfRegion * total(by)) return 1;
    float common = 0;
    for (const auto& sums : sums_)
      common += sums[by] >= kLeastShareOfRegion * sums[rank] ? sums[rank] : 0;
    return common == total(rank) ? 1 : common / total(rank);
  }

  std::vector<size_t> columns_;
  std::vector<std::vector<float>> sums_;
};

std::vector<Peers> split_by_regions(const query::Trace& trace, const Habits& habits,
                                    const Group& group) {
  const std::vector<uint32_t> ranks = rank_list(group.ranks);
  std::vector<Peers> kinds;
  std::vector<uint32_t> examples;
  for (const uint32_t rank : ranks) {
    size_t kind = kinds.size();
    float most = 0;
    for (size_t other = 0; other < examples.size(); ++other) {
      const float likeness = habits.likeness(rank, examples[other]);
      if (likeness > most) std::tie(most, kind) = std::pair(likeness, other);
    }
    if (kind == kMostKinds) return {{group.name, ranks, {}}};
    if (kind == kinds.size()) {
      kinds.emplace_back();
      examples.push_back(rank);
    }
    kinds[kind].ranks.push_back(rank);
    // An idle rank is like any other, so it gives way to the first that works.
    if (habits.total(examples[kind]) < kLeastShareOfRegion * habits.total(rank))
      examples[kind] = rank;
  }
  for (size_t i = 0; i < kinds.size(); ++i) {
    kinds[i].name = kinds.size() == 1
                        ? group.name
                        : trace.regions()[habits.own_column(trace, examples[i], examples)].name;
  }
  return kinds;
}

}  // namespace

std::vector<uint32_t> ranks_of(std::span<const Peers> groups) {
  std::vector<uint32_t> ranks = flattened(mapped(groups, &Peers::ranks));
  std::ranges::sort(ranks);
  return ranks;
}

std::vector<uint32_t> present(const query::Trace& trace, uint64_t step,
                              std::span<const uint32_t> ranks) {
  return filtered(ranks, [&](uint32_t rank) { return trace.presence().has(rank, step); });
}

bool fills(const query::Trace& trace, const Moment& moment, uint32_t rank) {
  return trace.presence().has(rank, moment.steps.end() - (moment.by_clock ? 0 : 1));
}

void level_absent(const query::Trace& trace, const Series& series, const std::vector<Peers>& groups,
                  Sample& sample) {
  if (trace.presence().all_stay()) return;
  for_each_plane(sample.columns(), [&](size_t column) {
    // Each rank's time so far, and the middle one's.
    std::vector<float> own_ns(sample.ranks(), 1);
    std::vector<float> usual_ns(sample.ranks(), 1);
    for (size_t plane = 0; plane < sample.planes(); ++plane) {
      const Moment& moment = series.moments[sample.moment_of(plane)];
      const auto is_there = [&](uint32_t rank) { return fills(trace, moment, rank); };
      const std::span<float> line = sample.edit(plane, column);
      for (const Peers& peers : groups) {
        const auto there = thinned<uint32_t>(filtered(peers.ranks, is_there), kFewRanks);
        if (there.empty()) continue;
        const auto middle_ns = static_cast<float>(median(gather(line, there)));
        for (const uint32_t rank : peers.ranks) {
          if (!is_there(rank))
            line[rank] = middle_ns * std::min(own_ns[rank] / usual_ns[rank], 1.0F);
          own_ns[rank] += line[rank];
          usual_ns[rank] += middle_ns;
        }
      }
    }
  });
}

std::vector<uint32_t> others_than(const Peers& peers, std::span<const uint32_t> ranks) {
  std::vector<uint32_t> others;
  std::ranges::set_difference(peers.ranks, ranks, std::back_inserter(others));
  return thinned<uint32_t>(others, kFewRanks);
}

std::vector<Peers> find_peers(const query::Trace& trace, const Series& series, const Sample& sample,
                              std::optional<size_t> only_group) {
  const Habits habits(trace, series, sample);
  std::vector<Peers> all;
  for (size_t group = 0; group < trace.groups().size(); ++group) {
    if (!only_group || group == only_group)
      append(all, split_by_regions(trace, habits, trace.groups()[group]));
  }
  std::vector<Peers> running = all;
  for (Peers& peers : running) peers.ranks = present(trace, series.steps.first, peers.ranks);
  std::erase_if(running, [](const Peers& peers) { return peers.ranks.empty(); });
  if (!running.empty()) all = std::move(running);
  for (Peers& peers : all) peers.few = thinned<uint32_t>(peers.ranks, kFewRanks);
  return all;
}

void narrow_to(const query::Trace& trace, size_t group, Sample& sample, Series& series) {
  const std::vector<uint32_t> ranks = rank_list(trace.groups()[group].ranks);
  const auto running_in = [&](const Moment& of) { return trace.mean_running(of.steps, group); };
  std::vector<Moment> moments(sample.planes());
  std::vector<std::vector<Load>> loads(sample.planes());
  for_each_plane(sample.planes(), [&](size_t plane) {
    Moment& moment = moments[plane];
    std::vector<RankValue> totals = mapped(ranks, [](uint32_t rank) { return RankValue{rank, 0}; });
    const double running = running_in(series.moments[sample.moment_of(plane)]);
    for (size_t column = 0; column < sample.columns(); ++column) {
      const std::span<float> line = sample.edit(plane, column);
      const std::vector<float> own = gather(line, ranks);
      std::ranges::fill(line, 0.0F);
      for (size_t i = 0; i < ranks.size(); ++i) line[ranks[i]] = own[i];
      const double most_ns = std::ranges::max(own);
      const Load& load =
          loads[plane].emplace_back(Load{most_ns, std::min(sum(own) / running, most_ns)});
      moment.recorded_ns += load.mean_ns;
      if (is_wait(trace, column)) continue;
      for (size_t i = 0; i < ranks.size(); ++i) totals[i].ns += std::llround(own[i]);
      moment.work.mean_ns += load.mean_ns;
    }
    moment.listed =
        std::ranges::partial_sort_copy(totals, moment.entries, slower).out - moment.entries.begin();
    moment.work.max_ns = std::max<double>(moment.entries[0].ns, moment.work.mean_ns);
  });
  std::ranges::fill(series.regions, Load{});
  for (size_t i = 0; i < series.moments.size(); ++i) {
    Moment& moment = series.moments[i];
    const Moment& own = moments[sample.plane_for(i)];
    const auto steps = static_cast<double>(moment.steps.count);
    const auto all_steps = [&](const Load& of) {
      return Load{of.max_ns * steps, of.mean_ns * steps};
    };
    moment.work = all_steps(own.work);
    moment.running_ranks = running_in(moment);
    moment.recorded_ns = own.recorded_ns * steps;
    moment.listed = own.listed;
    moment.entries = own.entries;
    for (RankValue& entry : moment.entries) entry.ns *= static_cast<int64_t>(moment.steps.count);
    for (size_t column = 0; column < sample.columns(); ++column) {
      const Load load = all_steps(loads[sample.plane_for(i)][column]);
      series.loads[i * sample.columns() + column] = RoughLoad(load);
      series.regions[column] += load;
    }
  }
  series.add_up();
}

}  // namespace laggard::analysis
