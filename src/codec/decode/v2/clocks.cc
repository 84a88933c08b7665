#include "codec/decode/v2/clocks.h"

namespace laggard::codec {
namespace {

// The clock with the latest time so far.
struct Leader {
  uint32_t clock;
  float ns;

  void challenge(uint32_t other, float other_ns) {
    clock ^= (clock ^ other) & -static_cast<uint32_t>(other_ns > ns);
    ns = greater(other_ns, ns);
  }
};

}  // namespace

void Clocks::begin_era(uint32_t rank_count, std::span<const size_t> era_windows) {
  windows.assign(era_windows.begin(), era_windows.end());
  ranks.assign(rank_count, {});
  delays.begin_era(2 * rank_count, length());
  ends.assign(rank_count, length(), 0);
  outsider_starts.reshape(rank_count, length());
  outsider_arrivals.reshape(rank_count, length());
  mean_work_ns_ = {};
}

void Clocks::arrive(const Lines& work, float variance) {
  usual_.assign(1, ranks.size(), 0);
  const Line usual_line = usual_[0];
  std::vector<ConstLine> lines;
  for (const size_t window : windows) {
    add_scaled(usual_line, 1.0F / windows.size(), lines.emplace_back(work[window]));
  }
  lines.emplace_back(usual_line);
  lines_to_strips(lines, arrivals);
  Strip means{};
  for (size_t lane = 0; lane < lines.size(); ++lane) {
    mean_work_ns_[lane] += means[lane] = sum(lines[lane]) / ranks.size();
  }
  for (size_t lane = 0; lane < length(); ++lane) {
    gains[lane] =
        between((mean_work_ns_[lane] + 1) / (mean_work_ns_[usual()] + 1), 0x1p-6F, 0x1p6F);
  }
  vectorized([&, length = length(), usual = usual()] {
    for (uint32_t rank = 0; rank < usual_line.size(); ++rank) {
      float* const arrival = arrivals[rank].data();
      const float* const start = ends[rank].data();
      ranks[rank].start_ns = start[usual];
      usual_line[rank] = start[usual] + (usual_line[rank] - means[usual]);
      for_strip(length,
                [&](size_t lane) { arrival[lane] = start[lane] + (arrival[lane] - means[lane]); });
      delays.own_variance(rank) += variance;
    }
  });
  mean_ns = sum(usual_line) / ranks.size();
}

// Without partners the wait is for the whole tile, and ends at a constant.
Strip Clocks::meet(const Partners& partners, Later later) {
  Strip waits{};
  vectorized([&, later, length = length(), usual = usual_[0]] {
    for (uint32_t rank = 0; rank < usual.size(); ++rank) {
      const auto others = partners.of(rank);
      float* const end = ends[rank].data();
      if (others.empty()) {
        ranks[rank].leader = 2 * usual.size();
        for_strip(length, [=](size_t lane) { end[lane] = 0; });
      } else if (partners.repeats(rank)) {
        ranks[rank].leader = ranks[rank - 1].leader;
        for_strip(length, [=, same = ends[rank - 1]](size_t lane) { end[lane] = same[lane]; });
      } else {
        Leader leader{others[0], usual[others[0]]};
        for_strip(length,
                  [=, first = arrivals[others[0]]](size_t lane) { end[lane] = first[lane]; });
        for (const uint32_t other : others.subspan(1)) {
          leader.challenge(other, usual[other]);
          for_strip(length, [=, next = arrivals[other]](size_t lane) {
            end[lane] = later(end[lane], next[lane]);
          });
        }
        ranks[rank].leader = leader.clock;
      }
      for_strip(length,
                [&, own = arrivals[rank]](size_t lane) { waits[lane] += end[lane] - own[lane]; });
    }
  });
  return waits;
}

void Clocks::leave(const Partners& partners, Later later, WindowSet live) {
  delays.begin_handing_on();
  vectorized([&, later, length = length()] {
    for (uint32_t rank = 0; rank < ranks.size(); ++rank) {
      const Rank& own = ranks[rank];
      float* const end = ends[rank].data();
      delays.add_estimate(delays.error(own.leader), end);
      delays.hand_on(own.outsider_leads ? outsider_of(rank) : own.leader, rank);
      if (!partners.open(rank)) continue;
      float* const outsider = outsider_arrivals[rank].data();
      delays.add_estimate(delays.error(outsider_of(rank)), outsider);
      if (!own.outsider_leads) continue;
      for_strip(length, [=](size_t lane) { end[lane] = later(end[lane], outsider[lane]); });
    }
    start_outsiders(partners, later);
  });
  delays.end_handing_on();
  for (const size_t lane : WindowSet::below(usual()).without(live).list()) {
    for (uint32_t rank = 0; rank < ranks.size(); ++rank) ends[rank][lane] = arrivals[rank][lane];
  }
}

// The outsiders are taken to form a layer like the tile: each waits for its rank, and for the
// outsiders of its rank's partners.
void Clocks::start_outsiders(const Partners& partners, Later later) {
  for (uint32_t rank = 0; rank < ranks.size(); ++rank) {
    ranks[rank].outsider_started = partners.open(rank);
    if (!partners.open(rank)) continue;
    float* const start = outsider_starts[rank].data();
    for_strip(length(), [=, own = arrivals[rank]](size_t lane) { start[lane] = own[lane]; });
    delays.add_estimate(delays.error(rank), start);
    Leader leader{rank, start[usual()]};
    for (const uint32_t other :
         partners.in_teams() ? std::span(&std::as_const(rank), 1) : partners.of(rank)) {
      if (!partners.open(other)) continue;
      const ConstLine next = outsider_arrivals[other];
      leader.challenge(outsider_of(other), next[usual()]);
      for_strip(length(), [=](size_t lane) { start[lane] = later(start[lane], next[lane]); });
    }
    delays.hand_on(leader.clock, outsider_of(rank));
  }
}

}  // namespace laggard::codec
