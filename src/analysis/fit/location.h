// Finds the regions in which some ranks are raised: one, all alike, or several by their own
// amounts, whichever is likeliest. Uses all workers.
#pragma once

#include "analysis/fit/model.h"

namespace laggard::analysis {

// Fills in the term's rises and usual times, adds their cost, and says where it shows best. `model`
// is without it.
void locate(const Team& team, const Model& model, const Noise& noise, Term& term);

}  // namespace laggard::analysis
