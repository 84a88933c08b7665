// Finds the ranks of a tile that have turned slow and stay so. A rank's *level* is its work over
// the mean of the tile's, which means the same in steps and in ticks, and is blind to a mesh that
// grows for all. A level must rise by much more than any other does, or has done of late. It serves
// for whole hosts and tiles too, each in the place of a rank. One thread.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "net/node.h"
#include "tree/timing.h"

namespace laggard::tree {

inline constexpr net::Time kSpan = 2 * kBeat;

// So many seconds of a tile's rows, or more.
struct Span {
  uint64_t first_step = 0;
  net::Time begin{};  // By the sum of the lengths of all rows so far.
  net::Time length{};
  double mean_work = 0;       // Of a rank in one of the program's steps. Zero in ticks.
  std::vector<float> levels;  // By rank. Zero for one that lacks some row.

  net::Time end() const { return begin + length; }
};

class SlowRanks {
 public:
  struct Finding {
    std::vector<uint32_t> places;  // In the tile, rising.
    uint32_t leader = 0;           // The place of the slowest.
    uint32_t region = 0;           // A place in that one's table.
    uint64_t first_step = 0;
    net::Time begin{};
    float excess = 0;  // As a share of their earlier work.
    float recovery_level = 0;
  };

  // The more `tiles` a job has, the more chances noise gets to look like a slowdown.
  explicit SlowRanks(uint32_t tiles) : tiles_(tiles) {}

  // `parts` divides each level by region: for each place in the ranks' tables, a value for each.
  std::optional<Finding> take(Span span, std::span<const float> parts);
  // Whether most of those ranks have risen a little, as all do if their host has turned slow.
  bool have_most_risen(std::span<const uint32_t> places) const;
  // Whether those ranks have together been below `level` for long enough.
  bool has_recovered(std::span<const uint32_t> places, float level) const;
  // Call it then. Against the time of the slowdown, the levels of all other ranks have risen.
  void forget_slowdown();

 private:
  struct Change;

  // How the ranks' levels changed at one moment.
  struct Unrest {
    float spread = 0;
    float largest_rise = 0;
  };
  // The levels are compared over so many spans on each side of a moment. Many average noise away,
  // and few leave out the regrids before and after it.
  struct Scale {
    size_t spans = 0;
    std::deque<Unrest> unrest{};  // At earlier moments, without those near a finding.
  };

  // The number of the latest spans that last so long. Zero if there are too few.
  size_t spans_lasting(net::Time length) const;
  std::vector<float> levels_in(size_t first_span, size_t end_span) const;
  float mean_level_in(std::span<const uint32_t> places, size_t first_span, size_t end_span) const;
  std::optional<Change> change_at(size_t onset, size_t spans) const;
  // The places whose rise stands out. Often none.
  std::vector<uint32_t> risen(const Change& change, const Scale& scale) const;
  // For each span: by what factor those ranks have outgrown the others since before the change.
  std::vector<float> course_of(std::span<const uint32_t> places, const Change& whole) const;
  // Empty unless those have stayed slow, and hold up the others.
  std::optional<Finding> judge(std::vector<uint32_t> places, const Change& whole) const;
  void follow_parts(std::span<const float> parts);
  uint32_t region_of(uint32_t place) const;

  uint32_t tiles_;
  std::deque<Span> spans_;
  uint64_t spans_taken_ = 0;
  std::array<Scale, 3> scales_ = {{{SIZE_MAX / 2}, {4}, {1}}};
  uint64_t settles_after_ = 0;  // So many spans taken: the last finding is then out of sight.
  std::vector<float> peaks_;    // By rank: the highest level that it has held.
  // Means of the parts, over the last few spans and over many.
  std::vector<float> recent_parts_;
  std::vector<float> usual_parts_;
};

}  // namespace laggard::tree
