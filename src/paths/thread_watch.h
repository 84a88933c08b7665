// Reads what the scheduler has counted of a process's recording thread, and what the process's
// other threads have waited meanwhile. One thread at a time.
#pragma once

#include <map>
#include <string>

#include "paths/idleness.h"
#include "paths/kernel_time.h"
#include "paths/other_threads.h"
#include "paths/sampler.h"
#include "paths/thread_state.h"
#include "paths/visit_log.h"

namespace laggard::paths {

class ThreadWatch {
 public:
  // A time in which the thread slept while another waited in MPI.
  struct Behind {
    int64_t begin_ns;
    int64_t end_ns;
    double error_ns;
    // The first slot reaches from the beginning to the others, which are equally long.
    std::vector<OtherThreads::Slot> slots;
    std::vector<double> ns;
    double most_unmarked_ns;  // So much of the first slot can have been such.

    int64_t end_of(size_t slot) const;
    size_t slot_at(int64_t at_ns) const;
  };

  // A sample of the thread, or of another of the process's.
  struct Sighting {
    int thread;
    int64_t at_ns;
    bool waits_for_threads;
  };

  // A sample in which the thread waited for its team, beside another's wait in MPI.
  struct Held {
    int64_t at_ns;
    bool is_sure;  // The other was in MPI at that moment, and no third thread was at work.
  };

  // The last two are the agent's numbers for the process and the thread.
  ThreadWatch(const PathFile& file, const VisitLog& log, int pid, int thread);

  // Call this at each look, and then the next if they wait, or the counts are wanted.
  // `ended_calls_ns` is the thread's total in calls that have ended.
  // The first returns the samples that the second's time will not account for.
  std::vector<Held> look_at_others(int open_region, std::span<const Sighting> sightings);
  std::optional<Behind> read_counts(double ended_calls_ns);

  // Whether another thread's wait has ended in that region of the ring since the look before.
  bool had_answer_in(size_t region) const {
    return file_.answered_ticks[region % Mark::kRegions] > looked_before_ticks_;
  }
  const Idleness& idleness() const { return idleness_; }
  bool works_in_kernel() const { return kernel_time_.is_in_work(); }
  // Since the look before.
  bool others_wait() const { return others_waited_ns_ > 0; }
  bool needs_peeks() const { return others_wait() && other_threads_.needs_peeks(); }
  void peek();

 private:
  void read_marks(int64_t from_ticks, uint64_t from_reading, int64_t waited_ticks);
  void read_switches();
  std::vector<Held> note_sightings(std::span<const Sighting> sightings);
  void read_pool();
  bool may_sleep_for_a_thread() const;

  const PathFile& file_;
  const VisitLog& log_;
  const int thread_;
  const std::filesystem::path folder_;
  ThreadTimesFile times_{folder_};
  Idleness idleness_;
  KernelTime kernel_time_{kernel_ns_of(folder_)};
  OtherThreads other_threads_;

  // The other threads, by their folders. The pool is those that have never called MPI.
  struct Member {
    int own_number = 0;
    bool has_called = false;
    int64_t awake_ns = 0;
  };
  std::map<std::filesystem::path, Member> members_;
  std::vector<std::filesystem::path> busy_members_;  // Since the look before, like the next.
  double pool_ns_ = 0;
  std::optional<bool> wakes_at_answers_;

  uint64_t others_reading_ = 0;
  int64_t looked_ticks_ =
      log_.now_ticks() -
      static_cast<int64_t>(static_cast<double>(log_.now_ns() - file_.opened_ns) / log_.ns_a_tick());
  int64_t looked_before_ticks_ = 0;
  int64_t unsure_ticks_ = 0;  // See PathFile::others_unsure_ticks.
  // Since the look before, and up to a moment just after this one.
  std::vector<OtherThreads::Slot> slots_;
  int64_t slots_end_ns_ = 0;
  double others_waited_ns_ = 0;
  double spun_ns_ = 0;
  // It begins when others first wait, if the kernel allows it.
  std::optional<std::unique_ptr<Sampler>> switches_;
  Sampler::Switch last_switch_{0, Sampler::State::kUnknown};
  int64_t switched_ns_ = 0;
  // As of the last reading of the counts.
  ThreadTimes counts_;
  int64_t counted_ns_ = file_.opened_ns;
  double in_calls_ns_ = 0;
};

}  // namespace laggard::paths
