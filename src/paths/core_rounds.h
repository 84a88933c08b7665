// Where every core has a rank, all ranks wait for the one whose core the agent takes. Short delays
// on many cores mostly overlap, so the agent's threads move on to the next core as they work. See
// journal/bugs/unmodified_lammps_loses_over_1_percent.md. Each thread has its own.
#pragma once

#include <sched.h>

#include <cstdint>
#include <optional>
#include <string>

namespace laggard::paths {

// How long those cores have been idle together, by the text of /proc/stat. None if it lacks one.
std::optional<int64_t> idle_ns_of(const cpu_set_t& cores, const std::string& stat);

// Decides when a thread moves. Plain arithmetic.
class CoreRounds {
 public:
  bool needs_idle_time(int64_t now_ns) const;
  // The kernel wakes a thread on an idle core if there is one, and then it must stay there.
  void note_idle_time(std::optional<int64_t> idle_ns, int64_t now_ns);
  bool may_move(int64_t now_ns) const;
  // Whether the thread, which has run for so long in all, has had its turn on this core.
  bool ends_turn(int64_t ran_ns);
  // A move lasts until the next core is free, which is long on a crowded host.
  void note_move(int64_t begin_ns, int64_t end_ns);

 private:
  std::optional<int64_t> idle_ns_;
  int64_t idle_read_ns_ = 0;
  int64_t idle_due_ns_ = 0;
  bool are_all_busy_ = false;
  int64_t turn_began_ns_ = 0;
  int64_t first_move_ns_ = 0;  // Of this look, like the next.
  int64_t queued_ns_ = 0;
};

// Call this between short pieces of work. It leaves the thread's affinity as it was.
void take_turns_on_cores();

}  // namespace laggard::paths
