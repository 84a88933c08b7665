// The decoded values that a report works from: a plane of all ranks and columns for each chosen
// moment. Values are those of one step, however many the moment has. A copy shares each line with
// the original until it edits that line, and the original must not be edited while it has copies.
// Threads may use different lines at once; decoding uses all workers.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "analysis/sample/choice.h"
#include "analysis/series/series.h"

namespace laggard::analysis {

// So many planes from all over a run are enough to tell what is typical of it.
inline constexpr size_t kFewPlanes = 48;
// And so many, where each costs much.
inline constexpr size_t kFewestPlanes = 16;
// So many values are enough for any one estimate.
inline constexpr size_t kFewValues = 1 << 16;

class Sample {
 public:
  // Tiles that cannot be read are added to the series' `unreadable`, and their blocks left out.
  Sample(const query::Trace& trace, Series& series, const Effort& effort);
  Sample(const Sample& original);
  Sample& operator=(const Sample&) = delete;
  // A copy of the planes of some of its moments, which may be none.
  Sample(const Sample& whole, const Series& series, Range<size_t> moments);

  size_t planes() const { return choice_.moments.size(); }
  size_t columns() const { return columns_; }
  uint32_t ranks() const { return ranks_; }
  // Whether every moment has a plane of its own.
  bool whole() const { return planes() == choice_.stand_ins.size(); }

  size_t moment_of(size_t plane) const { return choice_.moments[plane]; }
  size_t plane_for(size_t moment) const { return choice_.stand_ins[moment]; }
  // The steps that a plane stands for.
  double weight(size_t plane) const { return weights_[plane]; }

  // One value for each rank.
  std::span<const float> line(size_t plane, size_t column) const {
    return {lines_[plane * columns_ + column].values.get(), ranks_};
  }
  std::span<float> edit(size_t plane, size_t column);
  // Gives a plane the values and errors of another.
  void replace(size_t plane, size_t other);
  // The most by which decoding can have changed a value of that line, on average over its window.
  float error_ns(size_t plane, size_t column) const {
    return lines_[plane * columns_ + column].error_ns;
  }
  void add_up(size_t plane, std::span<const size_t> columns, std::span<float> sums) const;
  // The same for some ranks, and over so many planes from that one on.
  std::vector<float> totals(size_t plane, std::span<const size_t> columns,
                            std::span<const uint32_t> ranks, size_t count = 1) const;
  // The same over the whole run.
  std::vector<double> over_run(std::span<const size_t> columns,
                               std::span<const uint32_t> ranks) const;

 private:
  struct Line {
    std::shared_ptr<float[]> values;
    float error_ns = 0;
    bool is_own = false;  // No other sample has these values.
  };

  void share(const Sample& original, Range<size_t> planes);
  // Returns whether it could read all.
  bool decode(const query::Trace& trace, Series& series);
  void weigh(std::span<const Moment> moments);

  uint32_t ranks_;
  size_t columns_;
  Choice choice_;
  std::vector<double> weights_;
  std::vector<Line> lines_;  // By plane and column.
};

// Its values are not set. It lies on huge pages, which take far less time to fault in and to free.
std::unique_ptr<float[]> large_array(size_t count);

// Whether each is one more than the last, so that a loop over them can use vectors.
bool are_consecutive(std::span<const uint32_t> ranks);

// The values of some ranks.
std::vector<float> gather(std::span<const float> line, std::span<const uint32_t> ranks);

// Calls `visit` once for each plane below `planes`, on all workers.
void for_each_plane(size_t planes, const std::function<void(size_t)>& visit);

}  // namespace laggard::analysis
