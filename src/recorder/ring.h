// The agent's side of the rings on its host. A ring is the retry buffer: a row can be read from it
// until it is released, so an agent keeps no state of its own. One thread at a time.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/life.h"
#include "model/process_facts.h"
#include "model/range.h"
#include "model/row.h"
#include "model/schedule.h"
#include "recorder/unsaved.h"

namespace laggard {

// How a process marks steps, from which the root chooses a schedule. Times are on the run's clock,
// and mean nothing until the ring follows one.
struct Pace {
  Windows windows = Windows::kSteps;  // With kSteps, the rest is not filled in.
  int64_t first_step_patience_ns = 0;
  bool has_waits = false;
  uint64_t entered = 0;  // A bit for each region that it has begun, chosen by the region's name.

  int64_t opened_ns = 0;
  int64_t drift_ns = 0;          // How far its clock has been put forward since.
  int64_t unreleased_ns = 0;     // Where its unreleased time begins.
  int64_t last_step_end_ns = 0;  // Or `opened_ns`.
  int64_t last_call_ns = 0;
  int64_t longest_still_ns = 0;  // Between two calls since then.
  int64_t known_ns = 0;          // All this held until then: now, or the process's end.

  uint64_t steps = 0;
  StepLengths lengths{};
  bool too_fast = false;    // Unreleased steps were merged, which only ticks can make use of.
  uint32_t tick_level = 0;  // The shortest ticks that its unreleased time can be cut into.
  bool is_crowded = false;  // Its ticks get longer for lack of room.
  uint32_t latest_tick_level = 0;  // Of the one in progress.
};

struct RingStatus {
  uint32_t rank = 0;
  uint32_t ranks = 0;
  uint32_t capacity_rows = 0;  // At the present row size.
  uint32_t own_sum_steps = 0;  // So many of its steps are one, beyond what its launcher knows.
  bool patient = false;        // The process waits for room, so it never drops a row.
  ProcessState state = ProcessState::kRunning;  // Once it is not running, `steps` is final.
  uint64_t steps = 0;          // The trace's steps that have ended here, under the schedule.
  std::string_view regions;    // See model/packed_regions.h. Covers every row below `steps`.
  int64_t opened_unix_ns = 0;  // Tells this ring from one of the same rank in another launch.
  std::optional<int64_t> opened_ns{};  // On the run's clock, once it has been told that.
  int64_t unix_ahead_ns = 0;           // Its rows' Unix times less the process's monotonic clock.
  int64_t age_ns = 0;    // From its opening until now, by the process's monotonic clock.
  int64_t lived_ns = 0;  // From its opening until it was last known for certain to be alive.

  uint64_t dropped_until = 0;  // If not zero, all rows from released() up to here were dropped.
  uint64_t freed_steps = 0;    // So many of its own were released, by this agent or an earlier one.
  uint64_t ready_steps = UINT64_MAX;  // Rows from here on will soon have better names.
  Lack unreadable = Lack::kNone;      // If the whole ring is, which also counts as kEnded.
  int64_t pid = 0;                // Zero for a handle, or if the number would mean another here.
  std::string_view executable{};  // Its name, after a digest of its file and a slash.
  std::string_view group{};
  uint64_t origin = 0;       // See model/origin.h.
  int32_t open_region = -1;  // The innermost, as a place in `regions`.
  int64_t open_for_ns = 0;   // Since the last call, up to now or to when it was last seen alive.
  Pace pace{};
  // What the run's clock must be showing, if an earlier agent has told the ring. Once the process
  // has ended, that may rest on the calendar.
  std::optional<int64_t> run_clock_ns{};
  // What it has taken that clock to show so far, if its ticks are too long to fit just any other.
  std::optional<int64_t> clock_by_calendar_ns{};
  // Its times may lie so far from those of other hosts' rings. Zero if no further than usual.
  uint32_t clock_error_ms = 0;
  bool awaits_run_clock = false;  // The first follow() will fix where its time lies on that clock.
  // It was sealed before that, so the readers of its segment place it. It must not be followed.
  bool is_left_to_calendar = false;
  std::optional<LifeEnd> ending{};
  bool has_final_names = true;  // Or else an ended process's code is still being named.
};

// For a ring that is unreadable as Lack::kOtherVersion.
inline constexpr char kRelinkAdvice[] =
    "the program has the recorder of another release of Laggard, and is not traced; link it again "
    "with this release's";

class Ring {
 public:
  virtual ~Ring() = default;

  // Its texts last until the next call of anything here. Before the first follow() or release() it
  // notes in the ring only when it saw the process, so that others than the agent may look.
  virtual RingStatus status() = 0;
  // Cuts all that is not released by `schedule`, and notes what the run's clock shows now. Until it
  // is called, the steps are the program's own.
  virtual void follow(const Schedule& schedule, int64_t run_clock_ns) = 0;
  // The reading that the first follow() was given may have been wrong by so much.
  virtual void note_clock_error(uint32_t /*ms*/) {}
  // The first step that has not been released.
  virtual uint64_t released() = 0;
  // Appends the rows of steps from `first` up to `end` to `rows`, leaving out dropped ones.
  // Needs released() <= first and end <= status().steps.
  virtual void read(uint64_t first, uint64_t end, std::string& rows) = 0;
  // As status().steps and read(), for ticks that begin with the unreleased steps, while the ring
  // goes on following those steps. Only whole ticks count. Call status() first.
  virtual uint64_t standby_ticks(const Schedule& ticks) { return ticks.first_step; }
  virtual void read_standby(const Schedule& /*ticks*/, StepRange /*steps*/, std::string& /*rows*/) {
  }
  // Only hints, that status() will soon be called or the next so many rows be read. Waiting for
  // memory is most of either, and a caller with many rings can wait for several at once.
  virtual void expect_status() {}
  virtual void expect_read(uint64_t /*rows*/) {}
  // Frees the rows of all steps below `step`, which may lie beyond the last one ended.
  virtual void release(uint64_t step) = 0;
  // Since the process began, by place in RingStatus::regions. Empty if it does not count them.
  virtual std::vector<RegionCalls> calls() { return {}; }
  // Its calls, bytes and partners so far, as a serialized format::OwnTraffic. Empty if it has none.
  // Call status() first.
  virtual std::string traffic() { return {}; }
  // Changes whenever it states partners.
  virtual uint64_t partners_stamp() { return 0; }
  // Each region's time since the released steps, up to now, by place in RingStatus::regions. It
  // reads all that the ring holds. Empty for a process that has ended.
  virtual std::vector<int64_t> unreleased_time() { return {}; }
  // For a segment, once the process has ended and has its final names. It frees nothing.
  virtual Unsaved unsaved() { return {}; }
  // For another than the agent, to call every second or so. While no agent looks, it notes in the
  // ring until when the process lived. Returns whether a further call may have anything to note.
  virtual bool witness() { return false; }
};

class RingFinder {
 public:
  virtual ~RingFinder() = default;

  // The rings that have appeared since the last call. Cheap when there are none.
  virtual std::vector<std::unique_ptr<Ring>> find_new() = 0;
};

// Finds the rings that recorders make in `folder`, which need not exist yet.
std::unique_ptr<RingFinder> watch_ring_folder(const std::filesystem::path& folder);

// With LAGGARD_LAUNCHES set, each launch on a host takes the next ring folder, counting from 1.
std::filesystem::path launch_folder(const std::filesystem::path& first, uint32_t launch);
// What the launcher calls the folder's launch, often as "VARIABLE=value". Empty if nothing.
std::string launch_name(const std::filesystem::path& folder);
// At which its ranks meet, which tells it from others of that name. Zero if they do not say.
uint32_t launch_port(const std::filesystem::path& folder);
// Zero for the launcher's own ranks, one for helpers that those have started, and so on.
uint32_t launch_depth(const std::filesystem::path& folder);
// Sends every later process on to the next folder. Throws on failure.
void close_launch_folder(const std::filesystem::path& folder);

}  // namespace laggard
