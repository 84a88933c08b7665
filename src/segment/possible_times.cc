#include "segment/possible_times.h"

#include <algorithm>

#include "model/life.h"
#include "model/schedule.h"
#include "segment/footing.h"

namespace laggard::segment {
namespace {

// On any clock. The run's own stops being believed before then.
constexpr int64_t kLatestNs = INT64_MAX - kAgesNs;
// The pace lacks only the step that a finish ends. The rest is slack.
constexpr uint64_t kMostUncountedSteps = 1 << 16;
// The pieces of a process that has ended reach to its last sign of life. This hour is slack.
constexpr int64_t kMostUnseenNs = 3'600'000'000'000;

bool has_ended(const stored::Process& process) {
  return process.life().state() != static_cast<uint32_t>(ProcessState::kRunning);
}

// A ring's clock is put forward with the run's, and that is no part of the life.
int64_t latest_of(const stored::Process& process) {
  return std::min(process.opened_ns() + process.pace().drift_ns() + kAgesNs, kLatestNs);
}

// The pace counts the steps too. A process that runs may have gone on between the two readings.
uint64_t fewest_counted_steps(const stored::Process& process) {
  if (!has_ended(process)) return 0;
  return process.own_steps() - std::min(process.own_steps(), kMostUncountedSteps);
}

}  // namespace

// Each range rests only on figures that come before it, so a second call changes nothing.
bool limit_to_possible(stored::Process& process) {
  bool was_impossible = false;
  const auto within = [&](int64_t ns, int64_t least_ns, int64_t most_ns) {
    was_impossible |= ns < least_ns || ns > most_ns;
    return std::clamp(ns, least_ns, most_ns);
  };
  stored::Pace& pace = *process.mutable_pace();
  process.set_opened_ns(within(process.opened_ns(), -kAgesNs, kLatestNs));
  pace.set_drift_ns(
      within(pace.drift_ns(), 0, kLatestNs - std::max<int64_t>(process.opened_ns(), 0)));
  const auto moment = [&](int64_t ns) {
    return within(ns, std::max<int64_t>(process.opened_ns(), 0) - kAgesNs, latest_of(process));
  };
  process.set_end_ns(moment(process.end_ns()));
  process.set_end_unix_ns(within(process.end_unix_ns(), -kAgesNs,
                                 kLatestNs - (awaits_run_clock(process) ? kRunClockOriginNs : 0)));
  if (pace.windows() != static_cast<uint32_t>(Windows::kSteps)) {
    const auto span = [&](int64_t ns) { return within(ns, -kAgesNs, kAgesNs + pace.drift_ns()); };
    pace.set_known_ns(moment(pace.known_ns()));
    if (has_ended(process))
      pace.set_known_ns(within(pace.known_ns(), process.end_ns() - kMostUnseenNs, kLatestNs));
    pace.set_last_step_end_ns(moment(pace.last_step_end_ns()));
    pace.set_first_step_patience_ns(within(pace.first_step_patience_ns(), 0, kLatestNs));
    pace.set_usual_step_ns(span(pace.usual_step_ns()));
    pace.set_longest_step_ns(span(pace.longest_step_ns()));
    pace.set_quickest_step_ns(span(pace.quickest_step_ns()));
    pace.set_longest_still_ns(span(pace.longest_still_ns()));
    was_impossible |= pace.steps() < fewest_counted_steps(process);
    pace.set_steps(std::max(pace.steps(), fewest_counted_steps(process)));
  }
  if (process.has_base_ns()) {
    const int64_t last_ns = std::max({int64_t{0}, process.opened_ns(), process.end_ns()});
    process.set_base_ns(within(process.base_ns(), -kAgesNs - last_ns, kLatestNs - last_ns));
  }
  return was_impossible;
}

// A row that was handed in begins at zero.
bool is_possible(const stored::Piece& piece, const stored::Process& process) {
  const auto is_up_to = [](int64_t ns, int64_t most_ns) { return ns >= -kAgesNs && ns <= most_ns; };
  return is_up_to(piece.begin_ns(), latest_of(process)) && is_up_to(piece.length_ns(), kAgesNs) &&
         is_up_to(piece.still_ns(), kAgesNs) && is_up_to(piece.end_unix_ns(), kLatestNs);
}

}  // namespace laggard::segment
