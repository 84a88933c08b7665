// Fits one term to what a model leaves: from a guess at when, who; from them, when; and at last
// where. Const methods may run on several threads at once.
#pragma once

#include <optional>

#include "analysis/fit/model.h"

namespace laggard::analysis {

struct RankProfile {
  // For each rank, as a share of the usual time. Only their differences mean anything.
  std::vector<double> rises;
  // By how much the model has raised each then. What adds to that looks so much smaller.
  std::vector<double> factors;
  double error = 0;  // Of a rise.
};

// How much of a course each rank's series holds. Stalls and other causes that come and go change it
// little. Unless the course lasts, neither do lasting ones.
RankProfile take_profile(const Residual& residual, const Noise& noise, const Course& course,
                         std::span<const uint32_t> ranks, size_t most_values);

// Fills in the term's rises and usual times, adds their cost, and says where it shows best. `model`
// is without it.
void locate(const Team& team, const Model& model, const Noise& noise, Term& term);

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
