// Whom each rank of a tile waits for. A phase of version 1 names neighbours at fixed distances, or
// teams. Version 2 adds a graph for all other cases. Objects belong to one thread.
#pragma once

#include <span>
#include <vector>

#include "codec/decode/frozen/waits.h"

namespace laggard::codec {

inline constexpr size_t kMaxShifts = 32;
inline constexpr size_t kMaxLinksOfARank = 32;

// `rank` waits for `partner` in a run of eras.
struct Partnership {
  uint32_t rank = 0;
  uint32_t partner = 0;
  uint32_t first_era = 0;
  uint32_t end_era = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a clang 14 bug.
  auto operator<=>(const Partnership&) const = default;
};

struct Graph {
  // By phase: every rank waits for the one this far after it. Empty for a phase not on the graph.
  std::vector<std::vector<int>> shifts;
  std::vector<Partnership> links;  // In order, with one for a pair at most.
  bool mutual = false;             // Each link holds both ways, and is listed under its lower rank.
  std::vector<bool> open;          // By rank: whether it has other partners too, as in other tiles.
};

// The graph's phases are those that name teams of one.
inline bool on_graph(const Phase& phase) {
  return phase.distances.empty() && phase.team.count == 1;
}

// A reader passes an empty graph.
Graph code_graph(Channel& channel, std::span<const Phase> phases, uint32_t ranks, size_t eras,
                 const Graph& wanted);

// The partners in one phase and era. Every rank is one of its own, except that a wait for the
// whole tile has none.
class Partners {
 public:
  void find(const Phase& phase, size_t index, const Graph& graph, size_t era, uint32_t ranks);

  std::span<const uint32_t> of(uint32_t rank) const {
    return {partners_.data() + places_[rank].first, places_[rank].count};
  }
  bool in_teams() const { return in_teams_; }
  // Whether the rank is in the team of the one before.
  bool repeats(uint32_t rank) const { return rank > 0 && places_[rank] == places_[rank - 1]; }
  // Whether it also waits for ranks that are not known.
  bool open(uint32_t rank) const { return open_[rank] != 0; }

 private:
  void find_teams(RankRange team);
  void find_neighbours(std::span<const int> shifts, std::span<const Partnership> links);

  std::vector<uint32_t> partners_;
  std::vector<RankRange> places_;  // Of each rank's partners.
  std::vector<uint8_t> open_;
  bool in_teams_ = false;
};

}  // namespace laggard::codec
