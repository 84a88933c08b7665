// A group's values as what its ranks usually take, raised by a few terms: each is some ranks, in
// some regions, at some times. Nothing here changes a value, so any thread may try any model.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "analysis/fit/course.h"
#include "analysis/fit/who.h"

namespace laggard::analysis {

// Decoded values may be smoother than the truth. Noise is at least this share of the usual time.
inline constexpr double kLeastNoise = 0.005;

// One group's part of a replay, which must outlive it.
class Team {
 public:
  Team(const Replay& replay, const Peers& peers);

  const Replay& replay;
  const Peers& peers;

  // The work of a step that no cause touches.
  double step_ns() const { return step_ns_; }
  // Times are compared with this added, so that a ratio means something where peers take none.
  double cushion_ns(Where where) const { return cushions_ns_[where.value_or(columns())]; }
  size_t columns() const { return replay.sample.columns(); }

 private:
  double step_ns_ = 0;
  std::vector<double> cushions_ns_;
};

// A value is raised by the product of its rank's share, its plane's height and its column's rise.
struct Term {
  Where where;  // Where it shows best.
  Who who;
  Course course;
  std::vector<float> shares = {};  // By rank.
  std::vector<double> rises = {};
  std::vector<double> usual_ns = {};  // By column, in the planes that it touches.
  double excess_ns = 0;               // Of one of its ranks, over the whole run.
  double cost = 0;                    // Of naming it, in natural logarithms.
  bool sure = false;                  // Far beyond any noise.

  double extra_ns(const Team& team, size_t column) const {
    return rises[column] * (usual_ns[column] + team.cushion_ns(column));
  }
  // In one column or in all together; with `other`, that of the product of the two.
  double rise(const Team& team, Where in, const Term* other = nullptr) const;
  bool shares_ranks_with(const Term& other) const;
  // These are in natural logarithms, beyond its cost.
  double significance_needed() const;
  bool is_sure_at(double significance) const;
};

using TermPointer = std::shared_ptr<const Term>;

struct Model {
  std::vector<TermPointer> terms;
  // Where two terms touch one value. A slow core multiplies all else; more work adds to it.
  bool multiplies = true;
};

// What a model leaves of one column, or of all together. The team and model must outlive it.
class Residual {
 public:
  Residual(const Team& team, const Model& model, Where where);

  const Team& team;
  const Model& model;
  const Where where;

  // By how much the model raises each value.
  std::vector<float> factors(size_t plane, std::span<const uint32_t> ranks) const;
  // The values with their cushion, divided by those.
  std::vector<float> read(size_t plane, std::span<const uint32_t> ranks) const;
  double yardstick(size_t plane) const;
  // The yardstick of a typical plane.
  double usual_ns() const;

  // For each of the ranks and planes, how far it lies over the middle of `others`, as a logarithm.
  std::vector<std::vector<double>> lines(std::span<const uint32_t> ranks,
                                         std::span<const uint32_t> others) const;
  // That of a few of the group's ranks, once `who` has been lowered by `course` too.
  Noise noise(Outliers outliers, const Who& who = {}, const Course& course = {}) const;

  // For each plane, how far these ranks lie over their peers, as a share of the usual time.
  std::vector<double> excess(const Who& who) const;

 private:
  // A term, or where two multiply, their product.
  struct Part {
    const Term* term = nullptr;
    const Term* other = nullptr;
    double rise = 0;
  };

  std::vector<Part> parts_;
  mutable std::vector<std::atomic<float>> yardsticks_;  // By plane. Zero until it is asked for.
};

}  // namespace laggard::analysis
