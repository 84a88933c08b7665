// Guesses times from the ranks that lead, sketches a term for each guess, and completes the largest
// that can be believed. Uses all workers.
#pragma once

#include <optional>

#include "analysis/fit/model.h"

namespace laggard::analysis {

// Empty if nothing that the model leaves stands out. It passes over a term that has been `tried`
// before and keeps losing to its rivals.
std::optional<Term> next_term(const Team& team, const Model& model,
                              std::span<const std::shared_ptr<const Term>> tried);

}  // namespace laggard::analysis
