// Codes one region's ten-slowest lists, plane after plane. A list is its last value and a set of
// ranks with their heights above that, so its order costs nothing. Ranks that were listed lately
// are candidates, each with an expected height. docs/spec/summary-format.md gives every detail. One
// coder belongs to one thread.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "entropy/number_coder.h"
#include "summary/rank_coder.h"
#include "summary/summary.h"

namespace laggard {

// What all of a block's lists learn together.
struct ListModels {
  static constexpr int kStandings = 12;

  explicit ListModels(uint32_t ranks) : ranks(ranks) {}

  RankCoder ranks;
  uint32_t last_newcomers = 0;
  SignedModel floor;
  BitModel more_newcomers[3][4][kSlowest];  // By the last list's count and this region's last.
  BitModel listed[kStandings][3][5];        // By standing, record and the places left.
  BitModel on_floor[2][kStandings + 1];     // By whether one was, and by standing or as newcomer.
  NumberModel low_height[2][kStandings];
  SignedModel miss[2][3];
  NumberModel gap[2][2][4];
};

class ListCoder {
 public:
  // The list's values are multiples of `unit_ns`. The reader fills in as many as `list` holds.
  template <typename Coder>
  void code(Coder& coder, ListModels& models, int64_t unit_ns, std::span<RankValue> list);

 private:
  static constexpr size_t kMostWaiting = 20;  // Candidates that missed the latest list.

  struct Candidate {
    int64_t height = 0;  // Expected. Below zero for one that is expected to miss the list.
    uint32_t rank = 0;
    uint16_t absences = 0;  // Lists missed in a row.
    uint16_t hits = 0;      // How well its height is known, from 1 to 3.
  };
  struct Plane;

  template <typename Coder>
  void code_floor(Coder& coder, ListModels& models, Plane& plane);
  template <typename Coder>
  void code_newcomer_count(Coder& coder, ListModels& models, Plane& plane);
  template <typename Coder>
  void code_candidates(Coder& coder, ListModels& models, Plane& plane);
  template <typename Coder>
  void code_newcomers(Coder& coder, ListModels& models, Plane& plane);
  template <typename Coder>
  static uint64_t code_height(Coder& coder, ListModels& models, const Plane& plane,
                              const Candidate& candidate, int standing, int shift, size_t place);
  void find_candidates(Plane& plane) const;
  bool floor_moved_alone(const Plane& plane, int64_t moved) const;
  void learn(Candidate& candidate, int64_t height, bool upheaval);

  std::array<Candidate, kMostWaiting + kSlowest + 1> candidates_;
  size_t count_ = 0;
  uint64_t floor_ = 0;
  uint32_t last_newcomers_ = 0;
  BitModel floor_alone_;
  Scale floor_scale_;
  Scale miss_scale_;
  std::array<Scale, 2> gap_scales_;
  RankCoder::Habit habit_;
};

}  // namespace laggard
