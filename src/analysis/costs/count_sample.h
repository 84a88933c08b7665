// The counts that go with a sample's planes. Immutable once made, which uses all workers.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "analysis/sample/input.h"

namespace laggard::analysis {

class CountSample {
 public:
  // In a large trace, only the planes of a few blocks get counts. What the input refers to must
  // outlive it.
  explicit CountSample(const Input& input);

  const Input input;

  size_t counts() const { return input.trace.counts().size(); }
  // Those that have counts, rising.
  const std::vector<size_t>& planes() const { return planes_; }
  // Why the counts of a block were left out. Empty if none were.
  const std::string& damage() const { return damage_; }
  // Each rank's number in one step.
  std::span<const float> line(size_t plane, size_t count) const {
    return lines_[plane * counts() + count].units;
  }
  // For each of the ranks, its mean step in some planes: its number, or its time in some columns.
  std::vector<double> units(size_t count, std::span<const size_t> planes,
                            std::span<const uint32_t> ranks) const;
  std::vector<double> ns(std::span<const size_t> columns, std::span<const size_t> planes,
                         std::span<const uint32_t> ranks) const;
  // The most by which units() can be off for each of the ranks.
  std::vector<double> errors(size_t count, std::span<const size_t> planes,
                             std::span<const uint32_t> ranks) const;
  // The usual number of many ranks. Decoding moves equal numbers alike, and the exact sum shows by
  // how much.
  double usual_units(size_t count, std::span<const size_t> planes,
                     std::span<const uint32_t> ranks) const;
  // Those of the ranks that are there to the end of the last of the planes.
  std::vector<uint32_t> staying(std::span<const size_t> planes,
                                std::span<const uint32_t> ranks) const;

 private:
  struct Line {
    std::vector<float> units;
    float error = 0;
    float tenth = 0;     // Any larger number is listed, and so is exact.
    float shortage = 0;  // What the mean rank lacks of the exact sum.
  };

  std::vector<size_t> planes_;
  std::vector<Line> lines_;
  std::string damage_;
};

}  // namespace laggard::analysis
