// What the counts say of a finding. Plain data.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace laggard::analysis {

struct Reason {
  bool is_slower = false;            // For each unit. Otherwise its ranks have more work.
  std::optional<size_t> count = {};  // Empty if several would fit. The figures are then zero.
  double times = 0;                  // Its ranks' units over their peers'. Zero without ranks.
  // The time for each unit. Zero in a wait, which does not show how long the transfer itself took.
  double unit_ns = 0;
  double peers_unit_ns = 0;

  // A finding of the last two kinds has nothing but its reason: no claim, and no saving.
  enum class Scope : uint8_t {
    kFinding,
    kPart,       // It is of some of an earlier finding's ranks.
    kMadeUpFor,  // Its ranks were given less work, so that nobody waits for them.
  };
  Scope scope = Scope::kFinding;
};

}  // namespace laggard::analysis
