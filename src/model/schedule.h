// How each process's time is cut into the trace's steps: at the ends of its own steps, or by the
// run's clock. Needs no library, so the recorder can include it. Plain data and pure functions.
#pragma once

#include <cstdint>

namespace laggard {

// Ticks have this length times a power of two, their level, and end on multiples of their length.
// So the ends of longer ticks are ends of all shorter ones.
inline constexpr int64_t kShortestTickNs = 10'000'000;
inline constexpr uint32_t kTickLevels = 21;  // Up to 2.9 hours.
// 1.28 s. Only a full ring, a huge run or a small budget makes ticks longer than this.
inline constexpr uint32_t kUsualTickLevel = 7;

constexpr int64_t tick_ns_at(uint32_t level) { return kShortestTickNs << level; }

// The run's clock starts as the calendar and this, which is 43 years and ends a tick of any level.
// So a recorder knows where ticks end from the moment that its ring opens.
inline constexpr int64_t kRunClockOriginNs = tick_ns_at(kUsualTickLevel) << 30;
// Hosts' readings of it may always differ by so much. A trace states any larger error.
inline constexpr uint32_t kUsualClockErrorMs = 50;
// The error between readings of two clocks.
inline constexpr uint32_t kUnknownClockError = UINT32_MAX;
// A process's ticks may end so far from the run's. Hosts' calendars were seen 25 to 35 ms apart.
inline constexpr int64_t kTicksAgreeNs = 40'000'000;

// The end of the tick that `ns` lies in.
constexpr int64_t tick_end(int64_t ns, uint32_t level) {
  return (ns / tick_ns_at(level) + 1) * tick_ns_at(level);
}

// Which kind of window a process asks for.
enum class Windows : uint8_t { kSteps, kAuto, kClock };

// Shorter steps cost more to trace than 1% of the run, if they last.
inline constexpr int64_t kShortestLastingStepNs = 500'000;
// The way back from ticks asks for longer ones, so that a run cannot flap.
inline constexpr int64_t kShortestSteadyStepNs = 2'000'000;
// A stretch is no step at all if it is so many times as long as steps are, and at least so long.
inline constexpr int64_t kStepsInATail = 10;
inline constexpr int64_t kLeastTailNs = 5'000'000'000;

// How long a process's steps take. Each is zero until it has been measured.
struct StepLengths {
  int64_t usual_ns = 0;     // The mean of the latest, without their longest.
  int64_t quickest_ns = 0;  // The least mean that a few in a row have ever had.
  int64_t longest_ns = 0;
  // For how long the usual step has been at least kShortestSteadyStepNs, with no long pause.
  int64_t steady_for_ns = 0;
  int64_t hasty_for_ns = 0;  // For how long it has been under kShortestLastingStepNs.
};

// A place in a process's life: where it has ended so many of its own steps, and the run's clock has
// reached `ns`.
struct Mark {
  uint64_t own_steps = 0;
  int64_t ns = 0;

  bool operator==(const Mark&) const = default;
};

// A schedule begins at the very mark where the one before it had got to, so no time is counted
// twice or left out. It says all that an agent needs to know, whichever ones that agent missed.
struct Schedule {
  enum class Kind : uint8_t {
    kSteps,
    kClock,
    // Steps, after one that holds all from the last tick to the end of one of the program's steps.
    kBackToSteps,
  };

  Kind kind = Kind::kSteps;
  uint64_t first_step = 0;
  Mark begin;  // Of `first_step`.
  Mark first_end{1, 0};
  uint32_t tick_level = 0;
  uint32_t least_tick_level = 0;  // Recorders need not cut any finer.
  uint32_t returns = 0;           // How often the run has gone back from ticks to steps.

  bool by_clock() const { return kind == Kind::kClock; }
  // Whether the trace's `step` is one of the program's.
  bool is_own(uint64_t step) const {
    return kind == Kind::kSteps || (kind == Kind::kBackToSteps && step > first_step);
  }

  // Where the trace's `step` begins, which is where the one before it ends.
  Mark mark_of(uint64_t step) const {
    if (step <= first_step) return begin;
    const uint64_t later = step - first_step - 1;
    if (!by_clock()) return {first_end.own_steps + later, first_end.ns};
    const auto most = static_cast<uint64_t>((INT64_MAX - first_end.ns) / tick_ns_at(tick_level));
    const auto ticks = static_cast<int64_t>(later < most ? later : most);
    return {first_end.own_steps, first_end.ns + ticks * tick_ns_at(tick_level)};
  }

  // How many steps the trace has by `mark`.
  uint64_t steps_at(Mark mark) const {
    if (!by_clock()) {
      return first_step +
             (mark.own_steps < first_end.own_steps ? 0 : 1 + mark.own_steps - first_end.own_steps);
    }
    if (mark.ns < first_end.ns) return first_step;
    return first_step + 1 +
           static_cast<uint64_t>((mark.ns - first_end.ns) / tick_ns_at(tick_level));
  }

  // How many steps have a row of a process that ended at `last`. One without a clock has no row
  // for the span in which it did, unless all its steps were settled before.
  uint64_t steps_of_ended(Mark last, bool has_clock, bool keeps_last_span) const {
    const bool ended_before = last.own_steps < begin.own_steps || (has_clock && last.ns < begin.ns);
    if (ended_before) return first_step - (first_step > 0 ? 1 : 0);
    const uint64_t steps = steps_at(last);
    const bool ends_within =
        keeps_last_span && !is_own(steps) && (has_clock || last.own_steps > begin.own_steps);
    return steps + (ends_within ? 1 : 0);
  }

  bool operator==(const Schedule&) const = default;
};

}  // namespace laggard
