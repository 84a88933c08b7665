// One cause of lost time: who, where and when, and what fixing it would save. Plain data.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "analysis/costs/reason.h"
#include "analysis/patterns/when.h"
#include "model/range.h"

namespace laggard::analysis {

// A cause that would save less of the recorded time than this is not worth a reader's attention.
inline constexpr double kLeastSaving = 0.02;
// Work this far over the peers' holds them up. Less is within most machines' noise.
inline constexpr double kLeastExcess = 0.03;
// A loss of this share of the run is large, and is told even if it has no pattern.
inline constexpr double kLargeLoss = 0.1;
// Any start-up, or any other program on the host, makes shorter spells.
inline constexpr double kLeastSpellNs = 0.5e9;
// Some ranks, or one region, have a loss to themselves if they have this share of it.
inline constexpr double kNearlyWhole = 0.9;
// A part of the run, or of the work, bears a claim out if it shows this share of the excess.
inline constexpr double kBorneOut = 0.35;

// More causes of one kind than this are slices of something else.
inline constexpr size_t kMostCauses = 4;

// Two savings are told apart if the lesser is under this share of the greater.
inline constexpr double kNotablyLess = 0.85;

// A range whose foot is under this share of its top is told by its top alone.
inline constexpr double kLeastFoot = 0.1;

// Wall time that something would save, and the least and the most that it might be.
struct Saving {
  double ns = 0;
  double least_ns = ns;
  double most_ns = ns;

  Saving holding(const Saving& other) const {
    return {ns, std::min(least_ns, other.least_ns), std::max(most_ns, other.most_ns)};
  }
  // A figure that passes a measured limit comes from a wrong model, which may be off by as much
  // again below the limit.
  Saving at_most(double top_ns) const {
    const double foot_ns = ns > top_ns && ns > 0 ? least_ns * std::pow(top_ns / ns, 2) : least_ns;
    return {std::min(ns, top_ns), std::min(foot_ns, top_ns), std::min(most_ns, top_ns)};
  }
  // Another figure, with as much room on either side.
  Saving moved_to(double other_ns) const {
    return {other_ns, std::max(least_ns + other_ns - ns, 0.0), most_ns + other_ns - ns};
  }
  Saving times(double factor) const { return {factor * ns, factor * least_ns, factor * most_ns}; }
};

// A comparison that was measured on the untouched values, and that anyone can test. One without
// ranks compares all with their own usual time, and measures that on its peers if it has any.
struct Claim {
  std::optional<size_t> column = {};  // With the regions inside it. Empty for all work.
  std::vector<uint32_t> ranks = {};
  std::vector<uint32_t> peers = {};
  std::vector<StepRange> steps = {};
  // The means of one rank in one step.
  double ns = 0;
  double peers_ns = 0;
  double step_ns = 0;
  std::vector<StepRange> usual_steps = {};  // Those that show the usual time.

  double excess_ns() const { return ns - peers_ns; }
};

// The rank that stands far above the rest of a finding's.
struct WorstRank {
  uint32_t rank = 0;
  double times = 0;  // Its excess over their mean one.
};

struct Finding {
  enum class Kind : uint8_t {
    kOverloaded,          // The same ranks take longer than their peers.
    kSlowHost,            // They are just those of some hosts, and slower in all their work.
    kDrift,               // They get steadily slower.
    kPeriodicWork,        // They take longer at even intervals.
    kStalls,              // They, or any ranks, do so briefly.
    kSlowGroup,           // A group takes longer than the others, which wait for it.
    kSlowCommunication,   // Some ranks are slow in a wait, for no other's sake.
    kCommunication,       // All stay long in a wait, even the last to come.
    kCoreTaken,           // They were ready to run, but had no core.
    kStopped,             // A signal or a debugger stopped them.
    kSlowdown,            // All ranks take longer than they did.
    kStandstill,          // None works any more.
    kIdleThreads,         // The threads of a rank wait for one of them.
    kTurns,               // Ranks run a region one after another.
    kUntimedWork,         // They take longer outside any region.
    kRunsOn,              // They go on after the others have finished.
    kGrowsToRegrid,       // Imbalance builds up, falls at once, and builds up again.
    kFront,               // The heavy ranks move steadily through the rank order.
    kLastingDifferences,  // Ranks differ by degrees, with no set apart from the rest.
    kMovingLoad,          // They move in some other way.
    kUnevenBatches,       // All stages of a pipeline have more in one step, and less in the next.
    kLingering,           // Some rank is always behind, and stays so for a while. It may be noise.
    kNoise,               // Some rank is always behind, and another in the next step.
  };

  Kind kind = Kind::kOverloaded;
  std::vector<uint32_t> ranks = {};  // Rising. Empty if the cause is no particular ranks.
  std::string group = {};            // Of kSlowGroup, and the one that it is compared with.
  std::string next_group = {};
  std::optional<size_t> column = {};
  std::optional<size_t> top_column = {};  // If it is in no one region: where most of it is.
  double top_share = 1;                   // Of the loss, if that was measured.
  std::vector<size_t> other_columns =
      {};  // Where the saving comes from besides, the largest first.

  When::Shape shape = When::Shape::kAlways;
  bool steady = true;            // Each quarter of its steps bears its claim out.
  bool has_holes = false;        // Some of its steps plainly do not.
  bool beside_unnamed = false;   // Its claim leaves out the peers that other findings name.
  bool beneath = false;          // It shows only apart from the other findings.
  bool staggered = false;        // Some of its ranks begin later, or of kRunsOn end earlier.
  bool is_period_rough = false;  // Its rises come about that far apart, but keep no beat.
  bool at_least = false;         // Its figures may be far too low.
  bool is_doubtful = false;      // Another cause would give the same values.
  bool masked = false;           // It saves far more once later findings are fixed too.
  bool follows_steps = false;    // It came after its one step, which is the last that was saved.
  bool had_ended = false;        // Of a hang: the ranks that it waited for were gone.
  bool is_uncounted = false;     // Of load that moves: the trace's counts plainly do not follow it.
  StepRange steps = {};          // From the first that it touched to the last.
  uint64_t climbing_steps = 0;   // Those before a spell in which it was already growing.
  std::vector<uint64_t> falls = {};  // Of a slowdown that climbs: the steps at which it fell back.
  uint64_t touched_steps = 0;
  uint64_t measured_steps = 0;  // Zero unless its figures are of only so many of its steps.
  uint64_t period = 0;
  std::optional<size_t> regrid_column = {};  // What runs when the load moves.

  // In a step that it touched: the extra time, and all the work of the peers.
  double excess_ns = 0;
  double work_ns = 0;

  std::optional<Claim> claim = {};
  std::optional<WorstRank> worst = {};
  std::vector<Claim> path = {};  // Of load that moves: the heavy ranks beside all, now and then.
  double stay_steps = 0;         // For how long a rank stays heavy. Zero if that is not known.

  // The wall time saved by taking it away, once the findings before it are fixed, and how much less
  // and more that might be.
  double lost_ns = 0;
  double less_ns = 0;
  double more_ns = 0;
  // The same if the extra work cannot go, but is dealt out among the peers.
  std::optional<Saving> dealt_out = {};
  std::optional<Saving> alone = {};  // If no other finding is fixed. Empty if that is not known.
  // Of one group's finding, if another would then set the run's pace: what that group alone gains.
  std::optional<Saving> own_gain = {};

  // Of kCommunication: the site whose bytes it is for, with the sums of all ranks and the whole
  // run.
  struct Sender {
    std::string name;
    uint64_t calls = 0;
    uint64_t bytes = 0;
    bool is_exact = false;
  };
  std::optional<Sender> sender = {};
  uint64_t fewest_calls = 0;  // Of any rank in the wait itself. Zero if unknown.

  std::optional<Reason> reason = {};         // Empty unless the counts tell.
  std::optional<CountedShare> counted = {};  // Empty if it has a reason.

  Saving saving() const { return {lost_ns, lost_ns - less_ns, lost_ns + more_ns}; }
  void set_saving(const Saving& saving) {
    lost_ns = saving.ns;
    less_ns = saving.ns - saving.least_ns;
    more_ns = saving.most_ns - saving.ns;
  }
  void scale_savings(double factor) {
    set_saving(saving().times(factor));
    for (std::optional<Saving>* of : {&dealt_out, &alone}) {
      if (*of) *of = (*of)->times(factor);
    }
  }
  // Whether its saving is that of moving work, and not of doing without it.
  bool is_dealt_out() const { return dealt_out && dealt_out->ns == lost_ns; }
  bool keeps_the_work() const { return kind >= Kind::kGrowsToRegrid || is_dealt_out(); }
  uint64_t periods() const { return (steps.count - 1) / period + 1; }
  uint64_t steps_a_period() const {
    return std::max<uint64_t>((2 * touched_steps + periods()) / (2 * periods()), 1);
  }
  // Whether its period names that step.
  bool has_on_beat(uint64_t step) const {
    return steps.contains(step) && (step - steps.first) % period < steps_a_period();
  }
  // Adds steps that come after those that it has.
  void touch(StepRange more) {
    const uint64_t first = touched_steps == 0 ? more.first : steps.first;
    steps = {first, more.end() - first};
    touched_steps += more.count;
  }
  bool names(uint32_t rank) const { return std::ranges::binary_search(ranks, rank); }
  // The edge of a fixed load flickers, so a good part of the ranks must be others. And one stop
  // elsewhere, as at a final output, does not make a load move that otherwise stays.
  bool path_moves() const {
    const auto stays = [&](const Claim& home) {
      const auto is_away = [&](const Claim& of) {
        const auto is_home = [&](uint32_t rank) {
          return std::ranges::binary_search(home.ranks, rank);
        };
        const size_t shared = std::ranges::count_if(of.ranks, is_home);
        const size_t most = std::max(of.ranks.size(), home.ranks.size());
        return shared == 0 || (3 * shared < 2 * most && shared + 1 < most);
      };
      return 4 * static_cast<size_t>(std::ranges::count_if(path, is_away)) < path.size();
    };
    return !path.empty() && std::ranges::none_of(path, stays);
  }
  bool is_interference() const { return kind == Kind::kCoreTaken || kind == Kind::kStopped; }
  double over_mean() const { return work_ns > 1 ? excess_ns / work_ns : 0; }
};

// Whether it is of load in general, and not of what particular ranks or steps have.
inline bool is_of_load(const Finding& finding) {
  return finding.kind >= Finding::Kind::kGrowsToRegrid;
}

}  // namespace laggard::analysis
