// Two terms that were fitted one after the other may have taken each other's ranks, steps or
// regions, or be halves of one. This fits them again in several ways, and keeps the likeliest. Uses
// all workers.
#pragma once

#include "analysis/fit/model.h"

namespace laggard::analysis {

// Does so for the model's last term and each that could be mistaken for it.
Model settle_rivals(const Team& team, Model model);

}  // namespace laggard::analysis
