// Explains a group's values as who x where x when. It adds the largest term that is left, and fits
// those that could be mistaken for it again, until no more stands out. Uses all workers.
#pragma once

#include "analysis/fit/model.h"

namespace laggard::analysis {

// Each of its terms stands out from all that it leaves.
Model fit_model(const Team& team);

// Fits the last term again with each that could be mistaken for it.
Model settle_rivals(const Team& team, Model model);

}  // namespace laggard::analysis
