#include "tree/fitting/budget_fit.h"

#include <algorithm>

namespace laggard::tree {
namespace {

// This often, tiles try both of the codec's modes, and a run that is over its budget tries full
// detail, to say what that would cost.
constexpr uint64_t kStepsBetweenFreshTries = uint64_t{32} * kBlockSteps;
// What a block leaves unspent goes to the next, so the search need not be exact: it may leave this
// share of the trace, but no more than the second share of its own room.
constexpr double kSlackOfTrace = 0.04;
constexpr double kSlackOfRoom = 0.4;

uint64_t enough_of(uint64_t room_bytes, uint64_t trace_bytes) {
  const double slack_bytes = std::min(kSlackOfTrace * trace_bytes, kSlackOfRoom * room_bytes);
  return room_bytes - static_cast<uint64_t>(slack_bytes);
}

}  // namespace

bool is_time_to_try_afresh(StepRange steps) {
  return steps.first / kStepsBetweenFreshTries != steps.end() / kStepsBetweenFreshTries;
}

bool expects_to_miss(const format::Ledger& before, StepRange steps) {
  return before.noise_scale() > 0 && !is_time_to_try_afresh(steps);
}

BudgetFit::BudgetFit(const Measured& block, const std::optional<RecordSize>& full_detail,
                     const format::Ledger& before, uint64_t room_bytes, uint64_t trace_bytes)
    : noise_bytes_(block.noise_bytes()),
      scale_(full_detail ? (full_detail->value_bytes + 1) / noise_bytes_ : before.noise_scale()),
      full_detail_scale_(before.full_detail_scale()),
      search_(ladder_for(block, scale_), enough_of(room_bytes, trace_bytes), room_bytes) {
  if (full_detail) note(*full_detail, false);
}

bool BudgetFit::advance() {
  const std::optional<size_t> next = search_.next();
  rung_ = next.value_or(rung_);
  return next.has_value();
}

void BudgetFit::note(RecordSize size, bool fits) {
  if (at_full_detail()) full_detail_scale_ = size.value_bytes / noise_bytes_;
  search_.note(rung_, size, fits);
}

uint64_t BudgetFit::full_detail_bytes() const {
  return static_cast<uint64_t>(search_.ladder()[0].other_bytes + full_detail_scale_ * noise_bytes_);
}

void BudgetFit::write_scales(uint64_t value_bytes, format::Ledger& ledger) const {
  ledger.set_noise_scale(static_cast<float>(scale_ * (value_bytes + 1) / rung().value_bytes));
  ledger.set_full_detail_scale(static_cast<float>(full_detail_scale_));
}

}  // namespace laggard::tree
