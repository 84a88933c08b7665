// What the counts say of a finding. Plain data.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace laggard::analysis {

// Units that can be off by more than this share give no cost, and no range worth telling.
inline constexpr double kMostErrorOfUnits = 0.12;

// Of load that a count explains only in part.
struct CountedShare {
  size_t count = 0;
  double share = 0;
};

struct Reason {
  bool is_slower = false;            // For each unit. Otherwise its ranks have more work.
  std::optional<size_t> count = {};  // Empty if several would fit. The figures are then zero.
  double times = 0;                  // Its ranks' units over their peers'. Zero without either.
  double times_error = 0;  // By how much the bound of their stored units lets that be off.
  // The time for each unit. Zero in a wait, which does not show how long the transfer itself took.
  double unit_ns = 0;
  double peers_unit_ns = 0;
  // Where more work is not simply more units at the peers' cost: what each further one takes.
  double added_ns = 0;
  bool is_supposed = false;  // The trace cannot show that the units cost any time.

  // A finding of any but the first kind has nothing but its reason: no claim, and no saving.
  enum class Scope : uint8_t {
    kFinding,
    kPart,       // It is of some of an earlier finding's ranks.
    kHidden,     // No other finding names its ranks, as a rule because larger causes hide them.
    kMadeUpFor,  // Its ranks were given less work, so that nobody waits for them.
  };
  Scope scope = Scope::kFinding;
};

}  // namespace laggard::analysis
