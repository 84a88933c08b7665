// Chooses between the program's steps and the clock, and the length of the ticks. Any choice keeps
// every promise, so a wrong one only makes a trace less useful. One thread.
#pragma once

#include <optional>

#include "model/schedule.h"
#include "net/node.h"
#include "tree/wire/rows.pb.h"

namespace laggard::tree {

class ScheduleChooser {
 public:
  struct Situation {
    const wire::Progress& progress;
    uint64_t settled = 0;
    uint64_t saved_through = 0;  // The steps from here to `settled` are gaps.
    int64_t elapsed_ns = 0;      // From the run's start until that step began.
    Schedule saved_schedule{};   // What cut the last settled step.
    uint32_t ranks = 0;
    bool run_is_over = false;
    bool gives_up_on_rows = false;  // So those of silent ranks are not worth waiting for.
    bool is_hurrying = false;
    net::Time now;
  };

  struct Advice {
    std::optional<Schedule> change;
    uint64_t save_below = UINT64_MAX;  // Later steps may yet be cut in another way.
    bool hurry = false;                // Those that are whole should be saved now.
    bool will_change = false;          // So the trace is not over, even if the run is.
  };

  Advice advise(const Schedule& schedule, const Situation& at);
  // The budget cannot hold ticks of `level`.
  void lengthen_ticks(uint32_t level) { budget_level_ = std::min(level + 1, kTickLevels - 1); }
  // It can hold shorter ones than those.
  void shorten_ticks(uint32_t level) { budget_level_ = level - std::min(level, 1U); }

 private:
  // The counts at some moment, to see later how they have moved.
  struct Sample {
    net::Time at;
    wire::Pace::Count most;
    uint64_t fewest = 0;
  };

  // A lead that one long step may have made must go on growing once that step has ended.
  enum class Look { kFirst, kAwaitsStep, kSecond };

  Advice advise_on_steps(const Schedule& schedule, const Situation& at);
  Advice turn_to_clock(const Schedule& schedule, const Situation& at);
  static Advice insist_on_steps(const Schedule& schedule, const Situation& at);
  Advice advise_on_clock(const Schedule& schedule, const Situation& at);
  bool steps_stay_too_fast(const Situation& at);
  // These two set `wait` while they cannot tell.
  bool one_has_ended_apart(const Situation& at, uint64_t unsettled, bool& wait);
  bool steps_have_parted(const Situation& at, uint64_t unsettled, bool& wait);
  bool steps_have_ceased(const Situation& at);
  bool steps_are_common_again(const Situation& at);
  uint32_t least_level(const Schedule& schedule, const Situation& at) const;
  Schedule clock_from(const Schedule& schedule, const Situation& at, uint32_t level) const;

  std::optional<uint32_t> budget_level_;  // Until it is known, the schedule has it.
  bool asked_for_shorter_ = false;        // Of the recorders, and the schedule has yet to follow.
  bool turns_to_clock_ = false;
  std::optional<Sample> rate_since_;
  std::optional<net::Time> apart_since_;
  Sample apart_sample_;
  Look look_ = Look::kFirst;
  net::Time quickest_step_ = net::Time::max();  // Of the leader's usual ones.
  std::optional<net::Time> ended_apart_since_;
  std::optional<Sample>
      after_end_;  // The leader's first count since the one with the fewest ended.
  std::optional<net::Time> stepless_since_;
  std::optional<net::Time> slow_tail_since_;
  std::optional<Sample> common_since_;
  int hurries_ = 0;
  int returns_ = 0;
};

}  // namespace laggard::tree
