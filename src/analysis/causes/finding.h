// One cause of lost time: who, where and when, and what fixing it would save. Plain data.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/patterns/when.h"
#include "model/range.h"

namespace laggard::analysis {

// A cause that would save less of the recorded time than this is not worth a reader's attention.
inline constexpr double kLeastSaving = 0.02;
// Work this far over the peers' holds them up. Less is within most machines' noise.
inline constexpr double kLeastExcess = 0.03;

struct Finding {
  enum class Kind : uint8_t {
    kOverloaded,          // The same ranks take longer than their peers.
    kSlowHost,            // They are just those of some hosts.
    kDrift,               // They get steadily slower.
    kPeriodicWork,        // They take longer at even intervals.
    kStalls,              // They, or any ranks, do so briefly.
    kSlowGroup,           // A group takes longer than the others, which wait for it.
    kSlowCommunication,   // Some ranks are slow in a wait, for no other's sake.
    kCoreTaken,           // They were ready to run, but had no core.
    kStopped,             // A signal or a debugger stopped them.
    kSlowdown,            // All ranks take longer than they did.
    kGrowsToRegrid,       // Imbalance builds up, falls at once, and builds up again.
    kFront,               // The slowest ranks move steadily through the rank order.
    kLastingDifferences,  // Ranks differ by degrees, with no set apart from the rest.
    kMovingLoad,          // Some rank is always behind, and stays so for a while.
    kNoise,               // Some rank is always behind, and another in the next step.
  };

  Kind kind = Kind::kOverloaded;
  std::vector<uint32_t> ranks = {};  // Rising. Empty if the cause is no particular ranks.
  std::string group = {};            // Of kSlowGroup.
  std::optional<size_t> column = {};
  std::optional<size_t> top_column = {};  // If it is in no one region: where most of it is.

  When::Shape shape = When::Shape::kAlways;
  StepRange steps = {};  // From the first that it touched to the last.
  uint64_t touched_steps = 0;
  uint64_t period = 0;
  std::optional<size_t> regrid_column = {};  // What runs when the load moves.

  // In a step that it touched: the extra time, what the peers took there, and all their work.
  double excess_ns = 0;
  double usual_ns = 0;
  double work_ns = 0;

  // The wall time saved by taking it away, once the findings before it are fixed.
  double lost_ns = 0;
  // The same if the extra work cannot go, but is dealt out among the peers.
  std::optional<double> shared_ns = {};
  bool masked = false;  // It saves far more once later findings are fixed too.

  bool is_interference() const { return kind == Kind::kCoreTaken || kind == Kind::kStopped; }
  double over_mean() const { return work_ns > 1 ? excess_ns / work_ns : 0; }
};

}  // namespace laggard::analysis
