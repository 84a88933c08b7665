// Follows the recorded steps wait by wait. In each, it asks which partners' arrival gives the
// recorded times, and which ranks stayed on after that: their own transfer was slow. Pure
// functions.
#pragma once

#include <span>
#include <vector>

#include "analysis/sample/input.h"
#include "analysis/waits/model.h"

namespace laggard::analysis {

// What some ranks spent in one wait of one plane after their partners had come, beyond the transfer
// that all had.
struct SlowTransfers {
  uint32_t plane = 0;
  size_t column = 0;
  std::vector<uint32_t> ranks = {};
  std::vector<float> ns = {};
};

// The times are those of a mean rank in a mean step.
struct Fit {
  WaitModel model;
  double misfit_ns = 0;    // How far the played waits were off, each by itself.
  double pooled_ns = 0;    // And all of a step together.
  double common_ns = 0;    // What all ranks waited beyond that.
  double unsteady_ns = 0;  // How far that lay from its usual size.
  std::vector<SlowTransfers> transfers = {};
  std::vector<double> misfits_ns = {};  // The first figure, by meeting.
};

// For a model whose meetings are all barriers, of which only the last has waits.
Fit try_barriers(const Input& input, WaitModel model);

// Gives `model` its `met` in all planes, and tells the slow transfers apart.
Fit follow_waits(const Input& input, WaitModel model);

}  // namespace laggard::analysis
