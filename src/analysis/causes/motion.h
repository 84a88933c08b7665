// How the moving part of a band travels among the ranks, as a few of its planes show. Making one
// uses all workers. The band must outlive it.
#pragma once

#include "analysis/causes/band.h"

namespace laggard::analysis {

class Motion {
 public:
  explicit Motion(const Band& band);

  // By how much it raises the slowest rank, over the whole run.
  double lead_ns() const { return lead_ns_; }
  // Whether it differs from noise that lingers: neighbours in rank share it, or it travels.
  bool has_shape() const;
  // Whether a few fixed sets of ranks explain it badly, and what they leave has a shape.
  bool beats_sets() const;
  // By how much each column rises where it does.
  std::vector<double> rises() const;
  // Fills in the kind, the path without its figures, and how long a rank stays heavy.
  void describe(Finding& finding) const;

 private:
  struct Picture {
    uint32_t plane = 0;
    std::vector<float> ns;
    float lead_ns = 0;
  };

  // Empty if they leave next to nothing, or if one of them has most of it.
  std::vector<std::vector<float>> left_by_sets() const;
  bool travels() const;
  std::vector<uint32_t> heavy_ranks(const Picture& picture) const;
  double stay_steps() const;

  const Band& band_;
  std::vector<Picture> pictures_;  // Those in which there is much of it.
  double lead_ns_ = 0;
};

}  // namespace laggard::analysis
