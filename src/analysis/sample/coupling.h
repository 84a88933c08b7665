// How long ranks take that need not wait for all others in every step. One number stands in for the
// program's unknown dependencies: they are supposed to meet once in a *horizon* of so many steps.
// Uses all workers.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace laggard::analysis {

class Coupling {
 public:
  // `write` gives each rank's time in one of the rows, which follow each other in time.
  Coupling(size_t rows, size_t ranks, const std::function<void(size_t, std::span<float>)>& write);

  // It falls as the horizon grows from one to the number of rows, at which they never meet.
  double time_ns(double horizon) const;
  // The shortest horizon with which they take no longer than this, or else the longest.
  double horizon_for(double ns) const;

 private:
  double time_at(size_t horizon) const;

  size_t rows_;
  size_t ranks_;
  std::unique_ptr<float[]> leads_;  // Before each row: how far each rank is behind the mean one.
  double mean_ns_ = 0;
};

}  // namespace laggard::analysis
