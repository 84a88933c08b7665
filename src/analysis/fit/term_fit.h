// Fits one term to what a model leaves: from a guess at when, who; from them, when; and at last
// where. Const methods may run on several threads at once.
#pragma once

#include <optional>

#include "analysis/fit/model.h"

namespace laggard::analysis {

// Who and when, as one column or the sum of all shows them.
struct FirstGuess {
  Who who;
  Course course;
  double excess_ns = 0;  // Of one of its ranks, over the whole run.
  std::optional<double> significance = {};
};

class TermFit {
 public:
  // The team and the model must outlive it.
  TermFit(const Team& team, const Model& model, Where where);

  const Residual& residual() const { return residual_; }
  Course course_of(const Who& who, bool may_last) const;
  // Empty if no ranks stand out then, beyond chance and by enough to matter.
  std::optional<FirstGuess> sketch(const Course& guess) const;
  // Beyond chance. It notes the significance.
  bool stands_out(FirstGuess& sketch) const;
  // Repeats the fit from the time that it found, and locates it.
  std::optional<Term> complete(FirstGuess found) const;
  std::optional<Term> fit(const Course& guess) const;

  // How much likelier than noise the term is, less what it costs to name, in natural logarithms.
  double significance(const Who& who, const Course& course, Outliers outliers) const;

 private:
  std::optional<FirstGuess> sketch(Who who, bool may_last) const;

  Residual residual_;
  Noise noise_;
  double usual_ns_;
};

}  // namespace laggard::analysis
