// One rank: the real recorder in a ring in memory, and beside it the truth about each call that it
// was given. This is the only part of the simulation that knows how a ring is made.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "format/trace.pb.h"
#include "recorder/library/recorder.h"
#include "recorder/ring.h"
#include "sim/program.h"
#include "sim/world.h"

namespace laggard::sim {

// A host's monotonic clock, which is hours from the others' and drifts, and its calendar.
struct HostClock {
  Time offset{};
  int64_t fast_ppm = 0;
  Time calendar_ahead{};  // Of the monotonic clock.

  int64_t ns_at(Time time) const;
  Time time_at(int64_t ns) const;
};

// What a process has really done. Times in `ns` are on its host's monotonic clock.
struct Truth {
  // A process that is lost went with its host, so nobody saw it end.
  enum class State { kUnstarted, kRunning, kHung, kFinished, kDied, kLost };
  struct Step {
    Values ns{};  // Only if they were handed in.
    int64_t end_ns = 0;
    Time ended_at{};
    bool dropped = false;  // The ring had no room for it.
  };
  // From `ns` on, the process is in `region`.
  struct Call {
    int64_t ns = 0;
    size_t region = 0;
  };
  struct Addition {
    int64_t at_ns = 0;
    int64_t ns = 0;
  };

  State state = State::kUnstarted;
  // Unless zero, it counts so many cells for each nanosecond of kAddedRegion, and at the same
  // moment. So all that is known of that region is known of the count.
  int64_t cells_for_each_ns = 0;
  std::vector<Step> steps;
  std::vector<Call> calls;
  std::vector<Addition> additions;
  std::set<uint32_t> neighbours;  // All that it has stated for a step.
  int64_t start_ns = 0;
  int64_t last_call_ns = 0;
  int64_t end_ns = INT64_MAX;
  Time followed_at = Time::max();  // When an agent first told its ring the run's clock.
  // By agents that follow its ring: when one last saw it alive, and when one first saw it dead.
  Time seen_alive_at{};
  Time seen_dead_at = Time::max() / 2;
  double fullest = 0;  // The largest share of its ring that was ever in use.

  bool is_status_told = true;  // By the kernel.
  // What a trace may say of its end.
  ProcessState way_of_end() const {
    if (state == State::kDied) return is_status_told ? ProcessState::kDied : ProcessState::kEnded;
    return state == State::kFinished ? ProcessState::kFinished : ProcessState::kRunning;
  }
  // Of a step that its death cuts short.
  format::Gap::Cause cause_of_its_gap() const {
    return is_status_told ? format::Gap::PROCESS_DIED : format::Gap::PROCESS_ENDED;
  }
  bool has_known_end() const { return state == State::kFinished || state == State::kDied; }
  // The time that it spent in each region, without additions.
  Values spent_between(int64_t from_ns, int64_t to_ns) const;
};

class Process : public Truth {
 public:
  Process(World& world, const Scenario& scenario, const HostClock& clock, uint32_t rank, Part part);

  // `largest_ns` is the largest value that it will hand in.
  void start(int64_t largest_ns = 0);
  void name_region(size_t region);
  void hand_in(const Values& ns);
  void enter(size_t region);
  // `meanwhile` runs once the recorder has read the clock, as if the process were stopped there.
  void add(int64_t ns, const std::function<void()>& meanwhile = {});
  void end_step();
  void meet(Fate fate);
  void vanish();

  bool runs() const { return state == State::kRunning; }
  bool has_ring() const { return ring_ != nullptr; }
  bool has_room() const { return recorder_->has_room(); }
  bool has_region(size_t region) const { return std::ranges::count(regions_, region) > 0; }
  // As an agent would find it. The process must have started.
  std::unique_ptr<Ring> open_ring() const;

  static int64_t label_of(uint64_t step) { return 1000 + 3 * static_cast<int64_t>(step); }

  const uint32_t rank;
  const Part part;
  const uint32_t host = part.host;
  const HostClock& clock;

 private:
  class Probe;

  void state_neighbour();
  int64_t now_ns() const { return clock.ns_at(world_.now()); }
  int count() const { return recorder_->regions().find(kCountName, /*is_count=*/true); }
  // Every call of the recorder goes through here. Returns whether it added to the ring.
  bool call(const std::function<void()>& record);

  World& world_;
  const Scenario& scenario_;
  std::shared_ptr<RingHeader> ring_;
  Recorder* recorder_ = nullptr;
  std::vector<size_t> regions_;  // In the order of its table. kRegionNames.size() is the count.
};

}  // namespace laggard::sim
