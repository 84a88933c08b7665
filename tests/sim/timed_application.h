// A traced program that runs the real recorder on simulated hosts, whose clocks are hours apart and
// drift. Its steps are equal, unequal, absent or too fast by turns. It keeps the truth apart, as
// each process's list of calls.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "recorder/library/recorder.h"
#include "recorder/ring.h"
#include "sim/scenario.h"
#include "sim/world.h"

namespace laggard::sim {

inline constexpr std::array<const char*, 3> kTimedRegions = {"outside", "solve", "halo"};

struct TimedProcess {
  // From `ns` on its host's clock, the process is in `region`.
  struct Call {
    int64_t ns;
    size_t region;
  };

  uint32_t host = 0;
  ProcessState state = ProcessState::kRunning;
  std::vector<Call> calls;
  std::vector<int64_t> step_ends_ns;
  int64_t end_ns = 0;

  std::shared_ptr<RingHeader> ring;  // Null until it starts.
  Recorder* recorder = nullptr;
  Time starts_at{};
  Time ends_at{};
  bool marks_steps = true;
  Windows windows = Windows::kAuto;
};

class TimedApplication {
 public:
  enum class Pace { kEqual, kUnequal, kNoSteps, kTooFast, kHang };

  TimedApplication(World& world, const Scenario& scenario);

  // Before it starts: makes it longer, and gives some ranks a late start, no steps or no ticks.
  void roughen();
  bool has_late_ranks() const;
  // Only calendars tell steps that lie beside a finished rank's last from those of a late rank.
  bool may_overlap_unseen() const;

  std::unique_ptr<RingFinder> rings_of(uint32_t host);
  const std::deque<TimedProcess>& processes() const { return processes_; }
  bool stopped() const;
  bool only_has(Pace pace) const;
  std::string describe() const;

  int64_t host_ns(uint32_t host) const;
  // The world's time at that reading of a host's clock.
  Time time_at(uint32_t host, int64_t ns) const;

  // Or else an agent knows only when it last looked at a process that has died.
  bool ends_can_be_timed = false;

 private:
  struct Phase {
    Pace pace;
    Time until;
  };
  struct HostClock {
    Time offset;
    int64_t fast_ppm;
  };
  class Probe;
  class Finder;

  void go_on();
  void start(uint32_t rank);
  void act(uint32_t rank, Pace pace, bool ends_step);
  void enter(TimedProcess& process, size_t region);

  World& world_;
  const Scenario& scenario_;
  std::vector<HostClock> clocks_;
  std::vector<Phase> phases_;
  std::deque<TimedProcess> processes_;
  ProcessState fate_;
  bool calendars_agree_ = false;
  Time last_step_at_{};
  uint64_t steps_ = 0;
};

}  // namespace laggard::sim
