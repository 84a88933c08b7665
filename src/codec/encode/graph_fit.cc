// The encoder's search for a tile's graph. A rank's wait ends just after its last partner arrives,
// and never before any partner does. So a partner shows by meeting those ends in several windows,
// and by overrunning none.
#include <cmath>

#include "codec/encode/fits.h"

namespace laggard::codec {
namespace {

constexpr size_t kSamplesOfAnEra = 4;
constexpr size_t kLeastMeetings = 3;  // Of those, to make a rank worth a closer look.
constexpr size_t kShiftSamples = 3;
constexpr size_t kFirstLook = 128;  // Ranks that are enough to rule out most shifts.
constexpr float kOverrunWeight = 2.9F;
constexpr float kLeastShiftShare = 0.01F;
// Links are sought for every so many ranks first, and for the others only if enough have one.
constexpr uint32_t kProbeStride = 13;
constexpr float kLeastLinkedShare = 0.04F;
// An arrival meets an end within a share of the latency and a share of the unit.
constexpr float kSlackOfLatency = 0.5F;
constexpr float kSlackOfUnit = 0.02F;
// About how many waits a link must end, if it holds in all eras and if only in some.
constexpr float kLeastWindowsOfALink = 5.5F;
constexpr float kLeastWindowsOfAShortLink = 16;
// Of the links, that must hold both ways for all to be taken so.
constexpr float kMutualShare = 0.96F;
// A rank is open if its wait goes this far past its partners in this share of the samples. With
// so many open ranks, the others are taken to be as well.
constexpr float kOpenSlacks = 10;
constexpr float kOpenShare = 0.05F;
constexpr float kMostlyOpen = 0.94F;

// One wait on the graph in one window.
struct Sample {
  size_t phase;
  uint32_t era;
  float slack_ns;  // Within which an arrival meets an end.
  Line arrivals;
  Line ends;       // Less the latency.
  Line explained;  // The latest arrival of the partners found so far.

  bool unexplained(uint32_t rank) const { return ends[rank] - explained[rank] > slack_ns; }
};

class GraphSearch {
 public:
  GraphSearch(const Pass& pass, const TileSource& source, std::span<const Phase> phases)
      : pass_(pass), ranks_(pass.ranks()), eras_(pass.factors.eras().size()) {
    thread_local Lines lines;
    const size_t most = std::min(kSamplesOfAnEra * eras_, pass.tile.frame.windows());
    lines.reshape(1 + 3 * most * phases.size(), ranks_);
    const Line clock = lines[0];
    for (uint32_t era = 0; era < eras_; ++era) {
      const auto windows = pass.factors.eras()[era].list();
      for (const size_t position : spread(windows.size(), kSamplesOfAnEra)) {
        const size_t window = windows[position];
        std::ranges::fill(clock, 0);
        for (size_t index = 0; index < phases.size(); ++index) {
          const Phase& phase = phases[index];
          for (const size_t region : phase.members)
            source.add_uncapped(pass.tile, window, region, clock);
          const size_t first = 1 + 3 * samples_.size();
          std::ranges::copy(clock, lines[first].begin());
          source.add_uncapped(pass.tile, window, phase.wait, clock);
          if (!on_graph(phase) || !pass.tile.frame.line(window, phase.wait).live()) continue;
          const float latency_ns = latency_of(source.capped(window, phase.wait));
          const float unit_ns = pass.tile.frame.region(phase.wait).unit_ns;
          const float slack_ns =
              lesser(kSlackOfLatency * latency_ns, unit_ns / 2) + kSlackOfUnit * unit_ns;
          fill(lines[first + 1], [=](size_t i) { return clock[i] - latency_ns; });
          std::ranges::copy(lines[first], lines[first + 2].begin());
          samples_.push_back(
              {index, era, slack_ns, lines[first], lines[first + 1], lines[first + 2]});
        }
      }
    }
    std::ranges::stable_sort(samples_, {}, &Sample::phase);
    graph_.shifts.resize(phases.size());
  }

  Graph run() && {
    for_groups(&Sample::phase, [&](std::span<const Sample> group) { find_shifts(group); });
    for (uint32_t rank = 0; rank < ranks_; rank += kProbeStride) find_links(rank);
    if (graph_.links.size() * kProbeStride > kLeastLinkedShare * ranks_) {
      for (uint32_t rank = 0; rank < ranks_; ++rank) {
        if (rank % kProbeStride != 0) find_links(rank);
      }
      order_links();
    } else {
      graph_.links.clear();
    }
    find_open_ranks();
    return std::move(graph_);
  }

 private:
  // Calls `visit` for each run of samples with the same key.
  template <typename Key, typename Visit>
  void for_groups(Key key, Visit visit) const {
    for (std::span<const Sample> rest = samples_; !rest.empty();) {
      size_t count = 1;
      while (count < rest.size() && std::invoke(key, rest[count]) == std::invoke(key, rest[0]))
        ++count;
      visit(rest.first(count));
      rest = rest.subspan(count);
    }
  }

  // The ends that a shift meets, less those that it overruns, among the first ranks that it
  // reaches.
  float score_shift(const Sample& sample, int shift, size_t most) const {
    const float* const ends = &sample.ends[std::max(-shift, 0)];
    const float* const arrivals = &sample.arrivals[std::max(shift, 0)];
    return sum_lanes(std::min<size_t>(most, ranks_ - std::abs(shift)),
                     [=, slack = sample.slack_ns](size_t i) {
                       const float late = arrivals[i] - ends[i];
                       return late > 2 * slack ? -kOverrunWeight : late > -slack ? 1.0F : 0.0F;
                     });
  }

  void find_shifts(std::span<const Sample> group) {
    std::vector<int>& shifts = graph_.shifts[group[0].phase];
    const auto positions = spread(group.size(), kShiftSamples);
    for (uint32_t turn = 2; turn / 2 <= ranks_ / 2 && shifts.size() < kMaxShifts; ++turn) {
      const int shift = static_cast<int>(turn / 2) * (turn % 2 == 0 ? -1 : 1);
      if (score_shift(group[0], shift, kFirstLook) < -(kFirstLook / 16.0F)) continue;
      float score = 0;
      for (const size_t position : positions) score += score_shift(group[position], shift, ranks_);
      if (score < kLeastShiftShare * positions.size() * ranks_) continue;
      shifts.push_back(shift);
      for (const Sample& sample : group) {
        const Line explained =
            sample.explained.subspan(std::max(-shift, 0), ranks_ - std::abs(shift));
        const ConstLine arrivals = sample.arrivals.subspan(std::max(shift, 0));
        fill(explained, [=](size_t i) { return greater(explained[i], arrivals[i]); });
      }
    }
  }

  // The eras in which `partner` arrives after the end of the rank's wait.
  WindowSet overruns(uint32_t rank, uint32_t partner) const {
    WindowSet eras;
    for (const Sample& sample : samples_) {
      const bool late = sample.arrivals[partner] - sample.ends[rank] > 2 * sample.slack_ns;
      eras.add(sample.era, late);
    }
    return eras;
  }

  // For as many eras around this one as are not `overrun`.
  Partnership link_around(uint32_t era, WindowSet overrun, uint32_t rank, uint32_t partner) const {
    const WindowSet earlier = WindowSet::below(era);
    return {rank, partner, static_cast<uint32_t>((overrun & earlier).end()),
            std::min<uint32_t>(overrun.without(earlier).first(), eras_)};
  }

  // Adds the link if it explains enough.
  bool try_link(uint32_t rank, uint32_t partner, uint32_t era) {
    const WindowSet overrun = overruns(rank, partner);
    if (overrun.has(era)) return false;
    const Partnership link = link_around(era, overrun, rank, partner);
    const auto holds = [&](const Sample& sample) {
      return sample.era >= link.first_era && sample.era < link.end_era;
    };
    float windows = 0;  // About in how many it ends a wait.
    for (const Sample& sample : samples_) {
      if (holds(sample) && sample.unexplained(rank) &&
          sample.ends[rank] - sample.arrivals[partner] < sample.slack_ns) {
        windows += greater(pass_.factors.eras()[sample.era].count() / float{kSamplesOfAnEra}, 1);
      }
    }
    if (windows < (overrun.empty() ? kLeastWindowsOfALink : kLeastWindowsOfAShortLink))
      return false;
    for (const Sample& sample : samples_) {
      if (holds(sample))
        sample.explained[rank] = greater(sample.explained[rank], sample.arrivals[partner]);
    }
    graph_.links.push_back(link);
    const WindowSet either = overrun | overruns(partner, rank);
    if (!either.has(era)) {
      mutual_.push_back(link_around(era, either, std::min(rank, partner), std::max(rank, partner)));
    }
    return true;
  }

  void find_links(uint32_t rank) {
    const auto spell = [](const Sample& sample) { return std::pair(sample.phase, sample.era); };
    for_groups(spell, [&](std::span<const Sample> group) {
      std::array<const float*, kSamplesOfAnEra> arrivals;
      std::array<float, kSamplesOfAnEra> ends;
      arrivals.fill(group[0].arrivals.data());
      ends.fill(INFINITY);
      size_t count = 0;
      for (const Sample& sample : group) {
        if (!sample.unexplained(rank)) continue;
        arrivals[count] = sample.arrivals.data();
        ends[count++] = sample.ends[rank];
      }
      if (count < kLeastMeetings) return;
      const auto meets = [=, slack = group[0].slack_ns](size_t i) {
        int meetings = 0;
#pragma GCC unroll 4
        for (size_t k = 0; k < kSamplesOfAnEra; ++k)
          meetings += std::abs(arrivals[k][i] - ends[k]) < slack;
        return meetings >= int{kLeastMeetings};
      };
      int tries = kMostTries;
      for_lanes_where(ranks_, meets, [&](uint32_t partner) {
        if (tries > 0) tries = try_link(rank, partner, group[0].era) ? 0 : tries - 1;
      });
    });
  }

  // If nearly all links hold the other way too, each is stored once for both.
  void order_links() {
    graph_.mutual = mutual_.size() > kMutualShare * graph_.links.size();
    std::vector<Partnership> found = graph_.mutual ? std::move(mutual_) : std::move(graph_.links);
    std::ranges::sort(found);
    graph_.links.clear();
    for (size_t own = 0; const Partnership& link : found) {
      const bool same_rank = !graph_.links.empty() && graph_.links.back().rank == link.rank;
      if (same_rank && graph_.links.back().partner == link.partner) continue;
      own = same_rank ? own + 1 : 1;
      if (own <= kMaxLinksOfARank) graph_.links.push_back(link);
    }
  }

  void find_open_ranks() {
    std::vector<float> count(ranks_);
    for (const Sample& sample : samples_) {
      const float least_ns = kOpenSlacks * sample.slack_ns;
      for_lanes(ranks_, [=, count = count.data()](size_t i) {
        count[i] += sample.ends[i] - sample.explained[i] > least_ns ? 1.0F : 0.0F;
      });
    }
    for (const float times : count) graph_.open.push_back(times > kOpenShare * samples_.size());
    if (std::ranges::count(graph_.open, true) > kMostlyOpen * ranks_)
      graph_.open.assign(ranks_, true);
  }

  static constexpr int kMostTries = 8;

  const Pass& pass_;
  uint32_t ranks_;
  uint32_t eras_;
  std::vector<Sample> samples_;  // By phase, then by era.
  Graph graph_;
  std::vector<Partnership> mutual_;  // Those of its links that hold the other way too.
};

}  // namespace

// The mean of the waits that are about as short as the shortest.
float latency_of(ConstLine waits) {
  const float most = 3 * least_of(waits);
  return sum_lanes(waits.size(), [=](size_t i) { return waits[i] <= most ? waits[i] : 0; }) /
         greater(sum_lanes(waits.size(), [=](size_t i) { return waits[i] <= most ? 1.0F : 0.0F; }),
                 1);
}

Graph fit_graph(const Pass& pass, const TileSource& source, std::span<const Phase> phases) {
  if (std::ranges::none_of(phases, on_graph)) return {};
  return GraphSearch(pass, source, phases).run();
}

}  // namespace laggard::codec
