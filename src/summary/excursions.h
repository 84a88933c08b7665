// Finds excursions: a rank's time in a work region rises far more than its peers' do, and falls
// back. A change that stays is new load, and one that all share is the code's own rhythm; neither
// is one. The writer searches a block's exact values with it, and the reader decoded ones across
// blocks. One finder belongs to one thread.
#pragma once

#include <boost/container/small_vector.hpp>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "model/grid.h"
#include "model/range.h"
#include "summary/jumps.h"
#include "summary/moving_load.h"
#include "summary/rank_series.h"

namespace laggard {

// A slowdown that lasts longer is that rank's usual load.
inline constexpr uint32_t kLongestStallSteps = 128;
// Steps that are as short as some other are sought among so many planes on each side of it.
inline constexpr uint32_t kReachOfShortSteps = 32;
// From this ratio to the usual time, nothing but a stall is likely. It is well under three, so that
// noise cannot hide a threefold slowdown.
inline constexpr double kSevereRatio = 2.3;

// The values to search. A plane is a step. Ranks are numbered from 0.
struct Sheet {
  size_t planes = 0;
  size_t ranks = 0;
  size_t regions = 0;
  // Zero for a wait.
  std::function<double(size_t region, size_t plane, size_t rank)> work_ns;
  bool peers = true;  // The ranks are enough to tell what the whole run does together.
  // In noisy timings only the largest jumps are examined: one for every so many values.
  size_t values_per_jump = 1;
  double severe_ratio = kSevereRatio;  // Lower where errors can flatten a stall.
  bool nested = false;  // Also give a brief excursion that stands on top of a longer one.
  int edge_planes = 1;  // A long severe excursion may take so many to begin, or to end.
  // The exact times in a region's lists. They show whether its timer is coarse.
  std::function<std::vector<int64_t>(size_t region)> listed_ns = {};
};

struct Excursion {  // NOLINT(bugprone-exception-escape): moving a small_vector does not throw.
  uint32_t rank = 0;
  uint32_t region = 0;
  Range<uint32_t> planes;
  boost::container::small_vector<float, 2> usual_of_plane;
  // These are summed over the planes.
  double ns = 0;
  double usual_ns = 0;
  double elsewhere_ns = 0;  // The excess in other regions that stalled with it.
  bool lone = false;  // It is brief, and far above all of its rank's other planes in the region.

  double excess_ns() const { return ns - usual_ns + elsewhere_ns; }
  MovingLoad::Rise rise() const { return {rank, {planes.first, planes.count}, ns, usual_ns}; }
};

class ExcursionFinder {
 public:
  explicit ExcursionFinder(Sheet sheet);

  // The largest first, which is the quickest order in which to examine them.
  std::span<const size_t> regions() const { return regions_; }
  // `levels` holds a work region's lines, one plane after another.
  void examine(uint32_t region, std::span<const Level> levels);
  bool examined_all() const { return examined_all_; }
  // For each plane, whether a rise that would else have been an excursion was taken for load.
  const std::vector<bool>& has_load() const { return has_load_; }
  // Adds what another finder of the same sheet has found in other regions.
  void take_from(const ExcursionFinder& other);
  // Regions that stalled together are joined, and what is too small to matter is left out. The rest
  // may reach the first or last plane, where only more planes can show whether it falls back. A
  // caller that has each rank's `total_work`, as a grid of one region, saves it the adding up.
  std::vector<Excursion> finish(const Grid* total_work = nullptr) &&;

 private:
  static constexpr int kSevereHeight = 615;  // kSevereRatio in levels.
  // A rank's own noise is known from this many points. With fewer, that of its peers stands in.
  static constexpr int kPointsForNoise = 8;
  // Up to this length an excursion is brief. New load lasts longer.
  static constexpr int kBriefPoints = 4;

  // What a rank took beside an excursion is the median of so many planes on each side.
  static constexpr size_t kSidePlanes = 5;
  // So many of the largest regions show whether a rank's load as a whole has changed.
  static constexpr size_t kMainRegions = 6;
  // A lone excursion is this much higher than its rank ever is otherwise (1.47 times).
  static constexpr int kLoneHeight = 284;

  // A jump that its step's scatter does not explain.
  struct Outlier {
    uint32_t step = 0;
    uint32_t high_step = 0;  // The same for a jump up, and else the last in which the rank ran.
    uint32_t rank = 0;
    int size = 0;
    bool up = false;
  };

  static bool is_severe(const Stretch& stretch) { return stretch.height() >= kSevereHeight; }

  Level level_of_work(double share) const;
  double total_work_ns(size_t plane, size_t rank) const;
  std::vector<Outlier> choose_jumps(std::span<const Level> levels);
  void gather(std::span<const Level> levels, const Outlier& jump, RankSeries& series) const;
  void raise_baseline(std::span<const Level> levels, const RankSeries& series,
                      Stretch& stretch) const;
  bool stands_out(const RankSeries& series, const Stretch& stretch) const;
  bool is_new_load(uint32_t region, const RankSeries& series, const Stretch& stretch) const;
  std::optional<bool> rank_wide(uint32_t region, uint32_t rank, size_t inside_plane,
                                size_t outside_plane) const;
  void add_lone_spikes(uint32_t region, std::span<const Level> levels, size_t first_found);
  std::optional<int> spike_height(std::span<const Level> levels, size_t rank, size_t plane) const;
  bool is_slow_on_all(std::span<const Level> levels, uint32_t plane) const;
  void drop_those_of_slow_steps(std::span<const Level> levels, size_t first_found);
  void note_load(Range<uint32_t> planes);
  void join_regions(std::vector<Excursion>& own) const;
  bool matters(const Excursion& excursion) const;
  using Side = boost::container::small_vector<Level, kSidePlanes>;
  Side side_levels(std::span<const Level> levels, size_t rank, uint32_t from, int direction,
                   bool as_short) const;
  Level level_beside(std::span<const Level> levels, size_t rank, Range<uint32_t> planes,
                     bool both) const;
  void add(uint32_t region, std::span<const Level> levels, const RankSeries& series,
           const Stretch& stretch);

  Sheet sheet_;
  const Grid* total_work_ = nullptr;
  double step_work_ns_ = 0;  // A rank's work in an average plane.
  Level least_severe_ = 0;   // No lower value can be a stall that matters.
  Level least_large_ = 0;
  std::vector<size_t> regions_;
  std::vector<Level> claims_;  // The largest of the jumps that were examined.
  Level least_claim_ = 0;
  Jumps jumps_;
  int tick_jump_ = 0;  // What a tick of the region's timer adds. Zero unless that is coarse.
  bool examined_all_ = true;
  std::vector<bool> has_load_;
  std::vector<Excursion> found_;
};

}  // namespace laggard
